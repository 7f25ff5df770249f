package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/tools/localcluster"
)

func newLocalCommand() *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "local",
		Short: "Run every replica of a cluster directory on this machine until interrupted",
		Long: `Run every replica of DIR as its own process until interrupted. If DIR has no cluster, it is first
initialized as by "viewsync init"; otherwise the other flags must match it. Replica i logs to
DIR/replica-<i>.log. A replica that is killed stays down until you start it with "viewsync replica".
The gateways of the participants run in further processes, 100 in each.`,
		Example: `  viewsync local --dir cluster
  viewsync local --dir cluster31 --replicas 31 --account-count 3000000 --base-port 8000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.IsReplicaDirectory(flags.directory) {
				return fmt.Errorf("%s is one replica's directory; run it with viewsync replica", flags.directory)
			}
			cluster, err := config.LoadClusterIn(flags.directory)
			if errors.Is(err, fs.ErrNotExist) {
				_, err = flags.initializeCluster(command)
			} else if err == nil {
				err = flags.checkExistingCluster(command, cluster)
			}
			if err != nil {
				return err
			}
			return runLocalCluster(command.Context(), flags.directory, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags.addFlags(command, "cluster directory")
	return command
}

// checkExistingCluster refuses each flag that asks for another cluster than the one in the directory.
func (f *initFlags) checkExistingCluster(command *cobra.Command, cluster *config.Cluster) (err error) {
	_, basePort, _ := net.SplitHostPort(cluster.Replicas[0].PeerAddress) // The cluster file has been validated.
	parameters := cluster.GetParameters()
	existingValues := map[string]any{
		"dir": f.directory, "accounts": f.accountsPath, "replicas": len(cluster.Replicas), "base-port": basePort,
		"participants": len(cluster.Participants),
		"name":         cluster.Name, "currency": cluster.Currency, "account-count": cluster.Genesis.AccountCount,
		"checkpoint-bytes": cluster.Checkpoint.IntervalBytes, "checkpoint-blocks": cluster.Checkpoint.IntervalBlocks,
		"status-interval": parameters.StatusInterval, "base-timeout": parameters.BaseTimeout, "lane-weight": parameters.LaneWeight,
		"ignore-column": command.Flag("ignore-column").Value,
	}
	if rules, err := ledgerconfig.GetRules(cluster); err == nil {
		existingValues["trial"], existingValues["business-zone"] = rules.IsTrial, ledgerconfig.GetZoneName(cluster)
		existingValues["close-time"], existingValues["business-day-length"] = rules.Schedule.FormatCloseTime(), time.Duration(rules.Schedule.DaySeconds)*time.Second
		existingValues["duplicate-window-days"], existingValues["realistic-accounts"] = rules.DuplicateWindowDays, rules.HasRealisticAccounts
		if maps.Equal(rules.BankCodes, f.ledger.BankCodes) {
			existingValues["bank-code"] = command.Flag("bank-code").Value
		}
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if existing, isKnown := existingValues[flag.Name]; !isKnown {
			err = refuseFlags(command, "an existing cluster", flag.Name)
		} else if existing != any(flag.Value) && fmt.Sprint(existing) != flag.Value.String() {
			err = fmt.Errorf("%s already has a cluster with --%s %v, not %s; choose another directory", f.directory, flag.Name, existing, flag.Value)
		}
	})
	if err != nil || f.accountsPath == "" {
		return err
	}
	genesisFile, err := convertAccountsFile(command.Context(), f.accountsPath, cluster, nil, f.ignoredColumns)
	if err == nil && (!cluster.Genesis.HasFile() || *cluster.Genesis.FileSHA256 != sha256.Sum256(genesisFile)) {
		return fmt.Errorf("%s already has a cluster with other opening accounts than %s; omit --accounts, or choose another directory", f.directory, f.accountsPath)
	}
	return err
}

// getOwnReplicaCommand returns the command that runs a replica with this executable.
func getOwnReplicaCommand() (localcluster.Command, error) {
	executable, err := os.Executable()
	return localcluster.NewReplicaCommand(executable), err
}

func runLocalCluster(ctx context.Context, directory string, output, progress io.Writer) error {
	replicaCommand, err := getOwnReplicaCommand()
	if err != nil {
		return err
	}
	exits := make(chan error)
	cluster, err := localcluster.Open(directory, localcluster.Options{
		Command: replicaCommand,
		OnExit:  func(_ int, err error) { exits <- err },
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	voters, observers, err := cluster.ListStoredRoles()
	if err != nil {
		return err
	}
	ids := slices.Concat(voters, observers)
	if err := cluster.Start(voters...); err != nil {
		return err
	}
	if _, err := cluster.WaitForView(ctx, 1); err != nil {
		if ctx.Err() != nil {
			return cluster.Stop(ids...)
		}
		return err
	}
	participants, err := startLocalGateways(directory, cluster.Config, progress)
	if err != nil {
		return err
	}
	defer participants.Close()
	if err := errors.Join(cluster.Start(observers...), printLocalCluster(output, cluster)); err != nil {
		return err
	}
	for runningCount := len(ids); runningCount > 0; runningCount-- {
		select {
		case <-ctx.Done():
			return cluster.Stop(ids...)
		case err := <-exits:
			fmt.Fprintln(progress, err)
		}
	}
	return errors.New("every replica has exited")
}

func printLocalCluster(output io.Writer, cluster *localcluster.Cluster) error {
	table := newTableWriter(output)
	fmt.Fprintln(table, "ID\tPID\tGATEWAY\tSTATUS PAGE\tLOG")
	for _, id := range cluster.ListRunning() {
		replica := cluster.Config.Replicas[id]
		fmt.Fprintf(table, "%d\t%d\thttp://%s\thttp://%s\t%s\n",
			id, cluster.GetPID(id), replica.GatewayAddress, replica.AdminAddress, cluster.GetLogPath(id))
	}
	printLocalGateways(table, cluster.Directory, cluster.Config)
	fmt.Fprintf(table, "\nThe cluster is ready. Inspect it with: viewsync status --dir %s\nPress Ctrl-C to stop it.\n", cluster.Directory)
	return table.Flush()
}
