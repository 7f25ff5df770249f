package statement

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// requireReadsEqualHistory reads twice, since the first read repairs index.
func (h *history) requireReadsEqualHistory(index Index) {
	h.t.Helper()
	all := blockRange{1, h.GetLastSequence()}
	for _, isIncoming := range []bool{false, true} {
		require.Equal(h.t, h.readPayments(index, isIncoming, all), h.filterPayments(index.member, isIncoming, all))
	}
}

func (h *history) appendBothDirections() {
	for sender := range 2 {
		h.appendTransfers(sender, slices.Repeat([]payment.Transfer{newTransfer("p", sender, 1-sender, 1)}, 10)...)
	}
}

// listPartialWrites returns each content that failed writes or a power loss can leave between before and after.
func listPartialWrites(before, after []byte) (contents [][]byte) {
	const sectorSize = 512
	mixtures := [][]byte{append(slices.Clone(before), make([]byte, len(after)-len(before))...)}
	for offset := 0; offset < len(after); offset += sectorSize {
		if sector := after[offset:min(offset+sectorSize, len(after))]; !bytes.HasPrefix(mixtures[0][offset:], sector) {
			for _, mixture := range mixtures {
				mixtures = append(mixtures, slices.Concat(mixture[:offset], sector, mixture[offset+len(sector):]))
			}
		}
	}
	for _, mixture := range mixtures {
		contents = append(contents, mixture, mixture[:len(before)], mixture[:len(after)-1])
	}
	return contents
}

func TestNoPartialWriteChangesARead(t *testing.T) {
	for number := range partitionCount {
		h := newHistory(t)
		index := h.indexers[1].index
		path := partition{index, number}.getSegmentPath(1)
		versions := [][]byte{nil}
		for range 2 {
			h.appendBothDirections()
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			versions = append(versions, content)
		}
		for _, content := range slices.Concat(listPartialWrites(versions[0], versions[1]), listPartialWrites(versions[1], versions[2])) {
			require.NoError(t, errors.Join(os.RemoveAll(filepath.Dir(path)), os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
			h.requireReadsEqualHistory(index)
		}
	}
}

func TestNoUnusablePathChangesARead(t *testing.T) {
	h := newHistory(t)
	h.appendBothDirections()
	index := h.indexers[1].index
	index.writer.reportWrite = func(error) {} // The writes are expected to fail.
	paths := []string{index.directory, filepath.Join(index.keyDirectory, config.GatewayKeyFileName)}
	for number := range partitionCount {
		paths = append(paths, partition{index, number}.getPath(), partition{index, number}.getSegmentPath(1))
	}
	for _, path := range slices.Backward(paths) {
		// Opening the first target fails. Reads and writes of a file fail with the second, and listings with the third.
		for _, target := range []string{path, t.TempDir(), os.DevNull} {
			require.NoError(t, errors.Join(os.Rename(path, path+".moved"), os.Symlink(target, path)))
			h.appendBothDirections()
			h.requireReadsEqualHistory(index)
			require.NoError(t, errors.Join(os.RemoveAll(path), os.Rename(path+".moved", path)))
			h.requireReadsEqualHistory(index)
		}
	}
}
