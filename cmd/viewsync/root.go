package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "viewsync",
		Short: "Byzantine fault tolerant ordering of payments among member firms",
		Example: `  viewsync demo
  viewsync local --dir cluster
  viewsync status --dir cluster`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, command.CommandPath())
	})
	root.AddCommand(
		newBenchCommand(),
		newExportCommand(),
		newGatewayCommand(),
		newInitCommand(),
		newLocalCommand(),
		newReceiptCommand(),
		newSetupCommand(),
		newSubmitCommand(),
		newVersionCommand(),
	)
	return root
}

// addDirectoryFlag adds the required --dir flag.
func addDirectoryFlag(command *cobra.Command, directory *string, usage string) {
	addRequiredFlag(command, directory, "dir", usage)
}

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
}
