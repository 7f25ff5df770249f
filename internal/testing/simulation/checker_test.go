package simulation

import (
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

func newCertificate(s *Simulation, phase protocol.Phase, block *protocol.Block, signers ...protocol.MemberID) *protocol.Certificate {
	certificate := &protocol.Certificate{Phase: phase, Block: block.ID()}
	for _, signer := range signers {
		certificate.Signatures = append(certificate.Signatures, s.GetIdentity(signer).NewVote(phase, block.ID()).ReplicaSignature)
	}
	return certificate
}

// commitWithAllKeys makes replica 0 commit block, as only more than f faulty replicas could.
func commitWithAllKeys(s *Simulation, block *protocol.Block) {
	s.Inject(3, 0, s.GetIdentity(1).NewProposal(block))
	s.RunFor(time.Millisecond)
	s.Inject(3, 0, newCertificate(s, protocol.PhaseCommit, block, 1, 2, 3))
	s.RunFor(baseTimeout)
}

// adoptUnrequestedEpoch gives replica 0 an epoch whose proof has a certificate of phase.
func adoptUnrequestedEpoch(s *Simulation, phase protocol.Phase) {
	last := s.Committee.NewChild(s.history.getTip(), protocol.BlockContent{View: 1, Change: &protocol.EpochChange{Next: s.NewSuccessor()}})
	s.GetNode(0).HandleEpochs(s.epochs.Append(&protocol.EpochProof{Last: last, Certificate: newCertificate(s, phase, last, 1, 2, 3)}))
}

// Each script breaks one promise in the name of a correct replica, or exceeds the fault budget.
func TestChecksDetectViolations(t *testing.T) {
	t.Parallel()
	getTip := func(s *Simulation) *protocol.Block { return s.GetExecutedBlock(s.GetLastExecuted()) }
	cases := map[string]func(*Simulation){
		"agreement: replica 0 executed": func(s *Simulation) {
			conflicting := s.Committee.NewChild(getTip(s), protocol.BlockContent{View: 1})
			s.Drop(Match{To: replicas{0}})
			s.Drop(Match{From: replicas{0}})
			s.SaveRequest(1, baseTimeout)
			commitWithAllKeys(s, conflicting)
		},
		"forgery": func(s *Simulation) {
			forged := &protocol.Request{Kind: protocol.RequestClose}
			forged.Sign(s.Committee, s.GetIdentity(3).Signer)
			batch := s.GetIdentity(3).NewBatch(protocol.Position{Incarnation: 1, Number: 1}, []*protocol.Request{forged})
			s.OnNext(MatchKinds(protocol.KindBatchRequest).SentBy(0), func(envelope Envelope) {
				id := envelope.Message.(*protocol.BatchRequest).FetchID
				s.Inject(envelope.To, 0, &protocol.BatchResponse{FetchID: id, Batches: []*protocol.Batch{batch}})
			})
			s.Drop(MatchKinds(protocol.KindBatchResponse))
			commitWithAllKeys(s, s.Committee.NewChild(getTip(s), protocol.BlockContent{View: 1, Batches: []protocol.BatchRef{batch.BatchRef}}))
		},
		"exactly once": func(s *Simulation) {
			s.clients[0].nextSerial--
			s.SaveRequest(0, baseTimeout)
		},
		"saved": func(s *Simulation) {
			request := s.Submit(0, 0).Request
			for _, p := range s.processes {
				p.instance.publishReplies([]protocol.Reply{{
					Session: request.Session, Number: request.Number, Digest: request.Digest, Sequence: 1, Results: protocol.AppendItem(nil, make([]byte, 8)),
				}})
			}
			s.RunFor(baseTimeout)
		},
		"view without a certificate": func(s *Simulation) {
			s.Inject(0, 1, &protocol.Status{Progress: protocol.Progress{InstalledView: 2}})
		},
		"view change without a quorum": func(s *Simulation) {
			tip := getTip(s)
			highest := protocol.CertifiedBlock{Block: tip, Certificate: newCertificate(s, protocol.PhaseCommit, tip, 1, 2, 3)}
			s.Inject(0, 2, s.GetIdentity(0).NewViewChange(2, highest))
		},
		"broken promise": func(s *Simulation) {
			s.Inject(0, 2, s.GetIdentity(0).NewViewChange(2, protocol.CertifiedBlock{}))
		},
		"conflicting votes": func(s *Simulation) {
			id := getTip(s).ID()
			id.Hash[0]++
			s.Inject(0, 1, s.GetIdentity(0).NewVote(protocol.PhaseCommit, id))
		},
		"durability": func(s *Simulation) {
			s.config.DurabilityCheckRate = 1
			s.Inject(0, 1, s.GetIdentity(0).NewVote(protocol.PhasePrepare, s.Committee.NewChild(getTip(s), protocol.BlockContent{View: 1}).ID()))
		},
		"quorum": func(s *Simulation) {
			s.Inject(0, 1, newCertificate(s, protocol.PhaseCommit, s.Committee.NewChild(getTip(s), protocol.BlockContent{View: 1}), 0, 1))
		},
		"recovery": func(s *Simulation) {
			s.ReplaceDisk(0, memoryfs.New())
			s.Start(0)
			s.Inject(0, 1, s.GetIdentity(0).NewVote(protocol.PhasePrepare, getTip(s).ID()))
		},
		"time: sequence": func(s *Simulation) {
			tip, content := getTip(s), protocol.BlockContent{View: 1}
			for _, signer := range (replicas{1, 2, 3}) {
				content.ClockReadings = append(content.ClockReadings, *s.GetIdentity(signer).NewClockReading(tip.ID().Rank(), 2*tip.Time))
			}
			commitWithAllKeys(s, s.Committee.NewChild(tip, content))
		},
		"copies: 1": func(s *Simulation) {
			block := s.Committee.NewChild(getTip(s), protocol.BlockContent{View: 1})
			s.Inject(3, 0, s.GetIdentity(1).NewProposal(block))
			s.RunFor(baseTimeout / 10)
			commitWithAllKeys(s, block)
		},
		"copies": func(s *Simulation) {
			s.Kill(0, 2)
			s.processes[0].disk, s.processes[2].disk = memoryfs.New(), memoryfs.New()
			s.Start(0, 2)
		},
		"epoch without a proof": func(s *Simulation) { adoptUnrequestedEpoch(s, protocol.PhasePrepare) },
		"validity: epoch 1":     func(s *Simulation) { adoptUnrequestedEpoch(s, protocol.PhaseCommit) },
		"stability": func(s *Simulation) {
			s.Pause(1)
			s.RequireStableLeaders(4 * baseTimeout)
		},
		"quarantine": func(s *Simulation) {
			s.Inject(2, 0, s.GetIdentity(1).NewSuspect(0))
			s.RunFor(baseTimeout)
		},
		"liveness": func(s *Simulation) {
			s.Isolate(0)
			s.SaveRequest(1, baseTimeout)
			s.RequireRecovery(0)
		},
	}
	for expected, script := range cases {
		t.Run(expected, func(t *testing.T) {
			_, err := Run(Config{Size: 4, Byzantine: listScriptedByzantine(3)}, func(s *Simulation) {
				s.EnterFirstView()
				s.RunFor(baseTimeout)
				script(s)
			})
			if err == nil || !strings.Contains(err.Error(), "s: "+expected) {
				t.Errorf("the run ended with error %v, expected a violation of %q", err, expected)
			}
		})
	}
}
