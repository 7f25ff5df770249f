package queryserver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	committees "mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/querytest"
)

const (
	replicaCount = 7
	// Key 0 executes in every sparseInterval-th block, key 1 in every block.
	sparseInterval = 10
	blockCount     = 200
)

// echoApplication answers each instruction with its first byte.
type echoApplication struct{ application.Application }

func (echoApplication) LoadGenesis() error { return nil }

func (echoApplication) Execute(request *application.Request, results application.ResultWriter) {
	for _, instruction := range request.Instructions {
		results.WriteResult(instruction[:1])
	}
}

type answerFunc func(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error)

type fixture struct {
	committee  *protocol.Committee
	identities []*protocol.Identity
	chain      *querytest.Chain
	// entries lists every instruction of chain, in order.
	entries  []query.Entry
	replicas []answerFunc
	// readCount counts the reads of blocks by all replicas.
	readCount atomic.Int64
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{committee: committees.NewCommittee(replicaCount)}
	for replica := range protocol.MemberID(replicaCount) {
		key := signing.NewPrivateKey([32]byte{byte(replica)})
		f.identities = append(f.identities, &protocol.Identity{Committee: f.committee, Self: replica, Signer: key})
	}
	f.chain, f.entries = f.buildChain(t, "genuine")
	f.replicas = make([]answerFunc, replicaCount)
	f.resetReplicas(1)
	return f
}

// buildChain makes instructions so large that the history takes several pages.
func (f *fixture) buildChain(t testing.TB, label string) (chain *querytest.Chain, entries []query.Entry) {
	chain, err := querytest.NewChain(f.identities[0], echoApplication{})
	if err != nil {
		t.Fatal(err)
	}
	newRequest := func(key protocol.KeyID, kind protocol.RequestKind, number uint64, item []byte) *protocol.Request {
		request := &protocol.Request{Key: key, Kind: kind, Session: 1, Number: number, InstructionCount: 1, Payload: protocol.AppendItem(nil, item)}
		request.Sign(f.committee, f.identities[key].Signer)
		return request
	}
	chain.AppendBlock(newRequest(0, protocol.RequestOpen, 0, make([]byte, 16)), newRequest(1, protocol.RequestOpen, 0, make([]byte, 16)))
	var numbers [2]uint64
	for sequence := protocol.Sequence(2); sequence <= blockCount; sequence++ {
		keys := []protocol.KeyID{1}
		if sequence%sparseInterval == 0 {
			keys = []protocol.KeyID{0, 1, 0}
		}
		var requests []*protocol.Request
		for index, key := range keys {
			numbers[key]++
			instruction := fmt.Appendf(nil, "%s %d %d %s", label, sequence, index, strings.Repeat(".", 30_000>>(2*key)))
			requests = append(requests, newRequest(key, protocol.RequestExecute, numbers[key], instruction))
			entries = append(entries, query.Entry{Sequence: sequence, Index: uint32(index), Member: protocol.MemberID(key), Instruction: instruction, Result: instruction[:1]})
		}
		// The repeated request executes nothing.
		chain.AppendBlock(append(requests, requests[0])...)
	}
	return chain, entries
}

func (f *fixture) newHandler(replica int, chain *querytest.Chain, first, last protocol.Sequence) *Handler {
	return NewHandler(HandlerConfig{
		Identity: f.identities[replica],
		Source: querytest.View{Chain: chain, HasBlock: func(sequence protocol.Sequence) bool {
			f.readCount.Add(1)
			return sequence >= first && sequence <= last
		}},
		GetLastExecuted: func() (protocol.Sequence, bool) { return last, last == blockCount },
		QueryApplication: func(_ protocol.KeyID, payload []byte) query.StateAnswer {
			return query.StateAnswer{Sequence: last, IsError: len(payload) == 0, Data: fmt.Appendf(nil, "%s %t", payload, chain == f.chain)}
		},
		ListState: func(yield func([]byte) bool) {
			for index := 0; index < 100_000 && yield(fmt.Append(nil, index)); {
				index++
			}
		},
	})
}

