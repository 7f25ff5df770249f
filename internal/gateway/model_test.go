package gateway

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var (
	modelFirstSeed = flag.Uint64("model-first-seed", 0, "the first seed of TestGatewaysAgreeWithTheLedger")
	modelSeedCount = flag.Uint64("model-seeds", 4, "the number of its seeds")
)

const (
	modelMemberCount = 3
	modelStepCount   = 250
	// modelIdentifierCount is small, so that identifiers collide across members, kinds and duplicate windows.
	modelIdentifierCount = 6
)

// A seed fixes the random choices. The interleaving of concurrent calls differs between runs, so a failure logs every step.
func TestGatewaysAgreeWithTheLedger(t *testing.T) {
	t.Parallel()
	for seed := *modelFirstSeed; seed < *modelFirstSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			defer t.Logf("replay with: go test ./internal/gateway -run GatewaysAgree -model-first-seed %d -model-seeds 1", seed)
			m := newModelRun(t, seed)
			for step := range modelStepCount {
				if step == modelStepCount/3 && m.version < protocol.MaxVersion && m.firstVersion == protocol.Version2 {
					m.version = protocol.MaxVersion
					m.cluster.chain.ActivateVersion(m.version)
				}
				m.runStep()
			}
			m.resendAll()
		})
	}
}

type modelGateway struct {
	*caller
	directory *config.Directory
	// backupPath is empty, or holds an earlier state of the data directory.
	backupPath string
}

// modelRun drives two gateways of each of three members.
type modelRun struct {
	modelOracle
	random                *rand.Rand
	cluster               *scriptedCluster
	firstVersion, version protocol.Version
	gateways              [modelMemberCount][]*modelGateway
}

func newModelRun(t *testing.T, seed uint64) *modelRun {
	firstVersion := protocol.Version4
	if seed%4 == 3 {
		firstVersion = protocol.Version2
	} else if seed%2 == 0 {
		firstVersion = protocol.MaxVersion
	}
	cluster := newScriptedClusterOfVersion(t, firstVersion)
	version := max(firstVersion, protocol.Version4)
	m := &modelRun{modelOracle: modelOracle{t: t, chain: cluster.chain, keyrings: cluster.listKeyrings()}, random: rand.New(rand.NewPCG(seed, 1)), cluster: cluster, firstVersion: firstVersion, version: version}
	// Block time is ahead of the gateways' clocks, or behind them.
	cluster.chain.SetTime(time.Now().Truncate(24*time.Hour).AddDate(0, 0, -1000*m.random.IntN(2)))
	if version != firstVersion {
		cluster.chain.ActivateVersion(version)
	}
	for member := range m.gateways {
		for _, directory := range []*config.Directory{cluster.directories[member], cluster.newGatewayDirectory(member, cluster.directories[member].Self.PeerAddress)} {
			m.gateways[member] = append(m.gateways[member], &modelGateway{caller: startGateway(t, directory), directory: directory})
		}
	}
	// The first request begins the first business day.
	m.gateways[0][0].waitUntilReady()
	return m
}

