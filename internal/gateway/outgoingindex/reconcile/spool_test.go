package reconcile

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

const spooledEntryCount = 2*chunkEntryCount + 1

// fillSpool adds the entries from spooledEntryCount down to 1, and reuses each abandoned chunk that is intact.
func fillSpool(s *spool) (err error) {
	for sequence := protocol.Sequence(spooledEntryCount); sequence > 0 && err == nil; sequence = s.last.sequence - 1 {
		if err = s.addEntry(query.Entry{Sequence: sequence, Instruction: []byte("genuine")}); err == nil && s.hasAbandonedChunk() {
			s.reuseChunk(func(entries []query.Entry) bool {
				return !slices.ContainsFunc(entries, func(entry query.Entry) bool { return entry.Sequence == 0 || string(entry.Instruction) != "genuine" })
			})
		}
	}
	return err
}

func TestSpoolYieldsEveryEntryOrAnErrorWhateverCallFails(t *testing.T) {
	runDownload := func(t *testing.T, fileSystem storage.FileSystem) error {
		s, last := openSpool(fileSystem), protocol.Sequence(0)
		if err := fillSpool(s); err != nil {
			return err
		}
		if err := s.visitReversed(t.Context(), true, func(records []*outgoingindex.Record) error {
			for _, record := range records {
				if last++; record.Sequence != last {
					t.Errorf("an entry has sequence %d, expected %d", record.Sequence, last)
					return errMismatch
				}
			}
			return nil
		}); err != nil {
			return err
		}
		require.Equal(t, last, spooledEntryCount)
		return s.removeFiles()
	}
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		fileSystem := memoryfs.New()
		_ = runDownload(t, faultfs.Wrap(fileSystem, fault.FailCall))
		fileSystem.Crash(uint64(fault.CallIndex))
		require.NoError(t, runDownload(t, fileSystem))
		require.Equal(t, len(fileSystem.ListAll()), 0)
	})
}

func TestChunkThatChangesAfterTheProofIsNotStored(t *testing.T) {
	for name, alterChunk := range map[string]func([]byte) []byte{
		"other content": func(content []byte) []byte { return bytes.Replace(content, []byte("genuine"), []byte("altered"), 1) },
		"no entries":    func([]byte) []byte { return protocol.Encode(&chunk{}) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			s, ignoreRecords := openSpool(storage.NewDirectory(directory)), func([]*outgoingindex.Record) error { return nil }
			require.NoError(t, errors.Join(fillSpool(s), s.visitReversed(t.Context(), false, ignoreRecords)))
			content, err := os.ReadFile(directory + "/1-0-0")
			require.NoError(t, errors.Join(err, os.WriteFile(directory+"/1-0-0", alterChunk(content), 0o600)))
			require.ErrorContains(t, s.visitReversed(t.Context(), true, ignoreRecords), "has changed")
		})
	}
}
