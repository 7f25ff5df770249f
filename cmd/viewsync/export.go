package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/export"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/server"
)

type csvExporter interface {
	WriteAccounts(ctx context.Context, output io.Writer) error
	WritePayments(ctx context.Context, output io.Writer, first protocol.Sequence) error
}

func newExportCommand() *cobra.Command {
	var path string
	var firstSequence uint64
	var isOffline bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "export accounts|payments",
		Short: "Print the accounts or the ordered payments of a replica as CSV",
		Long: `Print CSV from the member's own running replica or, with --offline, from its stopped one.

  accounts  account,member,balance,member_name as of one point in the order; the balance is in minor units
  payments  sequence,index,member,id,debtor,creditor,amount,status,reason,time; the amount is a decimal

Text that a spreadsheet would read as a formula gets a leading apostrophe.`,
		Example: `  viewsync export accounts --dir cluster/replica-0 > accounts.csv
  viewsync export payments --dir cluster/replica-0 --from-sequence 5000 > payments.csv`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) != 1 || arguments[0] != "accounts" && arguments[0] != "payments" {
				return fmt.Errorf("the arguments are %q, expected accounts or payments", arguments)
			}
			return nil
		},
		PreRunE: func(command *cobra.Command, arguments []string) (err error) {
			if arguments[0] == "accounts" {
				err = refuseFlags(command, "accounts, which are exported as of the last block", "from-sequence")
			}
			if err == nil && isOffline {
				err = refuseFlags(command, "--offline", "timeout")
			}
			return err
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := config.LoadDirectory(path)
			if err != nil {
				return err
			}
			currency, err := ledgerconfig.GetCurrency(directory.Cluster)
			if err != nil {
				return err
			}
			var exporter csvExporter
			if isOffline {
				server.TuneGarbageCollector()
				ledger, err := ledgerconfig.NewLedger(directory)
				if err != nil {
					return err
				}
				replica, err := newAuditedReplica(directory, command.ErrOrStderr())
				if err != nil {
					return err
				}
				exporter = &export.OfflineExporter{
					Replica: *replica, Ledger: ledger, Currency: currency,
					MemberNames: listMemberNames(directory.Cluster),
				}
			} else {
				connection, err := client.Open(path)
				if err != nil {
					return err
				}
				defer connection.Close()
				reader := query.NewReplicaReader(connection.GetEpochs(), connection.Query, protocol.MemberID(directory.Self.ID))
				exporter = &export.Exporter{Reader: reader, Currency: currency, MemberNames: listMemberNames(directory.Cluster), Timeout: timeout}
			}
			if arguments[0] == "accounts" {
				return exporter.WriteAccounts(command.Context(), command.OutOrStdout())
			}
			return exporter.WritePayments(command.Context(), command.OutOrStdout(), protocol.Sequence(firstSequence))
		},
	}
	addDirectoryFlag(command, &path, "the member's replica directory")
	command.Flags().Uint64Var(&firstSequence, "from-sequence", 1, "first block of the payments")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Second, "give up after the replica has been down, stale or without a block for this long")
	command.Flags().BoolVar(&isOffline, "offline", false, "audit a stopped replica as \"verify\" does, and export what it has committed")
	return command
}
