package byzantine

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// forgery is a way to fill a certificate without the keys of its signers.
type forgery int

const (
	// forgeryRelabeled attributes the Byzantine replica's signature to other replicas.
	forgeryRelabeled forgery = iota
	// forgeryShort holds only the Byzantine replica's valid signature.
	forgeryShort
	// forgeryRepeated repeats the Byzantine replica's valid signature.
	forgeryRepeated
	// forgeryForeign is forgeryRelabeled under another cluster ID.
	forgeryForeign
	forgeryCount
)

func (b *Replica) chooseForgery() forgery { return forgery(b.random.IntN(int(forgeryCount))) }

// forgeSet returns copies of the Byzantine replica's own statement that stand in for count signers.
func forgeSet[T any](method forgery, own T, count int, getSignature func(*T) *protocol.ReplicaSignature) []T {
	statements := slices.Repeat([]T{own}, count)
	if method == forgeryShort {
		return statements[:1]
	}
	if method != forgeryRepeated {
		for index := range statements {
			getSignature(&statements[index]).Signer = protocol.MemberID(index)
		}
	}
	return statements
}

func forgeSignatures(method forgery, own protocol.ReplicaSignature, count int) []protocol.ReplicaSignature {
	return forgeSet(method, own, count, func(s *protocol.ReplicaSignature) *protocol.ReplicaSignature { return s })
}

// newCertificateForger broadcasts invalid certificates of every kind, each ahead of the true state.
func newCertificateForger(b *Replica) behavior {
	forge := func() { b.Environment.Broadcast(b.forgeCertificate(b.chooseForgery())) }
	return behavior{start: func() { b.repeatEvery(b.config.Timeout/2, forge) }}
}

func (b *Replica) forgeCertificate(method forgery) protocol.Message {
	identity, quorum := b.Identity, b.Committee.Quorum()
	if method == forgeryForeign {
		foreign := *b.Committee
		foreign.ClusterID[0]++
		identity.Committee = &foreign
	}
	view := b.findOwnViewAbove(b.status.EnteredView)
	sequence := b.status.Highest.Sequence + 1 + protocol.Sequence(b.random.IntN(100))
	switch b.random.IntN(4) {
	case 0:
		vote := identity.NewVote(protocol.PhaseCommit, protocol.BlockID{View: b.status.InstalledView, Sequence: sequence, Hash: b.newRandomHash()})
		return &protocol.Certificate{Phase: vote.Phase, Block: vote.Block, Signatures: forgeSignatures(method, vote.ReplicaSignature, quorum)}
	case 1:
		getSignature := func(s *protocol.Suspect) *protocol.ReplicaSignature { return &s.ReplicaSignature }
		return &protocol.TimeoutCertificate{View: view, Suspects: forgeSet(method, *identity.NewSuspect(view), quorum, getSignature)}
	case 2:
		getSignature := func(c *protocol.Claim) *protocol.ReplicaSignature { return &c.ReplicaSignature }
		claims := forgeSet(method, identity.NewViewChange(view, protocol.CertifiedBlock{}).Claim, quorum, getSignature)
		return identity.NewNewView(view, claims, protocol.CertifiedBlock{})
	default:
		vote := identity.NewCheckpointVote(protocol.Checkpoint{Sequence: sequence, TotalBytes: 1 << 40, Root: b.newRandomHash()})
		signatures := forgeSignatures(method, vote.ReplicaSignature, b.Committee.WeakQuorum())
		return &protocol.CheckpointCertificate{Checkpoint: vote.Checkpoint, Signatures: signatures}
	}
}

// findOwnViewAbove returns the first view above view that the Byzantine replica leads, or the next if it is no voter.
func (b *Replica) findOwnViewAbove(view protocol.View) protocol.View {
	for view++; b.Committee.Leader(view) != b.Self && b.Committee.IsVoter(b.Self); {
		view++
	}
	return view
}

// newCertificateReplayer rebroadcasts a uniform sample of the genuine signed messages that the Byzantine replica
// has received, however old.
func newCertificateReplayer(b *Replica) behavior {
	const samplesPerKind = 8
	kinds := []protocol.Kind{
		protocol.KindCertificate, protocol.KindTimeoutCertificate, protocol.KindNewView, protocol.KindCheckpointCertificate,
		protocol.KindProposal, protocol.KindRecoveryRequest, protocol.KindEpochProofs,
	}
	var samples [protocol.KindCount][]protocol.Message
	var receivedCounts [protocol.KindCount]int
	replay := func() {
		if candidates := samples[kinds[b.random.IntN(len(kinds))]]; len(candidates) > 0 {
			b.Environment.Broadcast(candidates[b.random.IntN(len(candidates))])
		}
	}
	return behavior{
		start: func() { b.repeatEvery(b.config.Timeout/16, replay) },
		accept: func(_ protocol.MemberID, message protocol.Message) bool {
			kind := message.Kind()
			if !slices.Contains(kinds, kind) {
				return true
			}
			receivedCounts[kind]++
			if len(samples[kind]) < samplesPerKind {
				samples[kind] = append(samples[kind], message)
			} else if index := b.random.IntN(receivedCounts[kind]); index < samplesPerKind {
				samples[kind][index] = message
			}
			return true
		},
	}
}
