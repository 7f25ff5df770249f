package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/payment"
)

// clusterFlags are the parameters that all members must agree on.
type clusterFlags struct {
	cluster        *config.ClusterOptions
	ledger         ledgerconfig.Options
	accountsPath   string
	ignoredColumns []string
}

func (f *clusterFlags) addClusterFlags(command *cobra.Command, options *config.ClusterOptions) {
	f.cluster, f.ledger = options, ledgerconfig.NewOptions()
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", options.Name, "cluster name, part of the fingerprint")
	flags.StringVar(&options.Currency, "currency", options.Currency, `ISO 4217 currency code, or "" for an application of your own`)
	flags.StringVar(&f.accountsPath, "accounts", "",
		"CSV file of opening accounts with columns account,member,balance (minor units) and optionally status")
	addIgnoreColumnFlag(command, &f.ignoredColumns)
	flags.Uint64Var(&options.AccountCount, "account-count", options.AccountCount, "number of generated trial accounts")
	flags.BoolVar(&f.ledger.HasRealisticAccounts, "realistic-accounts", false,
		"for benchmarks: from account 10000 on, generate IBANs of several countries and log-normal balances")
	flags.BoolVar(&f.ledger.IsTrial, "trial", false,
		"with --accounts, for money that is not real: allow transfers that bypass the duplicate check, and any unassigned bank code")
	flags.StringToIntVar(&f.ledger.BankCodes, "bank-code", nil,
		"assign a bank code to a member, as `CODE=MEMBER` such as DE37040044=0; repeatable (default: taken from the accounts)")
	flags.IntVar(&f.ledger.DuplicateWindowDays, "duplicate-window-days", f.ledger.DuplicateWindowDays,
		"days for which a dated payment may be submitted or repeated")
	flags.StringVar(&f.ledger.BusinessZone, "business-zone", f.ledger.BusinessZone, "time zone of the business day, such as Europe/Berlin")
	flags.StringVar(&f.ledger.CloseTime, "close-time", f.ledger.CloseTime, "time in the business zone at which a business day closes, 00:01 to 24:00")
	flags.Uint64Var(&options.Checkpoint.IntervalBytes, "checkpoint-bytes", options.Checkpoint.IntervalBytes,
		"checkpoint interval in payload bytes (default 32 MiB, or 8 per account if that is more)")
	flags.Uint64Var(&options.Checkpoint.IntervalBlocks, "checkpoint-blocks", options.Checkpoint.IntervalBlocks,
		"checkpoint interval in blocks")
	flags.DurationVar(&options.Protocol.StatusInterval.Duration, "status-interval", 0,
		"period of heartbeats and retransmission (default 100ms, plus 2ms for each replica above 100)")
	flags.DurationVar(&options.Protocol.BaseTimeout.Duration, "base-timeout", 0, "view timeout on a fast network (default 5 status intervals)")
	flags.Uint32Var(&options.Protocol.LaneWeight, "lane-weight", 0,
		"bytes of unordered requests that one replica accepts (default 32 MiB / replicas, within 1 to 4 MiB)")
	command.MarkFlagsMutuallyExclusive("accounts", "account-count")
	command.MarkFlagsMutuallyExclusive("accounts", "realistic-accounts")
}

// completeOptions adds the opening accounts and the ledger's parameters to the cluster's options.
func (f *clusterFlags) completeOptions(command *cobra.Command, memberCount int, memberNames []string) (accounts openingAccounts, err error) {
	if f.cluster.Currency == "" {
		f.cluster.AccountCount = 0
		return accounts, refuseFlags(command, "a cluster without a currency",
			"accounts", "account-count", "realistic-accounts", "trial", "bank-code", "duplicate-window-days", "business-zone", "close-time")
	}
	if f.accountsPath == "" && command.Flags().Changed("trial") && !f.ledger.IsTrial {
		return accounts, errors.New("--trial=false needs --accounts: a cluster with generated accounts is a trial cluster")
	}
	accounts.MemberNames, accounts.IgnoredColumns = memberNames, f.ignoredColumns
	if accounts.Currency, err = payment.LookupCurrency(f.cluster.Currency); err != nil {
		return accounts, err
	}
	if err := accounts.readFile(command.Context(), f.accountsPath, memberCount, config.FormatVersion); err != nil {
		return accounts, err
	}
	f.cluster.GenesisFile = accounts.genesisFile
	return accounts, f.ledger.Apply(f.cluster, memberCount)
}

