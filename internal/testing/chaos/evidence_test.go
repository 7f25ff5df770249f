package chaos

import (
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

func TestEvidenceOfALaterEpochIsVerifiedInAScenarioWithJoiners(t *testing.T) {
	const replicaCount, accused = 4, 2
	directory, options := t.TempDir(), config.NewInitOptions(replicaCount)
	genesis, err := config.Initialize(directory, options, func(*config.Directory) error { return nil })
	require.NoError(t, err)
	require.NoError(t, localcluster.PrepareJoiners(directory, options, 1))
	cluster, err := localcluster.Open(directory, localcluster.Options{})
	require.NoError(t, err)
	keys := make([]ed25519.PrivateKey, replicaCount)
	for id := range keys {
		keys[id], err = config.ReadPrivateKey(filepath.Join(config.GetReplicaPath(directory, id), config.ReplicaKeyFileName))
		require.NoError(t, err)
	}
	epochs := protocoltest.AppendEpoch(genesis.GetEpochs(), keys[:genesis.ToProtocol().Quorum()], func(next *protocol.Configuration) { next.BaseTimeout *= 2 })

	for _, signer := range []int{accused, accused + 1} {
		identity := protocol.Identity{Committee: epochs.Latest(), Self: accused, Signer: signing.NewPrivateKey([ed25519.SeedSize]byte(keys[signer].Seed()))}
		equivocation := protocol.Equivocation{Tag: protocol.TagPrepare, Epoch: 1, Signer: accused}
		for index := range byte(2) {
			vote := identity.NewVote(protocol.PhasePrepare, protocol.BlockID{View: 3, Sequence: 9, Hash: protocol.Hash{index}})
			equivocation.Blocks[index], equivocation.Signatures[index] = vote.Block, vote.Signature
		}
		holder := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(response).Encode(admin.NewEvidence(epochs, []protocol.Equivocation{equivocation}))
		}))
		t.Cleanup(holder.Close)
		cluster.Config.Replicas[0].AdminAddress = holder.Listener.Addr().String()
		r := &runner{cluster: cluster, monitor: newMonitor(cluster, make([]bool, replicaCount))}
		r.byzantineReplicas, r.options.Progress = []int{accused}, io.Discard
		r.monitor.replicas[0].isConnected, r.monitor.replicas[0].status.Replicas = true, []admin.Replica{{Equivocated: true}}

		require.NoError(t, r.checkEvidence(t.Context()))
		if isValid := signer == accused; (len(r.monitor.violations) == 0) != isValid || (r.equivocatorCount == 1) != isValid {
			t.Errorf("with the key of replica %d: violations = %v, equivocatorCount = %d, expected isValid = %t", signer, r.monitor.violations, r.equivocatorCount, isValid)
		}
	}
}
