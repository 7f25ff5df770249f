package reconcile

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
)

const spooledEntryCount = 2*chunkEntryCount + 1

// addEntries continues after the latest entry, down to sequence 1.
func addEntries(s *spool, first protocol.Sequence) (err error) {
	for sequence := first; sequence > 0 && err == nil; sequence-- {
		err = s.addEntry(query.Entry{Sequence: sequence, Instruction: []byte("genuine")})
	}
	return err
}

func TestChunkThatChangesAfterTheProofIsNotStored(t *testing.T) {
	for name, alterChunk := range map[string]func([]byte) []byte{
		"other content": func(content []byte) []byte { return bytes.Replace(content, []byte("genuine"), []byte("altered"), 1) },
		"no entries":    func([]byte) []byte { return protocol.Encode(&chunk{}) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			s, ignoreRecords := openSpool(directory), func([]*outbox.Record) error { return nil }
			require.NoError(t, errors.Join(addEntries(s, spooledEntryCount), s.visitReversed(t.Context(), false, ignoreRecords)))
			content, err := os.ReadFile(directory + "/1-0-0")
			require.NoError(t, errors.Join(err, os.WriteFile(directory+"/1-0-0", alterChunk(content), 0o600)))
			require.ErrorContains(t, s.visitReversed(t.Context(), true, ignoreRecords), "has changed")
		})
	}
}
