package gateway

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// The steps of TestGatewaysAgreeWithTheLedger alternate with abandoned calls, their late copies, and batches whose rows
// depend on each other.
func TestGatewaysFenceLateCopiesAndKeepBatchOrder(t *testing.T) {
	t.Parallel()
	for seed := *modelFirstSeed; seed < *modelFirstSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newModelRun(t, seed)
			var proxies []*recordingProxy
			for step := range modelStepCount / 5 {
				m.runStep()
				member := protocol.MemberID(m.random.IntN(modelMemberCount))
				m.sendDependentRows(member)
				if m.isChosen(30) {
					proxies = append(proxies, m.abandonCall(member, fmt.Sprint("abandoned-", step)))
				}
				proxies = slices.DeleteFunc(proxies, func(proxy *recordingProxy) bool {
					isDelivered := m.isChosen(30)
					if isDelivered {
						proxy.deliverCopies()
					}
					return isDelivered
				})
			}
			m.readHistory()
		})
	}
}

// abandonCall returns a proxy that holds the copy of a payment whose lookup has answered 404. The payment is not
// in m.requests, so readHistory fails if it executes.
func (m *modelRun) abandonCall(member protocol.MemberID, paymentID string) *recordingProxy {
	gateway := chooseElement(m.random, m.gateways[member]...)
	proxy := startRecordingProxy(m.t, gateway.directory.Settings.Listen.Gateway)
	client, err := api.NewClient(gateway.directory, proxy.URL)
	require.NoError(m.t, err)
	defer client.Close()
	start, requests := m.readHistory(), []*modelRequest{m.chooseRequest(member)}
	outcomes, err := sendModelRequests(&caller{t: m.t, client: client}, requests)
	require.NoError(m.t, err)
	m.requireOutcomes(requests, outcomes, start)
	proxy.abandonPayment(m.t, paymentID, func(ctx context.Context) {
		_, _ = client.SubmitPayment(ctx, api.Payment{ID: paymentID, Debtor: getAccountID(int(member)), Creditor: getAccountID(modelMemberCount), Amount: "1.00"})
	})
	chooseElement(m.random, m.gateways[member]...).requireNotFound(api.GetPaymentPath(paymentID) + "?timeout_ms=28000")
	return proxy
}

// sendDependentRows sends a batch in which rows often share the ID or the original of the row before.
func (m *modelRun) sendDependentRows(member protocol.MemberID) {
	start, earlierCount := m.readHistory(), len(m.requests)
	var requests []*modelRequest
	for range 4 {
		request := m.chooseRequest(member)
		if requests = append(requests, request); m.isChosen(50) {
			continue
		}
		dependent := &modelRequest{Payment: request.Payment, member: member, creationSequence: m.now.sequence}
		dependent.Reference, dependent.Date = fmt.Sprint("request ", len(m.requests)), m.now.today.String()
		if dependent.IsReturn() {
			dependent.ID, dependent.Debtor = fmt.Sprint("own-", len(m.requests)), ""
		}
		requests, m.requests = append(requests, dependent), append(m.requests, dependent)
	}
	outcomes, err := sendModelRequests(chooseElement(m.random, m.gateways[member]...).caller, requests)
	require.NoError(m.t, err)
	m.requireOutcomes(requests, outcomes, start)
	var previous api.Position
	for index, outcome := range outcomes {
		// An earlier request may still have been pending from a call without an answer.
		if outcome.Position == nil || outcome.Repeated || slices.Contains(m.requests[:earlierCount], requests[index]) {
			continue
		}
		if !previous.Precedes(*outcome.Position) {
			m.t.Fatalf("row %d executed at %v, before an earlier row at %v", index, *outcome.Position, previous)
		}
		previous = *outcome.Position
	}
}
