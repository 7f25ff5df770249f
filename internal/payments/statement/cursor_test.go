package statement

import (
	"context"
	"encoding/binary"
	"encoding/csv"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/isoschema"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var cursorLinePattern = regexp.MustCompile(`(?m)^(?:cursor,|<!-- cursor )([0-9a-f]+).*\n`)

// appendMixedBlocks appends blocks in which member 0 pays member 1 and itself.
func (h *history) appendMixedBlocks(blockCount int) {
	for range blockCount {
		h.appendTransfers(0, slices.Repeat([]payment.Transfer{newTransfer("out", 0, 1, 3), newTransfer("own", 0, 4, 2), newTransfer("rejected", 0, 1, 0)}, 150)...)
	}
}

func TestEveryCursorContinuesItsStatement(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatCamt053} {
		h := newHistory(t)
		h.appendMixedBlocks(8)
		request := h.newRequest(0, payment.CurrentDay, format)
		request.HasCursorLines = true
		var whole strings.Builder
		require.NoError(t, h.newSource(0).WriteStatement(t.Context(), &whole, request, h.readHead(0)))
		if format == FormatCamt053 {
			isoschema.ValidateDocument(t, "camt.053.001.08", whole.String())
		}
		// The day gets more entries, and closes.
		h.appendMixedBlocks(1)
		h.SetTime(startTime.AddDate(0, 0, 1))
		h.appendMixedBlocks(1)
		matches := cursorLinePattern.FindAllStringSubmatchIndex(whole.String(), -1)
		require.Equal(t, len(matches) >= 4, true)
		for _, match := range matches {
			var rest strings.Builder
			request.Cursor, request.HasCursorLines = whole.String()[match[2]:match[3]], false
			require.NoError(t, h.newSource(0).WriteStatement(t.Context(), &rest, request, h.readHead(0)))
			require.Equal(t, rest.String() == cursorLinePattern.ReplaceAllString(whole.String()[match[1]:], ""), true)
		}
	}
}

// M3935: the rest of a statement of v0.5.0 had one more column than its header.
func TestResumedStatementHasTheColumnsOfItsHeader(t *testing.T) {
	h := newHistory(t)
	h.appendMixedBlocks(8)
	request := h.newRequest(0, payment.CurrentDay, FormatCSV)
	request.HasCursorLines = true
	readRest := func(cursor string) (text, nextCursor string) {
		var output strings.Builder
		request.Cursor = cursor
		require.NoError(t, h.newSource(0).WriteStatement(t.Context(), &output, request, h.readHead(0)))
		return output.String(), cursorLinePattern.FindStringSubmatch(output.String())[1]
	}
	_, currentCursor := readRest("")
	encoded, err := hex.DecodeString(currentCursor[:len(currentCursor)-2*cursorChecksumSize])
	require.NoError(t, err)
	releasedChecksum := xxhash.Sum64(fmt.Appendf(nil, "1 %s 0 csv %s", request.Genesis.ClusterID[:], encoded))
	releasedCursor := hex.EncodeToString(binary.BigEndian.AppendUint64(encoded, releasedChecksum))
	require.Equal(t, releasedCursor != currentCursor, true)
	for expectedCount, cursor := range map[int]string{28: releasedCursor, 29: currentCursor} {
		for range 2 {
			var text string
			text, cursor = readRest(cursor)
			reader := csv.NewReader(strings.NewReader(text))
			reader.FieldsPerRecord = expectedCount
			_, err := reader.ReadAll()
			require.NoError(t, err)
		}
	}
}

// cancelingWriter calls cancel at each write.
type cancelingWriter struct {
	strings.Builder
	cancel context.CancelFunc
}

func (w *cancelingWriter) Write(data []byte) (int, error) {
	w.cancel()
	return w.Builder.Write(data)
}

func TestInterruptedStatementNamesTheCursorOfItsOutput(t *testing.T) {
	h := newHistory(t)
	h.appendMixedBlocks(40)
	ctx, cancel := context.WithCancel(t.Context())
	output, request := &cancelingWriter{cancel: cancel}, h.newRequest(0, firstDate, FormatCSV)
	failure, isIncomplete := errors.AsType[*api.IncompleteStatementError](h.newSource(0).WriteStatement(ctx, output, request, h.readHead(0)))
	require.Equal(t, isIncomplete, true)
	request.Cursor = failure.Cursor
	require.NoError(t, h.newSource(0).WriteStatement(t.Context(), output, request, h.readHead(0)))
	require.Equal(t, output.String() == h.readStatement(0, firstDate, FormatCSV), true)

	for _, change := range []func(*Request){
		func(r *Request) { r.Member = 1 },
		func(r *Request) { r.Date-- },
		func(r *Request) { r.Format = FormatCamt053 },
		func(r *Request) { r.Genesis = &protocol.Committee{} },
		func(r *Request) { r.Cursor = r.Cursor[:10] },
		func(r *Request) { r.Cursor = r.Cursor[:60] + "f" + r.Cursor[61:] },
		func(r *Request) {
			r.Cursor = r.formatCursor(remainder{date: firstDate, next: api.Position{Sequence: 1}, end: api.Position{Sequence: 1 << 40}})
		},
	} {
		invalid := request
		change(&invalid)
		require.ErrorIs(t, h.newSource(0).WriteStatement(t.Context(), io.Discard, invalid, h.readHead(0)), ErrInvalidCursor)
	}
}

func TestCamt053EntriesHaveUniqueReferences(t *testing.T) {
	h := newHistory(t)
	h.appendTransfers(0, newTransfer("own", 0, 4, 2), newTransfer("out", 0, 1, 3))
	var document struct {
		References []string `xml:"BkToCstmrStmt>Stmt>Ntry>AcctSvcrRef"`
	}
	require.NoError(t, xml.Unmarshal([]byte(h.readStatement(0, firstDate, FormatCamt053)), &document))
	require.Equal(t, fmt.Sprint(document.References), "[5-0 5-0-C 5-1]")
}
