package simulation

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// partitionCertificateHolders builds the situation that view change exists for, which independent faults rarely do:
// the leader and up to f-1 others learn a certificate that the rest do not, and are then cut off.
// It often repeats this in the next view, so that the first group returns with an old certificate
// just as a second group is cut off with a newer one.
func (f *faultInjector) partitionCertificateHolders(protocol.MemberID) {
	f.partitionCertificateHoldersOf(f.GetView())
}

func (f *faultInjector) partitionCertificateHoldersOf(view protocol.View) {
	leader := f.Committee.Leader(view)
	holders := shuffleCopy(f.Simulation, f.ListReplicas(leader))[:f.random.IntN(f.Committee.MaxFaulty())]
	holders = append(holders, leader)
	phase := chooseOne(f.random, protocol.PhasePrepare, protocol.PhaseCommit)
	f.tracef("partition %v with %s certificates", holders, describePhase(phase))
	// If the commit certificate is withheld, only a bare quorum gets the prepare certificate.
	uninformed := shuffleCopy(f.Simulation, f.ListReplicas(holders...))
	filters := []*Filter{f.Drop(MatchPhase(phase).SentTo(uninformed...))}
	if phase == protocol.PhaseCommit {
		filters = append(filters, f.Drop(MatchPhase(protocol.PhasePrepare).SentTo(uninformed[:f.Committee.VoterCount()-f.Committee.Quorum()]...)))
	}
	duration := f.drawLatency(Latency{0, 12*f.config.Network.Delay.Max + 80*time.Millisecond})
	for range 1 + f.random.IntN(4) {
		f.runLater(f.drawLatency(Latency{0, duration / 2}), func() { f.Submit(0, leader) })
	}
	f.runLater(duration, func() {
		f.Partition(holders)
		f.targets = append(f.targets, leader)
		for _, filter := range filters {
			filter.Remove()
		}
		f.continueCertificatePartition(view, holders)
	})
}

func (f *faultInjector) continueCertificatePartition(view protocol.View, holders []protocol.MemberID) {
	if f.drawEvent(0.3) {
		chooseOne(f.random, f.stopTarget, f.stopMany, f.loseDisk)(f.drawAddress())
	}
	// The holders must not hand their certificates over before their claims.
	if f.drawEvent(0.5) {
		certificates := MatchKinds(protocol.KindCertificate, protocol.KindNewView)
		f.runLater(4*f.Committee.BaseTimeout, f.Drop(chooseOne(f.random, certificates.SentTo(holders...), certificates.SentBy(holders...))).Remove)
	}
	f.topology++
	topology := f.topology
	isLaterNewView := func(envelope Envelope) bool {
		newView, ok := envelope.Message.(*protocol.NewView)
		return ok && newView.View > view && !slices.Contains(holders, envelope.From) && !f.processes[envelope.From].isFaulty
	}
	f.OnNext(Match{Predicate: isLaterNewView}, func(envelope Envelope) {
		if !f.isStopped && f.drawEvent(0.6) {
			f.partitionCertificateHoldersOf(envelope.Message.(*protocol.NewView).View)
		}
	})
	f.runLater(f.drawLatency(Latency{f.Committee.BaseTimeout, 3 * f.Committee.BaseTimeout}), func() { f.healPartition(topology) })
}
