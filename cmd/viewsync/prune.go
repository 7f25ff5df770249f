package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/storage/retention"
)

// defaultKeepGiB is about a day at 40,000 instructions a second.
const defaultKeepGiB = 350

func newPruneCommand() *cobra.Command {
	var path string
	var keepGiB uint32
	command := &cobra.Command{
		Use:   "prune",
		Short: "Delete archived history from the log",
		Long: `Delete the log's copy of blocks that DIR/archive holds, after verifying those files against the log.
The newest history stays, so that members who were away can backfill from this replica, and so does
everything that a restart needs. The replica may be running. With an archive in S3, the command first
waits a minute for the service to sync.

A replica that lacks history which all of its peers have pruned uses the same command: copy another
member's archive files into DIR/archive first, without overwriting any (cp -n).`,
		Example: `  viewsync archive --dir cluster/replica-0
  viewsync prune --dir cluster/replica-0 --keep-gib 100`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := config.RequireReplicaDirectory(config.LoadDirectory(path))
			if err != nil {
				return err
			}
			replica, err := retention.NewReplica(directory)
			if err != nil {
				return err
			}
			report, err := replica.PruneLog(command.Context(), int64(keepGiB)<<30)
			if err != nil {
				return fmt.Errorf("prune %s: %w", path, err)
			}
			if pending := report.Pending; len(pending) > 0 {
				command.PrintErrf("The log lacks %d archived blocks from %d to %d. The running replica counts them as pruned as it verifies their files, and fetches the others.\n",
					pending.Count(), pending.Min(), pending.Max())
			}
			_, err = fmt.Fprintf(command.OutOrStdout(),
				"Log segments deleted: %d. With --keep-gib %d, the log keeps block %d and all later ones, because %s. It takes %d MiB.\n",
				report.SegmentCount, keepGiB, report.PrunedThrough+1, report.KeepReason, report.LogSize>>20)
			return err
		},
	}
	addDirectoryFlag(command, &path, "replica directory")
	command.Flags().Uint32Var(&keepGiB, "keep-gib", defaultKeepGiB, "GiB of disk space that the log may keep")
	return command
}
