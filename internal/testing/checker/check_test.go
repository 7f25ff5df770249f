package checker

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/tools/history"
	"mirova.example/viewsync/payment"
)

// falsifiedIndex is the index of the request that the tests falsify. Its block is not among the final tailLength.
const falsifiedIndex = 50

func TestGetQuorum(t *testing.T) {
	for replicaCount, expected := range map[int]int{4: 3, 5: 4, 6: 4, 7: 5, 31: 21, 32: 22, 100: 67} {
		if actual := GetQuorum(replicaCount); actual != expected {
			t.Errorf("GetQuorum(%d) = %d, expected %d", replicaCount, actual, expected)
		}
	}
}

func TestFalsifiedRecordsAreViolations(t *testing.T) {
	tests := map[string]struct {
		falsify  func(*run)
		expected []Kind
	}{
		"unchanged": {func(*run) {}, nil},
		"a log with a gap and a short log": {func(r *run) {
			r.logs[1].entries[falsifiedIndex] = nil
			r.logs[2].entries = r.logs[2].entries[:falsifiedIndex]
		}, nil},
		"an unknown request that executed": {func(r *run) { r.records[falsifiedIndex].Outcome = history.Unknown }, nil},
		"a retry that was ordered again": {func(r *run) {
			r.rewriteLogs(append(r.requests, r.requests[falsifiedIndex]))
		}, nil},

		"lost from every log": {func(r *run) { r.rewriteLogs(r.requests[:len(r.requests)-1]) }, []Kind{Lost}},
		"replaced content":    {func(r *run) { r.records[falsifiedIndex].Instructions[0] = []byte{9} }, []Kind{Lost}},
		"skipped by the replicas": {func(r *run) {
			r.logs[0].findEntry(r.records[falsifiedIndex]).Results.Data = []byte{1, 0}
			r.logs = r.logs[:1]
		}, []Kind{Lost}},
		"reordered in every log": {func(r *run) {
			requests := slices.Clone(r.requests)
			last := len(requests) - 1
			requests[last], requests[last-1] = requests[last-1], requests[last]
			r.rewriteLogs(requests)
		}, []Kind{Reordered}},
		"ordered before a request that was already saved": {func(r *run) {
			first, second := r.records[falsifiedIndex], r.records[falsifiedIndex+1]
			first.Sent, first.Done, second.Sent, second.Done = second.Sent, second.Done, first.Sent, first.Done
			r.records[falsifiedIndex], r.records[falsifiedIndex+1] = second, first
		}, []Kind{Reordered}},
		"executed twice": {func(r *run) {
			r.rewriteLogs(append(r.requests, r.requests[falsifiedIndex]))
			for _, log := range r.logs {
				log.entries[len(log.entries)-1].Results.Data = log.findEntry(r.records[falsifiedIndex]).Results.Data
			}
		}, []Kind{Duplicated}},
		"resubmitted under a new number": {func(r *run) {
			again := *r.requests[len(r.requests)-1]
			again.Number++
			again.Sign(r.committee, r.identities[0].Signer)
			r.rewriteLogs(append(r.requests, &again))
		}, []Kind{Unrequested}},
		"refused but executed": {func(r *run) { r.records[falsifiedIndex].Outcome = history.Refused }, []Kind{Unrequested}},
		"forked early": {func(r *run) {
			r.logs[2], _ = r.executeRequests(slices.Delete(slices.Clone(r.requests), falsifiedIndex, falsifiedIndex+1))
		}, []Kind{Forked}},
		"forked beyond the reference": {func(r *run) {
			r.logs[1], _ = r.executeRequests(append(slices.Clone(r.requests), r.requests[falsifiedIndex]))
			r.logs[2], _ = r.executeRequests(append(slices.Clone(r.requests), r.requests[falsifiedIndex+1]))
		}, []Kind{Forked}},
		"wrong outcome at the client": {func(r *run) { r.records[falsifiedIndex].Results[0] = []byte{byte(payment.ReasonDuplicateID)} }, []Kind{WrongOutcome}},
		"wrong outcome on one replica": {func(r *run) {
			r.logs[3].findEntry(r.records[falsifiedIndex]).Results.Data[4] ^= 1
		}, []Kind{WrongOutcome}},
		"wrong outcome everywhere": {func(r *run) {
			r.records[falsifiedIndex].Results[0][0] ^= 1
			for _, log := range r.logs {
				log.findEntry(r.records[falsifiedIndex]).Results.Data[4] ^= 1
			}
		}, []Kind{WrongOutcome}},
		"a block with another parent": {func(r *run) {
			r.logs[0].entries[falsifiedIndex].Block.Parent[0] ^= 1
			r.logs = r.logs[:1]
		}, []Kind{BrokenChain}},
		"a commit certificate with a repeated signer": {func(r *run) {
			signatures := r.logs[1].entries[len(r.logs[1].entries)-1].Certificate.Signatures
			signatures[2] = signatures[1]
		}, []Kind{Uncertified}},
		"a NEW-VIEW with a forged claim": {func(r *run) { r.logs[1].newView.Claims[0].Signature[0] ^= 1 }, []Kind{Uncertified}},
		"a view without a NEW-VIEW":      {func(r *run) { r.statuses.AddStatus(Status{View: 2}) }, []Kind{Uncertified}},
		"a status with another block":    {func(r *run) { r.statuses.AddStatus(Status{LastExecuted: 3, BlockHash: "00"}) }, []Kind{Forked}},
		"a falling view": {func(r *run) {
			r.statuses.AddStatus(Status{View: 1})
			r.statuses.AddStatus(Status{View: 0})
		}, []Kind{Regressed}},
		"saved without a quorum": {func(r *run) {
			r.noQuorum = []Interval{{r.records[falsifiedIndex].Sent, r.records[falsifiedIndex].Done}}
		}, []Kind{CommitWithoutQuorum}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, 2*segmentLength+tailLength)
			test.falsify(r)
			_, violations, err := r.checkRun()
			var actual []Kind
			for _, violation := range violations {
				actual = append(actual, violation.Kind)
			}
			if err != nil || !slices.Equal(slices.Compact(actual), test.expected) {
				t.Fatalf("violations = %v, error = %v, expected kinds %v", violations, err, test.expected)
			}
		})
	}
}

