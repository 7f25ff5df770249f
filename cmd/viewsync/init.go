package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
)

func newInitCommand() *cobra.Command {
	var directory string
	options := config.NewInitOptions(defaultReplicaCount)
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a trial cluster: cluster.toml and one directory per replica",
		Long: `Create a trial cluster: DIR/cluster.toml and a self-contained DIR/replica-<i> for each replica.
It never overwrites. All private keys are generated on this machine; independent firms use
"viewsync setup" instead.`,
		Example: `  viewsync init --dir cluster --replicas 4
  viewsync init --dir cluster --replicas 4 --hosts node0,node1,node2,node3 --accounts accounts.csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := initializeCluster(directory, options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created %d replicas in %s; the cluster tolerates %d faulty.\nFingerprint: %s\n",
				len(cluster.Replicas), directory, (len(cluster.Replicas)-1)/3, cluster.Fingerprint)
			return nil
		},
	}
	addDirectoryFlag(command, &directory, "directory to create; it must be absent or empty")
	addInitFlags(command, &options)
	command.Flags().StringSliceVar(&options.Hosts, "hosts", options.Hosts,
		"host names or IP addresses; replica i runs on host i modulo their count")
	return command
}

const defaultReplicaCount = 4

// addInitFlags adds the flags that init and local share.
func addInitFlags(command *cobra.Command, options *config.InitOptions) {
	flags := command.Flags()
	flags.IntVar(&options.ReplicaCount, "replicas", options.ReplicaCount, "number of replicas, at least 4")
	flags.IntVar(&options.BasePort, "base-port", options.BasePort,
		"replica i uses four ports from base-port + 4i: peer, client, admin, gateway")
	addClusterFlags(command, &options.ClusterOptions)
}

// addClusterFlags adds the flags for the parameters that all members must agree on.
func addClusterFlags(command *cobra.Command, options *config.ClusterOptions) {
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", options.Name, "cluster name, part of the fingerprint")
	flags.StringVar(&options.Currency, "currency", options.Currency, "ISO 4217 currency code")
	flags.StringVar(&options.AccountsPath, "accounts", "",
		"CSV file of opening accounts with columns account,member,balance (minor units)")
	flags.Uint64Var(&options.AccountCount, "account-count", options.AccountCount, "number of generated accounts")
	flags.Uint64Var(&options.Checkpoint.IntervalBytes, "checkpoint-bytes", options.Checkpoint.IntervalBytes,
		"checkpoint interval in payload bytes")
	flags.Uint64Var(&options.Checkpoint.IntervalBlocks, "checkpoint-blocks", options.Checkpoint.IntervalBlocks,
		"checkpoint interval in blocks")
	command.MarkFlagsMutuallyExclusive("accounts", "account-count")
}

func initializeCluster(directory string, options config.InitOptions) (*config.Cluster, error) {
	return config.Initialize(directory, options)
}
