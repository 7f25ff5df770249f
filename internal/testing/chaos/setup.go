package chaos

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const clusterDirectoryName = "cluster"

// openNetwork reserves the replicas' ports and opens the network between them.
func (r *runner) openNetwork(ctx context.Context) (ports *localcluster.PortReservation, err error) {
	if ports, err = localcluster.ReservePorts(r.scenario.GetMemberCount()); err != nil {
		return nil, err
	}
	peerPorts := make([]uint16, r.scenario.GetMemberCount())
	for id := range peerPorts {
		peerPorts[id] = uint16(ports.BasePort + config.PortsPerReplica*id)
	}
	if r.options.Network == Namespace {
		r.network, err = network.NewFirewall(ctx, peerPorts)
	} else {
		r.network, err = network.NewProxy(ctx, peerPorts)
	}
	if err != nil {
		ports.Release()
		return nil, err
	}
	return ports, nil
}

// createCluster writes a cluster with default settings whose peer connections use the network.
func (r *runner) createCluster(basePort int) error {
	s, directory := r.scenario, filepath.Join(r.options.Directory, clusterDirectoryName)
	options := config.NewInitOptions(s.ReplicaCount)
	options.AccountCount, options.BasePort = uint64(s.AccountCount), basePort
	ledgerconfig.SelectRealisticAccounts(&options.ClusterOptions)
	clusterConfig, err := r.initializeCluster(directory, options)
	if err != nil {
		return err
	}
	if err := localcluster.PrepareJoiners(directory, options, s.JoinerCount); err != nil {
		return err
	}
	for id := range s.GetMemberCount() {
		if err := r.routePeers(id, config.GetReplicaPath(directory, id)); err != nil {
			return err
		}
	}

	behaviors, err := s.ResolveByzantineReplicas()
	if err != nil {
		return err
	}
	r.roles = scenario.NewRoles(s.ReplicaCount, behaviors)
	r.topology = topology{isByzantine: make([]bool, s.GetMemberCount()), isUp: make([]bool, s.GetMemberCount()), cuts: network.Cuts{}, hungDisks: map[int]bool{}}
	if err := r.writeSettings(directory); err != nil {
		return err
	}
	for id := range behaviors {
		if len(behaviors[id]) > 0 {
			r.topology.isByzantine[id], r.byzantineReplicas = true, append(r.byzantineReplicas, id)
		}
	}
	r.cluster, err = localcluster.Open(directory, localcluster.Options{
		Command: func(id int, directory string) []string {
			command := r.getReplicaCommand(id, directory, behaviors[id])
			if r.disks != nil {
				return slices.Concat(r.options.AttachDiskCommand, []string{r.disks[id].Address}, command)
			}
			return command
		},
		OnExit: r.handleExit,
	})
	if err != nil {
		return err
	}
	r.roles.MemberCount = s.GetMemberCount()
	r.setVoters(clusterConfig.ListIDs())
	r.monitor = newMonitor(r.cluster, r.topology.isByzantine)
	return nil
}

// routePeers rewrites the peer addresses in the cluster file of replica id.
func (r *runner) routePeers(id int, replicaPath string) error {
	return localcluster.RewriteAddresses(replicaPath, func(peer *config.Replica) {
		peer.PeerAddress = r.network.GetAddress(network.Link{From: id, To: peer.ID}).String()
		if r.scenario.HostNames && peer.ID != id {
			peer.PeerAddress = replaceWithHostName(peer.PeerAddress)
			peer.ClientAddress = replaceWithHostName(peer.ClientAddress)
		}
	})
}

func replaceWithHostName(address string) string {
	parsed := netip.MustParseAddrPort(address)
	return fmt.Sprintf("%s:%d", network.GetHostName(parsed.Addr()), parsed.Port())
}

func (r *runner) writeSettings(clusterDirectory string) error {
	for _, settings := range r.scenario.Settings {
		ids, err := r.roles.Resolve(settings.Replicas)
		if err != nil {
			return err
		}
		for _, id := range ids {
			if err := os.WriteFile(filepath.Join(config.GetReplicaPath(clusterDirectory, id), config.SettingsFileName), []byte(settings.Content), 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}
