// Package safety keeps what a member must remember across restarts and epochs so that it never votes
// twice, and decides when a starting replica may vote. It is deterministic and performs no I/O.
package safety

import (
	"fmt"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// votes is the part of the safety state that changes with every vote.
type votes struct {
	// entered is the lowest view in which this replica may still vote.
	entered protocol.View
	// lastPrepared is the last block for which it signed PREPARE.
	lastPrepared protocol.BlockID
	// isLost is set from the discovery that votes were forgotten until a recovery block commits. It and
	// counter span epochs.
	isLost  bool
	counter protocol.Counter
}

// Code implements protocol.Codable.
func (v *votes) Code(c *protocol.Codec) {
	protocol.Uint64(c, &v.entered)
	v.lastPrepared.Code(c)
	c.Bool(&v.isLost)
	v.counter.Code(c)
}

// Record is the durable record of this member's votes.
type Record struct {
	runtime environment.Runtime
	log     *groupcommit.Queue
	self    protocol.MemberID

	epoch          protocol.Epoch
	votes          votes
	durableCounter protocol.Counter
	// durablePrepared is the last prepared block of this epoch that would survive a crash.
	durablePrepared protocol.BlockID
	// reportedCounter is the highest own counter with which a peer has proved a rollback.
	reportedCounter protocol.Counter
	// keyStartCounter is the lowest counter that this disk signs with the member's current key, or zero after a recovery.
	// It follows the counter at which the disk learned of that key. Release v0.4.0 stored that counter itself.
	keyStartCounter protocol.Counter
	// baseSequence is that of the last block before epoch.
	baseSequence protocol.Sequence
	// recoverySequence is that of the last recovery block of this process, or 0.
	recoverySequence protocol.Sequence
	// hasUnverifiedGenesis is set if the log began with groupcommit.RegisterUnverifiedGenesis.
	hasUnverifiedGenesis bool
}

// LoadRecord restores the record from recovery. epochs ends with the newest that has a stored proof.
func LoadRecord(runtime environment.Runtime, log *groupcommit.Queue, recovery *storage.Recovery, epochs *protocol.Epochs, self protocol.MemberID) (*Record, error) {
	r, committee := &Record{runtime: runtime, log: log, self: self}, epochs.Latest()
	stored := &groupcommit.EpochValue{Value: &r.votes}
	if _, err := groupcommit.LoadRegister(recovery, groupcommit.RegisterVotes, stored); err != nil {
		return nil, err
	}
	if _, err := groupcommit.LoadRegister(recovery, groupcommit.RegisterReportedCounter, &r.reportedCounter); err != nil {
		return nil, err
	}
	if _, err := groupcommit.LoadRegister(recovery, groupcommit.RegisterKeyStartCounter, &r.keyStartCounter); err != nil {
		return nil, err
	}
	_, r.hasUnverifiedGenesis = recovery.Registers[groupcommit.RegisterUnverifiedGenesis]
	r.epoch = stored.Epoch
	r.durableCounter = r.votes.counter
	r.durablePrepared = r.votes.lastPrepared
	if !recovery.Intact {
		r.markLost("the disk is empty or its safety log is damaged")
	}
	if r.epoch > committee.Epoch {
		r.markLost(fmt.Sprintf("the votes are of epoch %d, but the stored proofs end at epoch %d", r.epoch, committee.Epoch))
	}
	r.EnterEpoch(epochs)
	return r, nil
}

// EnterEpoch forgets the votes of any other epoch than the latest of epochs.
func (r *Record) EnterEpoch(epochs *protocol.Epochs) {
	committee := epochs.Latest()
	previous := epochs.GetCommittee(r.epoch)
	hasNewKey := previous != nil && int(r.self) < previous.MemberCount() && previous.Members[r.self].ReplicaKey != committee.Members[r.self].ReplicaKey
	// If the two counters are equal, release v0.4.0 may have signed that counter with the new key.
	if hasNewKey && r.keyStartCounter != r.votes.counter {
		r.setKeyStartCounter(protocol.Counter{Recovery: r.votes.counter.Recovery, Index: r.votes.counter.Index + 1})
	}
	r.baseSequence = committee.Base.Sequence
	if r.epoch != committee.Epoch {
		r.epoch = committee.Epoch
		r.votes.entered = committee.FirstView()
		r.votes.lastPrepared = protocol.BlockID{}
		r.durablePrepared = protocol.BlockID{}
	}
}

func (r *Record) setKeyStartCounter(counter protocol.Counter) {
	if r.keyStartCounter != counter {
		r.keyStartCounter = counter
		r.log.SetRegister(groupcommit.RegisterKeyStartCounter, &counter)
	}
}

// isOfAnotherDisk reports whether this disk cannot have signed counter with the current key. That includes a low
// counter, because releases up to v0.3.0 continue that of an old backup under a new key.
func (r *Record) isOfAnotherDisk(counter protocol.Counter) bool {
	return counter.Compare(r.votes.counter) > 0 || counter != protocol.Counter{} && counter.Compare(r.keyStartCounter) < 0
}

// EnteredView returns the lowest view in which this replica may still vote.
func (r *Record) EnteredView() protocol.View { return r.votes.entered }

// LastPrepared returns the last block of this epoch for which this replica signed PREPARE.
func (r *Record) LastPrepared() protocol.BlockID { return r.votes.lastPrepared }

// EnterView promises not to vote below view.
func (r *Record) EnterView(view protocol.View) { r.votes.entered = max(r.votes.entered, view) }

// RecordPrepare notes a PREPARE that is sent once the record is durable.
func (r *Record) RecordPrepare(id protocol.BlockID) {
	if err := r.checkPrepare(id); err != nil {
		r.runtime.FailInvariant(err)
	}
	r.votes.lastPrepared = id
}

// IsPrepareDurable reports whether the record of the PREPARE for id, or of a later one, would survive a crash.
func (r *Record) IsPrepareDurable(id protocol.BlockID) bool {
	return id.Compare(r.durablePrepared) <= 0
}

// Persist queues the record, and calls onDurable unless the epoch or the entered view has changed by then.
// isVoting advances the counter, so that a rollback of this write can be detected.
func (r *Record) Persist(isVoting bool, onDurable func()) {
	if isVoting {
		// Peers forget the counter of a replaced key, so another disk of this member may hold a higher one from an
		// earlier epoch. The first vote of this epoch must exceed it.
		if r.votes.counter.Recovery < r.baseSequence {
			r.votes.counter = protocol.Counter{Recovery: r.baseSequence}
		}
		r.votes.counter.Index++
	}
	epoch, state := r.epoch, r.votes
	r.log.SetEpochRegister(groupcommit.RegisterVotes, epoch, &state)
	r.log.AfterSync(func() {
		r.durableCounter = state.counter
		if r.epoch != epoch {
			return
		}
		r.durablePrepared = state.lastPrepared
		if r.votes.entered == state.entered {
			onDurable()
		}
	})
}

// mayHideVotes reports whether the log is an unverified genesis log that has neither voted nor recorded a loss.
func (r *Record) mayHideVotes() bool {
	return r.hasUnverifiedGenesis && !r.votes.isLost && r.votes.counter == protocol.Counter{}
}

// recordReportedCounter keeps UndoRollback from returning to votes below counter.
func (r *Record) recordReportedCounter(counter protocol.Counter) {
	if counter.Compare(r.reportedCounter) > 0 {
		r.reportedCounter = counter
		r.log.SetRegister(groupcommit.RegisterReportedCounter, &counter)
	}
}

// markLost stops all voting until markRecovered, across restarts.
func (r *Record) markLost(reason string) {
	if r.votes.isLost {
		return
	}
	r.runtime.Mark("votes_lost")
	r.runtime.Logger.Warn("not voting until a recovery block commits without this replica", "reason", reason)
	r.votes.isLost = true
	r.Persist(false, func() {})
}

func (r *Record) markRecovered(sequence protocol.Sequence) {
	r.runtime.Mark("recovery_completed")
	r.runtime.Logger.Info("recovery block committed", "sequence", sequence)
	r.votes.isLost = false
	r.votes.counter = protocol.Counter{Recovery: sequence}
	r.recoverySequence = sequence
	r.setKeyStartCounter(protocol.Counter{})
	r.Persist(true, func() {})
}
