package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/testing/chaos/badclient"
)

// runClientProcess runs the clients command until ctx ends. In this process, the misbehaving clients would
// delay the load generator's goroutines, and that delay would count as the cluster's latency.
func (f *machineFlags) runClientProcess(ctx context.Context, directory string, behaviors []string) error {
	command := exec.Command(f.executable, append([]string{"clients", "--dir", directory}, behaviors...)...)
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = input.Close() })()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, strings.TrimSpace(string(output)))
	}
	return nil
}

func newClientsCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:       "clients --dir REPLICA_DIRECTORY BEHAVIOR...",
		Short:     "Run one member's misbehaving clients until standard input ends",
		Hidden:    true,
		ValidArgs: badclient.ListBehaviors(),
		Args:      cobra.OnlyValidArgs,
		RunE: func(command *cobra.Command, behaviors []string) error {
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			go func() {
				_, _ = io.Copy(io.Discard, os.Stdin)
				cancel()
			}()
			failures := make([]error, len(behaviors))
			var clients sync.WaitGroup
			for index, behavior := range behaviors {
				clients.Go(func() {
					if err := badclient.Run(ctx, directory, behavior); err != nil {
						failures[index] = fmt.Errorf("%s: %w", behavior, err)
					}
				})
			}
			clients.Wait()
			return errors.Join(failures...)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "the member's replica directory")
	return command
}
