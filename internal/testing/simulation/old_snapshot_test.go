package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/sync/chunkcodec"
	"mirova.example/viewsync/internal/protocol"
)

// changeEveryChunk saves count requests, which together change every bucket of the application.
func changeEveryChunk(s *Simulation, count int) {
	for range count {
		s.clients[0].origin = 1
		s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(protocol.MaxRequestInstructions, 0).IsSaved)
	}
	s.RunFor(50 * time.Millisecond)
}

// The rejoiner is isolated from everybody. At the heal, a Byzantine replica's genuine old checkpoint certificate arrives
// first, and the Byzantine replicas serve that snapshot one chunk at a time. All 21 correct replicas are connected.
// It is TestByzantineReplicaCannotHoldARejoinerOnAnOldSnapshot at 31 replicas and with a realistic number of chunks.
func TestTenByzantineReplicasCannotHoldARejoinerOnAnOldSnapshot(t *testing.T) {
	for name, isOldCertificateFirst := range map[string]bool{"control": false, "old_certificate_first": true} {
		t.Run(name, func(t *testing.T) {
			const rejoiner, leader = 0, 1
			byzantineReplicas := listRange(21, 10)
			runSchedule(t, Config{Size: 31, Byzantine: listScriptedByzantine(byzantineReplicas...), CheckpointBlocks: 8, CheckpointBytes: 1 << 30, StateChunkCount: 256}, func(s *Simulation) {
				s.Isolate(rejoiner)
				changeEveryChunk(s, 16)
				old, snapshots := s.GetNode(byzantineReplicas[0]).GetCheckpointCertificate(), s.GetNode(byzantineReplicas[0]).Store().Snapshots()
				manifests := snapshots.ListManifests()
				manifest := manifests[slices.IndexFunc(manifests, func(m *protocol.Manifest) bool { return m.Checkpoint() == old.Checkpoint })]
				var chunks [][]byte
				for _, chunk := range manifest.Chunks {
					data, _ := snapshots.ReadChunk(chunk.Hash)
					chunks = append(chunks, chunkcodec.EncodeWhole(data, chunk.IsTracked))
				}
				changeEveryChunk(s, 24)

				var latencies [16]time.Duration
				var lastAnswerAt time.Duration
				sampleCount := 0
				s.addFilter(MatchKinds(protocol.KindManifestRequest, protocol.KindChunkRequest).SentTo(byzantineReplicas...), func(envelope Envelope, _ func()) bool {
					var response protocol.FetchMessage = &protocol.ManifestResponse{Manifest: manifest}
					if request, isChunkRequest := envelope.Message.(*protocol.ChunkRequest); isChunkRequest {
						if request.Root != old.Checkpoint.Root {
							return true
						}
						first := request.Chunks[0].Index
						response = &protocol.ChunkResponse{FirstIndex: first, Chunks: chunks[first : first+1]}
					} else if envelope.Message.(*protocol.ManifestRequest).Root != old.Checkpoint.Root {
						return true
					}
					response.GetFetchID().ID = envelope.Message.(protocol.FetchMessage).GetFetchID().ID
					// The answer comes just before the hedge, and soon enough to keep replay from competing.
					hedgeDelay := 45*time.Millisecond + 3*slices.Sorted(slices.Values(latencies[:]))[8]
					latency := min(hedgeDelay, max(lastAnswerAt-s.Now(), 0)+400*time.Millisecond)
					lastAnswerAt = max(lastAnswerAt, s.Now()+latency)
					s.After(latency, func() { s.Inject(envelope.To, rejoiner, response) })
					// The model lags by 10 ms, so it never exceeds the delay of a request that is in transit.
					s.After(latency+10*time.Millisecond, func() { latencies[sampleCount%16], sampleCount = latency, sampleCount+1 })
					return true
				})
				askedLeader := s.Record(MatchKinds(protocol.KindChunkRequest, protocol.KindManifestRequest).SentTo(leader))
				s.Heal()
				if isOldCertificateFirst {
					s.Inject(byzantineReplicas[0], rejoiner, old)
				}
				requireTimelyRejoin(t, s, rejoiner)
				t.Logf("%d chunks; the leader was asked %d times", len(manifest.Chunks), len(askedLeader.Matched))
			})
		})
	}
}

// While the rejoiner reaches only Byzantine replicas, they send it 5 genuine old checkpoint certificates in ascending
// order and serve none of the snapshots.
func TestOldCheckpointsBeforeHealDoNotDelayRejoin(t *testing.T) {
	for name, certificateCount := range map[string]int{"control": 1, "five_certificates": 5} {
		t.Run(name, func(t *testing.T) {
			const rejoiner = 0
			byzantineReplicas := listRange(21, 10)
			runSchedule(t, Config{Size: 31, Byzantine: listScriptedByzantine(byzantineReplicas...), CheckpointBlocks: 16}, func(s *Simulation) {
				s.Isolate(rejoiner)
				var certificates []*protocol.CheckpointCertificate
				for range 9 {
					saveRequests(s, 1, 16)
					s.RunFor(50 * time.Millisecond)
					certificates = append(certificates, s.GetNode(byzantineReplicas[0]).GetCheckpointCertificate())
				}
				// Replay is impossible after pruning, and takes over 10 s after a long outage.
				s.PruneLogs(s.ListReplicas(rejoiner)...)
				s.Drop(Match{From: byzantineReplicas, To: replicas{rejoiner}, Predicate: func(envelope Envelope) bool {
					return envelope.Message.Kind() != protocol.KindStatus
				}})
				s.Heal()
				cutBothWays(s, replicas{rejoiner}, listRange(1, 20))
				for index, certificate := range certificates[1 : 1+certificateCount] {
					s.Inject(byzantineReplicas[0], rejoiner, certificate)
					s.WaitUntil("a transfer starts", time.Minute, func() bool { return s.GetStatus(rejoiner).StateTransfers > index })
				}
				s.Heal()
				requireTimelyRejoin(t, s, rejoiner)
			})
		})
	}
}