func (f *fixture) newReplica(replica int, chain *querytest.Chain, first, last protocol.Sequence) answerFunc {
	return f.newHandler(replica, chain, first, last).HandleQuery
}

// resetReplicas makes every replica correct, with the blocks from first on.
func (f *fixture) resetReplicas(first protocol.Sequence) {
	for replica := range replicaCount {
		f.replicas[replica] = f.newReplica(replica, f.chain, first, blockCount)
	}
}

func (f *fixture) sendQuery(ctx context.Context, replica int, payload []byte) ([]byte, error) {
	return f.replicas[replica](ctx, 0, payload)
}

func readAllEntries(ctx context.Context, reader *query.Reader) (all []query.Entry, err error) {
	for next := protocol.Sequence(1); next <= blockCount && err == nil; {
		var entries []query.Entry
		entries, next, err = reader.ReadEntries(ctx, next, math.MaxUint64)
		all = append(all, entries...)
	}
	return all, err
}

// readKeyEntries returns the entries of key 0 from block first on, in order of execution.
func readKeyEntries(ctx context.Context, reader *query.Reader, first protocol.Sequence) (all []query.Entry, err error) {
	keyReader := reader.NewKeyReader(0, blockCount)
	for next := protocol.Sequence(blockCount); next >= first; {
		page, err := keyReader.ReadPage(ctx, first, next)
		if err != nil {
			return nil, err
		}
		all, next = append(all, page.Entries...), page.Next
	}
	slices.SortStableFunc(all, func(a, b query.Entry) int { return int(a.Sequence) - int(b.Sequence) })
	return all, nil
}

func (f *fixture) listKeyEntries(first protocol.Sequence) []query.Entry {
	return slices.DeleteFunc(slices.Clone(f.entries), func(entry query.Entry) bool { return entry.Member != 0 || entry.Sequence < first })
}

func checkEntries(t *testing.T, actual []query.Entry, err error, expected []query.Entry) {
	t.Helper()
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("read %d entries with error %v, expected the %d genuine entries", len(actual), err, len(expected))
	}
}

func newTimeoutContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func listFaults(t *testing.T, f *fixture) map[string]func(replica int) answerFunc {
	forged, _ := f.buildChain(t, "forged")
	return map[string]func(int) answerFunc{
		"down": func(int) answerFunc {
			return func(context.Context, protocol.KeyID, []byte) ([]byte, error) { return nil, errors.New("not connected") }
		},
		"mute": func(int) answerFunc {
			return func(ctx context.Context, _ protocol.KeyID, _ []byte) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
		},
		"stale":       func(replica int) answerFunc { return f.newReplica(replica, f.chain, 1, 50) },
		"backfilling": func(replica int) answerFunc { return f.newReplica(replica, f.chain, 150, blockCount) },
		"colluding":   func(replica int) answerFunc { return f.newReplica(replica, forged, 1, blockCount) },
		"shifted": func(replica int) answerFunc {
			return rewriteQueries(f.replicas[replica], func(request *query.Request) {
				request.First, request.Index = request.First+sparseInterval, request.Index+1
			})
		},
		"forged middle": func(replica int) answerFunc {
			answer := f.replicas[replica]
			return func(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error) {
				data, err := answer(ctx, key, payload)
				var page query.BlockPage
				var response query.Response
				if protocol.Decode(data, &response) == nil && protocol.Decode(response.Answer, &page) == nil && len(page.Blocks) > 2 {
					page.Blocks[1].Results.Data[len(page.Blocks[1].Results.Data)-2] ^= 1
				}
				return data, err
			}
		},
	}
}

func rewriteQueries(answer answerFunc, rewrite func(*query.Request)) answerFunc {
	return func(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error) {
		var request query.Request
		if err := protocol.Decode(payload, &request); err != nil {
			return nil, err
		}
		rewrite(&request)
		return answer(ctx, key, protocol.Encode(&request))
	}
}

