package main

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// ignoreHangups keeps a long-running command alive when its terminal or the reader of its log goes away.
func ignoreHangups(command *cobra.Command) *cobra.Command {
	command.PreRun = func(*cobra.Command, []string) { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }
	return command
}
