package main

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

// signVote prepares the command of member 0, signs it with the key in offlinePath, and returns the command that submits it.
func (c governedCluster) signVote(offlinePath, line, expectedDescription string) string {
	c.t.Helper()
	votePath, signedPath := filepath.Join(c.t.TempDir(), "vote.pem"), filepath.Join(c.t.TempDir(), "signed.pem")
	c.runCommand(0, line+" --prepare "+votePath)
	requireFailure(c.t, "is not signed", c.getArguments(0, "members submit "+votePath)...)
	requireContains(c.t, requireSuccess(c.t, "keys", "governance", "show", votePath), c.Config.Fingerprint.String(), expectedDescription)
	requireSuccess(c.t, "keys", "governance", "sign", votePath, signedPath, "--dir", offlinePath)
	return "members submit " + signedPath
}

func createGovernanceKey(t *testing.T) (offlinePath, publicKeyPath string) {
	offlinePath = t.TempDir()
	requireSuccess(t, "keys", "governance", "create", "--dir", offlinePath)
	return offlinePath, filepath.Join(offlinePath, config.GovernancePublicKeyFileName)
}

func TestGovernanceKeySignsEveryVoteOfItsMember(t *testing.T) {
	c, ctx := startGovernedCluster(t, 0), newTestContext(t)
	offlinePath, publicKeyPath := createGovernanceKey(t)
	nextOfflinePath, nextPublicKeyPath := createGovernanceKey(t)
	requireOnlineKeysRefused := func(id string) {
		for _, line := range []string{"approve " + id, "withdraw " + id, "propose governance-key 0 none", "propose governance-key 0 " + nextPublicKeyPath} {
			requireFailure(t, "governance key", c.getArguments(0, "members "+line)...)
		}
	}
	requireContains(t, c.runCommand(0, "members propose governance-key 0 "+publicKeyPath), "in force")
	requireContains(t, c.decideProposal("parameter checkpoint_blocks 20", 1, 2, 3), "in force")
	proposal := c.signVote(offlinePath, "members propose motion settlement-agent 1", `Motion: ["settlement-agent" "1"]`)
	requireFailure(t, "expected member 1", c.getArguments(1, proposal)...)
	id := strings.Fields(c.runCommand(0, proposal))[0]
	requireFailure(t, "executed already", c.getArguments(0, proposal)...)
	c.runCommand(1, "members propose motion settlement-agent 1")
	requireOnlineKeysRefused(id)
	c.runCommand(0, c.signVote(offlinePath, "members withdraw "+id, "WITHDRAWS"))

	// The rotation orders one handover. The replicas then restart from snapshots.
	staleApproval := c.signVote(offlinePath, "members approve "+id, "approves proposal "+id)
	runWithLoadAndInstructions(ctx, t, c.Cluster, 1, func(ctx context.Context) error {
		c.runCommand(0, "keys rotate")
		return c.WaitForNewCommits(ctx)
	})
	require.NoError(t, c.Stop(0, 1, 2, 3))
	require.NoError(t, c.Start(0, 1, 2, 3))
	c.waitForVoters(0, 1, 2, 3)
	log, err := os.ReadFile(c.GetLogPath(0))
	require.NoError(t, err)
	require.Equal(t, regexp.MustCompile(`state loaded.* snapshot=[1-9]`).Match(log), true)
	requireOnlineKeysRefused(id)
	requireFailure(t, "precedes another vote or epoch", c.getArguments(0, staleApproval)...)
	requireContains(t, c.runCommand(2, "members approve "+id), "2 of 3 approvals")
	requireContains(t, c.runCommand(0, c.signVote(offlinePath, "members approve "+id, "settlement-agent")), "in force")
	requireContains(t, c.runCommand(3, "members list"), "Member 0 votes with governance key")

	// The others replace a lost key.
	requireContains(t, c.decideProposal("governance-key 0 "+nextPublicKeyPath, 1, 2, 3), "in force")
	participant := createParticipantKeys(t, "participant")
	c.runCommand(0, c.signVote(nextOfflinePath, "members propose add-participants "+participant.getDescriptorPath(), `"participant"`))
	c.runCommand(0, c.signVote(nextOfflinePath, "members propose governance-key 0 none", "to none"))
	c.runCommand(0, "members propose motion settlement-agent 2")
	_, err = c.WaitForAgreement(ctx)
	require.NoError(t, err)
	require.NoError(t, c.Stop(0, 1))
	c.runCommand(0, "verify")
	c.runCommand(1, "verify")
}
