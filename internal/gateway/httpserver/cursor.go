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
)

// A cursor is the hexadecimal form of a prefix of the cluster ID, a sequence and an index.
const (
	cursorPrefixSize = 8
	cursorSize       = cursorPrefixSize + 8 + 4
)

func (s *Server) formatCursor(position api.Position) string {
	var cursor [cursorSize]byte
	copy(cursor[:], s.Committee.ClusterID[:cursorPrefixSize])
	binary.BigEndian.PutUint64(cursor[cursorPrefixSize:], uint64(position.Sequence))
	binary.BigEndian.PutUint32(cursor[cursorPrefixSize+8:], position.Index)
	return hex.EncodeToString(cursor[:])
}

func (s *Server) parseCursor(text string) (api.Position, error) {
	cursor, err := hex.DecodeString(text)
	if err != nil || len(cursor) != cursorSize {
		return api.Position{}, newCursorError("cursor is %.60q, expected the cursor of a stream event", text)
	}
	if actual, expected := [cursorPrefixSize]byte(cursor), [cursorPrefixSize]byte(s.Committee.ClusterID[:]); actual != expected {
		return api.Position{}, newCursorError("the cursor is from cluster %x, but this is cluster %x", actual, expected)
	}
	return api.Position{
		Sequence: protocol.Sequence(binary.BigEndian.Uint64(cursor[cursorPrefixSize:])),
		Index:    binary.BigEndian.Uint32(cursor[cursorPrefixSize+8:]),
	}, nil
}

func newCursorError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, api.CodeInvalidCursor, fmt.Sprintf(format, arguments...))
}

// parseStart returns the first position that a stream call selects.
func (s *Server) parseStart(parameters url.Values) (api.Position, error) {
	if actual := parameters.Get("fingerprint"); parameters.Has("fingerprint") && !strings.EqualFold(actual, hex.EncodeToString(s.Committee.ClusterID[:])) {
		return api.Position{}, newCursorError("the position is from cluster %.64q, but this is cluster %x", actual, s.Committee.ClusterID[:])
	}
	if parameters.Has("cursor") {
		if parameters.Has("from_sequence") || parameters.Has("from_index") {
			return api.Position{}, newInvalidError(errors.New("cursor cannot be combined with from_sequence or from_index"))
		}
		return s.parseCursor(parameters.Get("cursor"))
	}
	sequence, sequenceError := parseInteger(parameters, "from_sequence", 1, 0, math.MaxInt64)
	index, indexError := parseInteger(parameters, "from_index", 0, 0, math.MaxUint32)
	if (sequence > 1 || index > 0) && !parameters.Has("fingerprint") {
		return api.Position{}, newCursorError("from_sequence and from_index may be from another cluster; " +
			"send the cursor of an event instead, or add the fingerprint of the cluster that reported them")
	}
	return api.Position{Sequence: protocol.Sequence(sequence), Index: uint32(index)}, cmp.Or(sequenceError, indexError)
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