func TestReaderToleratesFaultyReplicas(t *testing.T) {
	f := newFixture(t)
	for name, newFault := range listFaults(t, f) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f.resetReplicas(1)
				// The preferred replica and the first that the reader turns to.
				f.replicas[0], f.replicas[2] = newFault(0), newFault(2)
				ctx := newTimeoutContext(t)
				entries, err := readAllEntries(ctx, query.NewReader(f.committee, f.sendQuery, 0))
				checkEntries(t, entries, err, f.entries)
				entries, err = readKeyEntries(ctx, query.NewReader(f.committee, f.sendQuery, 0), 1)
				checkEntries(t, entries, err, f.listKeyEntries(1))
				entry := &f.entries[len(f.entries)/2]
				attestation, err := query.NewReader(f.committee, f.sendQuery, 0).CollectAttestations(ctx, entry)
				require.NoError(t, err)
				require.NoError(t, f.committee.VerifySignatures(entry.GetStatement(f.committee), attestation.Signatures, 3))
			})
		})
	}
}

func TestReaderAcceptsNothingThatOnlyFaultyReplicasBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		faults := listFaults(t, f)
		for replica := range replicaCount {
			f.replicas[replica] = faults["down"](replica)
		}
		f.replicas[0], f.replicas[1] = faults["colluding"](0), faults["colluding"](1)
		reader := query.NewReader(f.committee, f.sendQuery, 0)
		if entries, err := readAllEntries(newTimeoutContext(t), reader); err == nil || len(entries) > 0 {
			t.Errorf("read %d entries with error %v", len(entries), err)
		}
		if entries, err := readKeyEntries(newTimeoutContext(t), reader, 1); err == nil {
			t.Errorf("read %d entries of the key", len(entries))
		}
	})
}

func TestReplicasDoNotAttestAnEntryThatDidNotExecute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		entry := f.entries[3]
		entry.Result = []byte("x")
		if attestation, err := query.NewReader(f.committee, f.sendQuery, 0).CollectAttestations(newTimeoutContext(t), &entry); err == nil || attestation != nil {
			t.Errorf("collected %+v with error %v", attestation, err)
		}
	})
}

func TestKeyReaderReadsOnlyTheBlocksOfItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		const first = 101
		entries, err := readKeyEntries(t.Context(), query.NewReader(f.committee, f.sendQuery, 0), first)
		checkEntries(t, entries, err, f.listKeyEntries(first))
		// f+1 digests and one page.
		if actual, expected := f.readCount.Load(), int64(4*(blockCount-first+1)/sparseInterval); actual != expected {
			t.Errorf("replicas made %d reads, expected %d", actual, expected)
		}
	})
}

func TestKeyReaderVerifiesPrunedHistoryFromOneArchive(t *testing.T) {
	f := newFixture(t)
	for name, newFault := range listFaults(t, f) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f.resetReplicas(1)
				faulty := newFault(0)
				f.resetReplicas(150)
				if entries, err := readKeyEntries(newTimeoutContext(t), query.NewReader(f.committee, f.sendQuery, 0), 1); !errors.Is(err, querytest.ErrMissing) {
					t.Errorf("read %d entries without an archive, with error %v", len(entries), err)
				}
				synctest.Wait()
				f.replicas[0], f.replicas[5] = faulty, f.newReplica(5, f.chain, 1, blockCount)
				entries, err := readKeyEntries(newTimeoutContext(t), query.NewReader(f.committee, f.sendQuery, 0), 1)
				checkEntries(t, entries, err, f.listKeyEntries(1))
			})
		})
	}
}

