package ledger

import "mirova.example/viewsync/payment"

// prefetchGroupSize is the number of instructions whose cache misses overlap.
const prefetchGroupSize = 32

// accountView is the part of a ledger that a resolver reads. Only the opening of an account changes it.
type accountView struct {
	// table has no balances.
	table     table
	directory *directory
	version   int
	// keyIndex is nil unless it can be used.
	keyIndex *keyIndex
}

// resolver holds the buffers with which one goroutine resolves payments.
type resolver struct {
	// count instructions are decoded and not yet resolved. members holds their signers.
	count        int
	instructions [prefetchGroupSize]payment.Instruction
	members      [prefetchGroupSize]int
	outputs      [prefetchGroupSize]*resolvedTransfer
	// lookups holds the debtor and then the creditor of each instruction.
	lookups   [2 * prefetchGroupSize]lookup
	addresses []uintptr

	keyed keyedGroup
}

// addByText is addInstruction without the keyIndex.
func (r *resolver) addByText(view *accountView, member int, data []byte, output *resolvedTransfer) {
	instruction := &r.instructions[r.count]
	decodeUnderVersion(instruction, data, view.version)
	isPayment := instruction.Kind == payment.KindTransfer && instruction.Purpose == payment.PurposePayment && !instruction.IsCancellation
	if !isPayment || instruction.Version < versionState || instruction.Envelope.HidesAccount() {
		*output = resolvedTransfer{}
		return
	}
	r.members[r.count] = member
	r.outputs[r.count] = output
	r.count++
	if r.count == prefetchGroupSize {
		r.resolveGroup(view)
	}
}

func (r *resolver) resolveGroup(view *accountView) {
	// Hashing an ID directly after unpacking it would wait for the stores.
	for index := range r.count {
		r.lookups[2*index] = view.table.newLookup(r.instructions[index].Account)
		r.lookups[2*index+1] = view.table.newLookup(r.instructions[index].Creditor)
	}
	r.addresses = view.table.prefetchRecords(r.lookups[:2*r.count], r.addresses)
	for index := range r.count {
		view.directory.resolveTransfer(&view.table, r.members[index], &r.instructions[index], &r.lookups[2*index], &r.lookups[2*index+1], r.outputs[index])
	}
	r.count = 0
}

// clearPointers drops what up to instructionCount instructions have left: pointers into payloads, and into records that
// Restore may replace.
func (r *resolver) clearPointers(instructionCount int) {
	count := min(instructionCount, prefetchGroupSize)
	for index := range count {
		r.instructions[index].Fields = payment.Fields{}
	}
	clear(r.lookups[:2*count])
}

// decodeUnderVersion gives instruction no Kind if data is malformed under the protocol version.
func decodeUnderVersion(instruction *payment.Instruction, data []byte, version int) {
	instruction.MayOmitID = true
	_ = instruction.Decode(data) // A malformed instruction has no Kind.
	if instruction.Version >= versionCancellations && version < versionCancellations {
		instruction.Kind = 0
	}
}
