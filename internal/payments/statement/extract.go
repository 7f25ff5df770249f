package statement

import (
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// extract holds the payments of one block that one member sent or received.
type extract struct {
	sequence                protocol.Sequence
	chainBefore, chainAfter protocol.Hash
	// entries holds the encoded entries of each partition. They do not keep the block in memory.
	entries [partitionCount][]byte
}

// extractBlocks returns the extract of each of blocks for member. After an error it returns a prefix of them.
func extractBlocks(member protocol.MemberID, blocks []protocol.ExecutedBlock) ([]extract, error) {
	extracts, instruction := make([]extract, len(blocks)), new(payment.Instruction)
	for index := range blocks {
		if err := extracts[index].readBlock(member, &blocks[index], instruction); err != nil {
			return extracts[:index], err
		}
	}
	return extracts, nil
}

// readBlock uses instruction as scratch space.
func (e *extract) readBlock(member protocol.MemberID, block *protocol.ExecutedBlock, instruction *payment.Instruction) error {
	header := block.Block
	e.sequence, e.chainBefore, e.chainAfter = header.Sequence, block.Results.PreviousChain, block.Results.Chain(header.Hash)
	requests, err := protocol.DecodeResults(&block.FullBlock, block.Results)
	entry := &query.Entry{Sequence: header.Sequence, Time: header.Time}
	for index := range requests {
		entry.Member = requests[index].Member
		for executed := range requests[index].ListInstructions() {
			// Only a block of protocol version 1, whose results PeekCreditorMember cannot read, has no time.
			if creditor, isSettled := payment.PeekCreditorMember(executed.Result); entry.Member != member && header.Time != 0 && (!isSettled || creditor != int(member)) {
				continue
			}
			entry.Index, entry.Instruction, entry.Result = executed.Index, executed.Data, executed.Result
			result, isPayment, err := api.DecodeTransfer(entry, instruction)
			ownsAccount := result.Reason == payment.ReasonNone && result.CreditorMember == int(member)
			switch {
			case err != nil:
				return err
			case isPayment && ownsAccount && instruction.Purpose != payment.PurposeDefunding:
				e.entries[incomingPartition] = protocol.Append(e.entries[incomingPartition], entry)
			case isPayment && (ownsAccount || entry.Member == member):
				e.entries[outgoingPartition] = protocol.Append(e.entries[outgoingPartition], entry)
			}
		}
	}
	return err
}
