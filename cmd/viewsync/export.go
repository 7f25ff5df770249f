package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/tools/export"
)

type csvExporter interface {
	WriteAccounts(ctx context.Context, output io.Writer) error
	WritePayments(ctx context.Context, output io.Writer, selection export.Selection) error
}

func newExportCommand() *cobra.Command {
	var path string
	var dateText string
	var selection export.Selection
	var isOffline bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "export accounts|payments|settings",
		Short: "Print the accounts or the ordered payments of a replica as CSV",
		Long: `Print CSV from the member's own running replica or, with --offline, from its stopped one.

  accounts  account,member,balance,member_name,status as of one point in the order; the balance is in minor units
  payments  sequence,index,member,id,debtor,creditor,amount,status,reason,time,debtor_member,creditor_member,
            reference,purpose,date,uetr,end_to_end_id,instruction_id,transaction_id,
            expected_creditor_member,checksum,expires_at,requires_acceptance,debtor_name,creditor_name,debtor_address,
            creditor_address,debtor_bic,creditor_bic,purpose_code,envelope; the amount is a decimal. From protocol
            version 5, only the member's own payments have a reference and details
  settings  member,member_name,acceptance_mode,bank_code,settlement_account: what the members must repeat in a cluster
            that starts from an export of accounts; it needs --offline

Text that a spreadsheet would read as a formula gets a leading apostrophe.`,
		Example: `  viewsync export accounts --dir cluster/replica-0 > accounts.csv
  viewsync export payments --dir cluster/replica-0 --date 2027-01-08 > payments.csv
  viewsync export payments --dir cluster/replica-0 --from-sequence 5000 --to-sequence 6000 > payments.csv`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) != 1 || !slices.Contains([]string{"accounts", "payments", "settings"}, arguments[0]) {
				return fmt.Errorf("the arguments are %q, expected accounts or payments, or settings with --offline", arguments)
			}
			return nil
		},
		PreRunE: func(command *cobra.Command, arguments []string) (err error) {
			if arguments[0] == "settings" && !isOffline {
				return errors.New("settings needs --offline; a running gateway lists the members' modes and mapped bank codes at /v1/members")
			}
			if arguments[0] != "payments" {
				err = refuseFlags(command, arguments[0]+", which are exported as of the last block", "from-sequence", "to-sequence", "date")
			}
			if err == nil && isOffline {
				err = refuseFlags(command, "--offline", "timeout")
			}
			if err == nil && command.Flags().Changed("to-sequence") && selection.Last < max(selection.First, 1) {
				err = fmt.Errorf("--to-sequence is %d, expected at least %d", selection.Last, max(selection.First, 1))
			}
			if err == nil && command.Flags().Changed("date") {
				selection.Date, err = statement.ParseDate(dateText)
			}
			return err
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := config.RequireReplicaDirectory(paymentconfig.LoadDirectory(path))
			if err != nil {
				return err
			}
			currency, err := paymentconfig.GetCurrency(directory.Cluster)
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
				offline := &export.OfflineExporter{Ledger: ledger, Currency: currency, MemberNames: listMemberNames(directory.Cluster)}
				offline.Opener = newOfflineKeyring(command.Context(), directory, replica, verifyDuringAudit)
				offline.Replica = *replica
				if arguments[0] == "settings" {
					return offline.WriteSettings(command.Context(), command.OutOrStdout())
				}
				exporter = offline
			} else {
				connection, err := openOwnReplica(directory)
				if err != nil {
					return err
				}
				defer connection.Close()
				reader := query.NewReplicaReader(connection.GetEpochs(), connection.Query, protocol.MemberID(directory.Self.ID))
				exporter = &export.Exporter{
					Reader: reader, Currency: currency, MemberNames: listMemberNames(directory.Cluster), Timeout: timeout,
					Opener:       envelope.NewKeyring(newOnlineKeyringConfig(command.Context(), directory, connection, reader.Reader, timeout)),
					OrderBarrier: func(ctx context.Context) (protocol.Sequence, error) { return orderBarrier(ctx, connection) },
				}
			}
			if arguments[0] == "accounts" {
				return exporter.WriteAccounts(command.Context(), command.OutOrStdout())
			}
			return exporter.WritePayments(command.Context(), command.OutOrStdout(), selection)
		},
	}
	addDirectoryFlag(command, &path, "the member's replica directory")
	command.Flags().Uint64Var((*uint64)(&selection.First), "from-sequence", 1, "first block of the payments")
	command.Flags().Uint64Var((*uint64)(&selection.Last), "to-sequence", 0, "last block of the payments (default: the latest)")
	command.Flags().StringVar(&dateText, "date", "", "only the payments of this business day: YYYY-MM-DD, or current")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Second, "give up after the replica has been down, stale, or without a quorum or a block for this long")
	command.Flags().BoolVar(&isOffline, "offline", false, "audit a stopped replica as \"verify\" does, and export what it has committed")
	return command
}

// orderBarrier opens a session, which executes no instruction, and returns the block that ordered it.
func orderBarrier(ctx context.Context, connection *client.Client) (protocol.Sequence, error) {
	session, err := connection.OpenSession(ctx, client.SessionOptions{})
	if err != nil {
		return 0, err
	}
	defer session.Close()
	return protocol.Sequence(session.Registration().Sequence), nil
}