func listMemberNames(cluster *config.Cluster) []string {
	members := append(cluster.ListMembers(), cluster.Participants...)
	names := make([]string, len(members))
	for id, replica := range members {
		names[id] = replica.Name
	}
	return names
}

// openingAccounts is the content of an accounts file. builder and genesisFile are nil if there is none.
type openingAccounts struct {
	csvfile.AccountOptions
	builder     *ledger.GenesisBuilder
	genesisFile []byte
}

// convertAccountsFile returns the genesis file that the CSV file at path gives in cluster, or nil if path
// is empty. memberNames is nil if the members have generated names.
func convertAccountsFile(ctx context.Context, path string, cluster *config.Cluster, memberNames, ignoredColumns []string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	currency, err := paymentconfig.GetCurrency(cluster)
	if err != nil {
		return nil, err
	}
	accounts := openingAccounts{AccountOptions: csvfile.AccountOptions{Currency: currency, MemberNames: memberNames, IgnoredColumns: ignoredColumns, IsHashChecked: true}}
	err = accounts.readFile(ctx, path, cluster.CountGenesisMembers(), cluster.FormatVersion)
	return accounts.genesisFile, err
}

func (a *openingAccounts) readFile(ctx context.Context, path string, memberCount, formatVersion int) error {
	if path == "" {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	server.TuneGarbageCollector()
	a.builder = ledger.NewGenesisBuilder(memberCount)
	a.builder.IsVersion1 = formatVersion == 1
	a.KeepsSpelling = a.builder.IsVersion1
	if err := csvfile.ReadAccounts(ctx, file, a.AccountOptions, a.builder.AddAccounts); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	genesisFile := bytes.NewBuffer(make([]byte, 0, a.builder.GetFileSize()))
	err = a.builder.Write(genesisFile)
	a.genesisFile = genesisFile.Bytes()
	return err
}

// printTotals prints what each firm receives, for the firm to compare with its own books.
func (a *openingAccounts) printTotals(output io.Writer, cluster *config.Cluster, declaredBankCodes map[string]int) error {
	if a.builder == nil {
		return nil
	}
	owners, codesByOwner := a.builder.AssignBankCodes(declaredBankCodes), map[int][]string{}
	for _, code := range slices.Sorted(maps.Keys(owners)) {
		codesByOwner[owners[code]] = append(codesByOwner[owners[code]], code)
	}
	table := newTableWriter(output)
	fmt.Fprintf(table, "ID\tNAME\tACCOUNTS\tTOTAL (%s)\tBANK CODES\n", a.Currency.Code)
	for id, total := range a.builder.ListTotals() {
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%s\n",
			id, cluster.GetGenesisMember(id).Name, total.AccountCount, a.Currency.FormatAmount(total.Balance), formatBankCodes(codesByOwner[id]))
	}
	if shared := codesByOwner[ledger.SeveralOwners]; len(shared) > 0 {
		fmt.Fprintf(table, "\nSeveral firms have accounts under these bank codes, so they are unassigned; see --bank-code: %s\n", formatBankCodes(shared))
	}
	fmt.Fprintln(table)
	return table.Flush()
}

func formatBankCodes(codes []string) string {
	const maxListedCount = 8
	if len(codes) > maxListedCount {
		return fmt.Sprintf("%s and %d more", strings.Join(codes[:maxListedCount], " "), len(codes)-maxListedCount)
	}
	return strings.Join(codes, " ")
}
