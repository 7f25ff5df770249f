package gateway

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// clearingAccount belongs to member 0. No payment of a modelRun uses it.
const clearingAccount = 2 * replicaCount

// clearingModel adds status changes, their late copies, fundings and changes of agent to a modelRun.
type clearingModel struct {
	*modelRun
	// random is separate from that of modelRun, whose draws depend on the interleaving of calls.
	random *rand.Rand
	agent  int
	// changes lists the confirmed status changes, so the last one is in force.
	changes []*api.StatusChange
	// fundings holds the first execution of each ID.
	fundings     map[string]modelFunding
	fundedAmount int64
	// caseCounts shows that a run has reached each rule.
	caseCounts map[string]int
	// proxies hold a copy of each funding and status change until the next change of agent.
	proxies map[*modelGateway]*recordingProxy
}

type modelFunding struct {
	request api.Payment
	outcome api.Outcome
	agent   int
}

func TestGatewaysAgreeOnStatusesAndFundings(t *testing.T) {
	t.Parallel()
	for seed := *modelFirstSeed; seed < *modelFirstSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &clearingModel{modelRun: newModelRun(t, seed), random: rand.New(rand.NewPCG(seed, 2)), fundings: map[string]modelFunding{}, caseCounts: map[string]int{}}
			m.proxies, m.checkLiquidity = map[*modelGateway]*recordingProxy{}, m.checkFundingEntry
			m.cluster.nameAgent("0")
			m.changeStatus()
			for range modelStepCount {
				m.runClearingStep()
				account := slices.Collect(m.cluster.ledger.ListAccounts())[clearingAccount]
				require.Equal(t, fmt.Sprint(account.Status, account.Balance), fmt.Sprint(m.getExpectedStatus(), " ", payment.GeneratedBalance+m.fundedAmount))
			}
			m.readHistory()
			for _, name := range []string{api.CodeStatusSuperseded, "repeated settled", "repeated rejected", "not_authorized"} {
				if m.caseCounts[name] == 0 {
					t.Errorf("the run has the cases %v, expected %q too", m.caseCounts, name)
				}
			}
		})
	}
}

func (m *clearingModel) runClearingStep() {
	switch member, choice := m.random.IntN(modelMemberCount), m.random.IntN(100); {
	case choice < 20:
		m.runStep()
	case choice < 25:
		m.restartGateway(chooseElement(m.random, m.gateways[member]...))
	case choice < 30:
		m.agent = member
		m.cluster.nameAgent(fmt.Sprint(member))
		for _, proxy := range m.proxies {
			proxy.deliverCopies()
		}
	case choice < 42:
		m.changeStatus()
	case choice < 54:
		m.resendStatusChange()
	default:
		m.sendFunding(chooseElement(m.random, member, m.agent))
	}
}

// chooseRecordedCaller returns a caller of one of the gateways of member, through its element of proxies.
func (m *clearingModel) chooseRecordedCaller(member int) *caller {
	gateway := chooseElement(m.random, m.gateways[member]...)
	if m.proxies[gateway] == nil {
		m.proxies[gateway] = startRecordingProxy(m.t, gateway.directory.Settings.Listen.Gateway)
	}
	proxyURL := &url.URL{Scheme: "http", Host: m.proxies[gateway].Listener.Addr().String()}
	return &caller{t: m.t, client: gateway.client.WithTransport(func(*tls.Config) http.RoundTripper {
		return &http.Transport{Proxy: http.ProxyURL(proxyURL), DisableKeepAlives: true}
	})}
}

// checkFundingEntry requires that an entry of the history is a refusal, or the only execution of its ID.
func (m *clearingModel) checkFundingEntry(entry *api.OrderedPayment) {
	if entry.Reason == "not_authorized" || entry.Reason == "duplicate_id" {
		return
	}
	first, isUsed := m.fundings[entry.ID]
	if !isUsed || *first.outcome.Position != entry.Position || int(entry.Member) != first.agent || formatJSON(first.outcome.Result) != formatJSON(entry.Result) {
		m.t.Fatalf("the history holds %s, expected only %s", formatJSON(entry), formatJSON(first.outcome))
	}
}

func (m *clearingModel) getExpectedStatus() string { return m.changes[len(m.changes)-1].Status }

func (m *clearingModel) requireStatusAnswer(change *api.StatusChange, expected string) {
	require.Equal(m.t, m.chooseRecordedCaller(0).sendStatusChange(getAccountID(clearingAccount), change), expected)
	m.caseCounts[expected]++
}

func (m *clearingModel) changeStatus() {
	change := newStatusChange(chooseElement(m.random, "open", "blocked"))
	m.changes = append(m.changes, change)
	m.requireStatusAnswer(change, change.Status)
}

func (m *clearingModel) resendStatusChange() {
	if change := chooseRecent(m.random, m.changes); change.Status == m.getExpectedStatus() {
		m.requireStatusAnswer(change, change.Status)
	} else {
		m.requireStatusAnswer(change, api.CodeStatusSuperseded)
	}
}

func (m *clearingModel) sendFunding(member int) {
	request := api.Payment{
		Purpose: "funding", ID: fmt.Sprint("funding-", m.random.IntN(4*modelIdentifierCount)),
		Creditor: getAccountID(clearingAccount), Amount: chooseElement(m.random, "1.00", "1.00", "1.00", "2.00"),
	}
	var outcome api.Outcome
	require.NoError(m.t, m.chooseRecordedCaller(member).client.Call(m.t.Context(), http.MethodPost, api.LiquidityPath+"?timeout_ms=28000", request, &outcome))
	m.t.Logf("member %d under agent %d: %s gets %s", member, m.agent, formatJSON(request), formatJSON(outcome))
	requireReason := func(expected string, isExecuted bool) {
		require.Equal(m.t, fmt.Sprint(outcome.Reason, outcome.Position != nil), fmt.Sprint(expected, isExecuted))
		m.caseCounts[expected]++
	}
	switch first, isUsed := m.fundings[request.ID]; {
	case isUsed && first.request == request:
		first.outcome.Repeated = true
		if require.Equal(m.t, formatJSON(outcome), formatJSON(first.outcome)); member != first.agent {
			m.caseCounts["repeated "+outcome.Status]++
		}
	case isUsed && (member == m.agent || member == first.agent):
		requireReason("duplicate_id", false)
	case member != m.agent:
		requireReason("not_authorized", false)
	default:
		if m.fundings[request.ID] = (modelFunding{request, outcome, member}); m.getExpectedStatus() == "blocked" {
			requireReason("account_blocked", true)
		} else {
			requireReason("", true)
			m.fundedAmount += parseModelAmount(request.Amount)
		}
	}
}
