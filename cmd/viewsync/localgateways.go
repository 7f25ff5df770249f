package main

import (
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/tools/localgateways"
)

const localGatewaysCommandName = "local-gateways"

// newLocalGatewaysCommand returns the command of the child processes of startLocalGateways.
func newLocalGatewaysCommand() *cobra.Command {
	var group localgateways.Group
	command := &cobra.Command{
		Use:     localGatewaysCommandName,
		Short:   `Run one group of the participants' gateways for "viewsync local"`,
		Example: "  viewsync local-gateways --dir cluster --group 0",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if group.Cluster, err = config.LoadClusterIn(group.Directory); err != nil {
				return err
			}
			return group.Run(command.Context())
		},
	}
	addDirectoryFlag(command, &group.Directory, "cluster directory")
	command.Flags().IntVar(&group.Index, "group", 0, "index of the group")
	return command
}

func startLocalGateways(directory string, cluster *config.Cluster, progress io.Writer) (*localgateways.Processes, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return localgateways.Start(directory, cluster, func(groupIndex int) []string {
		return []string{executable, localGatewaysCommandName, "--dir", directory, "--group", strconv.Itoa(groupIndex)}
	}, progress)
}

func printLocalGateways(output io.Writer, directory string, cluster *config.Cluster) {
	if count := len(cluster.Participants); count > 0 {
		first, last := cluster.Participants[0], cluster.Participants[count-1]
		fmt.Fprintf(output, "\nParticipants %d to %d have the gateways http://%s to http://%s, and log to %s.\n",
			first.ID, last.ID, first.GatewayAddress, last.GatewayAddress, localgateways.GetLogPath(directory))
	}
}
