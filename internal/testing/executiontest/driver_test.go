// Package executiontest tests the executor, governance and the ledger together: their cost and their determinism.
package executiontest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var startTime = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)

// driver builds requests and executes them in blocks. Member m signs with client key m.
type driver struct {
	testing.TB
	*execution.Executor
	genesis *protocol.Committee
	config  ledger.Config
	position
}

// position is what a driver must know of the state to continue it.
type position struct {
	sequence protocol.Sequence
	time     time.Time
	// lastNumbers holds the number of the last request in each session.
	lastNumbers map[sessionID]uint64
}

type sessionID struct {
	member int
	number uint64
}

// newDriver opens session 1 of each member.
func newDriver(tb testing.TB, version protocol.Version, config ledger.Config, retiredKeyCount int) *driver {
	configuration := fixture.NewCommittee(config.MemberCount).Configuration
	configuration.Version = version
	configuration.Parameters = protocol.Parameters{
		BaseTimeout: time.Second, StatusInterval: 100 * time.Millisecond, LaneWeight: quotaWeight, CheckpointBytes: 32 << 20, CheckpointBlocks: 8192,
	}
	configuration.ClientKeys = make([]protocol.ClientKey, config.MemberCount+retiredKeyCount)
	for index := range configuration.ClientKeys {
		configuration.ClientKeys[index] = protocol.ClientKey{
			Member: protocol.MemberID(index % config.MemberCount), PublicKey: sha256.Sum256(fmt.Append(nil, index)), IsRetired: index >= config.MemberCount,
		}
	}
	d := &driver{
		TB: tb, genesis: protocol.NewCommittee(protocol.Hash{}, configuration, signing.NewVerifier()), config: config,
		position: position{time: startTime, lastNumbers: map[sessionID]uint64{}},
	}
	d.Executor = execution.New(d.genesis, ledger.New(config))
	require.NoError(tb, d.LoadGenesis())
	for member := range config.MemberCount {
		d.executeBlock(nil, newRegistration(protocol.RequestOpen, sessionID{member, 1}))
	}
	return d
}

func (d *driver) executeBlock(change *protocol.EpochChange, requests ...protocol.Request) []protocol.Reply {
	d.sequence++
	block := &protocol.Block{Sequence: d.sequence, Version: d.GetCommittee().Version, Time: protocol.Timestamp(d.time.UnixNano()), Change: change}
	_, replies := d.Execute(&protocol.FullBlock{Block: block.Seal(), Batches: []*protocol.Batch{{Requests: requests}}})
	require.NoError(d, d.GetFailure().Err)
	return replies
}

func sealRequest(request protocol.Request, instructions ...[]byte) protocol.Request {
	for _, instruction := range instructions {
		request.Payload = protocol.AppendItem(request.Payload, instruction)
	}
	request.InstructionCount = uint16(len(instructions))
	request.Digest = request.ComputeDigest(request.Key)
	return request
}

func newRegistration(kind protocol.RequestKind, session sessionID) protocol.Request {
	return sealRequest(protocol.Request{Kind: kind, Key: protocol.KeyID(session.member), Session: session.number}, make([]byte, len(protocol.Nonce{})))
}

// newRequest returns the next request of session. It acknowledges no reply.
func (d *driver) newRequest(kind protocol.RequestKind, session sessionID, instructions ...[]byte) protocol.Request {
	d.lastNumbers[session]++
	return sealRequest(protocol.Request{Kind: kind, Key: protocol.KeyID(session.member), Session: session.number, Number: d.lastNumbers[session]}, instructions...)
}

func (d *driver) newExecution(member int, instructions ...[]byte) protocol.Request {
	return d.newRequest(protocol.RequestExecute, sessionID{member, 1}, instructions...)
}

// newAction signs action with the first replica key of member and with newKeys. Any signatures that it has follow.
func (d *driver) newAction(member int, action governance.Action, newKeys ...signing.Signer) protocol.Request {
	session, keyProofs := sessionID{member, 1}, action.Signatures
	slot := governance.Slot{Key: protocol.KeyID(member), Session: 1, Number: d.lastNumbers[session] + 1}
	action.Sign(d.genesis, slot, append([]signing.Signer{signing.NewPrivateKey([32]byte{byte(member)})}, newKeys...)...)
	action.Signatures = append(action.Signatures, keyProofs...)
	return d.newRequest(protocol.RequestGovern, session, protocol.Encode(&action))
}

func newProposal(kind governance.Kind, words string) governance.Action {
	return governance.Action{Change: &governance.Change{Kind: kind, Words: strings.Fields(words)}, Lifetime: governance.MaxLifetime}
}

// newVote returns a proposal of member 0 and the approvals that complete a quorum.
func (d *driver) newVote(proposal governance.Action) []protocol.Request {
	requests := []protocol.Request{d.newAction(0, proposal)}
	for member := 1; member < d.GetCommittee().Quorum(); member++ {
		requests = append(requests, d.newAction(member, governance.Action{Proposal: governance.ProposalID(requests[0].Digest)}))
	}
	return requests
}

// executeActions requires that none of requests is refused.
func (d *driver) executeActions(requests ...protocol.Request) {
	for _, reply := range d.executeBlock(nil, requests...) {
		require.NoError(d, d.decodeActionResult(&reply).Err())
	}
}

func (d *driver) decodeActionResult(reply *protocol.Reply) *governance.Result {
	var result governance.Result
	encoded, _, _ := protocol.CutItem(reply.Results)
	require.NoError(d, protocol.Decode(encoded, &result))
	return &result
}

func (d *driver) enactCandidate(index int) {
	d.executeBlock(&protocol.EpochChange{Next: (*d.GetCandidates())[index].Next})
}

// getAccountID returns the ID of the generated account number index of member.
func (d *driver) getAccountID(member, index int) string {
	return payment.GenerateAccount(index*d.config.MemberCount+member, d.config.MemberCount).ID
}

func (d *driver) requireEncoding(instruction []byte, err error) []byte {
	require.NoError(d, err)
	return instruction
}

// snapshot is a saved state. It implements execution.ChunkReader.
type snapshot struct {
	refs   []protocol.ChunkRef
	chunks map[protocol.Hash][]byte
}

func (s *snapshot) HasChunk(protocol.Hash) bool { return false }

func (s *snapshot) WriteChunk(ref protocol.ChunkRef, data []byte) error {
	s.chunks[ref.Hash] = bytes.Clone(data)
	return nil
}

func (s *snapshot) AppendChunk(buffer []byte, hash protocol.Hash) ([]byte, error) {
	return append(buffer, s.chunks[hash]...), nil
}

func (d *driver) saveSnapshot() *snapshot {
	saved := &snapshot{chunks: map[protocol.Hash][]byte{}}
	refs, err := d.Capture().Save(saved)
	require.NoError(d, err)
	saved.refs = refs
	return saved
}

// restartFrom replaces the executor and the ledger with new ones in the state of saved.
func (d *driver) restartFrom(saved *snapshot) {
	d.Executor = execution.New(d.genesis, ledger.New(d.config))
	require.NoError(d, d.Restore(saved.refs, saved))
}
