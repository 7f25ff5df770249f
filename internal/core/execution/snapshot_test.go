package execution

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// generateRequests returns a random mix of new, early, repeated and stale requests for the state of f.
func generateRequests(f *fixture, random *rand.Rand) []protocol.Request {
	var requests []protocol.Request
	for range random.IntN(20) {
		key := protocol.KeyID(random.IntN(2))
		state := &f.state.keys[key]
		if len(state.sessions) == 0 || random.IntN(40) == 0 {
			kind := []protocol.RequestKind{protocol.RequestOpen, protocol.RequestOpen, protocol.RequestFence, protocol.RequestClose}[random.IntN(4)]
			requests = append(requests, newRegistration(kind, key, state.highestSession+random.Uint64N(2), 0))
			continue
		}
		session := state.sessions[random.IntN(len(state.sessions))]
		number := session.nextNumber + 1 - random.Uint64N(3)
		requests = append(requests, newRequest(key, session.number, number, number/8*8, int(number%4)))
	}
	return requests
}

func TestRestoredExecutorBehavesLikeTheOriginal(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 1)), newChunkStore()
	original, restored := newFixture(t, &counter{}), newFixture(t, &counter{})
	for range 300 {
		expectedChunks, capture := restored.saveState(store), original.Capture()
		var chunks []protocol.ChunkRef
		var err error
		var group sync.WaitGroup
		group.Go(func() { chunks, err = capture.Save(store) })
		var blocks [][]protocol.Request
		var expectedReplies [][]protocol.Reply
		for range 5 {
			blocks = append(blocks, generateRequests(original, random))
			expectedReplies = append(expectedReplies, original.executeBlock(blocks[len(blocks)-1]...))
		}
		group.Wait()
		original.requireSuccess(err)
		requireEqual(t, chunks, expectedChunks)

		restored.requireSuccess(restored.LoadGenesis())
		restored.requireSuccess(restored.Restore(chunks, store))
		for index, requests := range blocks {
			requireEqual(t, fmt.Sprint(restored.executeBlock(requests...)), fmt.Sprint(expectedReplies[index]))
		}
		requireEqual(t, restored.ResultChain(), original.ResultChain())
		for key := range original.state.keys {
			requireEqual(t, restored.state.keys[key].cachedBytes, original.state.keys[key].cachedBytes)
		}
	}
	if original.InstructionCount() < 1000 {
		t.Errorf("only %d instructions executed", original.InstructionCount())
	}
}

func TestSessionsSpanSeveralChunks(t *testing.T) {
	original, restored, store := newFixture(t, &counter{}), newFixture(t, &counter{}), newChunkStore()
	requests := []protocol.Request{newOpen(0, 1)}
	for number := range uint64(400) {
		requests = append(requests, newRequest(0, 1, number+1, 0, 1000))
	}
	replies, chunks := original.executeBlock(requests...), original.saveState(store)
	requireEqual(t, len(chunks), 3)
	restored.requireSuccess(restored.Restore(chunks, store))
	requireEqual(t, restored.executeBlock(requests...), replies)
}

func newLedgerFixture(tb testing.TB, accountCount int) *fixture {
	f := newFixture(tb, ledger.New(ledger.Config{MemberCount: 1, AccountCount: accountCount, Rules: ledger.Rules{IsTrial: true}}))
	f.requireExecuted(newOpen(0, 1))
	return f
}

func (f *fixture) encodeTransfer(debtor, creditor int) []byte {
	transfer, err := payment.AppendTransfer(nil, payment.Transfer{
		ID: "p", Debtor: payment.GenerateAccount(debtor, 1).ID, Creditor: payment.GenerateAccount(creditor, 1).ID, Amount: 1,
	})
	f.requireSuccess(err)
	return transfer
}

func (f *fixture) executeTransfer(number uint64, debtor, creditor int) {
	f.requireExecuted(sealRequest(protocol.Request{Session: 1, Number: number}, f.encodeTransfer(debtor, creditor)))
}

func TestUnchangedChunksAreNotReadButAreWrittenIfMissing(t *testing.T) {
	ahead, behind, store := newLedgerFixture(t, 70_000), newLedgerFixture(t, 70_000), newChunkStore()
	ahead.saveState(newChunkStore())
	behind.saveState(newChunkStore())
	ahead.executeTransfer(1, 0, 1)
	chunks := ahead.saveState(store)
	requireEqual(t, len(store.chunks), len(chunks))
	behind.requireSuccess(behind.Restore(chunks, store))
	// The sessions, the ledger's header, its first balance page and its payers.
	requireEqual(t, store.readCount.Load(), int32(4))
	requireEqual(t, behind.saveState(store), chunks)
}

