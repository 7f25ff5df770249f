package main

import (
	"fmt"
	"math"
	"path/filepath"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/archive"
)

// archiveFileSize is the size in bytes at which an archive file ends.
const archiveFileSize = 1 << 30

func newArchiveCommand() *cobra.Command {
	var path string
	var through uint64
	command := &cobra.Command{
		Use:   "archive",
		Short: "Copy history that is not archived yet to verifiable files",
		Long: `Copy committed blocks, with their results and certificates, from the log to files of about 1 GiB in
DIR/archive, which may be a link to another disk. Each run continues after the newest file and prints
the paths of the new ones. The replica may be running. Nothing is deleted; see "viewsync prune".`,
		Example: `  viewsync archive --dir cluster/replica-0
  viewsync verify --dir cluster/replica-0 --archive-only`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := config.LoadDirectory(path)
			if err != nil {
				return err
			}
			if through == 0 {
				through = math.MaxUint64
			}
			fileCount := 0
			err = newAuditedReplica(directory, command.ErrOrStderr()).ExportArchive(
				command.Context(), protocol.Sequence(through), archiveFileSize, func(file archive.FileRange) {
					fileCount++
					fmt.Fprintln(command.OutOrStdout(), filepath.Join(archive.GetPath(path), file.GetFileName()))
				})
			if err != nil {
				return fmt.Errorf("archive %s: %w", path, err)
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
