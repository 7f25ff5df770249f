package queryserver

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/querytest"
	committees "mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

// Every block concerns denseMember, and every sparseInterval-th block sparseMember too.
const denseMember, sparseMember, idleMember = replicaCount, replicaCount + 1, replicaCount + 2

// linkingApplication links an instruction to the member in its first byte.
type linkingApplication struct {
	echoApplication
	lastSequences map[int]uint64
}

func (a *linkingApplication) Execute(request *application.Request, results application.ResultWriter) {
	for _, instruction := range request.Instructions {
		results.WriteResult(binary.BigEndian.AppendUint64([]byte{instruction[0]}, a.lastSequences[int(instruction[0])]))
		a.lastSequences[int(instruction[0])] = request.Sequence
	}
}

func (*linkingApplication) UpdateParticipants(application.Context, []application.Participant) {}

func (a *linkingApplication) GetLastLinkedSequence(member int) uint64 { return a.lastSequences[member] }

func (*linkingApplication) AppendLinks(links []application.Link, result []byte, _ uint64) []application.Link {
	if len(result) != 9 {
		return links
	}
	return append(links, application.Link{Member: int(result[0]), PreviousSequence: binary.BigEndian.Uint64(result[1:])})
}

type participantFixture struct {
	*fixture
	application *linkingApplication
	handlers    []*Handler
	queryCount  atomic.Int64
	// instructions lists those of each member, in order.
	instructions map[protocol.MemberID][]string
}

func newParticipantFixture(t testing.TB) *participantFixture {
	f := &participantFixture{
		fixture:     &fixture{committee: committees.NewCommittee(replicaCount)},
		application: &linkingApplication{lastSequences: map[int]uint64{}}, instructions: map[protocol.MemberID][]string{},
	}
	f.committee.GenesisParticipants = make([]protocol.Applicant, 3)
	for replica := range protocol.MemberID(replicaCount) {
		f.identities = append(f.identities, &protocol.Identity{Committee: f.committee, Self: replica, Signer: signing.NewPrivateKey([32]byte{byte(replica)})})
	}
	var err error
	f.chain, err = querytest.NewChain(f.identities[0], f.application)
	require.NoError(t, err)
	appendBlock := func(kind protocol.RequestKind, items ...string) {
		request := &protocol.Request{Kind: kind, Session: 1, Number: uint64(f.chain.GetLastSequence()), InstructionCount: uint16(len(items))}
		for _, item := range items {
			request.Payload = protocol.AppendItem(request.Payload, []byte(item))
		}
		request.Sign(f.committee, f.identities[0].Signer)
		f.chain.AppendBlock(request)
	}
	appendBlock(protocol.RequestOpen, strings.Repeat(".", 16))
	for sequence := 2; sequence <= blockCount; sequence++ {
		members, items := []protocol.MemberID{denseMember}, []string(nil)
		if sequence%sparseInterval == 1 {
			members = []protocol.MemberID{sparseMember, denseMember, sparseMember}
		}
		for index, member := range members {
			items = append(items, fmt.Sprintf("%c %d %d %s", member, sequence, index, strings.Repeat(".", 2000)))
			f.instructions[member] = append(f.instructions[member], items[index])
		}
		appendBlock(protocol.RequestExecute, items...)
	}
	for replica := range replicaCount {
		config := f.newHandler(replica, f.chain, 1, blockCount).config
		config.AppendLinks = f.application.AppendLinks
		config.GetLastLinkedSequence = func(member protocol.MemberID) (last, executed protocol.Sequence, _ error) {
			return protocol.Sequence(f.application.lastSequences[int(member)]), blockCount, nil
		}
		f.handlers = append(f.handlers, NewHandler(config))
	}
	return f
}

func getClientKey(member protocol.MemberID) protocol.KeyID {
	return protocol.GetParticipantKey(int(member-replicaCount), 0)
}

func (f *participantFixture) newReader(member protocol.MemberID) *query.Reader {
	return query.NewReader(f.committee, func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
		f.queryCount.Add(1)
		return f.handlers[replica].HandleQuery(ctx, getClientKey(member), payload)
	}, member)
}

func (f *participantFixture) readInstructions(t *testing.T, member protocol.MemberID) (instructions []string, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	entries, err := readAllEntries(ctx, f.newReader(member))
	for _, entry := range entries {
		instructions = append(instructions, string(entry.Instruction))
	}
	return instructions, err
}

