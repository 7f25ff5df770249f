package archive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func forEachFormat(t *testing.T, test func(t *testing.T, formatVersion int)) {
	for _, formatVersion := range []int{1, 2} {
		t.Run(fmt.Sprint("format ", formatVersion), func(t *testing.T) { test(t, formatVersion) })
	}
}

// readRange reads a range without verifying it. What reads without an error must be what chain holds.
func readRange(t *testing.T, chain *chaintest.Chain, disk storage.FileSystem, first, last int) error {
	t.Helper()
	reader, err := archive.OpenUnverified(t.Context(), archive.NewDirectory(disk, 0), chain.Genesis.ClusterID)
	require.NoError(t, err)
	_, err = reader.ReadEpochProofs(t.Context())
	for sequence := first; sequence <= last; sequence++ {
		block, blockErr := reader.ReadBlock(t.Context(), protocol.Sequence(sequence))
		if expected := chain.GetStep(sequence); blockErr == nil &&
			!bytes.Equal(protocol.Encode(&block.ExecutedBlock), protocol.Encode(&protocol.ExecutedBlock{FullBlock: *expected.Block, Results: *expected.Results})) {
			t.Fatalf("block %d differs from the one that was written", sequence)
		}
		err = errors.Join(err, blockErr)
	}
	return err
}

func TestReaderCombinesOverlappingFilesOfBothFormats(t *testing.T) {
	chain, disk := chaintest.NewStandard(t, 1), memoryfs.New()
	objects := archive.NewDirectory(disk, 0)
	for index, file := range [][2]int{{3, 5}, {3, 9}, {4, 6}, {8, 12}, {13, 13}, {20, 21}} {
		chain.PutFile(t, objects, 1+index%2, chain.Steps[file[0]-1:file[1]])
	}
	require.NoError(t, errors.Join(readRange(t, chain, disk, 3, 13), readRange(t, chain, disk, 20, 21)))
	for _, missing := range []int{2, 14, 19, 22} {
		require.ErrorIs(t, readRange(t, chain, disk, missing, missing), storage.ErrNotFound)
	}
	other, err := archive.OpenUnverified(t.Context(), objects, protocol.Hash{})
	require.NoError(t, err)
	_, err = other.ReadBlock(t.Context(), 3)
	require.ErrorContains(t, err, "cluster 09")
}

func TestEveryFlipAndTruncationIsDetected(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	forEachFormat(t, func(t *testing.T, formatVersion int) {
		disk, size := memoryfs.New(), 0
		name := chain.PutFile(t, archive.NewDirectory(disk, 0), formatVersion, chain.Steps[1:2]).GetFileName()
		require.NoError(t, disk.EditFile(name, func(data []byte) { size = len(data) }))
		for offset := range size {
			flipped, truncated := disk.Clone(), disk.Clone()
			require.NoError(t, errors.Join(flipped.EditFile(name, func(data []byte) { data[offset] ^= 2 }), truncated.Truncate(name, int64(offset))))
			require.ErrorIs(t, readRange(t, chain, truncated, 2, 2), storage.ErrDamaged)
			// The reader has no use for the offsets of the results and the certificate in format 1.
			err, isUnused := readRange(t, chain, flipped, 2, 2), formatVersion == 1 && offset >= size-24 && offset < size-8
			require.Equal(t, errors.Is(err, storage.ErrDamaged), !isUnused)
		}
	})
}

// countingStore counts the bytes that are read.
type countingStore struct {
	archive.ObjectStore
	readBytes int
}

func (s *countingStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	s.readBytes += len(buffer)
	return s.ObjectStore.ReadAt(ctx, name, buffer, offset)
}

func TestReadingOneMemberCostsOnlyItsOwnBytes(t *testing.T) {
	const blockCount = 120
	for name, interval := range map[string]int{"in every block": 1, "in few blocks": 30} {
		t.Run(name, func(t *testing.T) {
			chain := chaintest.New(t, 1, 4)
			for sequence := 2; sequence <= blockCount; sequence++ {
				requests := []*protocol.Request{chain.NewRequest(0, 1000), chain.NewRequest(2, 500)}
				if sequence%interval == 0 {
					requests = append(requests, chain.NewRequest(1, 1))
				}
				chain.AppendBlock(requests...)
			}
			chain.AppendBlock()
			chain.TakeSnapshot(t)
			replica := chain.StartReplica(t, chain.Steps)
			readMember := func() (encoded []byte) {
				history := replica.OpenHistory(t)
				for sequence := protocol.Sequence(blockCount); sequence > 0; {
					block, err := history.ReadMemberBlock(t.Context(), 1, sequence)
					require.NoError(t, err)
					require.Equal(t, len(block.Requests), 1)
					request := block.Requests[0]
					encoded = fmt.Append(encoded, block.Sequence, block.BlockSize, request.Index, request.Request.Payload, request.Results)
					sequence = request.PreviousSequence
				}
				return encoded
			}
			expected := readMember()
			chain.PutFile(t, replica.Archive, 2, chain.Steps)
			_, err := replica.PruneLog(t.Context(), 0)
			require.NoError(t, err)
			counter := &countingStore{ObjectStore: replica.Archive}
			replica.Archive = counter
			require.Equal(t, string(readMember()), string(expected))
			if limit := 2000 + 200*blockCount/interval; counter.readBytes == 0 || counter.readBytes > limit {
				t.Errorf("read %d bytes of 11 MB of history, expected 1 to %d", counter.readBytes, limit)
			}
		})
	}
}