func formatJSON(value any) string {
	encoded, _ := json.Marshal(value)
	return string(encoded)
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// chooseRecent prefers the last few of elements.
func chooseRecent[T any](random *rand.Rand, elements []T) T {
	return chooseElement(random, elements[max(0, len(elements)-chooseElement(random, 1, 4, 4, 20, len(elements))):]...)
}

func (m *modelRun) isChosen(percent int) bool { return m.random.IntN(100) < percent }

func (m *modelRun) runStep() {
	member := m.random.IntN(modelMemberCount)
	switch choice := m.random.IntN(100); {
	case choice < 10:
		m.cluster.chain.SetTime(m.chooseTime())
	case choice < 15:
		m.restartGateway(chooseElement(m.random, m.gateways[member]...))
	case choice < 17:
		m.t.Log("every request is ordered again")
		m.cluster.replayRequests()
	case choice < 30:
		m.interruptCalls(member)
	default:
		m.runCalls(member, func(<-chan struct{}) {})
	}
}

func (m *modelRun) chooseTime() time.Time {
	const day = 24 * time.Hour
	next := m.cluster.chain.GetTime().Add(chooseElement(m.random, -2*day, 9*time.Hour, day, day, 2*day, 3*day, 5*day, 9*day))
	m.t.Log("the next time is", next)
	return next
}

// restartGateway keeps the data of gateway, loses it, or restores a backup.
func (m *modelRun) restartGateway(gateway *modelGateway) {
	gateway.stop()
	path, action := gateway.directory.GetDataPath(), chooseElement(m.random, "keep", "back up", "lose", "restore")
	m.t.Log("restart", gateway.baseURL, action)
	if action == "lose" || action == "restore" {
		require.NoError(m.t, os.RemoveAll(path))
	}
	require.NoError(m.t, os.MkdirAll(path, 0o700))
	switch {
	case action == "back up":
		gateway.backupPath = m.t.TempDir()
		require.NoError(m.t, os.CopyFS(gateway.backupPath, os.DirFS(path)))
	case action == "restore" && gateway.backupPath != "":
		require.NoError(m.t, os.CopyFS(path, os.DirFS(gateway.backupPath)))
	}
	gateway.caller = startGateway(m.t, gateway.directory)
}

// interruptCalls applies a fault when one of the first requests of some calls reaches the cluster.
func (m *modelRun) interruptCalls(member int) {
	action, remainingCount := chooseElement(m.random, executeAndReply, executeWithoutReply, withhold), m.random.IntN(4)
	nextTime, reached := m.cluster.chain.GetTime(), make(chan struct{})
	if action == executeAndReply || m.isChosen(30) {
		nextTime = m.chooseTime()
	}
	beginFault := sync.OnceFunc(func() {
		m.cluster.chain.SetTime(nextTime)
		close(reached)
	})
	m.cluster.setScript(func(request *protocol.Request) delivery {
		if remainingCount--; remainingCount >= 0 && len(listPaymentIDs(request)) == 0 {
			return executeAndReply
		}
		beginFault()
		return action
	})
	m.t.Log("the next calls meet delivery", action)
	m.runCalls(member, func(answered <-chan struct{}) {
		defer m.cluster.setScript(nil)
		select {
		case <-answered:
		case <-reached:
		}
		for _, gateway := range m.gateways[member] {
			if action != executeAndReply && gateway.getStatus().Role != election.RoleStandby {
				m.restartGateway(gateway)
			}
		}
	})
}

// runCalls makes concurrent calls, most of them for member, runs whileWaiting beside them, and checks their answers.
func (m *modelRun) runCalls(member int, whileWaiting func(answered <-chan struct{})) {
	type call struct {
		gateway  *caller
		requests []*modelRequest
		outcomes []api.Outcome
		err      error
	}
	start, calls := m.readHistory(), make([]call, 1+m.random.IntN(3))
	var group sync.WaitGroup
	for index := range calls {
		sender, current := chooseElement(m.random, member, member, m.random.IntN(modelMemberCount)), &calls[index]
		current.gateway = chooseElement(m.random, m.gateways[sender]...).caller
		for range 1 + m.random.IntN(3) {
			current.requests = append(current.requests, m.chooseRequest(protocol.MemberID(sender)))
		}
		group.Go(func() { current.outcomes, current.err = sendModelRequests(current.gateway, current.requests) })
	}
	answered := make(chan struct{})
	go func() {
		group.Wait()
		close(answered)
	}()
	whileWaiting(answered)
	<-answered
	for _, current := range calls {
		gateways := m.gateways[current.requests[0].member]
		if current.err == nil || slices.ContainsFunc(gateways, func(running *modelGateway) bool { return running.caller == current.gateway }) {
			require.NoError(m.t, current.err)
			m.requireOutcomes(current.requests, current.outcomes, start)
		} else {
			m.t.Log("no answer to", formatJSON(current.requests))
		}
		m.lookUpRequest(chooseElement(m.random, gateways...).caller, chooseElement(m.random, current.requests...))
	}
}

func sendModelRequests(gateway *caller, requests []*modelRequest) ([]api.Outcome, error) {
	var batch api.Batch
	var answer api.BatchOutcome
	for _, request := range requests {
		batch.Payments = append(batch.Payments, request.Payment)
	}
	err := gateway.client.Call(gateway.t.Context(), http.MethodPost, "/v1/payment-batches?timeout_ms=28000", batch, &answer)
	return answer.Outcomes, err
}

func (m *modelRun) requireOutcomes(requests []*modelRequest, outcomes []api.Outcome, start modelInstant) {
	m.readHistory()
	for index, request := range requests {
		m.t.Logf("member %d on %s: %s gets %s", request.member, m.now.today, formatJSON(request), formatJSON(outcomes[index]))
		if err := m.checkOutcome(request, &outcomes[index], start, m.firstVersion == protocol.Version2); err != nil {
			m.t.Fatalf("wrong outcome: %v", err)
		}
	}
}

func (m *modelRun) lookUpRequest(gateway *caller, request *modelRequest) {
	start, isByUETR, parameter := m.readHistory(), request.UETR != "" && m.isChosen(50), "id="+request.ID
	if isByUETR {
		parameter = "uetr=" + request.UETR
	}
	var found *api.OrderedPayment
	err := gateway.client.Call(m.t.Context(), http.MethodGet, "/v1/payments?timeout_ms=28000&"+parameter, nil, &found)
	if failure, isAnswer := errors.AsType[*api.Error](err); !isAnswer || failure.Code != api.CodeNotFound {
		require.NoError(m.t, err)
	}
	if m.readHistory(); found != nil && found.Status == api.StatusPending {
		return
	}
	if err := m.checkLookup(found, func(record *modelRecord) bool {
		return record.Member == request.member && (isByUETR && record.UETR == request.UETR || !isByUETR && record.ID == request.ID)
	}, start); err != nil {
		m.t.Fatalf("wrong lookup: %s of member %d gives %s, but %v", parameter, request.member, formatJSON(found), err)
	}
}

func (m *modelRun) listRequests(member protocol.MemberID) []*modelRequest {
	return slices.DeleteFunc(slices.Clone(m.requests), func(request *modelRequest) bool { return request.member != member })
}

func (m *modelRun) resendAll() {
	for member, gateways := range m.gateways {
		start, requests := m.readHistory(), m.listRequests(protocol.MemberID(member))
		outcomes, err := sendModelRequests(gateways[0].caller, requests)
		require.NoError(m.t, err)
		m.requireOutcomes(requests, outcomes, start)
	}
	returns := m.selectRecords(func(record *modelRecord) bool { return record.IsReturn() && record.Status == payment.StatusSettled })
	if dayCount := m.now.today - m.records[0].day; len(returns) < 10 || dayCount < 2*windowDays {
		m.t.Errorf("the run has %d settled returns in %d days, expected at least 10 and two duplicate windows", len(returns), uint16(dayCount))
	}
}

// chooseRequest returns an earlier request of member, one with another original, or a new one.
func (m *modelRun) chooseRequest(member protocol.MemberID) *modelRequest {
	request := &modelRequest{member: member, creationSequence: m.now.sequence}
	received := m.selectRecords(func(record *modelRecord) bool {
		return record.CreditorMember != nil && *record.CreditorMember == member
	})
	switch earlier := m.listRequests(member); {
	case len(earlier) > 0 && m.isChosen(40):
		resent := chooseRecent(m.random, earlier)
		// Version 2 compares a resent return on fewer fields.
		if !resent.IsReturn() || m.firstVersion == protocol.Version2 || m.isChosen(80) {
			return resent
		}
		request.Payment = resent.Payment
		request.Original = m.describeOriginal(chooseRecent(m.random, received))
	case len(received) > 0 && m.isChosen(45):
		request.Payment = m.newTransfer(1 + m.random.IntN(3))
		request.Purpose, request.Original = "return", m.describeOriginal(chooseRecent(m.random, received))
		if m.isChosen(15) {
			request.Debtor = m.chooseAccount(int(member))
		}
	default:
		request.Payment = m.newTransfer(3 + m.random.IntN(2))
		request.Debtor, request.Creditor = m.chooseAccount(int(member)), m.chooseAccount(m.random.IntN(modelMemberCount))
		for _, field := range []*string{&request.TransactionID, &request.InstructionID, &request.EndToEndID} {
			*field = chooseElement(m.random, "", m.chooseIdentifier())
		}
		request.UETR = chooseElement(m.random, "", getUETR(m.random.IntN(10*modelIdentifierCount)))
	}
	m.requests = append(m.requests, request)
	return request
}

func (m *modelRun) chooseIdentifier() string {
	return fmt.Sprint("shared-", m.random.IntN(modelIdentifierCount))
}

// chooseAccount returns an account of member, or rarely one of the member that has no gateway.
func (m *modelRun) chooseAccount(member int) string {
	if m.isChosen(4) {
		member = modelMemberCount
	}
	return getAccountID(member + replicaCount*m.random.IntN(2))
}

// newTransfer rarely gives an undated transfer a shared ID, which it would hold for ever.
func (m *modelRun) newTransfer(amount int) api.Payment {
	number := len(m.requests)
	transfer := api.Payment{ID: fmt.Sprint("own-", number), Amount: fmt.Sprint(amount, ".00"), Currency: modelCurrency.Code, Reference: fmt.Sprint("request ", number)}
	if m.isChosen(65) {
		transfer.Date = (m.now.today + 1 - chooseElement[payment.Date](m.random, 0, 1, 1, 1, 1, 1, 1, 2, 1+windowDays)).String()
	}
	if transfer.Date != "" && m.isChosen(60) || m.isChosen(2) {
		transfer.ID = m.chooseIdentifier()
	}
	return transfer
}

// describeOriginal names record by some of its fields. Sometimes one of them is wrong.
func (m *modelRun) describeOriginal(record *modelRecord) *api.Original {
	original := &api.Original{}
	copySome := func(percent int, sources []string, targets ...*string) {
		for index, target := range targets {
			if m.isChosen(percent) {
				*target = sources[index]
			}
		}
	}
	if m.isChosen(20) {
		*original = selectPosition(record.Position)
	}
	for isFirst := true; isFirst || *original == (api.Original{}); isFirst = false {
		copySome(20, []string{record.ID, record.UETR, record.TransactionID, record.InstructionID, record.EndToEndID},
			&original.ID, &original.UETR, &original.TransactionID, &original.InstructionID, &original.EndToEndID)
	}
	copySome(20, []string{record.Debtor, record.Creditor, record.Amount}, &original.Debtor, &original.Creditor, &original.Amount)
	copySome(4, []string{m.chooseIdentifier(), m.chooseAccount(m.random.IntN(modelMemberCount))}, &original.EndToEndID, &original.Debtor)
	if m.isChosen(20) {
		original.Member = &record.Member
	}
	return original
}
