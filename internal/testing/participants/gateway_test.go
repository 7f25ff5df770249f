package participants

import (
	"context"
	"os"
	"slices"
	"strconv"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/tools/localgateways"
)

const gatewayGroup = "gateway-group"

func getGatewayCommand(directory string, proxyAddresses []string) localgateways.Command {
	return func(groupIndex int) []string {
		return append([]string{os.Args[0], gatewayGroup, directory, strconv.Itoa(groupIndex)}, proxyAddresses...)
	}
}

// runGatewayGroup connects the participants that isBehindProxy selects to proxyAddresses.
func runGatewayGroup(directory, groupIndex string, proxyAddresses []string) error {
	index, err := strconv.Atoi(groupIndex)
	if err != nil {
		return err
	}
	cluster, err := config.LoadClusterIn(directory)
	if err != nil {
		return err
	}
	proxied := *cluster
	proxied.Replicas = slices.Clone(cluster.Replicas)
	for id, address := range proxyAddresses {
		proxied.Replicas[id].ClientAddress = address
	}
	group := localgateways.Group{Directory: directory, Cluster: cluster, Index: index, GetKnownCluster: func(participantIndex int) *config.Cluster {
		if isBehindProxy(participantIndex) {
			return &proxied
		}
		return cluster
	}}
	return group.Run(context.Background())
}
