package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/server"
)

// maxConfirmationError allows for the time that an operator takes to read a clock and to type the command.
const maxConfirmationError = 5 * time.Minute

func newClockCommand() *cobra.Command {
	return newCommandGroup("clock", "Confirm this machine's clock after a long halt or a clock step", newClockConfirmCommand())
}

func newClockConfirmCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "confirm TIME",
		Short: "Make the replica trust this machine's clock",
		Long: `Make the replica trust this machine's clock, when it reports clock_unconfirmed or clock_stepped.
TIME is the current time in RFC 3339. Read it from a source that does not depend on this machine or its
time servers. The command fails if the machine's clock differs from TIME by more than 5 minutes.

Block time never goes back. If the members confirm a time in the future, business days close and payment
IDs expire for good. Run the command on the replica's machine. The replica may be running.`,
		Example: "  viewsync clock confirm --dir cluster/replica-0 2027-01-12T09:30:00+01:00",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			now := time.Now()
			if err := checkStatedTime(arguments[0], now); err != nil {
				return err
			}
			directory, err := config.RequireReplicaDirectory(config.LoadDirectory(path))
			if err != nil {
				return err
			}
			if err := server.ConfirmClock(directory, now); err != nil {
				return fmt.Errorf("save the confirmation: %w", err)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "The replica trusts this machine's clock, which reads %s.\n", now.Format(time.RFC3339))
			return err
		},
	}
	addDirectoryFlag(command, &path, "replica directory")
	return command
}

func checkStatedTime(text string, now time.Time) error {
	stated, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return fmt.Errorf("TIME is %q, expected the current time in RFC 3339, such as 2027-01-12T09:30:00+01:00", text)
	}
	if now.Sub(stated).Abs() > maxConfirmationError {
		return fmt.Errorf("this machine's clock reads %s, expected at most %v from TIME %s; correct the clock first",
			now.In(stated.Location()).Format(time.RFC3339), maxConfirmationError, text)
	}
	return nil
}
