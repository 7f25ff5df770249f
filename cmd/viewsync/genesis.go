package main

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/payment"
)

// addClusterFlags adds the flags for the parameters that all members must agree on.
func addClusterFlags(command *cobra.Command, options *config.ClusterOptions, accountsPath *string) {
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", options.Name, "cluster name, part of the fingerprint")
	flags.StringVar(&options.Currency, "currency", options.Currency, "ISO 4217 currency code")
	flags.StringVar(accountsPath, "accounts", "",
		"CSV file of opening accounts with columns account,member,balance (minor units)")
	flags.Uint64Var(&options.AccountCount, "account-count", options.AccountCount, "number of generated trial accounts")
	flags.Uint64Var(&options.Checkpoint.IntervalBytes, "checkpoint-bytes", options.Checkpoint.IntervalBytes,
		"checkpoint interval in payload bytes (default 32 MiB, or 8 per account if that is more)")
	flags.Uint64Var(&options.Checkpoint.IntervalBlocks, "checkpoint-blocks", options.Checkpoint.IntervalBlocks,
		"checkpoint interval in blocks")
	command.MarkFlagsMutuallyExclusive("accounts", "account-count")
}

func listMemberNames(cluster *config.Cluster) []string {
	names := make([]string, len(cluster.Replicas))
	for id, replica := range cluster.Replicas {
		names[id] = replica.Name
	}
	return names
}

// convertAccountsFile returns the genesis file for the CSV file at path, or nil if path is empty.
// memberNames is nil for a trial cluster, whose members have generated names.
func convertAccountsFile(ctx context.Context, path string, memberCount int, currencyCode string, memberNames []string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	currency, err := payment.LookupCurrency(currencyCode)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	server.TuneGarbageCollector()
	builder := ledger.NewGenesisBuilder(memberCount)
	if err := paymentfile.ReadAccounts(ctx, file, paymentfile.AccountOptions{Currency: currency, MemberNames: memberNames}, builder.AddAccounts); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	genesisFile := bytes.NewBuffer(make([]byte, 0, builder.GetFileSize()))
	err = builder.Write(genesisFile)
	return genesisFile.Bytes(), err
}
