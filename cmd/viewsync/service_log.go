package main

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/support/logqueue"
)

// serviceAnnotation marks a command that has called startServiceLog.
const serviceAnnotation = "service"

// startServiceLog returns the log queue of a replica or gateway. The process then keeps running if the reader of its
// standard error stalls or exits.
func startServiceLog(command *cobra.Command, destination slog.Handler) *logqueue.Queue {
	command.Annotations = map[string]string{serviceAnnotation: ""}
	signal.Ignore(syscall.SIGPIPE)
	return logqueue.New(destination)
}

// scheduleServiceExit ends a failed service with exitCode even if the write of its error blocks, because its
// supervisor restarts it only then.
func scheduleServiceExit(command *cobra.Command, exitCode int) {
	if _, isService := command.Annotations[serviceAnnotation]; isService {
		time.AfterFunc(logqueue.FlushTimeout, func() { os.Exit(exitCode) })
	}
}
