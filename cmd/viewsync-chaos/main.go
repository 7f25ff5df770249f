// Command viewsync-chaos runs fault scenarios on real replica processes and checks every promise.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// childExitError carries the exit code of a child process that has already reported its failure.
type childExitError int

func (e childExitError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

func main() {
	// Neither a repeated signal nor a closed output pipe may interrupt the cleanup.
	signal.Ignore(syscall.SIGPIPE)
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := newRootCommand().ExecuteContext(ctx)
	if code, ok := errors.AsType[childExitError](err); ok {
		os.Exit(int(code))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "viewsync-chaos:", strings.Join(strings.Fields(err.Error()), " "))
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "viewsync-chaos",
		Short:         "Run fault scenarios on a viewsync cluster and check its promises",
		Example:       "  viewsync-chaos run scenarios/split-2-3-2.toml",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(newRunCommand(), newSuiteCommand(), newSoakCommand(), newPlotCommand(), newDigestCommand(), newCheckCommand(), newReplicaCommand(), newAttachDiskCommand(), newClientsCommand())
	return root
}