func TestFailedSaveDoesNotHideAChange(t *testing.T) {
	f, reference, store := newLedgerFixture(t, 10), newLedgerFixture(t, 10), newChunkStore()
	f.saveState(store)
	f.executeTransfer(1, 0, 1)
	reference.executeTransfer(1, 0, 1)
	store.writeError = errors.New("disk is full")
	_, err := f.Capture().Save(store)
	requireEqual(t, err, store.writeError)
	store.writeError = nil
	requireEqual(t, f.saveState(store), reference.saveState(store))
}

func TestRestoreWorksAfterAMissingChunk(t *testing.T) {
	ahead, store := newLedgerFixture(t, 70_000), newChunkStore()
	ahead.executeTransfer(1, 0, 69_999)
	chunks := ahead.saveState(store)
	for _, chunk := range chunks {
		f, data := newLedgerFixture(t, 70_000), store.chunks[chunk.Hash]
		delete(store.chunks, chunk.Hash)
		if err := f.Restore(chunks, store); !errors.Is(err, errChunkMissing) {
			t.Fatalf("error is %v, expected %v", err, errChunkMissing)
		}
		store.chunks[chunk.Hash] = data
		f.requireSuccess(f.Restore(chunks, store))
		requireEqual(t, f.saveState(newChunkStore()), chunks)
	}
}

func FuzzRestore(f *testing.F) {
	seed, store := newFixture(f, &counter{}), newChunkStore()
	seed.Execute(newMixedBlock())
	chunks := seed.saveState(store)
	f.Add(store.chunks[chunks[0].Hash])
	f.Fuzz(func(t *testing.T, data []byte) {
		restored, fuzzed := newFixture(t, &counter{}), newChunkStore()
		expected := []protocol.ChunkRef{{Hash: sha256.Sum256(data), Size: uint32(len(data))}, chunks[1]}
		fuzzed.chunks[expected[0].Hash], fuzzed.chunks[chunks[1].Hash] = data, store.chunks[chunks[1].Hash]
		if restored.Restore(expected, fuzzed) == nil && data[snapshotHeaderSize-1] == 1 {
			requireEqual(t, restored.saveState(fuzzed), expected)
			restored.Execute(newMixedBlock())
		}
	})
}

func BenchmarkExecute(b *testing.B) {
	const accountCount, blockSize, window = 3_000_000, 1000, 50
	for _, requestSize := range []int{1, 100} {
		b.Run(fmt.Sprintf("K=%d", requestSize), func(b *testing.B) {
			f, random := newLedgerFixture(b, accountCount), rand.New(rand.NewPCG(1, 1))
			blocks := make([]*protocol.FullBlock, 500)
			for blockIndex := range blocks {
				requests := make([]protocol.Request, blockSize/requestSize)
				for index := range requests {
					transfers := make([][]byte, requestSize)
					for offset := range transfers {
						transfers[offset] = f.encodeTransfer(random.IntN(accountCount), random.IntN(accountCount))
					}
					requests[index] = sealRequest(protocol.Request{Session: 1}, transfers...)
				}
				blocks[blockIndex] = newBlock(2, requests...)
			}
			b.ReportAllocs()
			var number uint64
			for index := 0; b.Loop(); index++ {
				block := blocks[index%len(blocks)]
				for request := range block.ListRequests() {
					number++
					request.Number, request.Acknowledged = number, max(number, window)-window
				}
				f.Execute(block)
			}
			requireEqual(b, f.InstructionCount(), uint64(b.N*blockSize))
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*blockSize), "ns/instruction")
		})
	}
}

func BenchmarkSaveChangedBalances(b *testing.B) {
	const accountCount = 3_000_000
	f, store := newLedgerFixture(b, accountCount), newChunkStore()
	f.saveState(store)
	var transfers [][]byte
	for account := 0; account < accountCount; account += 10_000 {
		transfers = append(transfers, f.encodeTransfer(account, account))
	}
	for number := uint64(1); b.Loop(); number++ {
		f.requireExecuted(sealRequest(protocol.Request{Session: 1, Number: number, Acknowledged: number - 1}, transfers...))
		f.saveState(store)
	}
}
