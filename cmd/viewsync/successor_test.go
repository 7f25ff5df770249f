package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func readIncomingPage(t *testing.T, path, parameters string) (page api.StreamPage) {
	t.Helper()
	directory, err := config.LoadDirectory(path)
	require.NoError(t, err)
	gateway, err := api.NewClient(directory, "")
	require.NoError(t, err)
	defer gateway.Close()
	ctx := newTestContext(t)
	require.NoError(t, api.Retry(ctx, func() error {
		return gateway.Call(ctx, http.MethodGet, "/v1/stream/page?incoming=true"+parameters, nil, &page)
	}))
	return page
}

func TestParticipantMovesToAReplicaWithoutPayingTwice(t *testing.T) {
	c := startGovernedCluster(t, 0)
	former, payee, voter := c.admitParticipants()
	invoice := payee.newTransferTo("invoice", former.account, 100)
	first := requireOutcome(t, former.Client, invoice, payment.ReasonNone, false)
	cursor := readIncomingPage(t, former.path, "").Cursor
	requireOutcome(t, voter, former.newTransferTo("unread", payment.GenerateAccount(0, 4).ID, 1), payment.ReasonNone, false)

	refund := payment.Return{ID: "refund", Original: payment.Selector{ID: "opening"}, Amount: 1}
	returned, err := former.ReturnPayment(newTestContext(t), refund)
	require.NoError(t, err)
	require.Equal(t, returned.Reason, payment.ReasonNone)

	c.runCommand(4, fmt.Sprintf("setup keys --name successor --host %s --base-port %d", config.LoopbackHost, reserveBasePort(t, 1)))
	c.decideProposal("add-observer "+c.getPath(4, config.DescriptorFileName), 0, 1, 2)
	c.runCommand(4, c.getJoinLine())
	startProcess(t, newViewsyncCommand(t, c.getArguments(4, "replica")...))
	successor := openPaymentClient(t, c.getPath(4))
	// The gateway holds the paying session since before the motion.
	requireOutcome(t, successor, payee.newTransferTo("early", former.account, 1), payment.ReasonNotAuthorized, false)
	c.decideProposal("remove 1024", 0, 1, 2)
	c.decideProposal("motion reassign-accounts 1024 4", 0, 1, 2)
	requireOutcome(t, successor, invoice, payment.ReasonUnreadableEnvelope, false)
	c.runCommand(4, "keys hand-over "+filepath.Join(former.path, config.GatewayKeyFileName))
	require.WaitUntil(t, rejoinPromise, "the resend gets its first outcome", func() bool {
		repeated, err := successor.Pay(newTestContext(t), invoice)
		return err == nil && repeated.Repeated && repeated.Sequence == first.Sequence
	})
	repeated, err := successor.ReturnPayment(newTestContext(t), refund)
	require.NoError(t, err)
	require.Equal(t, repeated.Sequence, returned.Sequence)
	requireOutcome(t, successor, payee.newTransferTo("new", former.account, 1), payment.ReasonNone, false)
	balance, err := payee.GetBalance(newTestContext(t), payee.account)
	require.NoError(t, err)
	require.Equal(t, balance, 101)
	unread := readIncomingPage(t, c.getPath(4), "&cursor="+cursor).Payments
	require.Equal(t, len(unread), 1)
	require.Equal(t, unread[0].ID, "unread")
}

// M3921
func TestSuccessorWithTheSameIDRepeatsAPaymentDirectlyAfterTheMotion(t *testing.T) {
	c := startGovernedCluster(t, 0)
	former, payee, voter := c.admitParticipants()
	inherited, own := payee.newTransferTo("shared", former.account, 100), payee.newTransferTo("shared", payment.GenerateAccount(0, 4).ID, 1)
	// The resend then needs no handover of a key.
	inherited.Reference = ""
	first := requireOutcome(t, former.Client, inherited, payment.ReasonNone, false)
	requireOutcome(t, voter, own, payment.ReasonNone, false)
	c.decideProposal("remove 1024", 0, 1, 2)
	// A new epoch may end the paying session, and the gateway must hold it at the motion.
	requireOutcome(t, voter, payee.newTransferTo("later", own.Debtor, 1), payment.ReasonNone, false)
	c.decideProposal("motion reassign-accounts 1024 0", 1, 2, 3)
	require.Equal(t, requireOutcome(t, voter, inherited, payment.ReasonNone, true).Sequence, first.Sequence)
}

func TestSuccessorSubmitsAFileThatMayOnlyRepeatAPredecessorsPayment(t *testing.T) {
	c := startGovernedCluster(t, 0)
	former, _, _ := c.admitParticipants()
	submitLine := "submit " + writeTemporaryFile(t, fmt.Sprintf(`<FIToFICstmrCdtTrf><GrpHdr><MsgId>m</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
<CdtTrfTxInf><PmtId><TxId>instant</TxId></PmtId><PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt>
<DbtrAcct><Id><Othr><Id>%s</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf>`,
		former.account, payment.GenerateAccount(1, 4).ID))
	const ignoreFlag = " --ignore-element LclInstrm"
	requireContains(t, requireSuccess(t, former.getArguments(submitLine+ignoreFlag)...), "instant,settled")
	first := requireSuccess(t, former.getArguments(submitLine)...)
	c.decideProposal("remove 1024", 0, 1, 2)
	c.decideProposal("motion reassign-accounts 1024 0", 1, 2, 3)
	require.Equal(t, c.runCommand(0, submitLine+ignoreFlag), first)
	result := runViewsync(t, c.getArguments(0, submitLine+" --timeout 2s")...)
	knownbug.ExpectFailure(t, "M3991", func(t testing.TB) { require.Equal(t, result.stdout, first) })
}
