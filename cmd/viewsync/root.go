package main

import (
	"fmt"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "viewsync",
		Short: "Byzantine fault tolerant ordering of payments among member firms",
		Example: `  viewsync demo
  viewsync local --dir cluster
  viewsync status --dir cluster`,
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: checkDirectoryOwner,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, command.CommandPath())
	})
	root.AddCommand(
		newAcceptanceCommand(),
		newAccountsCommand(),
		newArchiveCommand(),
		newBankCodesCommand(),
		newBenchCommand(),
		newClockCommand(),
		newExportCommand(),
		ignoreHangups(newGatewayCommand()),
		newDayCommand(),
		newDemoCommand(),
		newInitCommand(),
		newKeysCommand(),
		newLiquidityCommand(),
		newLocalCommand(),
		newLocalGatewaysCommand(),
		newMembersCommand(),
		newPositionCommand(),
		newPruneCommand(),
		newReceiptCommand(),
		ignoreHangups(newReplicaCommand()),
		newReturnCommand(),
		newSetupCommand(),
		newStatementCommand(),
		newStatusCommand(),
		newSubmitCommand(),
		newCancelCommand(),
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

// newCommandGroup returns a command that only has subcommands, and their examples.
func newCommandGroup(use, short string, children ...*cobra.Command) *cobra.Command {
	// Without Args and RunE, cobra prints the help and succeeds for a misspelled subcommand.
	group := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	var examples []string
	for _, child := range children {
		first, _, _ := strings.Cut(child.Example, "\n")
		examples = append(examples, first)
	}
	group.Example = strings.Join(examples, "\n")
	group.AddCommand(children...)
	return group
}

// ignoreHangups keeps a long-running command alive when its terminal or the reader of its log goes away.
func ignoreHangups(command *cobra.Command) *cobra.Command {
	command.PreRun = func(*cobra.Command, []string) { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }
	return command
}
