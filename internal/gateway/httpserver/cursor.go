package httpserver

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strings"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// A cursor is the hexadecimal form of a prefix of the cluster ID, a sequence and an index. In the cursor of a member, the last
// bytes of that prefix are XORed with the member's number plus 1.
const (
	cursorPrefixSize = 8
	cursorSize       = cursorPrefixSize + 8 + 4
)

// streamCursor is the decoded form of a cursor.
type streamCursor struct {
	api.Position
	// member is the one whose stream the cursor continues. Only a member with predecessors states it; it is otherwise payment.NoMember.
	member int
}

func (s *Server) getCursorPrefix() uint64 { return binary.BigEndian.Uint64(s.Committee.ClusterID[:]) }

func (s *Server) formatCursor(cursor streamCursor) string {
	prefix := s.getCursorPrefix()
	if cursor.member != payment.NoMember {
		prefix ^= uint64(cursor.member + 1)
	}
	var encoded [cursorSize]byte
	binary.BigEndian.PutUint64(encoded[:], prefix)
	binary.BigEndian.PutUint64(encoded[cursorPrefixSize:], uint64(cursor.Sequence))
	binary.BigEndian.PutUint32(encoded[cursorPrefixSize+8:], cursor.Index)
	return hex.EncodeToString(encoded[:])
}

func (s *Server) parseCursor(text string) (streamCursor, error) {
	encoded, err := hex.DecodeString(text)
	if err != nil || len(encoded) != cursorSize {
		return streamCursor{}, newCursorError("cursor is %.60q, expected the cursor of a stream event", text)
	}
	prefix := binary.BigEndian.Uint64(encoded)
	difference := prefix ^ s.getCursorPrefix()
	if difference > protocol.MaxMembers {
		return streamCursor{}, newCursorError("the cursor is from cluster %016x, but this is cluster %016x", prefix, s.getCursorPrefix())
	}
	cursor := streamCursor{member: payment.NoMember}
	cursor.Sequence = protocol.Sequence(binary.BigEndian.Uint64(encoded[cursorPrefixSize:]))
	cursor.Index = binary.BigEndian.Uint32(encoded[cursorPrefixSize+8:])
	if difference != 0 {
		cursor.member = int(difference) - 1
	}
	return cursor, nil
}

func newCursorError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, api.CodeInvalidCursor, fmt.Sprintf(format, arguments...))
}

// parseStart returns the first position that a stream call selects.
func (s *Server) parseStart(parameters url.Values) (streamCursor, error) {
	if actual := parameters.Get("fingerprint"); parameters.Has("fingerprint") && !strings.EqualFold(actual, hex.EncodeToString(s.Committee.ClusterID[:])) {
		return streamCursor{}, newCursorError("the position is from cluster %.64q, but this is cluster %x", actual, s.Committee.ClusterID[:])
	}
	if parameters.Has("cursor") {
		if parameters.Has("from_sequence") || parameters.Has("from_index") {
			return streamCursor{}, newInvalidError(errors.New("cursor cannot be combined with from_sequence or from_index"))
		}
		return s.parseCursor(parameters.Get("cursor"))
	}
	sequence, sequenceError := parseInteger(parameters, "from_sequence", 1, 0, math.MaxInt64)
	index, indexError := parseInteger(parameters, "from_index", 0, 0, math.MaxUint32)
	if (sequence > 1 || index > 0) && !parameters.Has("fingerprint") {
		return streamCursor{}, newCursorError("from_sequence and from_index may be from another cluster; " +
			"send the cursor of an event instead, or add the fingerprint of the cluster that reported them")
	}
	position := api.Position{Sequence: protocol.Sequence(sequence), Index: uint32(index)}
	return streamCursor{Position: position, member: int(s.Member)}, cmp.Or(sequenceError, indexError)
}

// checkStart refuses a position that no event of this cluster leads to, since a stream from there
// would skip payments. head is a block that was committed after the call began.
func (s *Server) checkStart(ctx context.Context, start api.Position, head protocol.Sequence) error {
	if start.Sequence > head {
		return newCursorError("the stream would start at sequence %d, but this cluster has only reached sequence %d", start.Sequence, head)
	}
	// The check of the index would reveal how many instructions other members executed.
	if start.Index == 0 || !canReadAll(ctx) || s.Reader.IsParticipant() {
		return nil
	}
	entries, _, err := s.Reader.ReadEntries(ctx, start.Sequence, start.Sequence)
	if err == nil && uint64(start.Index) > uint64(len(entries)) {
		return newCursorError("the stream would start at index %d, but block %d executed %d instructions", start.Index, start.Sequence, len(entries))
	}
	return err
}
