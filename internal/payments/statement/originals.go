package statement

import (
	"context"
	"math"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// sentPayment is a settled payment of the member. It aliases no entry, which would keep a whole frame in memory.
type sentPayment struct {
	id     string
	payee  int
	amount int64
	// debtor is a bank code if sealed is set, which is then the instruction.
	debtor string
	sealed []byte
}

// isSentPayment reports whether the entry that decodeEntry has just selected is a payment of the member.
func (d *entryDecoder) isSentPayment() bool {
	return d.instruction.Purpose == payment.PurposePayment && d.debtorMember == int(d.member)
}

// copySentPayment returns entry, which satisfies isSentPayment.
func (d *entryDecoder) copySentPayment(entry *query.Entry) *sentPayment {
	sent := &sentPayment{id: string(d.instruction.ID), payee: d.creditorMember, amount: d.instruction.Amount, debtor: string(d.instruction.Account)}
	if d.instruction.Envelope.HidesDebtor {
		sent.sealed = slices.Clone(entry.Instruction)
	}
	return sent
}

// originalReader is the returnHistory of a Source. It reads the payments that received returns name. The sender of the returns chooses their order, so
// each read of a frame or block serves all the returns of the current page that name a position in it.
type originalReader struct {
	reader  *PaymentReader
	decoder entryDecoder

	// entryLists hold the member's entries of blocks, from the latest read. Each list is in order.
	blocks     blockRange
	entryLists [][]query.Entry

	// page is nil once positions has, in order, the originals that its returns name.
	page      []query.Entry
	positions []payment.Position
	// byPosition has the results of decodeOriginal for the page.
	byPosition map[payment.Position]*sentPayment
}

func (s *Source) newOriginalReader() *originalReader {
	return &originalReader{reader: s.NewUnstoredPaymentReader(), decoder: entryDecoder{member: s.Index.member}, byPosition: map[payment.Position]*sentPayment{}}
}

// setPage decodes nothing, because most pages have no return.
func (r *originalReader) setPage(entries []query.Entry) {
	r.page, r.positions = entries, r.positions[:0]
	clear(r.byPosition)
}

// readOriginal returns the settled payment of the member at position, or nil if there is none.
func (r *originalReader) readOriginal(ctx context.Context, position payment.Position) (*sentPayment, error) {
	if original, exists := r.byPosition[position]; exists {
		return original, nil
	}
	if sequence := protocol.Sequence(position.Sequence); !r.blocks.contains(sequence) {
		if err := r.loadBlocks(ctx, sequence); err != nil {
			return nil, err
		}
	}
	r.listPositions()
	start, _ := slices.BinarySearchFunc(r.positions, payment.Position{Sequence: uint64(r.blocks.first)}, payment.Position.Compare)
	for _, named := range r.positions[start:] {
		if !r.blocks.contains(protocol.Sequence(named.Sequence)) {
			break
		}
		r.byPosition[named] = r.decodeOriginal(named)
	}
	return r.decodeOriginal(position), nil
}

func (r *originalReader) listPositions() {
	if r.page == nil {
		return
	}
	for _, entry := range r.page {
		if r.decoder.decodeEntry(&entry) && r.decoder.isReceivedReturn() {
			link := r.decoder.instruction.CopyOriginal()
			r.positions = append(r.positions, payment.Position{Sequence: link.Sequence, Index: link.Index})
		}
	}
	slices.SortFunc(r.positions, payment.Position.Compare)
	r.page = nil
}

// loadBlocks reads the frames that hold block sequence or, if the index lacks one, that block from history.
func (r *originalReader) loadBlocks(ctx context.Context, sequence protocol.Sequence) error {
	gapLast, err := r.reader.loadFrames(ctx, sequence)
	if err != nil {
		return err
	}
	if gapLast == 0 {
		r.blocks, r.entryLists = blockRange{0, math.MaxUint64}, nil
		for _, current := range r.reader.partitions {
			r.blocks = blockRange{max(r.blocks.first, current.blocks.first), min(r.blocks.last, current.blocks.last)}
			r.entryLists = append(r.entryLists, current.entries)
		}
		return nil
	}
	extracts, err := r.reader.readExtracts(ctx, sequence, sequence)
	if err != nil {
		return err
	}
	selected, err := r.reader.selectEntries(extracts)
	if err == nil {
		r.blocks, r.entryLists = blockRange{sequence, sequence}, [][]query.Entry{selected.entries}
	}
	return err
}

// decodeOriginal is readOriginal for a position within r.blocks.
func (r *originalReader) decodeOriginal(position payment.Position) *sentPayment {
	for _, entries := range r.entryLists {
		index, exists := slices.BinarySearchFunc(entries, position, func(entry query.Entry, position payment.Position) int { return getPosition(&entry).Compare(position) })
		if !exists {
			continue
		}
		if entry := entries[index]; r.decoder.decodeEntry(&entry) && r.decoder.isSentPayment() {
			return r.decoder.copySentPayment(&entry)
		}
	}
	return nil
}

func (r *originalReader) listReturns(ctx context.Context, original, last payment.Position) ([]receivedReturn, error) {
	return r.reader.listReturns(ctx, original, last)
}

func (r *originalReader) queryBankCodes(ctx context.Context, sequence protocol.Sequence) ([]byte, error) {
	r.reader.Reader.RaiseMinimumSequence(sequence)
	return r.reader.Reader.QueryAgreedAnswer(ctx, payment.AppendQueryBankCodes(nil, 0))
}
