package ledger

import (
	"mirova.example/viewsync/internal/support/memory"
	"mirova.example/viewsync/payment"
)

// keyedGroup holds the payments that a resolver has decoded, and will look up in the keyIndex.
type keyedGroup struct {
	count    int
	payments [prefetchGroupSize]keyedPayment
	// addresses holds those of the first two buckets of each payment's debtor and creditor. A fifth of the searches read both.
	addresses [4 * prefetchGroupSize]uintptr
}

type keyedPayment struct {
	member                       int
	data                         []byte
	output                       *resolvedTransfer
	debtorBucket, creditorBucket int
	decoded                      payment.KeyedPayment
}

// addInstruction sets output, at the latest in the next resolvePending. Its value is zero unless data is a payment that names no bank code.
func (r *resolver) addInstruction(view *accountView, member int, data []byte, output *resolvedTransfer) {
	group, x := &r.keyed, view.keyIndex
	p := &group.payments[group.count]
	if x == nil || !p.decoded.Decode(data) {
		r.addByText(view, member, data, output)
		return
	}
	p.member = member
	p.data = data
	p.output = output
	p.debtorBucket = x.getFirstBucket(p.decoded.Debtor)
	p.creditorBucket = x.getFirstBucket(p.decoded.Creditor)
	addresses := group.addresses[4*group.count:][:4]
	addresses[0] = x.getAddress(p.debtorBucket)
	addresses[1] = x.getAddress(x.getNextBucket(p.debtorBucket))
	addresses[2] = x.getAddress(p.creditorBucket)
	addresses[3] = x.getAddress(x.getNextBucket(p.creditorBucket))
	group.count++
	if group.count == prefetchGroupSize {
		r.resolveKeyedGroup(view)
	}
}

// resolveKeyedGroup leaves a payment to addByText unless both of its keys are found, which shows that it is valid.
func (r *resolver) resolveKeyedGroup(view *accountView) {
	group, x := &r.keyed, view.keyIndex
	memory.Prefetch(group.addresses[:4*group.count])
	var debtor, creditor lookup
	for index := range group.count {
		p := &group.payments[index]
		if x.findAccount(p.decoded.Debtor, p.debtorBucket, &debtor) && x.findAccount(p.decoded.Creditor, p.creditorBucket, &creditor) {
			view.directory.resolveTransfer(&view.table, p.member, p.decoded.GetTerms(), &debtor, &creditor, p.output)
		} else {
			r.addByText(view, p.member, p.data, p.output)
		}
	}
	group.count = 0
}

func (r *resolver) resolvePending(view *accountView) {
	r.resolveKeyedGroup(view)
	r.resolveGroup(view)
}

// clearPointers drops the pointers into payloads that up to instructionCount instructions have left.
func (g *keyedGroup) clearPointers(instructionCount int) {
	for index := range min(instructionCount, prefetchGroupSize) {
		g.payments[index].data = nil
		g.payments[index].decoded.GetTerms().Fields = payment.Fields{}
	}
}