func TestHandlerBudgetsEachMemberSeparately(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		handler := f.newHandler(0, f.chain, 1, blockCount)
		measureQueries := func(key protocol.KeyID, queryCount int) time.Duration {
			start := time.Now()
			for range queryCount {
				if _, err := handler.HandleQuery(t.Context(), key, protocol.Encode(&query.Request{Kind: query.KindBlocks, First: 1, Last: blockCount})); err != nil {
					t.Fatal(err)
				}
			}
			return time.Since(start)
		}
		const queryCount = (memberBurstBytes + 2*memberBytesPerSecond) / query.MaxPageBytes
		if duration := measureQueries(1, queryCount); duration < 2*time.Second {
			t.Errorf("member 1 read two seconds' budget in %v", duration)
		}
		if duration := measureQueries(2, 3) + measureQueries(0, queryCount); duration != 0 {
			t.Errorf("member 2 and the replica's own member waited %v", duration)
		}
	})
}

func TestReplicaReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		reader := query.NewReplicaReader(protocol.NewEpochs(f.committee), f.sendQuery, 0)
		for range maxListings + 1 {
			errAbandoned := errors.New("abandoned")
			if err := reader.ReadState(t.Context(), func([][]byte) error { return errAbandoned }); !errors.Is(err, errAbandoned) {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		var records [][]byte
		err := reader.ReadState(t.Context(), func(page [][]byte) error {
			records = append(records, page...)
			return nil
		})
		if err != nil || len(records) != 100_000 {
			t.Errorf("read %d records with error %v", len(records), err)
		}
		for index, record := range records {
			if string(record) != fmt.Sprint(index) {
				t.Fatalf("record %d is %q", index, record)
			}
		}
		if err := query.NewReplicaReader(protocol.NewEpochs(f.committee), f.sendQuery, 1).ReadState(t.Context(), nil); err == nil {
			t.Error("replica 1 listed its state for member 0")
		}
		if sequence, err := reader.ReadLastExecuted(t.Context()); sequence != blockCount || err != nil {
			t.Errorf("last executed is %d with error %v", sequence, err)
		}
		f.replicas[0] = f.newReplica(0, f.chain, 1, 50)
		if _, err := reader.ReadLastExecuted(newTimeoutContext(t)); !errors.Is(err, errCatchingUp) {
			t.Errorf("a stale replica answered with error %v", err)
		}
		// The bubble reports a deadlock unless the abandoned listings expire.
		time.Sleep(listingIdleTimeout)
	})
}

func FuzzHandleQuery(f *testing.F) {
	fixture := newFixture(f)
	handler := fixture.newHandler(0, fixture.chain, 1, 12)
	for queryKind := range query.KindEpochs + 1 {
		f.Add(protocol.Encode(&query.Request{Kind: queryKind, First: 1, Last: 10, Index: 1}))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if answer, err := handler.HandleQuery(t.Context(), 0, payload); err == nil && len(answer) == 0 {
			t.Errorf("query %x has neither an answer nor an error", payload)
		}
	})
}

func FuzzDecodeAnswer(f *testing.F) {
	fixture := newFixture(f)
	page, err := fixture.sendQuery(f.Context(), 0, protocol.Encode(&query.Request{Kind: query.KindBlocks, First: 1, Last: 1}))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(page)
	f.Add(protocol.Encode(&query.KeyHistory{Entries: []query.Entry{{Sequence: 1, Instruction: []byte("a")}}}))
	f.Add(protocol.Encode(&query.StatePage{Records: [][]byte{{1}, {}}}))
	f.Add(protocol.Encode(&query.LinkedHistory{Last: 2, Entries: []query.Entry{{Sequence: 1}}}))
	f.Add(protocol.Encode(&query.ParticipantPage{Entries: []*protocol.Participant{{Name: "a", Generations: make([]protocol.ParticipantKeys, 2)}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, answer := range []protocol.Codable{&query.BlockPage{}, &query.KeyHistory{}, &query.StatePage{}, &query.StateAnswer{}, &query.LinkedHistory{}, &query.ParticipantPage{}} {
			if protocol.Decode(data, answer) == nil && !slices.Equal(protocol.Encode(answer), data) {
				t.Errorf("%T does not encode back to %x", answer, data)
			}
		}
	})
}
