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
	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/storage/archive"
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
	c.runCommand(1, "archive")
	c.runCommand(1, "verify --archive-only")
	require.NoError(t, os.CopyFS(archive.GetPath(c.getPath(0)), os.DirFS(archive.GetPath(c.getPath(1)))))
	requireFailure(t, "signature", c.getArguments(0, "verify --archive-only")...)

	require.NoError(t, os.RemoveAll(c.getPath(0, config.DataDirectoryName)))
	require.NoError(t, c.Start(0))
	require.WaitUntil(t, testTimeout, "the gateway answers", func() bool {
		return openGatewayClient(t, c.Cluster, 0).Call(t.Context(), http.MethodGet, "/v1/status", nil, nil) == nil
	})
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
	path := writeEvidenceFile(t, c.Config.GetEpochs(), c.readReplicaKeys()[3])
	c.runCommand(3, "keys rotate")
	requireFailure(t, "no equivocation of member 2", c.getArguments(0, "members propose remove 2 --evidence "+path)...)
	id := strings.Fields(c.runCommand(0, "members propose suspend 3 --evidence "+path))[0]
	requireContains(t, c.runCommand(1, "members approve "+id), "Verified evidence", "sequence 9 of epoch 0")
}

func newSigner(key ed25519.PrivateKey) signing.Signer {
	return signing.NewPrivateKey([ed25519.SeedSize]byte(key.Seed()))
}

// writeEvidenceFile signs conflicting votes of member 3 with key, in the latest of epochs.
func writeEvidenceFile(t *testing.T, epochs *protocol.Epochs, key ed25519.PrivateKey) (path string) {
	identity := protocol.Identity{Committee: epochs.Latest(), Self: 3, Signer: newSigner(key)}
	proof := protocol.Equivocation{Epoch: epochs.Latest().Epoch, Tag: protocol.TagCommit, Signer: 3}
	for index := range proof.Blocks {
		proof.Blocks[index] = protocol.BlockID{View: 1, Sequence: 9, Hash: protocol.Hash{byte(index)}}
		proof.Signatures[index] = identity.NewVote(protocol.PhaseCommit, proof.Blocks[index]).Signature
	}
	encoded, err := json.Marshal(admin.NewEvidence(epochs, []protocol.Equivocation{proof}))
	require.NoError(t, err)
	return writeTemporaryFile(t, string(encoded))
}

// writeDayReportFile signs an empty day as members 0 and 1 of the latest of epochs.
func writeDayReportFile(t *testing.T, epochs *protocol.Epochs, keys []ed25519.PrivateKey) (path string) {
	return writeReportOfDay(t, epochs, keys, &payment.Day{Date: 1, IsClosed: true})
}

func writeReportOfDay(t *testing.T, epochs *protocol.Epochs, keys []ed25519.PrivateKey, day *payment.Day) (path string) {
	attestation := &query.Attestation{Proofs: epochs.ListProofs(0), Entry: query.Entry{
		Instruction: payment.AppendReadDay(nil, day.Date), Result: payment.AppendResult(nil, payment.Result{Digest: day.GetDigest()}),
	}}
	for member := range protocol.MemberID(2) {
		signature := newSigner(keys[member]).Sign(attestation.Entry.GetStatement(epochs.Latest()))
		attestation.Signatures = append(attestation.Signatures, protocol.ReplicaSignature{Signer: member, Signature: signature})
	}
	var document strings.Builder
	require.NoError(t, printIndentedJSON(&document, dayreport.New(epochs.Latest().ClusterID, day, attestation, payment.Currency{Code: "EUR", Exponent: 2})))
	return writeTemporaryFile(t, document.String())
}

func TestOfflineVerifiersUseTheEpochsBesideTheClusterFile(t *testing.T) {
	c := governedCluster{createCluster(t, 4), t}
	keys, genesis := c.readReplicaKeys(), c.Config.GetEpochs()
	newKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	assignNewKey := func(member int) *protocol.Epochs {
		return protocoltest.AppendEpoch(genesis, keys, func(next *protocol.Configuration) {
			next.Members[member].ReplicaKey = protocoltest.GetPublicKey(newKey)
		})
	}
	actual, fork := assignNewKey(0), assignNewKey(3)
	require.NoError(t, config.SaveEpochs(c.getPath(0), actual))
	informed, uninformed := "--cluster="+c.getPath(0, config.ClusterFileName), "--cluster="+c.getPath(1, config.ClusterFileName)
	for _, arguments := range [][]string{{"verify-evidence", writeEvidenceFile(t, fork, newKey)}, {"day", "verify", writeDayReportFile(t, fork, keys)}} {
		t.Run(arguments[0], func(t *testing.T) {
			requireSuccess(t, append(arguments, uninformed)...)
			requireFailure(t, "signature", append(arguments, informed)...)
		})
	}
	result := runViewsync(t, "day", "verify", informed, writeDayReportFile(t, genesis, keys))
	require.Equal(t, result.exitCode, exitCodeRetiredSigners)
	requireContains(t, result.stderr, "have been retired")
	require.NoError(t, config.SaveEpochs(c.getPath(0), fork))
	result = runViewsync(t, "day", "verify", informed, writeDayReportFile(t, genesis, keys))
	require.Equal(t, result.exitCode, 0)
	requireContains(t, result.stderr, "its signers still have their keys")
}
