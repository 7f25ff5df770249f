package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestAQuorumOfRetiredKeysMisleadsNobodyWhoKnowsALaterEpoch(t *testing.T) {
	c := startGovernedCluster(t, 0)
	require.NoError(t, c.Stop(0, 1, 2, 3))
	for member := 1; member < 4; member++ {
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", c.getPath(member), c.getPath(member)+"-retired").Run())
	}
	require.NoError(t, c.Start(0, 1, 2, 3))
	for _, member := range []int{1, 2, 3, 0} {
		c.runCommand(member, "keys rotate")
	}
	require.NoError(t, c.Stop(0, 1, 2, 3))

	// The retired keys run a fork with more epochs and a payment, at the members' real addresses.
	for member := 1; member < 4; member++ {
		require.NoError(t, os.RemoveAll(c.getPath(member)))
		require.NoError(t, os.Rename(c.getPath(member)+"-retired", c.getPath(member)))
	}
	require.NoError(t, c.Start(1, 2, 3))
	for range 6 {
		c.runCommand(1, "keys rotate")
	}
	requireContains(t, c.submitPayment(1, "forged", 1, 0), "settled")
	receipt := writeTemporaryFile(t, c.runCommand(1, "receipt get forged"))
	requireSuccess(t, "receipt", "verify", "--cluster", c.Directory+"/"+config.ClusterFileName, receipt)
	requireFailure(t, "is invalid", "receipt", "verify", "--cluster", c.getPath(0, config.ClusterFileName), receipt)

	require.NoError(t, os.RemoveAll(c.getPath(0, config.DataDirectoryName)))
	require.NoError(t, c.Start(0))
	member, err := client.Open(c.getPath(0))
	require.NoError(t, err)
	defer member.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for _, err := range member.ReadHistory(ctx, 1, 1000) {
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	ctx, cancel = context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var account any
	require.ErrorIs(t, openGatewayClient(t, c.Cluster, 0).Call(ctx, http.MethodGet, "/v1/accounts/"+payment.GenerateAccount(0, 4).ID, nil, &account), context.DeadlineExceeded)
	status := getStatusObjects(t, c.getPath(0))[0]
	require.Equal(t, fmt.Sprint(status["epoch"], status["last_committed"], status["voting"]), "4 0 false")
}

func (c governedCluster) readReplicaKeys() (keys []ed25519.PrivateKey) {
	for member := range 4 {
		key, err := config.ReadPrivateKey(c.getPath(member, config.ReplicaKeyFileName))
		require.NoError(c.t, err)
		keys = append(keys, key)
	}
	return keys
}

func TestTooOldBuildStopsWithItsOwnExitCode(t *testing.T) {
	c := governedCluster{createCluster(t, 4), t}
	epochs := protocoltest.AppendEpoch(c.Config.GetEpochs(), c.readReplicaKeys(), func(next *protocol.Configuration) { next.Version = protocol.MaxVersion + 1 })
	require.NoError(t, config.SaveEpochs(c.getPath(0), epochs))
	result := runViewsync(t, c.getArguments(0, "replica")...)
	require.Equal(t, result.exitCode, exitCodePermanent)
	requireContains(t, result.stderr, "this build is too old")
	unit, err := os.ReadFile("../../deploy/viewsync.service")
	require.NoError(t, err)
	requireContains(t, string(unit), fmt.Sprint("RestartPreventExitStatus=", exitCodePermanent))
}

func TestEveryReviewerVerifiesTheEvidenceOfARemoval(t *testing.T) {
	c := startGovernedCluster(t, 0)
	identity := protocol.Identity{Committee: c.Config.ToProtocol(), Self: 3, Signer: signing.NewPrivateKey([32]byte(c.readReplicaKeys()[3].Seed()))}
	proof := protocol.Equivocation{Tag: protocol.TagCommit, Signer: 3}
	for index := range proof.Blocks {
		proof.Blocks[index] = protocol.BlockID{View: 1, Sequence: 9, Hash: protocol.Hash{byte(index)}}
		proof.Signatures[index] = identity.NewVote(protocol.PhaseCommit, proof.Blocks[index]).Signature
	}
	encoded, err := json.Marshal(admin.NewEvidence(c.Config.GetEpochs(), []protocol.Equivocation{proof}))
	require.NoError(t, err)
	path := writeTemporaryFile(t, string(encoded))
	c.runCommand(3, "keys rotate")
	requireFailure(t, "no equivocation of member 2", c.getArguments(0, "members propose remove 2 --evidence "+path)...)
	id := strings.Fields(c.runCommand(0, "members propose suspend 3 --evidence "+path))[0]
	requireContains(t, c.runCommand(1, "members approve "+id), "Verified evidence", "sequence 9 of epoch 0")
}
