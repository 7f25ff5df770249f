package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/payments/paymentconfig"
)

type accountsLoadOptions struct {
	callOptions
	ignoredColumns []string
}

func newAccountsLoadCommand() *cobra.Command {
	var options accountsLoadOptions
	command := options.addFlags(&cobra.Command{
		Use: "load FILE.csv", Short: "Open every account in the column account of a CSV file, with a zero balance", Args: cobra.ExactArgs(1),
		Long: `Load checks the whole file, and then opens its accounts in order. It prints each refused account with
its reason as CSV, and then exits with 1. Running it again is safe: the member's accounts stay as they are.`,
		Example: "  viewsync accounts load --dir cluster/replica-0 new-accounts.csv",
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.loadAccounts(command, arguments[0])
		},
	})
	addIgnoreColumnFlag(command, &options.ignoredColumns)
	return command
}

func (o *accountsLoadOptions) loadAccounts(command *cobra.Command, path string) error {
	directory, gateway, err := o.openGateway()
	if err != nil {
		return err
	}
	defer gateway.Close()
	currency, err := paymentconfig.GetCurrency(directory.Cluster)
	if err != nil {
		return err
	}
	accountIDs, err := readAccountIDs(path, csvfile.AccountOptions{Currency: currency, IgnoredColumns: o.ignoredColumns})
	if err != nil {
		return err
	}
	counts, err := o.openAccounts(command.Context(), gateway, accountIDs, csvfile.NewWriter(command.OutOrStdout()))
	summary := fmt.Sprintf("%d accounts: %d opened, %d existing, %d refused",
		len(accountIDs), counts[api.OpeningOpened], counts[api.OpeningExisting], counts[api.OpeningRefused])
	switch {
	case err != nil:
		return fmt.Errorf("%s so far: %w", summary, err)
	case counts[api.OpeningRefused] > 0:
		return errors.New(summary)
	}
	command.PrintErrln(summary)
	return nil
}

func readAccountIDs(path string, options csvfile.AccountOptions) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	accountIDs, err := csvfile.ReadAccountIDs(file, options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; no account was opened", path, err)
	}
	return accountIDs, nil
}

// openAccounts writes the refused accounts to refusals, and returns the number of outcomes of each status, also after an error.
func (o *accountsLoadOptions) openAccounts(ctx context.Context, gateway *api.Client, accountIDs []string, refusals *csvfile.Writer) (map[string]int, error) {
	counts := map[string]int{}
	for batch := range slices.Chunk(accountIDs, api.MaxBatchAccounts) {
		var outcome api.AccountBatchOutcome
		if err := o.sendToGateway(ctx, gateway, api.NewAccountBatchRequest(batch, &outcome)); err != nil {
			return counts, err
		}
		for _, opening := range outcome.Outcomes {
			counts[opening.Status]++
			if opening.Status != api.OpeningRefused {
				continue
			}
			if counts[api.OpeningRefused] == 1 {
				_ = refusals.WriteRow("account", "reason") // Flush returns any error.
			}
			_ = refusals.WriteRow(opening.Account, opening.Reason)
		}
		if err := refusals.Flush(); err != nil {
			return counts, err
		}
	}
	return counts, nil
}
