package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// testParticipant is one directory of a participant, and its gateway.
type testParticipant struct {
	*paymentclient.Client
	t       *testing.T
	path    string
	member  int
	account string
	kill    func()
}

func createParticipantKeys(t *testing.T, name string) *testParticipant {
	p := &testParticipant{t: t, path: filepath.Join(t.TempDir(), "participant"), account: "account-of-" + name}
	p.runCommand(fmt.Sprintf("setup keys --participant --name %s --base-port %d", name, reserveBasePort(t, 1)))
	return p
}

func (p *testParticipant) getArguments(line string) []string {
	return append(strings.Fields(line), "--dir", p.path)
}

func (p *testParticipant) runCommand(line string) string {
	p.t.Helper()
	return requireSuccess(p.t, p.getArguments(line)...)
}

func (p *testParticipant) getDescriptorPath() string {
	return filepath.Join(p.path, config.DescriptorFileName)
}

func (c governedCluster) getJoinLine() string {
	return fmt.Sprintf("setup join --cluster %s --fingerprint %s", filepath.Join(c.Directory, config.ClusterFileName), c.Config.Fingerprint)
}

// joinAndStart requires that the cluster has admitted the directory's keys as member.
func (p *testParticipant) joinAndStart(c governedCluster, member int) {
	p.t.Helper()
	p.member = member
	requireContains(p.t, p.runCommand(c.getJoinLine()), fmt.Sprintf("is member %d.", member))
	p.startGateway()
}

func (p *testParticipant) startGateway() {
	p.kill = startProcess(p.t, newViewsyncCommand(p.t, p.getArguments("gateway")...))
	p.Client = openPaymentClient(p.t, p.path)
}

