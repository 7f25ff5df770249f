package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/storage/retention"
	"mirova.example/viewsync/internal/tools/audit"
)

func newVerifyCommand() *cobra.Command {
	var path string
	var isArchiveOnly, restoresResults, isJSON bool
	command := &cobra.Command{
		Use:   "verify",
		Short: "Audit the history and snapshots of a stopped replica",
		Long: `Check every signature, each under the committee of its epoch, and the hash chains of blocks and results.
Execute every block again and compare the results and snapshots. Pruned blocks are read from
DIR/archive; if that does not reach back to genesis, execution starts at the oldest snapshot.
Only --restore-results changes anything, and no private key is read.
The first defect ends the audit with exit code 1. A certified request without its client's signature
also gives exit code 1, but only after all other blocks have been checked.`,
		Example: `  viewsync verify --dir cluster/replica-0
  viewsync verify --dir cluster/replica-0 --archive-only --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := config.RequireReplicaDirectory(config.LoadDirectory(path))
			if err != nil {
				return err
			}
			server.TuneGarbageCollector()
			replica, err := newAuditedReplica(directory, command.ErrOrStderr())
			if err != nil {
				return err
			}
			verify := replica.VerifyReplica
			if isArchiveOnly {
				verify = replica.VerifyArchive
			} else if restoresResults {
				verify = replica.RestoreResults
			}
			ledger, err := ledgerconfig.NewLedger(directory)
			if err != nil {
				return err
			}
			report, err := verify(command.Context(), ledger)
			if err != nil {
				return fmt.Errorf("verify %s: %w", path, err)
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				err = printAuditReport(command.OutOrStdout(), report)
			}
			return errors.Join(err, report.CheckClientSignatures())
		},
	}
	addDirectoryFlag(command, &path, "replica directory")
	command.Flags().BoolVar(&isArchiveOnly, "archive-only", false, "audit only DIR/archive; the replica may be running")
	command.Flags().BoolVar(&isJSON, "json", false, "print the report as JSON")
	command.Flags().BoolVar(&restoresResults, "restore-results", false, "store the recomputed results of blocks whose results no replica has any more")
	command.MarkFlagsMutuallyExclusive("archive-only", "restore-results")
	return command
}

func newAuditedReplica(directory *config.Directory, progress io.Writer) (*audit.Replica, error) {
	stored, err := retention.NewReplica(directory)
	if err != nil {
		return nil, err
	}
	const progressInterval = 5 * time.Second
	lastPrinted := time.Now()
	replica := stored.ToAudit()
	replica.OnProgress = func(sequence, last protocol.Sequence) {
		if time.Since(lastPrinted) >= progressInterval {
			lastPrinted = time.Now()
			fmt.Fprintf(progress, "block %d of %d\n", sequence, last)
		}
	}
	return replica, nil
}

func printAuditReport(output io.Writer, report *audit.Report) error {
	if report.LastSequence == 0 {
		_, err := fmt.Fprintln(output, "Verified: the log is intact and has no block yet.")
		return err
	}
	table := newTableWriter(output)
	verb := "Verified"
	if report.InvalidBatchCount > 0 {
		verb = "Found invalid client signatures in"
	}
	fmt.Fprintf(table, "%s blocks %d to %d.\n", verb, report.FirstSequence, report.LastSequence)
	fmt.Fprintf(table, "Last block hash\t%s\n", report.BlockHash)
	fmt.Fprintf(table, "Commit certificates\t%d\n", report.CertificateCount)
	fmt.Fprintf(table, "Blocks executed again\t%d\n", report.ExecutedBlockCount)
	if report.InstructionCount > 0 {
		fmt.Fprintf(table, "Instructions since genesis\t%d\n", report.InstructionCount)
	}
	fmt.Fprintf(table, "Snapshots\t%d\n", report.SnapshotCount)
	if report.DamagedCertificateCount > 0 {
		fmt.Fprintf(table, "%d certificates are damaged; later ones prove their blocks.\n", report.DamagedCertificateCount)
	}
	if report.RestoredResultCount+report.MissingResultCount > 0 {
		fmt.Fprintf(table, "Restored the results of %d blocks; %d blocks still have none.\n", report.RestoredResultCount, report.MissingResultCount)
	}
	if report.FirstSequence > 1 {
		fmt.Fprintf(table, "Not verified: blocks 1 to %d, whose archive files are absent.\n", report.FirstSequence-1)
	}
	return table.Flush()
}
