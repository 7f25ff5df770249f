package execution

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

// observer is a counter that keeps its latest arguments.
type observer struct {
	counter
	request application.Request
	epochs  []application.Epoch
}

func (o *observer) Execute(request *application.Request, results application.ResultWriter) {
	o.counter.Execute(request, results)
	o.request = *request
	o.request.Instructions = nil
	o.request.Header = append([]byte(nil), request.Header...)
}

func (o *observer) BeginEpoch(epoch application.Epoch) { o.epochs = append(o.epochs, epoch) }

func (o *observer) Query(caller application.Context, query []byte) ([]byte, error) {
	return fmt.Appendf(nil, "%c: count %d for member %d at %d", query[0], o.count, caller.Member, caller.Time.Unix()), nil
}

func newVersion1Fixture(t *testing.T, app application.Application) *fixture {
	configuration := newFixture(t, &counter{}).GetCommittee().Configuration
	configuration.Version = protocol.Version1
	f := &fixture{tb: t, Executor: New(protocol.NewCommittee(protocol.Hash{}, configuration, nil), app)}
	f.requireSuccess(f.LoadGenesis())
	return f
}

// endEpoch executes a block that retires key 0 and adds key 2 for member 3.
func (f *fixture) endEpoch() {
	next := f.GetCommittee().NewSuccessor()
	next.Version, next.ClientKeys = protocol.Version2, append(next.ClientKeys, protocol.ClientKey{Member: 3})
	next.ClientKeys[0].IsRetired = true
	f.sequence++
	block := &protocol.Block{Sequence: f.sequence, Version: protocol.Version2, Change: &protocol.EpochChange{Next: next}}
	f.Execute(&protocol.FullBlock{Block: block.Seal()})
}

func (f *fixture) executeAt(unixSeconds int64, requests ...protocol.Request) []protocol.Reply {
	f.sequence++
	block := newBlock(f.sequence, requests...)
	block.Block.Time = protocol.Timestamp(time.Unix(unixSeconds, 0).UnixNano())
	_, replies := f.Execute(block)
	return replies
}

func TestExecutorFollowsTheCommitteeThroughASnapshot(t *testing.T) {
	app, restoredApp, store := &observer{}, &observer{}, newChunkStore()
	f, restored := newVersion1Fixture(t, app), newVersion1Fixture(t, restoredApp)
	f.executeBlock(newOpen(0, 1), newOpen(1, 1), newRequest(0, 1, 1, 0, 1))
	requireEqual(t, app.request.Context, application.Context{Sequence: 1, Version: 1})
	f.endEpoch()
	requireEqual(t, app.epochs[1], application.Epoch{
		Number: 1, Version: 2, BaseSequence: 2, MemberCount: 4, Keys: []application.Key{{IsRetired: true, LastSequence: 1}, {Member: 2}, {Member: 3}},
	})
	first := f.executeAt(100, newRequest(1, 1, 1, 0, 1))[0]
	requireEqual(t, first.Time.ToTime().Unix(), int64(100))
	restored.requireSuccess(restored.Restore(f.saveState(store), store))
	restored.sequence = f.sequence
	for _, current := range []*fixture{f, restored} {
		current.requireStatus(newRequest(0, 1, 2, 0, 1), protocol.ReplySessionClosed, 0)
		current.requireStatus(newOpen(0, 2), protocol.ReplySessionClosed, 0)
		replies := current.executeAt(200, newRequest(1, 1, 1, 0, 1), newRequest(1, 1, 2, 0, 2), newOpen(2, 9), newRequest(2, 9, 1, 0, 1))
		requireEqual(t, replies[0], first)
	}
	last := newRequest(2, 9, 1, 0, 1)
	requireEqual(t, restoredApp.request, application.Request{
		Context: application.Context{Sequence: 6, Time: time.Unix(200, 0).UTC(), Version: 2, Member: 3, Key: 2}, Session: 9, Index: 2,
		Digest: last.Digest, Header: last.AppendHeader(nil), Signature: last.Signature[:],
	})
	requireEqual(t, restored.saveState(store), f.saveState(store))
}

func TestVersion1SnapshotIsThatOfTheRelease(t *testing.T) {
	f := newVersion1Fixture(t, &counter{})
	f.executeBlock(newOpen(0, 1), newOpen(1, 3), newRequest(0, 1, 1, 0, 2), newRequest(1, 3, 1, 0, 1))
	requireEqual(t, f.saveState(newChunkStore())[0].Hash.String(), "1dece2b400ec2a1e15197d4af4fe94900d57d173c8b1d1ce504a68201c752b02")
}

func TestQueryReadsTheLastBlockAndSurvivesAPanic(t *testing.T) {
	f := newFixture(t, &observer{})
	f.endEpoch()
	f.executeAt(100, newOpen(1, 1), newRequest(1, 1, 1, 0, 3))
	_, _, err := f.Query(1, nil)
	requireEqual(t, errors.Is(err, ErrApplication) && f.GetFailure().Count == 1, true)
	answer, sequence, err := f.Query(1, []byte("q"))
	f.requireSuccess(err)
	requireEqual(t, fmt.Sprint(string(answer), " in block ", sequence), "q: count 3 for member 2 at 100 in block 2")
	_, _, err = f.Query(0, []byte("q"))
	requireEqual(t, fmt.Sprint(err), "client key 0 is retired or unknown")
}

func TestRequestWithAPaddedVarintHasNoHeader(t *testing.T) {
	app := &observer{}
	padded := newRequest(0, 1, 1, 0, 1)
	padded.Payload = []byte{0x81, 0x00, 'x'}
	newFixture(t, app).executeAt(100, newOpen(0, 1), padded)
	requireEqual(t, app.count, uint64(1))
	requireEqual(t, len(app.request.Header), 0)
}

func TestRepliesOfARetiredKeyLeaveTheSharedCache(t *testing.T) {
	f := newVersion1Fixture(t, &counter{})
	for key := range protocol.KeyID(2) {
		f.requireExecuted(newOpen(key, 1))
		for number := uint64(1); f.state.keys[key].getExcessBytes() == 0; number++ {
			f.requireExecuted(newRequest(key, 1, number, 0, 1000))
		}
	}
	requireEqual(t, f.state.excessBytes, f.state.keys[0].getExcessBytes()+f.state.keys[1].getExcessBytes())
	f.endEpoch()
	requireEqual(t, f.state.excessBytes, f.state.keys[1].getExcessBytes())
}
