package transport

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/testing/require"
)

// rotatedKeyOffset is added to a member's ID to get the index of its second test key.
const rotatedKeyOffset = 10

func appendEpoch(epochs *protocol.Epochs, edit func(*protocol.Configuration)) *protocol.Epochs {
	var keys []ed25519.PrivateKey
	for index := range 2 * rotatedKeyOffset {
		keys = append(keys, newTestKey(index))
	}
	return protocoltest.AppendEpoch(epochs, keys, edit)
}

func rotateKey(epochs *protocol.Epochs, member int) *protocol.Epochs {
	return appendEpoch(epochs, func(next *protocol.Configuration) {
		next.Members[member].ReplicaKey = protocoltest.GetPublicKey(newTestKey(member + rotatedKeyOffset))
	})
}

func TestStaleReplicaConnectsToAPeerWithAnUnseenKey(t *testing.T) {
	t.Parallel()
	for rotated := range 2 {
		for _, missedCount := range []int{0, 300} { // The larger number needs several frames of proofs.
			t.Run(fmt.Sprint("rotated=", rotated, ",missed=", missedCount), func(t *testing.T) {
				t.Parallel()
				replicas := newMesh(t, 4)[:2]
				old, epochs := replicas[rotated], replicas[0].epochs.Load()
				for range missedCount {
					epochs = appendEpoch(epochs, func(*protocol.Configuration) {})
				}
				replicas[rotated] = newTestReplica(t, old.Genesis, rotated+rotatedKeyOffset, old.addresses, old.listener)
				replicas[rotated].HandleEpochs(rotateKey(epochs, rotated))
				startMesh(t, replicas)
				checkDelivery(t, replicas)
			})
		}
	}
}

func TestReplacedKeyGetsProofsButNoConnection(t *testing.T) {
	t.Parallel()
	for replaced := range 2 {
		replicas := newMesh(t, 4)[:2]
		stale, current := replicas[replaced], replicas[1-replaced]
		startMesh(t, replicas)
		current.HandleEpochs(rotateKey(current.epochs.Load(), replaced))
		require.WaitUntil(t, testTimeout, "the stale replica has the proof and logs the refusal", func() bool {
			return stale.epochs.Load().Latest().Epoch == 1 && stale.countInLog("refuses the key of this process") == 1
		})
		require.Equal(t, current.IsConnected(stale.Self), false)
	}
}

func TestProofWithoutAQuorumAdmitsNoKey(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 4)[:2]
	replicas[1] = newTestReplica(t, replicas[1].Genesis, 1+rotatedKeyOffset, replicas[1].addresses, replicas[1].listener)
	replicas[1].HandleEpochs(protocoltest.AppendEpoch(replicas[1].epochs.Load(), []ed25519.PrivateKey{newTestKey(2), newTestKey(3)}, func(next *protocol.Configuration) {
		next.Members[1].ReplicaKey = protocoltest.GetPublicKey(replicas[1].PrivateKey)
	}))
	replicas[1].start(t)
	replicas[0].start(t)
	require.WaitUntil(t, testTimeout, "the proof is rejected", func() bool { return replicas[0].countInLog("proof of the end of epoch 0") > 0 })
	require.Equal(t, replicas[0].epochs.Load().Latest().Epoch, 0)
	require.Equal(t, replicas[0].connectedCount.Load(), 0)
}

func TestMeshAddsAnObserverAndDropsARetiredMemberOneEpochLater(t *testing.T) {
	t.Parallel()
	replicas, genesis := newMesh(t, 5), newTestCluster(4)
	for index, r := range replicas {
		replicas[index] = newTestReplica(t, genesis, index, r.addresses, r.listener)
	}
	startMesh(t, replicas[:4])
	changeEpoch := func(edit func(*protocol.Configuration)) {
		epochs := appendEpoch(replicas[0].epochs.Load(), edit)
		for _, r := range replicas[:4] {
			r.HandleEpochs(epochs)
		}
	}
	replicas[4].start(t)
	changeEpoch(func(next *protocol.Configuration) {
		next.Members = append(next.Members, protocol.Member{Role: protocol.RoleObserver, ReplicaKey: protocoltest.GetPublicKey(newTestKey(4))})
	})
	waitUntilConnected(t, replicas)
	changeEpoch(func(next *protocol.Configuration) { next.Members[4].Role = protocol.RoleRetired })
	checkDelivery(t, replicas)
	changeEpoch(func(*protocol.Configuration) {})
	require.WaitUntil(t, testTimeout, "the retired member has every proof", func() bool { return replicas[4].epochs.Load().Latest().Epoch == 3 })
	require.Equal(t, slices.ContainsFunc(replicas[:4], func(r *testReplica) bool { return r.IsConnected(4) }), false)
}
