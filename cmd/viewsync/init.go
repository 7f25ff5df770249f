package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
)

func newInitCommand() *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a trial cluster: cluster.toml and one directory per replica",
		Long: `Create a trial cluster: DIR/cluster.toml and a self-contained DIR/replica-<i> for each replica,
and DIR/participant-<i> for each participant. It never overwrites. All private keys are generated on
this machine; independent firms use "viewsync setup" instead.`,
		Example: `  viewsync init --dir cluster --replicas 4
  viewsync init --dir cluster --replicas 4 --hosts host0,host1,host2,host3 --accounts accounts.csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := flags.initializeCluster(command)
			if err != nil {
				return err
			}
			created := fmt.Sprintf("%d replicas", len(cluster.Replicas))
			if len(cluster.Participants) > 0 {
				created = fmt.Sprintf("%d participants and %s", len(cluster.Participants), created)
			}
			fmt.Fprintf(command.OutOrStdout(), "Created %s in %s; the cluster tolerates %d faulty.\nFingerprint: %s\n",
				created, flags.directory, cluster.ToProtocol().MaxFaulty(), cluster.Fingerprint)
			return nil
		},
	}
	flags.addFlags(command, "directory to create; it must be absent or empty")
	command.Flags().StringSliceVar(&flags.options.Hosts, "hosts", flags.options.Hosts,
		"host names or IP addresses; replica i runs on host i modulo their count")
	return command
}

// initFlags are the flags that init and local share.
type initFlags struct {
	directory string
	clusterFlags
	options   config.InitOptions
	dayLength time.Duration
}

func (f *initFlags) addFlags(command *cobra.Command, directoryUsage string) {
	f.options = config.NewInitOptions(protocol.MinReplicas)
	addDirectoryFlag(command, &f.directory, directoryUsage)
	command.Flags().IntVar(&f.options.ReplicaCount, "replicas", f.options.ReplicaCount, "number of replicas, at least 4")
	command.Flags().IntVar(&f.options.ParticipantCount, "participants", 0,
		"number of members without a replica, whose numbers and gateway ports follow those of the replicas; such a cluster admits no further replica")
	command.Flags().IntVar(&f.options.BasePort, "base-port", f.options.BasePort,
		"replica i uses four ports from base-port + 4i: peer, client, admin, gateway")
	command.Flags().DurationVar(&f.dayLength, "business-day-length", 0, "for rehearsals on a trial cluster: close a business day this often, in whole seconds")
	f.addClusterFlags(command, &f.options.ClusterOptions)
}

func (f *initFlags) initializeCluster(command *cobra.Command) (*config.Cluster, error) {
	// The accounts are checked against the replica count, so that is checked first.
	if err := f.options.Validate(); err != nil {
		return nil, err
	}
	if f.options.Currency == "" {
		if err := refuseFlags(command, "a cluster without a currency", "participants"); err != nil {
			return nil, err
		}
	}
	accounts, err := f.completeOptions(command, f.options.ReplicaCount+f.options.ParticipantCount, nil)
	if err != nil {
		return nil, err
	}
	if f.dayLength != 0 {
		if err := ledgerconfig.SelectShortDays(&f.options.ClusterOptions, f.dayLength, time.Now()); err != nil {
			return nil, err
		}
	}
	cluster, err := setup.Initialize(f.directory, f.options)
	if err != nil {
		return nil, err
	}
	return cluster, accounts.printTotals(command.OutOrStdout(), cluster, f.ledger.BankCodes)
}
