package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// excludeRefusals narrows match to the messages that hold any data.
func excludeRefusals(match Match) Match {
	match.Predicate = func(envelope Envelope) bool {
		const fetchIDSize = 8
		_, isFetch := envelope.Message.(protocol.FetchMessage)
		return !isFetch || slices.Max(protocol.Encode(envelope.Message)[fetchIDSize:]) > 0
	}
	return match
}

func TestRetiredMemberReadsNothingAfterItsLastEpoch(t *testing.T) {
	const origin, leaver = 0, 4
	runScript(t, Config{Size: 5, Byzantine: listScriptedByzantine(leaver), CheckpointBlocks: 4}, func(s *Simulation) {
		next := s.NewSuccessor()
		next.Members[leaver].Role = protocol.RoleRetired
		s.RequestChange(next)
		s.WaitForChange(ConvergenceTimeout)
		s.WaitForConvergence(ConvergenceTimeout)
		responses := s.Record(excludeRefusals(MatchKinds(protocol.KindBatch, protocol.KindHeaderResponse, protocol.KindBatchResponse,
			protocol.KindManifestResponse, protocol.KindChunkResponse, protocol.KindHistoryResponse).SentTo(leaver)))
		saveRequests(s, origin, 8)
		s.RunFor(baseTimeout)

		block, root := getLastBlock(s), s.GetNode(origin).GetCheckpointCertificate().Checkpoint.Root
		for _, request := range []protocol.Message{
			&protocol.HeaderRequest{Sequence: block.Sequence, Hash: block.Hash, Count: 1},
			&protocol.BatchRequest{Locations: []protocol.BatchLocation{{Sequence: 1}, {Sequence: block.Sequence}}},
			&protocol.HistoryRequest{First: 1, Last: block.Sequence, SizeLimit: 1 << 20},
			&protocol.ManifestRequest{Root: root},
			&protocol.ChunkRequest{Root: root, Chunks: []protocol.ChunkSelector{{}}},
		} {
			injectToAll(s, leaver, request)
		}
		s.OnNext(MatchKinds(protocol.KindBatch).SentBy(origin), func(Envelope) { s.GetNode(origin).HandlePeerConnected(leaver) })
		s.SaveRequest(origin, baseTimeout)
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of messages with later data", len(responses.Matched), 0)

		s.Inject(leaver, origin, &protocol.HistoryRequest{First: 1, Last: s.Committee.Base.Sequence, SizeLimit: 1 << 20})
		history := waitForMessage[*protocol.HistoryResponse](s, baseTimeout, responses)
		requireEqual(s, "the last block served", history.Blocks[0].Block.Hash, s.Committee.Base.Hash)
	})
}

func TestRequestQueuedBeforeARemovalReadsNoLaterBlock(t *testing.T) {
	const server, leaver = 0, 4
	runScript(t, Config{Size: 5, Byzantine: listScriptedByzantine(leaver), CheckpointBlocks: 1 << 20}, func(s *Simulation) {
		// A full queue of requests for an old block suspends every response.
		isFlooding := true
		repeatEvery(s, 2*time.Millisecond, func() {
			for count := 0; isFlooding && count < 20; count++ {
				s.Inject(leaver, server, &protocol.HeaderRequest{Sequence: 1, Count: 1})
			}
		})
		s.RunFor(baseTimeout / 5)
		responses, earlier := s.Record(excludeRefusals(MatchKinds(protocol.KindHistoryResponse).SentTo(leaver))), s.GetLastExecuted()
		for _, last := range []protocol.Sequence{earlier + 8, earlier} {
			s.Inject(leaver, server, &protocol.HistoryRequest{First: 1, Last: last, SizeLimit: 1 << 20})
		}
		next := s.NewSuccessor()
		next.Members[leaver].Role = protocol.RoleRetired
		s.RequestChange(next)
		s.WaitForChange(ConvergenceTimeout)
		saveRequests(s, server, 8)
		isFlooding = false
		s.RunFor(6 * baseTimeout)
		requireEqual(s, "the number of responses", len(responses.Matched), 1)
		requireEqual(s, "the last block served", responses.Matched[0].Message.(*protocol.HistoryResponse).Blocks[0].Block.Sequence, earlier)
	})
}