func openPaymentClient(t *testing.T, path string) *paymentclient.Client {
	opened, err := paymentclient.Open(path)
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

// newTransferTo returns a payment from debtor, with a reference that only the two members can read.
func (p *testParticipant) newTransferTo(id, debtor string, amount int64) payment.Transfer {
	return payment.Transfer{ID: id, Debtor: debtor, Creditor: p.account, CreditorMember: p.member, HasCreditorMember: true, Amount: amount, Reference: "for " + id}
}

func requireOutcome(t *testing.T, payer *paymentclient.Client, transfer payment.Transfer, expected payment.Reason, isRepeated bool) paymentclient.Outcome {
	t.Helper()
	outcome, err := payer.Pay(newTestContext(t), transfer)
	require.NoError(t, err)
	require.Equal(t, outcome.Reason, expected)
	require.Equal(t, outcome.Repeated, isRepeated)
	return outcome
}

// admitParticipants returns two participants with an account each. Member 0 has paid 100.00 to the first, as "opening".
func (c governedCluster) admitParticipants() (first, second *testParticipant, voter *paymentclient.Client) {
	first, second, voter = createParticipantKeys(c.t, "first"), createParticipantKeys(c.t, "second"), openPaymentClient(c.t, c.getPath(0))
	requireFailure(c.t, "once the members have approved", first.getArguments(c.getJoinLine())...)
	line := "add-participants " + first.getDescriptorPath() + " " + second.getDescriptorPath()
	requireContains(c.t, c.decideProposal(line, 0, 1, 2), `"first", "second"`, "numbers 1024 to 1025")
	requireContains(c.t, c.runCommand(3, "members propose "+line), "numbers 1024 to 1025")
	for index, p := range []*testParticipant{first, second} {
		p.joinAndStart(c, protocol.MaxReplicas+index)
		require.NoError(c.t, p.OpenAccount(newTestContext(c.t), p.account))
	}
	requireOutcome(c.t, voter, first.newTransferTo("opening", payment.GenerateAccount(0, 4).ID, 10_000), payment.ReasonNone, false)
	return first, second, voter
}

func TestParticipantPaysReceivesAndProves(t *testing.T) {
	c := startGovernedCluster(t, 0)
	first, second, _ := c.admitParticipants()
	ctx := newTestContext(t)
	foreign := strings.Split(c.submitPayment(1, "foreign", 1, 2), ",")
	paid := requireOutcome(t, first.Client, second.newTransferTo("paid", first.account, 500), payment.ReasonNone, false)

	late := second.newTransferTo("late", first.account, 1)
	_, err := first.Cancel(ctx, late)
	require.NoError(t, err)
	requireOutcome(t, first.Client, late, payment.ReasonCancelled, true)

	// The batch takes several of a participant's requests.
	var batch []payment.Transfer
	for index := range 1000 {
		batch = append(batch, second.newTransferTo(fmt.Sprint("row-", index), first.account, 1))
	}
	rows, err := first.PayBatch(ctx, batch)
	require.NoError(t, err)
	require.Equal(t, rows[len(rows)-1].Status, payment.StatusSettled)

	returns, err := second.ReturnBatch(ctx, []payment.Return{
		{ID: "by-position", Original: payment.Selector{Sequence: paid.Sequence, Index: uint32(paid.Index)}, Amount: 100},
		{ID: "by-id", Original: payment.Selector{ID: "row-7"}, Amount: 1},
	})
	require.NoError(t, err)
	require.Equal(t, [...]payment.Reason{returns[0].Reason, returns[1].Reason}, [2]payment.Reason{})

	require.NoError(t, second.SetAcceptanceMode(ctx, payment.AcceptanceManual))
	followContext, stopFollowing := context.WithCancel(ctx)
	followed := make(chan error)
	go func() {
		followed <- second.FollowReserved(followContext, func(reserved paymentclient.ReservedPayment) error {
			_, err := second.Decide(followContext, []paymentclient.Decision{{Reservation: reserved.Reservation, Accept: reserved.Reference == "for accepted"}})
			return err
		})
	}()
	for id, expected := range map[string]payment.Reason{"accepted": payment.ReasonNone, "refused": payment.ReasonRejectedByPayee} {
		instant := second.newTransferTo(id, first.account, 30)
		instant.RequiresAcceptance, instant.ExpiresAt = true, payment.NewDeadline(time.Now().Add(50*time.Second))
		requireOutcome(t, first.Client, instant, expected, false)
	}
	stopFollowing()
	require.ErrorIs(t, <-followed, context.Canceled)

	statement := second.runCommand("statement --date current")
	requireContains(t, statement, "for paid", "for row-999", "by-id", "for accepted", ",EUR,14.29,")
	require.Equal(t, strings.Contains(statement, "opening,") || strings.Contains(statement, "for refused"), false)
	receipt := writeTemporaryFile(t, second.runCommand(fmt.Sprintf("receipt get --position %d-%d", paid.Sequence, paid.Index)))
	requireContains(t, requireSuccess(t, "receipt", "verify", "--cluster", filepath.Join(c.Directory, config.ClusterFileName), receipt), `"paid" of member 1024`)
	requireFailure(t, "no payment", second.getArguments("receipt get --position "+foreign[3]+"-"+foreign[4])...)

	members, err := second.ListMembers(ctx)
	require.NoError(t, err)
	require.Equal(t, members[len(members)-1].Name, "second")
	requireContains(t, second.runCommand("members list"), "1024", "participant")
	for _, line := range []string{"status", "verify", "export payments", "members proposals", "statement --date current --offline"} {
		requireFailure(t, "has no replica", second.getArguments(line)...)
	}
}

// copyDirectory returns a further gateway of the participant, on another port and without data.
func (p *testParticipant) copyDirectory() *testParticipant {
	copied := *p
	copied.path = p.t.TempDir()
	for _, name := range []string{config.ClusterFileName, config.DescriptorFileName, config.ParticipantFileName, config.GatewayKeyFileName, config.GatewayTokenFileName} {
		content, err := os.ReadFile(filepath.Join(p.path, name))
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(filepath.Join(copied.path, name), content, 0o600))
	}
	settings := fmt.Sprintf("[listen]\ngateway = '127.0.0.1:%d'\n", reserveBasePort(p.t, 1))
	require.NoError(p.t, os.WriteFile(filepath.Join(copied.path, config.SettingsFileName), []byte(settings), 0o600))
	copied.startGateway()
	return &copied
}

