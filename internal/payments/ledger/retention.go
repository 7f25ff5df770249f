package ledger

import (
	"slices"
	"time"

	"mirova.example/viewsync/payment"
)

// The ID of a reserved payment is in the partition of its reservation, while its outcome has the business day of the
// decision. From versionOutcomeRetention, that partition is kept until the day of the decision leaves the window.

// encodedRetention is partition.lastDecisionDay in a snapshot.
type encodedRetention struct {
	Member                     uint16
	Partition, LastDecisionDay payment.Date
}

// retainPartition follows the decision on a dated payment that member reserved in block sequence. It retains no
// partition before the cutoff, so a member has at most two windows of them.
func (s *state) retainPartition(member int, sequence uint64) {
	if s.version < versionOutcomeRetention || sequence >= s.day.firstSequence {
		return
	}
	day := s.findDay(sequence, sequence).Partition
	if day >= s.calendar.Cutoff {
		p := &s.payers[member]
		p.partitions[p.findPartition(day)].lastDecisionDay = s.calendar.Today
	}
}

// dropPartitions removes the dated partitions before the first that has a record or a decision from cutoff on.
func (p *payer) dropPartitions(cutoff payment.Date) {
	first := p.findPartition(1)
	end := first
	for end < len(p.partitions) && max(p.partitions[end].date, p.partitions[end].lastDecisionDay) < cutoff {
		end++
	}
	p.partitions = slices.Delete(p.partitions, first, end)
}

// getRetentionCutoff returns the day before which the member has no dated partition. It never decreases.
func (p *payer) getRetentionCutoff(cutoff payment.Date) payment.Date {
	if first := p.findPartition(1); first < len(p.partitions) {
		return min(p.partitions[first].date, cutoff)
	}
	return cutoff
}

// abandonmentDelay leaves a release, which has an outcome in history, to the gateways first. It counts from a close at which
// the reservation was overdue, and not from its deadline, because no gateway can release during a halt.
const abandonmentDelay = 30 * time.Second

// findLatestCloseTime returns the time of the latest block that has closed a day and is not after limit.
func (s *state) findLatestCloseTime(limit time.Time) (_ time.Time, exists bool) {
	for index := range slices.Backward(s.closedDays) {
		if _, closeTime := payment.PeekDayEnd(s.closedDays[index].summary); closeTime <= limit.UnixNano() {
			return time.Unix(0, closeTime), true
		}
	}
	return time.Time{}, false
}

// releaseAbandonedReservations releases each undecided, dated reservation whose partition has been dropped, and that was overdue at a close
// at least abandonmentDelay ago. A decision repeats the transfer, whose block may then be offline, and no gateway holds the payment any more.
func (ledger *Ledger) releaseAbandonedReservations(blockTime time.Time) {
	s := ledger.state
	closeTime, exists := s.findLatestCloseTime(blockTime.Add(-abandonmentDelay))
	if !exists {
		return
	}
	for payer, own := range s.reservations.members {
		if own == nil || own.outgoing.getLength() == 0 {
			continue
		}
		cutoff := s.payers[payer].getRetentionCutoff(s.calendar.Cutoff)
		var abandoned []payment.Position
		for position, reserved := range own.outgoing.listValues(payment.Position{}) {
			if s.findDay(position.Sequence, position.Sequence).Partition >= cutoff {
				break
			}
			if reserved.isDated && !reserved.isDecided() && reserved.deadline.HasPassed(closeTime) {
				ledger.table.addBalance(int(reserved.debtor), reserved.amount)
				s.reservations.removeIncoming(payer, position, reserved)
				abandoned = append(abandoned, position)
			}
		}
		for _, position := range abandoned {
			own.outgoing.removeValue(position)
		}
	}
}

func (s *state) appendRetentions(buffer []byte) []byte {
	var retentions []encodedRetention
	for member := range s.payers {
		for _, current := range s.payers[member].partitions {
			if current.lastDecisionDay != 0 {
				retentions = append(retentions, encodedRetention{uint16(member), current.date, current.lastDecisionDay})
			}
		}
	}
	return appendList(buffer, retentions)
}

func (d *stateDecoder) decodeRetentions(payers []payer) {
	for _, retention := range decodeList[encodedRetention](d) {
		d.requireBelow("member of a retained partition", int(retention.Member), len(payers))
		if d.err != nil {
			return
		}
		p := &payers[retention.Member]
		index := p.findPartition(retention.Partition)
		d.requireBelow("index of a retained partition", index, len(p.partitions))
		if d.err != nil {
			return
		}
		p.partitions[index].lastDecisionDay = retention.LastDecisionDay
	}
}
