package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const (
	// exitCodeRestartUnsafe is the answer "no" of the --can flags. Exit code 1 means that the answer is unknown.
	exitCodeRestartUnsafe = 3

	watchInterval = time.Second
	clearScreen   = "\x1b[H\x1b[2J"
)

type statusFlags struct {
	directory      string
	isJSON         bool
	isWatching     bool
	canRestart     bool
	canReplaceDisk bool
	canRemove      bool
	margin         uint16
}

func newStatusCommand() *cobra.Command {
	var flags statusFlags
	command := &cobra.Command{
		Use:   "status",
		Short: "Show every replica's state and whether a restart is safe",
		Long: `Show one row per replica, the quorum margin, and whether a restart is safe.

With a cluster directory it asks every replica. With one firm's replica directory it asks only that
replica, and the other rows are the peers' unverified claims.

Exit code: 0 if a replica answered, 1 if none did. With --can-restart, 3 if a restart is not safe.
With --can-replace-disk, 3 if losing the data directory is not safe.
With --can-remove, 3 if losing the archive too is not safe.`,
		Example: `  viewsync status --dir cluster --watch
  viewsync status --dir /var/lib/viewsync --can-restart --margin 2 && systemctl restart viewsync`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if flags.isJSON && !flags.canRestart && !flags.canReplaceDisk && !flags.canRemove {
				if err := refuseFlags(command, "--json unless --can-restart, --can-replace-disk or --can-remove is set", "margin"); err != nil {
					return err
				}
			}
			target, err := loadStatusTarget(flags.directory)
			if err != nil {
				return err
			}
			client := localcluster.NewStatusClient()
			defer client.Close()
			getReport := func() *statusReport {
				return newStatusReport(target, client.GetSamples(command.Context(), target.cluster, target.ids), int(flags.margin))
			}
			if flags.isWatching {
				return flags.watchStatus(command.Context(), command.OutOrStdout(), getReport)
			}
			report := getReport()
			if report.err != nil {
				return report.err
			}
			if err := flags.writeReport(command.OutOrStdout(), report); err != nil {
				return err
			}
			if err := report.checkRestart(); err != nil && flags.canRestart {
				return exitError{fmt.Errorf("a restart is not safe: %w", err), exitCodeRestartUnsafe}
			}
			if err := report.checkDiskReplacement(); err != nil && flags.canReplaceDisk {
				return newUnsafeError("a disk replacement", err)
			}
			if err := report.checkRemoval(); err != nil && flags.canRemove {
				return newUnsafeError("a removal", err)
			}
			return nil
		},
	}
	addDirectoryFlag(command, &flags.directory, "cluster directory, or one replica directory")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print an array of status objects on one line")
	command.Flags().BoolVar(&flags.isWatching, "watch", false, "print again every second until interrupted")
	command.Flags().BoolVar(&flags.canRestart, "can-restart", false, "exit with code 3 unless a quorum is available without this replica")
	command.Flags().BoolVar(&flags.canReplaceDisk, "can-replace-disk", false, "exit with code 3 unless a restart is safe and a quorum of the others holds the history")
	command.Flags().BoolVar(&flags.canRemove, "can-remove", false, "like --can-replace-disk, but this replica's archive counts as lost too")
	command.Flags().Uint16Var(&flags.margin, "margin", 0, "further failures that the quorum must survive during the restart")
	command.MarkFlagsMutuallyExclusive("watch", "can-restart")
	command.MarkFlagsMutuallyExclusive("watch", "can-replace-disk")
	command.MarkFlagsMutuallyExclusive("watch", "can-remove")
	return command
}

func newUnsafeError(operation string, cause error) error {
	if errors.Is(cause, errArchiveUnreported) {
		return cause
	}
	return exitError{fmt.Errorf("%s is not safe: %w", operation, cause), exitCodeRestartUnsafe}
}

// statusTarget lists the replicas to ask.
type statusTarget struct {
	cluster *config.Cluster
	ids     []int
}

func loadStatusTarget(path string) (statusTarget, error) {
	if !config.IsReplicaDirectory(path) {
		cluster, err := localcluster.LoadCluster(path)
		if err != nil {
			return statusTarget{}, err
		}
		return statusTarget{cluster, cluster.ListIDs()}, nil
	}
	directory, err := config.RequireReplicaDirectory(config.LoadDirectory(path))
	if err != nil {
		return statusTarget{}, err
	}
	directory.Cluster.Replicas = directory.Cluster.ListMembers()
	directory.Cluster.Replicas[directory.Self.ID].AdminAddress = directory.Settings.Listen.Admin
	return statusTarget{directory.Cluster, []int{directory.Self.ID}}, nil
}

func (f *statusFlags) writeReport(output io.Writer, report *statusReport) error {
	if f.isJSON {
		return json.NewEncoder(output).Encode(report.rows)
	}
	if err := report.writeTable(output); err != nil || !f.canRemove {
		return err
	}
	_, err := fmt.Fprintf(output, "Safe to remove %s: %s.\n", report.formatSubject(), formatSafety(report.checkRemoval()))
	return err
}

func (f *statusFlags) watchStatus(ctx context.Context, output io.Writer, getReport func() *statusReport) error {
	isRedrawing := !f.isJSON && isTerminal(output)
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	for report := getReport(); ctx.Err() == nil; report = getReport() {
		var frame bytes.Buffer
		if isRedrawing {
			frame.WriteString(clearScreen)
		}
		if err := f.writeReport(&frame, report); err != nil {
			return err
		}
		if _, err := frame.WriteTo(output); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	return nil
}
