package main

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/retention"
)

func newArchiveCommand() *cobra.Command {
	var path string
	var through uint64
	command := &cobra.Command{
		Use:   "archive",
		Short: "Copy history that is not archived yet to verifiable files",
		Long: `Copy committed blocks with their results from the log to compressed files in DIR/archive, which may be a
link to another disk, or to the bucket that settings.toml names. Each run verifies the files that it
finds, writes and verifies those that are missing, and prints their paths. The replica may be running.
Nothing is deleted; see "viewsync prune". With history.keep_gib in settings.toml, the replica does both itself.`,
		Example: `  viewsync archive --dir cluster/replica-0
  viewsync verify --dir cluster/replica-0 --archive-only`,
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
			location, fileCount := archive.GetPath(path), 0
			if s3 := directory.Settings.History.S3; s3 != nil {
				location = strings.TrimSuffix("s3://"+s3.Bucket+"/"+strings.Trim(s3.Prefix, "/"), "/")
			}
			last := protocol.Sequence(min(cmp.Or(through, math.MaxInt64), math.MaxInt64))
			gaps, err := replica.ExportArchive(command.Context(), last, retention.DefaultFileWeight, func(file archive.FileRange) {
				fileCount++
				fmt.Fprintln(command.OutOrStdout(), location+"/"+file.GetFileName())
			})
			if err != nil {
				return fmt.Errorf("archive %s: %w", path, err)
			}
			for first, last := range gaps.All() {
				fmt.Fprintf(command.ErrOrStderr(), "The log lacks blocks %d to %d. Wait until history_complete is true, or add another member's archive files without overwriting any.\n", first, last)
			}
			if fileCount == 0 {
				fmt.Fprintln(command.ErrOrStderr(), "There is no new certified block to archive.")
			}
			return nil
		},
	}
	addDirectoryFlag(command, &path, "replica directory")
	command.Flags().Uint64Var(&through, "through", 0, "highest sequence to archive (default: the last executed)")
	return command
}
