package main

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// executeWithoutResending has replica 0 order and execute the request with number, of one instruction.
// Request 1 opens the session. A real client may copy a late request to another replica, and so into a second block.
func executeWithoutResending(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, number uint64) {
	directory, committee := loadTestDirectory(t, config.GetReplicaPath(cluster.Directory, 0)), cluster.Config.ToProtocol()
	key, err := directory.ReadClientKey()
	require.NoError(t, err)
	endpoint, err := handshake.NewEndpoint(handshake.Config{Service: handshake.ClientService, PrivateKey: key, GetEpochs: cluster.Config.GetEpochs})
	require.NoError(t, err)
	tcp, err := net.Dial("tcp", directory.Self.ClientAddress)
	require.NoError(t, err)
	connection, err := endpoint.AuthenticateReplica(ctx, tcp.(*net.TCPConn), 0)
	require.NoError(t, err)
	defer connection.Close()
	_, err = handshake.ExchangeHellos(ctx, connection, endpoint.NewHello())
	require.NoError(t, err)
	sendRequest := func(request *protocol.Request) {
		request.Key, request.Session = directory.Self.GetClientKeyID(), 1
		request.Sign(committee, signing.NewPrivateKey([32]byte(key.Seed())))
		connection.Send(clientapi.Encode(&clientapi.Submit{SubmitHeader: clientapi.SubmitHeader{FirstNumber: request.Number}, Requests: []*protocol.Request{request}}))
	}
	if number == 1 {
		sendRequest(&protocol.Request{Kind: protocol.RequestOpen})
	}
	sendRequest(&protocol.Request{Number: number, InstructionCount: 1, Payload: protocol.AppendItem(nil, []byte{0})})
	_, err = cluster.WaitUntil(ctx, []int{0}, func(samples []localcluster.Sample) error {
		if actual := samples[0].ExecutedInstructions; actual != number {
			return fmt.Errorf("%d instructions are executed, expected %d", actual, number)
		}
		return nil
	})
	require.NoError(t, err)
}

// After 8 idle timeouts an empty block precedes the request, and detecting the outage takes over 2 s.
func TestGapOfOneBlockIsRepairedWithoutTraffic(t *testing.T) {
	requireGapRepair(t, 2*time.Second, 1)
}

func TestGapIsRepairedWithoutAViewChangeAtTheDefaultTimeout(t *testing.T) {
	requireGapRepair(t, protocol.NewDefaultParameters(4).BaseTimeout, 2)
}

// requireGapRepair lets a replica miss one request, which may take up to maxBlockCount blocks.
func requireGapRepair(t *testing.T, baseTimeout time.Duration, maxBlockCount int) {
	const awayID = 3
	options := newTestInitOptions(4)
	options.Protocol.BaseTimeout.Duration = baseTimeout
	for name, outage := range map[string]outageKind{"paused": pauseOutage, "stopped": stopOutage} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cluster := newTestContext(t), startClusterWithoutGateways(t, options, 0, 1, 2, 3)
			executeWithoutResending(ctx, t, cluster, 1)
			before, err := cluster.WaitForAgreement(ctx)
			require.NoError(t, err)

			// An open connection would buffer the block for a paused replica.
			require.NoError(t, outage.begin(cluster, awayID))
			_, err = cluster.WaitUntil(ctx, cluster.ListRunning(), func(samples []localcluster.Sample) error {
				for _, sample := range samples {
					if sample.Err != nil || sample.Replicas[awayID].Connected || sample.Replicas[awayID].Condition != admin.ConditionUnreachable {
						return fmt.Errorf("%s; expected no connection to replica %d", &sample, awayID)
					}
				}
				return nil
			})
			require.NoError(t, err)
			executeWithoutResending(ctx, t, cluster, 2)

			require.NoError(t, checkRejoin(ctx, t, cluster, func() error { return outage.end(cluster, awayID) }, awayID))
			after, err := cluster.WaitForAgreement(ctx)
			require.NoError(t, err)
			if blockCount := int(after.LastExecuted - before.LastExecuted); blockCount < 1 || blockCount > maxBlockCount || after.View != before.View {
				t.Fatalf("cluster has %d more blocks in view %d, expected 1 to %d in view %d", blockCount, after.View, maxBlockCount, before.View)
			}
			requireVoting(ctx, t, cluster, awayID)
		})
	}
}
