// Command viewsync sets up, runs and inspects a Byzantine fault tolerant payment ordering cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
)

// exitError is a failure whose exit code is part of a command's interface. Other failures exit with 1.
type exitError struct {
	error
	code int
}

func main() {
	os.Exit(runRootCommand())
}

// runRootCommand returns the exit code. The first SIGINT or SIGTERM cancels the command's context;
// the second ends the process.
func runRootCommand() int {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	context.AfterFunc(ctx, stopSignals)

	command, err := newRootCommand().ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	exitCode := 1
	if failure, ok := errors.AsType[exitError](err); ok {
		exitCode = failure.code
	}
	scheduleServiceExit(command, exitCode)
	fmt.Fprintln(os.Stderr, "viewsync:", strings.Join(strings.Fields(err.Error()), " "))
	return exitCode
}
