package ledger

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// payer is what keeps a member's payment IDs unique without an index of them: one session may pay, and
// that session can prove its own index complete.
type payer struct {
	fence
	// partitions is in ascending order of date.
	partitions []partition
	// latestKey is the highest number of the keys of a member with a replica, which is its gateway key. Snapshots omit it.
	latestKey payment.KeyNumber
}

// fence has the meaning of the fields of payment.Result. Session is 0 before the first claim.
type fence struct {
	Key                                                            uint16
	Session, Generation, ClaimSequence, PaymentCount, LastSequence uint64
}

// partition summarizes the dated transfers that a member recorded on one day, or the undated ones.
type partition struct {
	date        payment.Date
	recordCount uint64
	digest      hash.Hash
	// lastDecisionDay is the last later day that decided one of its reservations, or 0.
	lastDecisionDay payment.Date
}

type keyState struct {
	Member uint16
	// HighestClaimant is the highest session that has signed a claim. No session up to it gets the trial
	// grant, so a superseded paying session is refused in a trial cluster too.
	HighestClaimant                uint64
	LastSequence, Version1Sequence uint64
}

func (f *fence) isHeldBy(key int, session uint64) bool {
	return f.Generation > 0 && int(f.Key) == key && f.Session == session
}

// stoppedSessionFlag marks fence.Session after stopSession.
const stoppedSessionFlag = 1 << 63

// stopSession ends the paying session after a transfer that its gateway must seal again, so that no later transfer overtakes it.
func (f *fence) stopSession() { f.Session ^= stoppedSessionFlag }

// requireNewClaim is stopSession for a session that may have stopped already. The next one reads the member's
// predecessors before it signs, so it repeats no payment of theirs.
func (f *fence) requireNewClaim() { f.Session |= stoppedSessionFlag }

func (f *fence) hasStopped(key int, session uint64) bool {
	return f.isHeldBy(key, session^stoppedSessionFlag)
}

func (s *state) executeClaim(request *application.Request, generation uint64) payment.Result {
	result, p, key := s.readPayer(&request.Context, request.Session), &s.payers[request.Member], s.getKey(request.Key)
	key.HighestClaimant = max(key.HighestClaimant, request.Session)
	if generation != p.Generation || s.version >= versionEnvelopes && p.hasStopped(request.Key, request.Session) {
		result.Reason = payment.ReasonNotPayingSession
		return result
	}
	p.Key, p.Session, p.Generation = uint16(request.Key), request.Session, generation+1
	p.ClaimSequence, p.LastSequence, key.LastSequence = request.Sequence, request.Sequence, request.Sequence
	return result
}

// countRecord counts a transfer of request in the partition of date, which is 0 or the current business day, and
// returns that partition's digest.
func (s *state) countRecord(request *application.Request, date payment.Date) hash.Hash {
	p := &s.payers[request.Member]
	index := 0
	if date != 0 {
		index = len(p.partitions) - 1
	}
	if len(p.partitions) == 0 || p.partitions[index].date != date {
		index = p.findPartition(date)
		p.partitions = slices.Insert(p.partitions, index, partition{date: date, digest: sha256.New()})
	}
	p.partitions[index].recordCount++
	p.PaymentCount++
	p.LastSequence, s.getKey(request.Key).LastSequence = request.Sequence, request.Sequence
	return p.partitions[index].digest
}

// findPartition returns the index of the first partition that is not before date.
func (p *payer) findPartition(date payment.Date) int {
	index, _ := slices.BinarySearchFunc(p.partitions, date, func(current partition, date payment.Date) int { return cmp.Compare(current.date, date) })
	return index
}

func (s *state) readPayer(caller *application.Context, session uint64) payment.Result {
	p := &s.payers[caller.Member]
	result := payment.Result{
		Today: s.calendar.Today, Cutoff: p.getRetentionCutoff(s.calendar.Cutoff), PaymentCount: p.PaymentCount, LastSequence: p.LastSequence,
		Generation: p.Generation, ClaimSequence: p.ClaimSequence, PayingKey: p.Key, IsPayingSession: p.isHeldBy(caller.Key, session),
	}
	if result.Cutoff < s.calendar.Cutoff {
		result.Partition = s.calendar.Cutoff
	}
	return result
}

func (s *state) readKey(member, key int) payment.Result {
	found := s.getKey(key)
	if found == nil || int(found.Member) != member {
		return payment.Result{Reason: payment.ReasonNotAuthorized}
	}
	return payment.Result{LastSequence: found.LastSequence, Version1Sequence: found.Version1Sequence}
}

func (s *state) readPartition(member int, first payment.Date) payment.Result {
	s.hasher.flushRecords()
	p := &s.payers[member]
	index := p.findPartition(first)
	if index == len(p.partitions) {
		return payment.Result{}
	}
	found := &p.partitions[index]
	result := payment.Result{Partition: found.date, PaymentCount: found.recordCount, Digest: [sha256.Size]byte(found.digest.Sum(nil))}
	if found.date == 0 {
		result.LastSequence = s.getLastUndatedSequence(member)
	}
	return result
}
