package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/tools/audit"
	"mirova.example/viewsync/payment"
)

func newStatementCommand() *cobra.Command {
	var path, dateText, formatName, cursor string
	var isOffline, isArchiveOnly bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "statement",
		Short: "Print the member's debits and credits of a business day",
		Long: `Print the member's debits and credits of a business day, between the opening and the closing sum of its
balances; so far, if the day is open. It reads the log and the archive of the member's running replica.
--offline and --archive-only need no running replica, but audit all history first, as "verify" does.`,
		Example: `  viewsync statement --dir cluster/replica-0 --date 2027-01-08 > statement.csv
  viewsync statement --dir cluster/replica-0 --date current --format camt.053 > statement.xml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := paymentconfig.LoadDirectory(path)
			if err != nil {
				return err
			}
			date, dateError := statement.ParseDate(dateText)
			format, formatError := statement.ParseFormat(formatName)
			currency, currencyError := paymentconfig.GetCurrency(directory.Cluster)
			if err := cmp.Or(dateError, formatError, currencyError); err != nil {
				return err
			}
			request := statement.Request{
				Genesis: directory.Cluster.ToProtocol(), Currency: currency, Member: protocol.MemberID(directory.Self.ID), Date: date, Format: format, Cursor: cursor,
			}
			if isOffline || isArchiveOnly {
				return writeAuditedStatement(command, directory, request, isArchiveOnly)
			}
			return writeReplicaStatement(command.Context(), command.OutOrStdout(), directory, request, timeout)
		},
	}
	addDirectoryFlag(command, &path, "the member's replica directory")
	addRequiredFlag(command, &dateText, "date", "the business day as YYYY-MM-DD, or current")
	flags := command.Flags()
	flags.StringVar(&formatName, "format", string(statement.FormatCSV), "csv or camt.053")
	flags.DurationVar(&timeout, "timeout", 10*time.Second, "give up after the replica has been down, stale or without a block for this long")
	flags.BoolVar(&isOffline, "offline", false, "read the log and the archive of a stopped replica")
	flags.BoolVar(&isArchiveOnly, "archive-only", false, "read only the archive, which must start at block 1")
	flags.StringVar(&cursor, "cursor", "", "print only the rest of an incomplete statement, whose error named this cursor")
	command.MarkFlagsMutuallyExclusive("cursor", "offline", "archive-only")
	command.MarkFlagsMutuallyExclusive("timeout", "offline", "archive-only")
	return command
}

func writeAuditedStatement(command *cobra.Command, directory *config.Directory, request statement.Request, isArchiveOnly bool) error {
	if _, err := config.RequireReplicaDirectory(directory, nil); err != nil {
		return err
	}
	server.TuneGarbageCollector()
	ledger, ledgerError := ledgerconfig.NewLedger(directory)
	replica, replicaError := newAuditedReplica(directory, command.ErrOrStderr())
	if err := cmp.Or(ledgerError, replicaError); err != nil {
		return err
	}
	source := statement.AuditSource{Verify: (*audit.Replica).VerifyAfterGaps, Ledger: ledger}
	if isArchiveOnly {
		source.Verify = (*audit.Replica).VerifyArchive
	}
	request.Opener = newOfflineKeyring(command.Context(), directory, replica, source.Verify)
	source.Replica = *replica
	return source.WriteStatement(command.Context(), command.OutOrStdout(), request)
}

// openOwnReplica returns a client that also reaches the replica of directory at the address on which that listens.
func openOwnReplica(directory *config.Directory) (*client.Client, error) {
	return client.Open(directory.Path, client.WithOwnReplicaAddress(api.GetDialAddress(directory.Settings.Listen.Client, "localhost")))
}

func writeReplicaStatement(ctx context.Context, output io.Writer, directory *config.Directory, request statement.Request, timeout time.Duration) error {
	connection, err := openOwnReplica(directory)
	if err != nil {
		return err
	}
	defer connection.Close()
	reader := connection.GetReader()
	if !directory.IsParticipant() {
		reader = query.NewReplicaReader(connection.GetEpochs(), connection.Query, request.Member).Reader
	}
	headContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	head, err := readStatementHead(headContext, connection, reader, request.Date)
	if err != nil {
		return err
	}
	keyringConfig := newOnlineKeyringConfig(ctx, directory, connection, reader, timeout)
	keyringConfig.OpensOnlyOwnPayments = true
	request.Opener = envelope.NewKeyring(keyringConfig)
	source := statement.Source{Reader: reader, Index: statement.NewIndex(directory), Timeout: timeout}
	return source.WriteStatement(ctx, output, request, head)
}

// readStatementHead needs no quorum for a day that the replica knows to be closed. For any other, only an ordered
// read proves that the replica is not stale.
func readStatementHead(ctx context.Context, connection *client.Client, reader *query.Reader, date payment.Date) (statement.Head, error) {
	if reader.IsParticipant() { // It trusts no single replica.
		return orderStatementHead(ctx, connection)
	}
	answer, sequence, err := reader.QueryApplication(ctx, payment.AppendReadDay(nil, payment.CurrentDay))
	if err != nil {
		return statement.Head{}, fmt.Errorf("the replica is not running or has not caught up (--offline reads a stopped one): %w", err)
	}
	if current, err := payment.DecodeResult(answer); err != nil || date != payment.CurrentDay && date < current.Today {
		return statement.Head{Position: api.Position{Sequence: sequence + 1}, Result: answer}, err
	}
	return orderStatementHead(ctx, connection)
}

func orderStatementHead(ctx context.Context, connection *client.Client) (statement.Head, error) {
	results, err := connection.Submit(ctx, payment.AppendReadDay(nil, payment.CurrentDay))
	if err != nil {
		return statement.Head{}, fmt.Errorf("read the current business day, which needs a quorum: %w", err)
	}
	connection.GetReader().RaiseMinimumSequence(protocol.Sequence(results.Sequence))
	return statement.Head{
		Position: api.Position{Sequence: protocol.Sequence(results.Sequence), Index: uint32(results.Index)}, Result: results.Results[0],
		ReadLater: func(ctx context.Context) (statement.Head, error) { return orderStatementHead(ctx, connection) },
	}, nil
}
