package storage

import (
	"bytes"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol"
)

// A fuzzer cannot guess checksums, so these targets call the decoders that lie behind them.
// FuzzOpen covers the path from the files.

func FuzzDecodeValues(f *testing.F) {
	at := location{1, labelSize, recordOverhead}
	f.Add(protocol.Encode(&logState{
		registers: []registerValue{{1, []byte{2}}}, pending: []pendingBlock{{header: at, batches: at}},
		blocks: rangeSet[protocol.Sequence]{{1, 2}, {5, 9}},
	}))
	f.Add(protocol.Encode(&label{version: FormatVersion}))
	f.Add(protocol.Encode(&at))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, value := range []protocol.Codable{&logState{}, &label{}, &location{}} {
			if protocol.Decode(data, value) == nil && !bytes.Equal(protocol.Encode(value), data) {
				t.Fatalf("%T does not encode to the bytes that it was decoded from", value)
			}
		}
	})
}

func FuzzChunkEntry(f *testing.F) {
	f.Add(protocol.Encode(&chunkEntry{ChunkRef: protocol.ChunkRef{Size: 5000}, firstPage: 3}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, entry := range decodeChunkTable(AppendChecksum(0, bytes.Clone(data))) {
			allocator := newChunkAllocator()
			if !allocator.reserveEntry(entry) || allocator.reserveEntry(entry) || entry.getDataOffset() < 0 {
				t.Fatalf("entry %+v does not occupy valid pages exactly once", entry)
			}
		}
	})
}

// FuzzReplayRecords gives valid checksums to records of any kind, key and payload.
func FuzzReplayRecords(f *testing.F) {
	f.Add(append([]byte{byte(kindBatches), 1, 0, byte(kindHeader), 1, 32}, make([]byte, 32)...))
	f.Fuzz(func(t *testing.T, script []byte) {
		data, recordCount := make([]byte, labelSize), 0
		for ; len(script) >= 3; recordCount++ {
			payload, offset := script[3:min(len(script), 3+int(script[2]))], len(data)
			data = appendRecord(data, recordKind(script[0]), uint64(script[1]), rawBytes(payload))
			sealRecord(data[offset:], 1, 1, uint32(offset), 0)
			script = script[3+len(payload):]
		}
		replay := &logReplay{state: &logState{}, recovery: &Recovery{}, data: slices.Concat(data, zeroSector[:])}
		replay.replaySegment(1, 1)
		if recordCount > 0 && (len(replay.scan.records) != recordCount || replay.scan.endOffset != len(data)) {
			t.Fatalf("scan found %d records up to offset %d, expected %d up to %d", len(replay.scan.records), replay.scan.endOffset, recordCount, len(data))
		}
		if err := protocol.Decode(protocol.Encode(replay.state), &logState{}); err != nil {
			t.Fatalf("replayed state has an invalid summary: %v", err)
		}
	})
}

// FuzzRangeSet compares rangeSet with a bit mask.
func FuzzRangeSet(f *testing.F) {
	f.Add([]byte{0, 3, 5, 2, 4, 0, 130, 3, 128, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		var set rangeSet[uint64]
		var expected uint64
		for ; len(script) >= 2; script = script[2:] {
			first, count := uint64(script[0]%32), uint64(script[1]%32)+1
			if mask := (uint64(1)<<count - 1) << first; script[0] < 128 {
				set.addRange(first, first+count-1)
				expected |= mask
			} else {
				set.removeRange(first, first+count-1)
				expected &^= mask
			}
		}
		for value := range uint64(64) {
			if set.containsValue(value) != (expected>>value&1 == 1) {
				t.Fatalf("set %v differs from mask %b at %d", set, expected, value)
			}
		}
		if err := protocol.Decode(protocol.Encode(&set), &rangeSet[uint64]{}); err != nil {
			t.Fatalf("set %v is not canonical: %v", set, err)
		}
	})
}
