package statement

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// A cursor is the hexadecimal form of an encoded remainder and a checksum, which also covers the version of the
// statement's layout and the cluster, member and format.
const cursorChecksumSize = 8

// ErrInvalidCursor means that Request.Cursor does not continue the requested statement.
var ErrInvalidCursor = errors.New("the cursor is damaged, or is from a statement of another cluster, member, date or format")

// remainder describes the part of a statement that has not been written.
type remainder struct {
	date     payment.Date
	isClosed bool
	// The entries are those from next up to, but not including, end.
	next, end api.Position
	// balance is that before next. reassignedDebit follows the entries, and leads to closingBalance.
	balance, reassignedDebit, closingBalance int64
}

// Code implements protocol.Codable.
func (r *remainder) Code(c *protocol.Codec) {
	protocol.Uint16(c, &r.date)
	c.Bool(&r.isClosed)
	for _, position := range []*api.Position{&r.next, &r.end} {
		protocol.Uint64(c, &position.Sequence)
		protocol.Uint32(c, &position.Index)
	}
	protocol.Uint64(c, &r.balance)
	protocol.Uint64(c, &r.reassignedDebit)
	protocol.Uint64(c, &r.closingBalance)
}

// getLastSequence returns the last block that may hold an entry.
func (r *remainder) getLastSequence() protocol.Sequence {
	if r.end.Index == 0 {
		return r.end.Sequence - 1
	}
	return r.end.Sequence
}

// getLayoutVersion returns 2 for CSV with the column return_warning, and otherwise 1.
func (r *Request) getLayoutVersion() int {
	if r.Format == FormatCSV && !r.lacksReturnWarning {
		return 2
	}
	return 1
}

func (r *Request) formatCursor(rest remainder) string {
	encoded := protocol.Encode(&rest)
	checksum := xxhash.Sum64(fmt.Appendf(nil, "%d %s %d %s %s", r.getLayoutVersion(), r.Genesis.ClusterID[:], r.Member, r.Format, encoded))
	return hex.EncodeToString(binary.BigEndian.AppendUint64(encoded, checksum))
}

// parseCursor returns the remainder that r.Cursor selects. head is the first position that the cluster has not reached.
func (r *Request) parseCursor(head api.Position) (rest remainder, err error) {
	encoded, err := hex.DecodeString(r.Cursor)
	if err != nil || protocol.Decode(encoded[:max(len(encoded)-cursorChecksumSize, 0)], &rest) != nil {
		return remainder{}, ErrInvalidCursor
	}
	r.lacksReturnWarning = r.formatCursor(rest) != r.Cursor
	if r.formatCursor(rest) != r.Cursor || r.Date != payment.CurrentDay && r.Date != rest.date || rest.next.Sequence == 0 || rest.end.Sequence == 0 || head.Precedes(rest.end) {
		return remainder{}, ErrInvalidCursor
	}
	return rest, nil
}
