package clientrecord

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// A partition may outlast a business day, and the deadline of many reservations.
const (
	minPartitionDuration = 500 * time.Millisecond
	maxPartitionDuration = 1500 * time.Millisecond
)

// partitionProxies carries the connections among the replicas, and those from the banks' gateways to the replicas. In the
// links of clients, bank b is node replicaCount + b.
type partitionProxies struct{ peers, clients *network.Proxy }

// start also routes the replicas of clusterDirectory through the proxies. The caller must call Close, also after an error.
func (p *partitionProxies) start(ctx context.Context, clusterDirectory string, basePort int) (err error) {
	peerPorts, clientPorts := make([]uint16, replicaCount), make([]uint16, replicaCount+bankCount)
	for id := range replicaCount {
		peerPorts[id] = uint16(basePort + config.PortsPerReplica*id)
		clientPorts[id] = peerPorts[id] + 1
	}
	if p.peers, err = network.NewProxy(ctx, peerPorts); err != nil {
		return err
	}
	p.clients, err = network.NewProxy(ctx, clientPorts)
	for id := 0; id < replicaCount && err == nil; id++ {
		err = localcluster.RewriteAddresses(config.GetReplicaPath(clusterDirectory, id), func(peer *config.Replica) {
			peer.PeerAddress = p.peers.GetAddress(network.Link{From: id, To: peer.ID}).String()
		})
	}
	return err
}

func (p *partitionProxies) routeGateway(directory string, bank int) error {
	return localcluster.RewriteAddresses(directory, func(replica *config.Replica) {
		replica.ClientAddress = p.clients.GetAddress(network.Link{From: replicaCount + bank, To: replica.ID}).String()
	})
}

// setPartition cuts every link between the nodes of side and the other nodes. An empty side heals the network.
func (p *partitionProxies) setPartition(ctx context.Context, side []int) error {
	cuts := network.Cuts{}
	for from := range replicaCount + bankCount {
		for to := range replicaCount + bankCount {
			cuts[network.Link{From: from, To: to}] = slices.Contains(side, from) != slices.Contains(side, to)
		}
	}
	return errors.Join(p.peers.SetCuts(ctx, cuts), p.clients.SetCuts(ctx, cuts))
}

// Close ends all connections.
func (p *partitionProxies) Close() (err error) {
	for _, proxy := range []*network.Proxy{p.peers, p.clients} {
		if proxy != nil {
			err = errors.Join(err, proxy.Close())
		}
	}
	return err
}

// injectPartitions isolates a bank, a bank with one replica, and a bank with half of the replicas, in turn. It returns with
// a healed network after Options.Duration, and not before it has done each of them.
func (e *environment) injectPartitions(ctx context.Context, random *rand.Rand) error {
	const partitionKindCount = replicaCount/2 + 1
	endTime := time.Now().Add(e.options.Duration)
	for count := 0; count < partitionKindCount || time.Now().Before(endTime); count++ {
		sleepFor(ctx, maxFaultInterval/2+drawDuration(random, maxFaultInterval))
		replicas, bank := random.Perm(replicaCount)[:count%partitionKindCount], random.IntN(bankCount)
		e.recorder.addFault(fmt.Sprintf("partition: bank %d with replicas %v", bank, replicas))
		if err := e.deployment.partitions.setPartition(ctx, append(replicas, replicaCount+bank)); err != nil {
			return err
		}
		sleepFor(ctx, minPartitionDuration+drawDuration(random, maxPartitionDuration-minPartitionDuration))
		if err := e.deployment.partitions.setPartition(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}
