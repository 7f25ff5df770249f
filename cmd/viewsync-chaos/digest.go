package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/testing/checker"
)

func newDigestCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "digest (--dir REPLICA_DIRECTORY | HISTORY_FILE...)",
		Short: "Reduce a stopped replica's log, or client histories, to a small file for check",
		Example: `  viewsync-chaos digest --dir cluster/replica-7 > replica-7.json
  viewsync-chaos digest bench.history > client-0.json`,
		RunE: func(command *cobra.Command, historyPaths []string) (err error) {
			var file *checker.DigestFile
			switch {
			case (directory == "") == (len(historyPaths) == 0):
				return errors.New("digest takes either --dir or history files")
			case directory != "":
				file, err = checker.NewLogDigestFile(command.Context(), directory)
			default:
				file, err = checker.NewClientDigestFile(command.Context(), historyPaths)
			}
			if err != nil {
				return err
			}
			if log := file.Log; log != nil {
				fmt.Fprintf(os.Stderr, "replica %d: last block %d, %d blocks missing\n", log.Replica, log.LastSequence, log.MissingCount)
			}
			return json.NewEncoder(os.Stdout).Encode(file)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "directory of a stopped replica")
	return command
}
