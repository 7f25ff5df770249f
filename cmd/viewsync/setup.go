package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/protocol"
)

func newSetupCommand() *cobra.Command {
	command := newCommandGroup("setup", "Form a cluster of independent firms; no private key leaves its directory",
		newSetupKeysCommand(), newSetupAssembleCommand(), newSetupFingerprintCommand(), newSetupJoinCommand())
	command.Long = `Form a cluster of independent firms; no private key leaves its directory.

  1. keys         each firm generates its keys and publishes descriptor.toml
  2. assemble     anyone combines the descriptors and the opening accounts into cluster.toml
  3. fingerprint  the firms compare the fingerprint over a channel that they trust
  4. join         each firm initializes its own directory`
	return command
}

func newSetupKeysCommand() *cobra.Command {
	var directory, name, host string
	var basePort int
	var isParticipant bool
	command := &cobra.Command{
		Use:     "keys",
		Short:   "Generate one firm's private keys and public descriptor",
		Example: "  viewsync setup keys --dir replica --name 'Alpha Bank' --host viewsync.alpha.example",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			addresses := config.NewAddresses(host, basePort)
			recipient := "whoever assembles the cluster, or to a member of a running one"
			if isParticipant {
				addresses = config.Addresses{GatewayAddress: addresses.GatewayAddress}
				recipient = `a voter of the running cluster, who proposes "add-participants"`
			} else if host == "" {
				return errors.New(`required flag(s) "host" not set`)
			}
			if err := setup.CreateMember(directory, name, addresses); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Send %s to %s. The other files in %s are secret.\n",
				filepath.Join(directory, config.DescriptorFileName), recipient, directory)
			return nil
		},
	}
	addDirectoryFlag(command, &directory, "replica directory to create; it must be absent, or hold at most a settings.toml with [keys] commands")
	addRequiredFlag(command, &name, "name", "name of the firm")
	command.Flags().StringVar(&host, "host", "", "host name or IP address at which the other firms reach the replica; required without --participant")
	command.Flags().BoolVar(&isParticipant, "participant", false, "for a firm that runs only a gateway, and joins a running cluster")
	command.MarkFlagsMutuallyExclusive("host", "participant")
	command.Flags().IntVar(&basePort, "base-port", config.DefaultBasePort, "first of four ports: peer, client, admin, gateway")
	return command
}

func newSetupAssembleCommand() *cobra.Command {
	var outputPath string
	var flags clusterFlags
	options := config.NewClusterOptions()
	options.AccountCount = 0
	command := &cobra.Command{
		Use:   "assemble DESCRIPTOR...",
		Short: "Combine the firms' descriptors and the opening accounts into cluster.toml",
		Long: `Combine the firms' descriptors and the opening accounts into cluster.toml. The first descriptor
is member 0. It needs no secret, and the same input always gives the same fingerprint.`,
		Example: "  viewsync setup assemble --accounts accounts.csv alpha.toml beta.toml gamma.toml delta.toml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, descriptorPaths []string) (err error) {
			members, names := make([]config.Member, len(descriptorPaths)), make([]string, len(descriptorPaths))
			for index, path := range descriptorPaths {
				if members[index], err = config.LoadDescriptor(path); err != nil {
					return err
				}
				if _, err := config.LoadKeyProofs(path, members[index]); err != nil {
					return err
				}
				names[index] = members[index].Name
			}
			if options.Currency != "" && flags.accountsPath == "" && !command.Flags().Changed("account-count") {
				return errors.New("a cluster with a currency needs --accounts or --account-count")
			}
			accounts, err := flags.completeOptions(command, len(members), names)
			if err != nil {
				return err
			}
			cluster, err := config.AssembleCluster(members, options)
			if err != nil {
				return err
			}
			if err := cluster.Write(outputPath); err != nil {
				return err
			}
			if err := accounts.printTotals(command.OutOrStdout(), cluster, flags.ledger.BankCodes); err != nil {
				return err
			}
			return printCluster(command.OutOrStdout(), cluster)
		},
	}
	command.Flags().StringVar(&outputPath, "output", config.ClusterFileName, "file to create")
	flags.addClusterFlags(command, &options)
	return command
}

func newSetupFingerprintCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "fingerprint CLUSTER_FILE",
		Short:   "Check a cluster file and print its members and fingerprint",
		Example: "  viewsync setup fingerprint cluster.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := config.LoadCluster(arguments[0])
			if err != nil {
				return err
			}
			return printCluster(command.OutOrStdout(), cluster)
		},
	}
}

