package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/testing/checker"
)

func newCheckCommand() *cobra.Command {
	var directory string
	var unrecordedMembers []int
	var printsJSON bool
	command := &cobra.Command{
		Use:   "check --dir REPLICA_DIRECTORY DIGEST_FILE...",
		Short: "Check the digests of a distributed run against one replica's log",
		Long: `Check replays the log of one stopped replica on the checker's own ledger, and compares the digests
of all other replicas and of all clients with it. Choose a replica with no missing blocks and the
highest last block, as digest reports them. It exits non-zero on a violation.`,
		Example: "  viewsync-chaos check --dir cluster/replica-0 digests/*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, digestPaths []string) error {
			summary, violations, err := checker.CheckDigestFiles(command.Context(), directory, digestPaths, unrecordedMembers)
			if err != nil {
				return err
			}
			if printsJSON {
				err = json.NewEncoder(os.Stdout).Encode(map[string]any{"passed": len(violations) == 0, "check": summary, "violations": violations})
			} else {
				fmt.Println(summary)
				for _, violation := range violations {
					fmt.Println("VIOLATION", violation)
				}
			}
			if len(violations) > 0 {
				return fmt.Errorf("check failed: %s", violations[0])
			}
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "directory of the stopped replica whose log is replayed (required)")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	command.Flags().IntSliceVar(&unrecordedMembers, "unrecorded-members", nil, "members that also ran clients without a history")
	command.Flags().BoolVar(&printsJSON, "json", false, "print the result as JSON")
	return command
}
