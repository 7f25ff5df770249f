package main

import (
	"errors"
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
		newAccountsCommand(),
		newArchiveCommand(),
		newBenchCommand(),
		newExportCommand(),
		ignoreHangups(newGatewayCommand()),
		newDayCommand(),
		newDemoCommand(),
		newInitCommand(),
		newKeysCommand(),
		newLiquidityCommand(),
		newLocalCommand(),
		newMembersCommand(),
		newPruneCommand(),
		newReceiptCommand(),
		ignoreHangups(newReplicaCommand()),
		newReturnCommand(),
		newSetupCommand(),
		newStatementCommand(),
		newStatusCommand(),
		newSubmitCommand(),
		newTokensCommand(),
		newVerifyCommand(),
		newVerifyEvidenceCommand(),
		newVersionCommand(),
	)
	addUsageToArgumentErrors(root)
	return root
}

// addUsageToArgumentErrors completes cobra's messages, such as "accepts 1 arg(s), received 0".
func addUsageToArgumentErrors(parent *cobra.Command) {
	for _, child := range parent.Commands() {
		validate := child.Args
		child.Args = func(command *cobra.Command, arguments []string) error {
			if err := validate(command, arguments); err != nil {
				return fmt.Errorf("%w; usage: %s", err, command.UseLine())
			}
			return nil
		}
		addUsageToArgumentErrors(child)
	}
}

// addDirectoryFlag adds the required --dir flag.
func addDirectoryFlag(command *cobra.Command, directory *string, usage string) {
	addRequiredFlag(command, directory, "dir", usage)
}

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().Var((*requiredString)(value), name, usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
}

// requiredString is a flag value that rejects the empty string, which an unset shell variable expands to.
type requiredString string

func (s *requiredString) String() string { return string(*s) }
func (s *requiredString) Type() string   { return "string" }

func (s *requiredString) Set(value string) error {
	if value == "" {
		return errors.New("expected a value")
	}
	*s = requiredString(value)
	return nil
}