func TestUnsuitableReferenceIsAnError(t *testing.T) {
	r := newRun(t, 2*segmentLength+tailLength)
	r.logs[0].entries = r.logs[0].entries[:falsifiedIndex]
	if _, _, err := r.checkRun(); err == nil || !strings.Contains(err.Error(), "longer log") {
		t.Errorf("error = %v, expected a request for the longer log", err)
	}
	r.logs[0].entries[1] = nil
	if _, _, err := r.checkRun(); err == nil || !strings.Contains(err.Error(), "lacks block 2") {
		t.Errorf("error = %v, expected the missing block", err)
	}
}

// TestSessionRuleAgreesWithReplicas orders duplicates, gaps, fences and closes at random.
func TestSessionRuleAgreesWithReplicas(t *testing.T) {
	r := newRun(t, 0)
	random := rand.New(rand.NewPCG(1, 2))
	var requests []*protocol.Request
	for index := range 600 {
		kind := protocol.RequestExecute
		if random.IntN(5) == 0 {
			kind = protocol.RequestKind(1 + random.IntN(3))
		}
		requests = append(requests, r.newRequest(random, random.IntN(2), kind, uint64(1+index/50+random.IntN(2)), uint64(random.IntN(4))))
	}
	r.rewriteLogs(requests)
	_, r.records = r.executeRequests(requests)
	summary, violations, err := r.checkRun()
	if err != nil || len(violations) > 0 || summary.SavedRequests < 20 || summary.SavedRequests > 300 {
		t.Fatalf("summary = %+v, violations = %v, error = %v, expected no violation and some requests of each disposition", summary, violations, err)
	}
}

func BenchmarkSequentialLedger(b *testing.B) {
	const accountCount = 3_000_000
	random := rand.New(rand.NewPCG(1, 2))
	instructions := make([][]byte, 1<<18)
	for i := range instructions {
		instructions[i] = newTransfer(b, random.IntN(accountCount), random.IntN(accountCount), 1)
	}
	ledger := newSequentialLedger(payment.AccountGenerator{MemberCount: 1}, accountCount, LedgerRules{IsTrial: true})
	call := &ledgerCall{committee: fixture.NewCommittee(testReplicaCount), session: 1}
	call.committee.ClientKeys = make([]protocol.ClientKey, 1)
	var result []byte
	for i := 0; b.Loop(); i++ {
		result = ledger.executeInstruction(result[:0], call, instructions[i%len(instructions)])
	}
}

func FuzzCheckDigestFile(f *testing.F) {
	f.Add([]byte(`{"version":1,"log":{"replica":1,"segments":[{"first":1,"last":2,"blocks":3}]}}`))
	f.Add([]byte(`{"version":1,"clients":{"groups":[{"key":1,"session":1,"count":2}],"refused":[7]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := decodeDigestFile(data)
		if err != nil {
			return
		}
		input := &Input{Committee: &protocol.Committee{}, ReferenceDigest: &LogDigest{}}
		if file.Log != nil {
			input.Logs = append(input.Logs, file.Log)
		} else {
			input.Clients = append(input.Clients, file.Clients)
		}
		if summary, violations, err := Check(t.Context(), input); err == nil && summary.SavedRequests > 0 && len(violations) == 0 {
			t.Fatalf("%d saved requests passed against an empty log", summary.SavedRequests)
		}
	})
}
