package statement

import (
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// extract holds the payments that one member sent or received in the blocks first to last. Only that of a participant
// has more than one block, and it is stored alone.
type extract struct {
	first, last             protocol.Sequence
	chainBefore, chainAfter protocol.Hash
	// entries holds the encoded entries of each partition. They do not keep the block in memory.
	entries [partitionCount][]byte
}

// extractor selects the payments of one member from blocks.
type extractor struct {
	member protocol.MemberID
	// includesRefusals is Source.IncludesRefusals.
	includesRefusals bool
	// buffers back the entries of the extracts.
	buffers [partitionCount][]byte
	// entry and instruction are scratch space.
	entry       query.Entry
	instruction payment.Instruction
}

// extractBlocks returns the extract of each of blocks for the member of s.Index. After an error it returns a prefix of them.
func (s *Source) extractBlocks(blocks []protocol.ExecutedBlock) ([]extract, error) {
	return (&extractor{member: s.Index.member, includesRefusals: s.IncludesRefusals}).readBlocks(blocks)
}

// readBlocks is Source.extractBlocks. Its result is valid until the next call.
func (x *extractor) readBlocks(blocks []protocol.ExecutedBlock) ([]extract, error) {
	for number, buffer := range x.buffers {
		x.buffers[number] = resetBuffer(buffer)
	}
	extracts := make([]extract, len(blocks))
	for index := range blocks {
		block, before := &blocks[index], x.buffers
		if err := x.appendEntries(block); err != nil {
			return extracts[:index], err
		}
		extracts[index] = extract{first: block.Block.Sequence, last: block.Block.Sequence, chainBefore: block.Results.PreviousChain, chainAfter: block.Results.Chain(block.Block.Hash)}
		for number, buffer := range x.buffers {
			extracts[index].entries[number] = buffer[len(before[number]):]
		}
	}
	return extracts, nil
}

// resetBuffer empties buffer for reuse, and frees it if a backlog has enlarged it.
func resetBuffer(buffer []byte) []byte {
	const maxKeptSize = 8 << 20
	if cap(buffer) > maxKeptSize {
		return nil
	}
	return buffer[:0]
}

// appendEntries appends the member's entries of block to x.buffers.
func (x *extractor) appendEntries(block *protocol.ExecutedBlock) error {
	requests, err := protocol.DecodeResults(&block.FullBlock, block.Results)
	x.entry = query.Entry{Sequence: block.Block.Sequence, Time: block.Block.Time}
	for index := range requests {
		x.entry.Member = requests[index].Member
		for executed := range requests[index].ListInstructions() {
			if err := x.appendInstruction(executed.Index, executed.Data, executed.Result); err != nil {
				return err
			}
		}
	}
	return err
}

// appendInstruction appends an instruction of the block and the member of x.entry, if it concerns x.member.
func (x *extractor) appendInstruction(index uint32, instruction, result []byte) error {
	if payment.PeekIsDecision(instruction) || payment.PeekIsReserved(result) {
		x.appendReservationEntry(index, instruction, result)
		return nil
	}
	entry := &x.entry
	creditor, isSettled := payment.PeekCreditorMember(result)
	isCredited := isSettled && creditor == int(x.member)
	// Only a block of protocol version 1, whose results PeekCreditorMember cannot read, has no time.
	if isForeign := entry.Member != x.member && entry.Time != 0; isForeign && !isCredited {
		return nil
	}
	entry.Index, entry.Instruction, entry.Result = index, instruction, result
	// The ledger has decoded a settled payment, so it is valid and final.
	if isSettled && entry.Time != 0 && payment.PeekIsPayment(instruction) {
		x.appendEntry(entry, isCredited)
		return nil
	}
	return x.decodeAndAppendEntry()
}

// decodeAndAppendEntry appends x.entry if it is the final outcome of a payment of the member, or a refusal record that x includes.
func (x *extractor) decodeAndAppendEntry() error {
	result, isPayment, err := api.DecodeTransfer(&x.entry, &x.instruction)
	ownsAccount := result.Reason == payment.ReasonNone && result.CreditorMember == int(x.member)
	isIncludedRefusal := x.includesRefusals && x.instruction.Kind == payment.KindRefusal
	if isPayment && ownsAccount || (isPayment || isIncludedRefusal) && x.entry.Member == x.member {
		x.appendEntry(&x.entry, ownsAccount && x.instruction.Purpose != payment.PurposeDefunding)
	}
	return err
}

// appendReservationEntry appends an instruction of the current request if it begins or ends a reservation of which the
// member is the payer or the payee. Only a settled payment is incoming.
func (x *extractor) appendReservationEntry(index uint32, instruction, encodedResult []byte) {
	result, err := payment.DecodeResult(encodedResult)
	payer := x.entry.Member
	if result.Decided.Reservation.Sequence != 0 {
		payer = protocol.MemberID(result.Decided.Payer)
	} else if err != nil || result.Reason != payment.ReasonReserved {
		return
	}
	isPayee := result.CreditorMember == int(x.member)
	if isPayee || payer == x.member {
		entry := query.Entry{Sequence: x.entry.Sequence, Index: index, Member: x.entry.Member, Instruction: instruction, Result: encodedResult, Time: x.entry.Time}
		api.ResolveDecision(&entry)
		x.appendEntry(&entry, isPayee && result.Reason == payment.ReasonNone)
	}
}

func (x *extractor) appendEntry(entry *query.Entry, isIncoming bool) {
	number := outgoingPartition
	if isIncoming {
		number = incomingPartition
	}
	x.buffers[number] = protocol.Append(x.buffers[number], entry)
}