func TestReadOfAMemberThatExecutedNothingLeavesTheFileReadable(t *testing.T) {
	for _, formatVersion := range []int{1, 2} {
		chain := chaintest.New(t, 1, 4)
		chain.AppendBlock(chain.NewRequest(1, 1))
		chain.AppendBlock(chain.NewRequest(0, 1))
		chain.AppendBlock()
		chain.AppendBlock()
		chain.TakeSnapshot(t)
		replica := chain.StartReplica(t, chain.Steps)
		chain.PutFile(t, replica.Archive, formatVersion, chain.Steps)
		_, err := replica.PruneLog(t.Context(), 0)
		require.NoError(t, err)
		verified := replica.OpenHistory(t).Archive
		expectedCount := verified.ListRanges().Count()
		// Member 9 has no frame in the file.
		for member, sequence := range map[protocol.MemberID]protocol.Sequence{0: 2, 1: 3, 9: 3} {
			block, err := verified.ReadMemberBlock(t.Context(), member, sequence)
			require.Equal(t, verified.ListRanges().Count(), expectedCount)
			require.NoError(t, err)
			require.Equal(t, len(block.Requests), 0)
		}
	}
}

func FuzzReader(f *testing.F) {
	chain := chaintest.NewStandard(f, 1)
	for _, formatVersion := range []int{1, 2} {
		disk := memoryfs.New()
		name := chain.PutFile(f, archive.NewDirectory(disk, 0), formatVersion, chain.Steps[:2])
		require.NoError(f, disk.EditFile(name.GetFileName(), func(data []byte) { f.Add(data, uint64(2)) }))
	}
	f.Fuzz(func(t *testing.T, data []byte, last uint64) {
		disk := memoryfs.New()
		require.NoError(t, archive.NewDirectory(disk, 0).Put(t.Context(), archive.FileRange{First: 1, Last: protocol.Sequence(last)}.GetFileName(), func(output io.Writer) error {
			_, err := output.Write(data)
			return err
		}))
		if err := readRange(t, chain, disk, 1, 2); err != nil && !errors.Is(err, storage.ErrDamaged) && !errors.Is(err, storage.ErrNotFound) {
			t.Fatalf("error is %v, expected ErrDamaged or ErrNotFound", err)
		}
	})
}

func TestWriterKeepsTheFileOfAFasterReplica(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	slower := chaintest.NewStandard(t, 2).StartReplica(t, chaintest.NewStandard(t, 2).Steps)
	err := slower.OpenHistory(t).Archive.WriteFile(t.Context(), archive.FileRange{First: 2, Last: 2}, func(sequence protocol.Sequence) (*archive.Block, error) {
		chain.PutFile(t, archive.NewDirectory(slower.ArchiveDisk, 1), 2, chain.Steps[1:2])
		block, err := archive.ReadLogBlock(slower.Log, sequence)
		return &archive.Block{ExecutedBlock: block}, err
	})
	require.ErrorIs(t, err, fs.ErrExist)
	require.NoError(t, readRange(t, chain, slower.ArchiveDisk, 2, 2))
}

func TestWriterKeepsAFileThatAppearsDuringItsLastSync(t *testing.T) {
	chain, fork := chaintest.NewStandard(t, 1), chaintest.NewStandard(t, 2)
	slower := fork.StartReplica(t, fork.Steps)
	slower.Archive = archive.NewDirectory(faultfs.Wrap(slower.ArchiveDisk, func(operation faultfs.Operation, name string) error {
		if operation == faultfs.Sync && name != "." {
			chain.PutFile(t, archive.NewDirectory(slower.ArchiveDisk, 1), 2, chain.Steps[1:2])
		}
		return nil
	}), 0)
	err := slower.OpenHistory(t).Archive.WriteFile(t.Context(), archive.FileRange{First: 2, Last: 2}, func(sequence protocol.Sequence) (*archive.Block, error) {
		block, err := archive.ReadLogBlock(slower.Log, sequence)
		return &archive.Block{ExecutedBlock: block}, err
	})
	require.ErrorIs(t, err, fs.ErrExist)
	require.NoError(t, readRange(t, chain, slower.ArchiveDisk, 2, 2))
}
