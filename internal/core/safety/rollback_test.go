package safety

import (
	"testing"

	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

// writeLog returns a log of segmentCount segments, whose last two summaries have committed sequence.
func writeLog(t *testing.T, segmentCount int, sequence protocol.Sequence, stored votes) *memoryfs.FileSystem {
	disk := memoryfs.New()
	store, _, err := storage.Open(disk, storage.Identity{}, storage.Options{SegmentSize: 1024})
	require.NoError(t, err)
	store.Commit(&protocol.FullBlock{Block: (&protocol.Block{Sequence: sequence}).Seal()}, nil)
	for names := []string(nil); len(names) < segmentCount; {
		store.SetRegister(groupcommit.RegisterVotes, protocol.Encode(&stored))
		require.NoError(t, store.Sync())
		names, err = disk.List("log")
		require.NoError(t, err)
	}
	require.NoError(t, store.Close())
	return disk
}

func TestRollbackIsUndoneOnlyForLaterVotes(t *testing.T) {
	recovered := votes{counter: protocol.Counter{Recovery: 15}, lastPrepared: protocol.BlockID{Sequence: 20}}
	for name, test := range map[string]struct {
		earlierSegment, newestSegment votes
		reported                      protocol.Counter
		isUndone                      bool
	}{
		"later votes":             {recovered, votes{isLost: true}, protocol.Counter{}, true},
		"replica votes":           {recovered, votes{}, protocol.Counter{}, false},
		"recovered since":         {recovered, votes{isLost: true, counter: protocol.Counter{Recovery: 25}}, protocol.Counter{}, false},
		"prepared since":          {recovered, votes{isLost: true, lastPrepared: protocol.BlockID{Sequence: 21}}, protocol.Counter{}, false},
		"earlier segment lost":    {votes{isLost: true, counter: recovered.counter}, votes{isLost: true}, protocol.Counter{}, false},
		"same counter reported":   {recovered, votes{isLost: true}, recovered.counter, true},
		"higher counter reported": {recovered, votes{isLost: true}, protocol.Counter{Recovery: 15, Index: 1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			const overwrittenName = "log/0000000002.log"
			disk := writeLog(t, 3, 10, test.newestSegment)
			file, err := disk.OpenWriter(overwrittenName)
			require.NoError(t, err)
			require.NoError(t, writeLog(t, 2, 20, test.earlierSegment).EditFile(overwrittenName, func(data []byte) {
				require.NoError(t, storage.WritePaced(file, append(data, make([]byte, 1024)...), 0))
			}))
			store, _, err := storage.Open(disk, storage.Identity{}, storage.Options{SegmentSize: 1024})
			require.NoError(t, err)
			store.SetRegister(groupcommit.RegisterReportedCounter, protocol.Encode(&test.reported))
			require.NoError(t, store.Close())
			store, recovery, err := storage.Open(disk, storage.Identity{}, storage.Options{SegmentSize: 1024})
			require.NoError(t, err)
			if test.reported == (protocol.Counter{}) {
				delete(recovery.Registers, groupcommit.RegisterReportedCounter) // Release 7ebecb2 wrote none.
			}
			isUndone, err := UndoRollback(store, recovery)
			require.NoError(t, err)
			require.Equal(t, isUndone, test.isUndone)
			_, recovery, err = storage.OpenReadOnly(disk, storage.Identity{})
			require.NoError(t, err)
			actual, err := loadVotes(recovery)
			require.NoError(t, err)
			require.Equal(t, actual == test.earlierSegment, test.isUndone)
		})
	}
}