func TestParticipantPaysEachIDOnceAcrossItsGatewaysAndKeys(t *testing.T) {
	c := startGovernedCluster(t, 0)
	first, second, voter := c.admitParticipants()
	transfer, voterAccount := second.newTransferTo("once", first.account, 500), payment.GenerateAccount(0, 4).ID
	paid := requireOutcome(t, first.Client, transfer, payment.ReasonNone, false)
	requireRepeat := func(p *testParticipant) {
		t.Helper()
		require.Equal(t, requireOutcome(t, p.Client, transfer, payment.ReasonNone, true).Sequence, paid.Sequence)
	}
	standby := first.copyDirectory()
	requireRepeat(standby)
	first.kill()
	requireOutcome(t, standby.Client, second.newTransferTo("takeover", first.account, 1), payment.ReasonNone, false)
	standby.kill()
	require.NoError(t, os.RemoveAll(filepath.Join(first.path, config.DataDirectoryName)))
	first.startGateway()
	requireRepeat(first)

	first.runCommand("keys rotate")
	requireOutcome(t, first.Client, second.newTransferTo("rotated", first.account, 1), payment.ReasonNone, false)
	requireRepeat(first)
	requireOutcome(t, voter, first.newTransferTo("to-new-key", voterAccount, 1), payment.ReasonNone, false)
	requireContains(t, first.runCommand("statement --date current"), "for opening", "for once", "for rotated", "for to-new-key")

	requireContains(t, c.decideProposal("suspend 1025", 0, 1, 2), "member 1025 (second)", "in force")
	requireFailure(t, "refuse the participant's key", second.getArguments("keys rotate")...)
	restored := createParticipantKeys(t, "second")
	c.decideProposal("keys 1025 "+restored.getDescriptorPath(), 0, 1, 2)
	restored.joinAndStart(c, 1025)
	requireOutcome(t, restored.Client, first.newTransferTo("restored", second.account, 1), payment.ReasonNone, false)

	c.decideProposal("remove 1025", 0, 1, 2)
	requireOutcome(t, voter, second.newTransferTo("removed", voterAccount, 1), payment.ReasonAccountBlocked, false)
	c.decideProposal("motion reassign-accounts 1025 0", 0, 1, 2)
	returned, err := voter.ReturnPayment(newTestContext(t), payment.Return{ID: "inherited", Original: payment.Selector{ID: "once"}, Amount: 1})
	require.NoError(t, err)
	require.Equal(t, returned.Reason, payment.ReasonNone)
	c.runCommand(0, "keys hand-over "+filepath.Join(second.path, config.GatewayKeyFileName))
	requireContains(t, c.runCommand(0, "export payments"), "for opening", "for to-new-key", "for once")
	require.NoError(t, c.Stop(0))
	requireContains(t, c.runCommand(0, "export payments --offline"), "for opening", "for to-new-key")
}

func TestLocalRunsParticipantsAndBenchUsesThem(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	local := newViewsyncCommand(t, "local", "--dir", directory, "--participants", "3", "--base-port", strconv.Itoa(reserveBasePort(t, 5)))
	startUntilOutput(t, local, "The cluster is ready")
	requireContains(t, requireSuccess(t, "bench", "--dir", directory, "--gateways", "--rate", "700", "--request-size", "5", "--skew", "0", "--duration", "1s"), " 0 wrong")
	requireContains(t, requireSuccess(t, "statement", "--dir", filepath.Join(directory, "participant-6"), "--date", "current"), "\ndebit,", "\ncredit,")
	joiner := filepath.Join(t.TempDir(), "joiner")
	requireSuccess(t, "setup", "keys", "--dir", joiner, "--name", "joiner", "--host", "127.0.0.1")
	requireFailure(t, "admits no further replica", "members", "propose", "add", filepath.Join(joiner, config.DescriptorFileName), "--dir", config.GetReplicaPath(directory, 0))
	require.NoError(t, local.Process.Signal(syscall.SIGINT))
	require.NoError(t, local.Wait())
	requireSuccess(t, "verify", "--dir", config.GetReplicaPath(directory, 1))
}