func newSetupJoinCommand() *cobra.Command {
	var path, clusterPath, accountsPath, fingerprint, peerAddress string
	var ignoredColumns []string
	command := &cobra.Command{
		Use:   "join",
		Short: "Initialize one firm's directory for the agreed cluster",
		Long: `Initialize one firm's directory for the agreed cluster. Run it once, before the replica's first start.
After a lost disk do not run it again: restore the files outside data/ and start the replica.
A participant runs it after the members have admitted it, and needs no --accounts.`,
		Example: "  viewsync setup join --dir replica --cluster cluster.toml --accounts accounts.csv --fingerprint HEX",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.LoadCluster(clusterPath)
			if err != nil {
				return err
			}
			if !strings.EqualFold(fingerprint, cluster.Fingerprint.String()) {
				return fmt.Errorf("%s has fingerprint %s, expected %s", clusterPath, cluster.Fingerprint, fingerprint)
			}
			if descriptor, err := config.LoadDescriptor(filepath.Join(path, config.DescriptorFileName)); err == nil && descriptor.IsParticipant() {
				if err := refuseFlags(command, "a participant", "accounts", "ignore-column"); err != nil {
					return err
				}
				return joinAsParticipant(command.Context(), command.OutOrStdout(), path, cluster, peerAddress)
			}
			genesisFile, err := convertAccountsFile(command.Context(), accountsPath, cluster, listMemberNames(cluster)[:cluster.CountGenesisMembers()], ignoredColumns)
			if err != nil {
				return err
			}
			directory, err := setup.JoinCluster(path, cluster, genesisFile)
			if errors.Is(err, config.ErrUnknownKeys) {
				epochs, fetchErr := bootstrap.FetchEpochs(command.Context(), cluster, peerAddress, func(*protocol.Epochs) bool { return false })
				if fetchErr != nil {
					return fmt.Errorf("%w, and %w", err, fetchErr)
				}
				return joinRunningCluster(command.OutOrStdout(), path, cluster.WithEpochs(epochs), genesisFile)
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s is replica %d of %d. Start it with: viewsync replica --dir %s\n",
				directory.Self.Name, directory.Self.ID, len(cluster.Replicas), path)
			return nil
		},
	}
	addDirectoryFlag(command, &path, `replica directory that "setup keys" created`)
	addRequiredFlag(command, &clusterPath, "cluster", "the assembled cluster file")
	addPeerFlag(command, &peerAddress)
	addRequiredFlag(command, &fingerprint, "fingerprint", "the fingerprint that the firms agreed on")
	command.Flags().StringVar(&accountsPath, "accounts", "", "the CSV file of opening accounts that the cluster was assembled from")
	addIgnoreColumnFlag(command, &ignoredColumns)
	return command
}

func joinRunningCluster(output io.Writer, path string, cluster *config.Cluster, genesisFile []byte) error {
	if err := config.JoinRunningCluster(path, cluster, genesisFile); err != nil {
		return err
	}
	committee, admission := cluster.GetEpochs().Latest(), "The members have not approved these keys yet; the replica waits until they have"
	if directory, err := config.LoadDirectoryForCluster(path, cluster); err == nil {
		admission = fmt.Sprintf("%s is member %d", directory.Self.Name, directory.Self.ID)
	}
	fmt.Fprintf(output, "%s. Start it with: viewsync replica --dir %s\nCompare with \"viewsync members list\" of a member that you trust: epoch %d, configuration %s\n",
		admission, path, committee.Epoch, committee.Digest())
	return nil
}

func printCluster(output io.Writer, cluster *config.Cluster) error {
	table := newTableWriter(output)
	fmt.Fprintln(table, "ID\tNAME\tPEER ADDRESS\tREPLICA KEY")
	for _, replica := range cluster.Replicas {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", replica.ID, replica.Name, replica.PeerAddress, replica.ReplicaKey)
	}
	for _, participant := range cluster.Participants {
		fmt.Fprintf(table, "%d\t%s\t(participant)\t%s\n", participant.ID, participant.Name, participant.ReplicaKey)
	}
	if len(cluster.Participants) > 0 {
		fmt.Fprintln(table, "\nThe file lists participants, so this cluster can never admit or replace a replica.")
	}
	accounts := fmt.Sprintf("%d generated", cluster.Genesis.AccountCount)
	if cluster.Genesis.HasFile() {
		accounts = "file with genesis hash " + cluster.Genesis.FileSHA256.String()
	}
	fmt.Fprintf(table, "\nCluster:\t%s\nCurrency:\t%s\nAccounts:\t%s\n", cluster.Name, cmp.Or(cluster.Currency, "none"), accounts)
	fmt.Fprintf(table, "Format version:\t%d\n", cluster.FormatVersion)
	fmt.Fprintf(table, "Protocol:\tbase_timeout %s, status_interval %s, lane_weight %d\n",
		cluster.Protocol.BaseTimeout.Duration, cluster.Protocol.StatusInterval.Duration, cluster.Protocol.LaneWeight)
	fmt.Fprintf(table, "Checkpoint:\tinterval_bytes %d, interval_blocks %d\n", cluster.Checkpoint.IntervalBytes, cluster.Checkpoint.IntervalBlocks)
	for _, key := range slices.Sorted(maps.Keys(cluster.Application)) {
		fmt.Fprintf(table, "Parameter:\t%q = %q\n", key, cluster.Application[key])
	}
	fmt.Fprintf(table, "Fingerprint:\t%s\n", cluster.Fingerprint)
	return table.Flush()
}