func TestParticipantReadsExactlyItsInstructionsWhileFReplicasHideSome(t *testing.T) {
	hidePayments := func(config *HandlerConfig) {
		correct := config.AppendLinks
		config.AppendLinks = func(links []application.Link, result []byte, sequence uint64) []application.Link {
			links = correct(links, result, sequence)
			for index := range links {
				links[index].PreviousSequence /= 2
			}
			return links
		}
	}
	hideNewest := func(config *HandlerConfig) {
		config.GetLastLinkedSequence = func(protocol.MemberID) (_, _ protocol.Sequence, _ error) { return sparseInterval + 1, blockCount, nil }
	}
	for _, falsifyConfig := range []func(*HandlerConfig){func(*HandlerConfig) {}, hidePayments, hideNewest} {
		for firstByzantine := range replicaCount - 1 {
			synctest.Test(t, func(t *testing.T) {
				f := newParticipantFixture(t)
				for _, byzantineID := range []int{firstByzantine, firstByzantine + 1} {
					config := f.handlers[byzantineID].config
					falsifyConfig(&config)
					f.handlers[byzantineID] = NewHandler(config)
				}
				for _, member := range []protocol.MemberID{denseMember, sparseMember, idleMember} {
					instructions, err := f.readInstructions(t, member)
					require.NoError(t, err)
					require.Equal(t, slices.Equal(instructions, f.instructions[member]), true)
				}
			})
		}
	}
}

func TestFollowerPassesReplicasThatHideNewBlocksAndPollsCheaplyWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newParticipantFixture(t)
		for byzantineID, executed := range map[int]protocol.Sequence{1: sparseInterval, 2: blockCount} {
			f.handlers[byzantineID].config.GetLastLinkedSequence = func(protocol.MemberID) (_, _ protocol.Sequence, _ error) { return 0, executed, nil }
		}
		start := time.Now()
		entries, next, err := f.newReader(sparseMember).ReadEntries(t.Context(), blockCount-sparseInterval, query.HeadSequence)
		require.NoError(t, err)
		require.Equal(t, [...]int{len(entries), int(next)}, [...]int{2, blockCount + 1})
		require.Equal(t, time.Since(start) < time.Second/2, true)

		f.queryCount.Store(0)
		entries, next, err = f.newReader(idleMember).ReadEntries(t.Context(), 1, query.HeadSequence)
		require.NoError(t, err)
		require.Equal(t, [...]int{len(entries), int(next)}, [...]int{0, blockCount + 1})
		require.Equal(t, f.queryCount.Load() < 15, true)
	})
}

func TestReplicaReadsOnlyTheBlocksOfAParticipantAndEachOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newParticipantFixture(t)
		for range 3 {
			for _, member := range []protocol.MemberID{sparseMember, idleMember} {
				_, err := f.readInstructions(t, member)
				require.NoError(t, err)
			}
		}
		if actual, limit := f.readCount.Load(), int64(replicaCount*blockCount/sparseInterval); actual > limit {
			t.Errorf("the replicas have read %d blocks, expected at most %d", actual, limit)
		}
	})
}

func TestParticipantCannotReadTheInstructionsOfOthers(t *testing.T) {
	f := newParticipantFixture(t)
	sendQuery := func(request query.Request) error {
		_, err := f.handlers[0].HandleQuery(t.Context(), getClientKey(sparseMember), protocol.Encode(&request))
		return err
	}
	const shared = sparseInterval + 1
	require.NoError(t, sendQuery(query.Request{Kind: query.KindAttestation, First: shared, Last: shared, Index: 2}))
	require.NoError(t, sendQuery(query.Request{Kind: query.KindKeyHistory, First: 1, Last: shared, Key: getClientKey(sparseMember) + 1}))
	require.Equal(t, sendQuery(query.Request{Kind: query.KindState}) != nil, true)
	for _, refused := range []query.Request{
		{Kind: query.KindAttestation, Index: 1}, {Kind: query.KindBlocks}, {Kind: query.KindGovernance},
		{Kind: query.KindKeyHistory, Key: 0}, {Kind: query.KindKeyHistoryDigest, Key: getClientKey(denseMember)},
	} {
		refused.First, refused.Last = shared, shared
		if err := sendQuery(refused); err == nil || !strings.Contains(err.Error(), "participant") {
			t.Errorf("%+v has error %v, expected a refusal", refused, err)
		}
	}
}

func FuzzHandleParticipantQuery(f *testing.F) {
	handler := newParticipantFixture(f).handlers[0]
	for queryKind := range query.KindParticipants + 1 {
		f.Add(protocol.Encode(&query.Request{Kind: queryKind, First: 1, Last: sparseInterval + 1, Index: 1}))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		answer, _ := handler.HandleQuery(t.Context(), getClientKey(idleMember), payload)
		if strings.Contains(string(answer), strings.Repeat(".", 2000)) && len(payload) < 2000 {
			t.Errorf("the answer to query %x has an instruction of another member", payload)
		}
	})
}
