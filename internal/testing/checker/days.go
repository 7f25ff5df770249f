package checker

import (
	"crypto/sha256"
	"maps"
	"slices"

	"mirova.example/viewsync/payment"
)

// ledgerDay collects the open business day.
type ledgerDay struct {
	firstSequence uint64
	opening       map[int]int64
	reassigned    map[int]int64
	// turnovers is by debited and credited member, either of which may be payment.NoMember.
	turnovers map[[2]int]*payment.Turnover
}

func newLedgerDay(firstSequence uint64, opening map[int]int64) ledgerDay {
	return ledgerDay{firstSequence: firstSequence, opening: opening, reassigned: map[int]int64{}, turnovers: map[[2]int]*payment.Turnover{}}
}

func (d *ledgerDay) getTurnover(debited, credited int) *payment.Turnover {
	pair := [2]int{debited, credited}
	if d.turnovers[pair] == nil {
		d.turnovers[pair] = &payment.Turnover{}
	}
	return d.turnovers[pair]
}

// advanceDay closes each day that is due, at the first call of a block.
func (l *sequentialLedger) advanceDay(call *ledgerCall) {
	if call.sequence == l.lastSequence {
		return
	}
	l.lastSequence = call.sequence
	for today := l.clock.GetDay(call.time.ToTime()); l.today < today; {
		balances := l.sumBalancesByOwner()
		if l.today == 0 {
			l.today = today
		} else {
			l.closeDay(call, balances)
			l.today++
		}
		l.cutoff = max(l.cutoff, payment.Date(max(0, int(today)-l.rules.DuplicateWindowDays)))
		l.day = newLedgerDay(call.sequence, balances)
		l.releaseAbandonedReservations(call)
	}
}

// sumBalancesByOwner reads every account, whereas the product's ledger keeps running sums.
func (l *sequentialLedger) sumBalancesByOwner() map[int]int64 {
	generatedSums, sums := make([]int64, l.generator.MemberCount), map[int]int64{}
	for index, balance := range l.balances[:l.generatedCount] {
		generatedSums[index%len(generatedSums)] += balance
	}
	for member, sum := range generatedSums {
		sums[l.getOwner(member)] += sum
	}
	for _, accounts := range l.opened {
		for _, account := range accounts {
			sums[l.getOwner(account.owner)] += l.balances[account.index]
		}
	}
	return sums
}

func (l *sequentialLedger) closeDay(call *ledgerCall, closing map[int]int64) {
	day := &payment.Day{
		Date: l.today, IsClosed: true, HasFlows: true, FirstSequence: l.day.firstSequence, LastSequence: call.sequence - 1, CloseTime: int64(call.time),
	}
	for _, pair := range slices.SortedFunc(maps.Keys(l.day.turnovers), func(a, b [2]int) int { return slices.Compare(a[:], b[:]) }) {
		if !slices.Contains(pair[:], payment.NoMember) {
			day.Flows = append(day.Flows, payment.Flow{Payer: pair[0], Payee: pair[1], Turnover: *l.day.turnovers[pair]})
		}
	}
	for member := range call.committee.MemberCount() {
		day.Members = append(day.Members, payment.MemberDay{
			Opening: l.day.opening[member], Closing: closing[member], Reassigned: l.day.reassigned[member],
			Funded: *l.day.getTurnover(payment.NoMember, member), Defunded: *l.day.getTurnover(member, payment.NoMember),
		})
	}
	day.FlowsDigest = sha256.Sum256(payment.AppendFlows(nil, day.Flows))
	l.closedDays = append(l.closedDays, day)
}

func (l *sequentialLedger) readDay(call *ledgerCall) payment.Result {
	day := &payment.Day{Date: l.today, FirstSequence: l.day.firstSequence, CloseTime: l.clock.GetCloseTime(l.today).UnixNano()}
	for member := range call.committee.MemberCount() {
		day.Members = append(day.Members, payment.MemberDay{Opening: l.day.opening[member], Reassigned: l.day.reassigned[member]})
	}
	if index := slices.IndexFunc(l.closedDays, func(closed *payment.Day) bool { return closed.Date >= l.instruction.Date }); index >= 0 {
		day = l.closedDays[index]
	}
	return payment.Result{Today: l.today, Cutoff: l.cutoff, Balance: l.sumBalancesByOwner()[call.getMember()], Partition: day.Date, Digest: day.GetDigest()}
}

func (l *sequentialLedger) findDay(call *ledgerCall) (result payment.Result) {
	sequence := l.instruction.Sequence
	if sequence > call.sequence {
		return payment.Result{Reason: payment.ReasonFutureDate}
	}
	result.Cutoff = l.cutoff
	for _, day := range append(slices.Clip(l.closedDays), &payment.Day{Date: l.today, FirstSequence: l.day.firstSequence, LastSequence: call.sequence}) {
		if day.FirstSequence <= sequence && sequence <= day.LastSequence {
			result.Partition = day.Date
		}
	}
	return result
}
