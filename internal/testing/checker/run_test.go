package checker

import (
	"math/rand/v2"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/tools/history"
	"mirova.example/viewsync/payment"
)

const (
	testReplicaCount = 4
	testAccountCount = 12
)

// run is the record of a correct run, produced by the replicas' own executor, for tests to falsify.
type run struct {
	t          *testing.T
	committee  *protocol.Committee
	identities []*protocol.Identity
	requests   []*protocol.Request

	logs     []*memoryLog // logs[0] is the reference
	records  []*history.Record
	statuses StatusRecord
	noQuorum []Interval
}

type memoryLog struct {
	entries []*Entry
	newView *protocol.NewView
}

func (l *memoryLog) GetLastSequence() uint64                   { return uint64(len(l.entries)) }
func (l *memoryLog) ReadEntry(sequence uint64) (*Entry, error) { return l.entries[sequence-1], nil }
func (l *memoryLog) ReadNewView() (*protocol.NewView, error)   { return l.newView, nil }
func (l *memoryLog) findEntry(record *history.Record) *Entry   { return l.entries[record.Sequence-1] }

func newRun(t *testing.T, requestCount int) *run {
	r := &run{t: t, committee: fixture.NewCommittee(testReplicaCount)}
	random := rand.New(rand.NewPCG(1, 1))
	for id := range protocol.MemberID(testReplicaCount) {
		key := signing.NewPrivateKey([32]byte{byte(id)})
		r.identities = append(r.identities, &protocol.Identity{Committee: r.committee, Self: id, Signer: key})
		r.requests = append(r.requests, r.newRequest(random, int(id), protocol.RequestOpen, 1, 0))
	}
	for index := range requestCount {
		r.requests = append(r.requests, r.newRequest(random, index%testReplicaCount, protocol.RequestExecute, 1, uint64(1+index/testReplicaCount)))
	}
	r.rewriteLogs(r.requests)
	_, r.records = r.executeRequests(r.requests)
	return r
}

func newTransfer(t testing.TB, debtor, creditor int, amount int64) []byte {
	instruction, err := payment.AppendTransfer(nil, payment.Transfer{
		ID: "id", Debtor: payment.GenerateAccount(debtor, 1).ID, Creditor: payment.GenerateAccount(creditor, 1).ID, Amount: amount,
	})
	if err != nil {
		t.Fatal(err)
	}
	return instruction
}

// newRequest draws instructions that reach every reason but the account limit.
func (r *run) newRequest(random *rand.Rand, member int, kind protocol.RequestKind, session, number uint64) *protocol.Request {
	const accountRange = testAccountCount + 3
	account := payment.GenerateAccount(random.IntN(accountRange-1), 1).ID
	instructions := [][]byte{
		newTransfer(r.t, random.IntN(accountRange), random.IntN(accountRange), random.Int64N(5)*payment.GeneratedBalance/4),
		append([]byte{byte(payment.KindOpenAccount)}, account...),
		append([]byte{byte(payment.KindReadBalance)}, account...),
		{0},
	}
	if kind != protocol.RequestExecute {
		instructions = [][]byte{make([]byte, len(protocol.Nonce{}))}
	}
	request := &protocol.Request{
		Key: protocol.KeyID(member), Kind: kind, Session: session, Number: number,
		InstructionCount: uint16(len(instructions)), Payload: packItems(nil, instructions),
	}
	request.Sign(r.committee, r.identities[member].Signer)
	return request
}

func (r *run) rewriteLogs(requests []*protocol.Request) {
	r.logs = nil
	for range testReplicaCount {
		log, _ := r.executeRequests(requests)
		r.logs = append(r.logs, log)
	}
}

// executeRequests orders one request per block. Only the last block has a certificate.
func (r *run) executeRequests(requests []*protocol.Request) (*memoryLog, []*history.Record) {
	executor := execution.New(r.committee, ledger.New(ledger.Config{MemberCount: testReplicaCount, AccountCount: testAccountCount, Rules: ledger.Rules{IsTrial: true}}))
	if err := executor.LoadGenesis(); err != nil {
		r.t.Fatal(err)
	}
	log, block := &memoryLog{}, &protocol.Block{}
	var records []*history.Record
	for index, request := range requests {
		batch := r.identities[0].NewBatch(protocol.Position{Incarnation: 1, Number: uint64(index + 1)}, []*protocol.Request{request})
		block = r.committee.NewChild(block, protocol.BlockContent{View: 1, Batches: []protocol.BatchRef{batch.BatchRef}})
		entry := &Entry{FullBlock: &protocol.FullBlock{Block: block, Batches: []*protocol.Batch{batch}}}
		var replies []protocol.Reply
		entry.Results, replies = executor.Execute(entry.FullBlock)
		log.entries = append(log.entries, entry)
		if reply := replies[0]; request.Kind == protocol.RequestExecute && reply.Status == protocol.ReplyExecuted && reply.Sequence == block.Sequence {
			sent := int64(time.Duration(index) * time.Second)
			records = append(records, &history.Record{
				Key: uint32(request.Key), Session: request.Session, Number: request.Number, Digest: request.Digest,
				Sent: sent, Done: sent + 1, Outcome: history.Saved, Sequence: uint64(reply.Sequence), Index: uint64(reply.Index),
				Instructions: unpackItems(request.Payload), Results: unpackItems(reply.Results),
			})
		}
	}
	certificate := &protocol.Certificate{Phase: protocol.PhaseCommit, Block: block.ID()}
	var claims []protocol.Claim
	for _, identity := range r.identities[:GetQuorum(testReplicaCount)] {
		certificate.Signatures = append(certificate.Signatures, identity.NewVote(protocol.PhaseCommit, block.ID()).ReplicaSignature)
		claims = append(claims, identity.NewViewChange(1, protocol.CertifiedBlock{}).Claim)
	}
	log.entries[len(log.entries)-1].Certificate = certificate
	log.newView = r.identities[1].NewNewView(1, claims, protocol.CertifiedBlock{})
	return log, records
}

func unpackItems(list []byte) (items [][]byte) {
	for item, rest, ok := protocol.CutItem(list); ok; item, rest, ok = protocol.CutItem(rest) {
		items = append(items, item)
	}
	return items
}

func (r *run) checkRun() (Summary, Violations, error) {
	var digests []*LogDigest
	for replica, log := range r.logs {
		digest, err := DigestLog(r.t.Context(), protocol.NewEpochs(r.committee), replica, log)
		if err != nil {
			r.t.Fatal(err)
		}
		digests = append(digests, digest)
	}
	digester := NewClientDigester(r.noQuorum)
	for _, record := range r.records {
		digester.AddRecord(record)
	}
	return Check(r.t.Context(), &Input{
		Committee: r.committee, AccountCount: testAccountCount, Rules: LedgerRules{IsTrial: true},
		Reference: r.logs[0], ReferenceDigest: digests[0], Logs: digests[1:],
		Clients: []*ClientDigest{digester.GetDigest()}, Statuses: r.statuses,
	})
}
