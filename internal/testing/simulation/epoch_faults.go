package simulation

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

func (f *faultInjector) scheduleEpochChange() {
	f.runLater(f.drawLatency(Latency{0, 2 * f.meanGap}), func() {
		f.changeEpoch(f.drawTarget())
		f.scheduleEpochChange()
	})
}

// changeEpoch requests a configuration with a few changes. It may replace a request that some replicas
// have approved already.
func (f *faultInjector) changeEpoch(target protocol.MemberID) {
	switch {
	case f.config.HasOperators:
		f.proposeChange(f.processes[target].replica)
	case f.getPendingChange() != nil && f.drawEvent(0.7):
		return
	default:
		f.requestRandomChange(target)
	}
	isLastBlock := func(envelope Envelope) bool { return envelope.Message.(*protocol.Proposal).Block.Change != nil }
	if f.drawEvent(0.6) {
		f.injectOnNext(Match{Kinds: []protocol.Kind{protocol.KindProposal}, Predicate: isLastBlock}, 6*f.config.Network.Delay.Max+10*time.Millisecond)
	}
}

func (f *faultInjector) requestRandomChange(target protocol.MemberID) {
	next := f.NewSuccessor()
	// The first epoch may have a lane weight that is too small to be valid, so that lanes fill.
	next.LaneWeight = max(next.LaneWeight, protocol.MaxBatchWeight)
	for range chooseOne(f.random, 1, 1, 2, 5) {
		f.editConfiguration(&next, f.processes[target].replica)
		target = f.drawAddress()
	}
	f.RequestChange(next)
}

// editConfiguration never lowers f below that of the first epoch, which is the fault budget.
func (f *faultInjector) editConfiguration(next *protocol.Configuration, member protocol.MemberID) {
	committee := protocol.NewCommittee(f.Committee.ClusterID, *next, nil)
	observer := slices.IndexFunc(next.Members[:f.Committee.MemberCount()], func(m protocol.Member) bool { return m.Role == protocol.RoleObserver })
	mayLeave := next.IsActive(member) && f.Committee.IsActive(member) && (!next.IsVoter(member) || committee.VoterCount() > 3*f.getFaultBudget()+1)
	switch choice := f.random.IntN(10); {
	case choice < 6 && observer >= 0:
		next.Members[observer].Role = protocol.RoleVoter
	case choice < 5 && len(next.Members) < f.config.Size+f.config.SpareCount:
		for range chooseOne(f.random, 1, f.config.Size+f.config.SpareCount-len(next.Members)) {
			f.startJoiner(AddObserver(next))
		}
	case choice < 8 && mayLeave:
		next.Members[member].Role = chooseOne(f.random, protocol.RoleRetired, protocol.RoleRetired, protocol.RoleObserver)
		if slices.ContainsFunc(next.ClientKeys, func(key protocol.ClientKey) bool { return key.Member == member }) {
			// The member's clients go on, which needs an active member.
			next.Members[member].Role = protocol.RoleObserver
		}
	case choice%2 == 0 && f.Committee.IsActive(member):
		RotateKey(next, member)
	default:
		next.CheckpointBlocks = chooseOne[uint64](f.random, 1, 3, 8, 20, 1000)
		next.CheckpointBytes = chooseOne[uint64](f.random, 2<<10, 16<<10, 1<<30)
		next.StatusInterval = chooseOne(f.random, next.BaseTimeout/5, next.BaseTimeout/4)
		next.ClientKeys = append(next.ClientKeys, protocol.ClientKey{PublicKey: signing.PublicKey(newPlainKey(clientKeyTag, len(next.ClientKeys)))})
	}
}

// startJoiner starts member some time after it has been added.
func (f *faultInjector) startJoiner(member protocol.MemberID) {
	f.runLater(f.drawLatency(Latency{time.Millisecond, f.Committee.BaseTimeout}), func() {
		if f.Start(member); !f.IsRunning(member) {
			f.startJoiner(member)
		}
	})
}

// setWrongClock usually keeps the Byzantine replicas and wrong clocks at f. Beyond that, only ordering is checked.
func (f *faultInjector) setWrongClock(target protocol.MemberID) {
	if p := f.processes[target]; p.isFaulty || p.hadWrongClock || f.countUntrustedClocks() < f.getFaultBudget() || f.drawEvent(0.1) {
		offset := chooseOne(f.random, time.Second, time.Minute, 24*time.Hour, 100*365*24*time.Hour)
		f.SetWallClockError(chooseOne(f.random, offset, -offset, 0), target)
	}
}

// listRequiredCommittees returns the committees of which progress may need a quorum: the latest,
// and the previous one until the latest has committed a block.
func (f *faultInjector) listRequiredCommittees() []*protocol.Committee {
	committees := []*protocol.Committee{f.Committee}
	if f.Committee.Epoch > 0 && f.GetLastExecuted() <= f.Committee.Base.Sequence {
		committees = append(committees, f.epochs.GetCommittee(f.Committee.Epoch-1))
	}
	return committees
}
