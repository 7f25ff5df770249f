package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tools/submit"
)

func newCancelCommand() *cobra.Command {
	var options fileOptions
	var paymentIDs []string
	command := &cobra.Command{
		Use:   "cancel FILE",
		Short: "Give up the payments of a file that have no outcome yet",
		Long: `Give up the payments of a file that "viewsync submit" has not finished. Pass the same file and flags.
A payment that has an outcome keeps it: a cancellation undoes nothing. Every other payment is rejected
with the reason cancelled, which uses up its ID, so no late copy of it can pay.

The output is that of submit. Running the command again is safe. The exit code is 0 only if none of the
payments has settled or can settle. "return" and "liquidity" take --cancel for the same purpose.`,
		Example: `  viewsync cancel --dir cluster/replica-0 payments.csv > outcomes.csv
  viewsync cancel --dir cluster/replica-0 --id inv-1001 payments.csv`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cancelFile := func(file *submit.File, gateway *api.Client, epochs *protocol.Epochs, report func(submit.Batch) error) error {
				return file.Cancel(command.Context(), gateway, epochs, options.timeout, paymentIDs, report)
			}
			summary, err := options.processFile(command, arguments[0], cancelFile)
			return cmp.Or(err, summary.CheckUnpaid())
		},
	}
	options.addFlags(command)
	command.Flags().StringArrayVar(&paymentIDs, "id", nil, "cancel only the payment with this `ID`; repeatable")
	return command
}
