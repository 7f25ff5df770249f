package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// listRecipientKeys maps each payment ID to the recipient's key of each of its attempts in the history, also of refused ones.
func (c governedCluster) listRecipientKeys() map[string][]payment.KeyNumber {
	ctx := newTestContext(c.t)
	reader, err := client.Open(c.getPath(2))
	require.NoError(c.t, err)
	defer reader.Close()
	head, err := reader.Submit(ctx, payment.AppendReadVersion(nil))
	require.NoError(c.t, err)
	keys := map[string][]payment.KeyNumber{}
	for entry, err := range reader.ReadHistory(ctx, 1, head.Sequence) {
		require.NoError(c.t, err)
		var instruction payment.Instruction
		if instruction.Decode(entry.Instruction) == nil && instruction.Kind == payment.KindTransfer {
			keys[string(instruction.ID)] = append(keys[string(instruction.ID)], instruction.Envelope.RecipientKey)
		}
	}
	return keys
}

func TestNoAttemptAfterARotationIsEncryptedForTheRetiredKey(t *testing.T) {
	c := startGovernedCluster(t, 0)
	participant, _, payer := c.admitParticipants()
	debtor := payment.GenerateAccount(0, 4).ID
	for name, payee := range map[string]struct {
		path     string
		transfer payment.Transfer
	}{
		"participant": {participant.path, participant.newTransferTo("", debtor, 1)},
		"voter":       {c.getPath(1), payment.Transfer{Debtor: debtor, Creditor: payment.GenerateAccount(1, 4).ID, Amount: 1, Reference: "private"}},
	} {
		before, after := payee.transfer, payee.transfer
		before.ID = "before-" + name
		after.ID = "after-" + name
		requireOutcome(t, payer, before, payment.ReasonNone, false)
		requireSuccess(t, "keys", "rotate", "--dir", payee.path)
		requireOutcome(t, payer, after, payment.ReasonNone, false)
		keys := c.listRecipientKeys()
		require.Equal(t, slices.Min(keys[after.ID]) > keys[before.ID][0], true)
	}
}

func TestSuccessorReadsAFormerParticipantsPaymentsAfterTheHandover(t *testing.T) {
	const successor = 1
	c := startGovernedCluster(t, 0)
	former, _, _ := c.admitParticipants()
	// The successor's gateway caches the participant while that is active.
	own := former.newTransferTo("own", payment.GenerateAccount(successor, 4).ID, 1)
	requireOutcome(t, openPaymentClient(t, c.getPath(successor)), own, payment.ReasonNone, false)
	c.decideProposal("remove 1024", 0, 1, 2)
	c.decideProposal("motion reassign-accounts 1024 1", 0, 1, 2)
	requireContains(t, c.readGatewayStream(successor), `"sealed"`)
	c.runCommand(successor, "keys hand-over "+filepath.Join(former.path, config.GatewayKeyFileName))
	requireContains(t, c.readGatewayStream(successor), "for opening")
	requireContains(t, c.runCommand(successor, "export payments"), "for opening")
	require.NoError(t, c.Stop(successor))
	requireContains(t, c.runCommand(successor, "export payments --offline"), "for opening")
}

// W3743
func TestHistoryFromBeforeARotationHidesNoDetails(t *testing.T) {
	c := startGovernedCluster(t, 0)
	requireContains(t, runViewsync(t, c.getArguments(0, "submit "+writeTemporaryFile(t, formatPrivateMessage("p")))...).stdout, "p,settled,")
	requireContains(t, c.runCommand(1, "export payments"), privateTexts...)
	require.NoError(t, c.Stop(1))
	requireContains(t, c.runCommand(1, "export payments --offline"), privateTexts...)
	c.runCommand(1, "keys rotate")
	requireFailure(t, "lacks the handovers", c.getArguments(1, "export payments --offline")...)
	require.NoError(t, c.Start(1))
	c.waitForVoters(c.ListIDs()...)
	requireContains(t, c.runCommand(1, "export payments"), privateTexts...)
	require.NoError(t, c.Stop(1))
	requireContains(t, c.runCommand(1, "export payments --offline"), privateTexts...)
}

func TestUnreadableKeyFileHidesNoDetails(t *testing.T) {
	c := startGovernedCluster(t, 0)
	c.submitPayment(1, "the-gateway-has-started", 1, 2)
	require.NoError(t, os.Chmod(c.getPath(1, config.GatewayKeyFileName), 0o644))
	requireContains(t, runViewsync(t, c.getArguments(0, "submit "+writeTemporaryFile(t, formatPrivateMessage("p")))...).stdout, "p,settled,")
	requireContains(t, c.readGatewayStream(1), privateTexts...)
	for _, command := range []string{"export payments", "statement --date current"} {
		requireFailure(t, "chmod 600", c.getArguments(1, command)...)
	}
}
