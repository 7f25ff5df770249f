package chaintest

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/retention"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/audit"
)

// Replica is one member's open log, with its catalog and archive.
type Replica struct {
	retention.Replica
	Chain             *Chain
	Log               *storage.Store
	Disk, ArchiveDisk *memoryfs.FileSystem
	// SegmentSize applies from the next OpenLog on.
	SegmentSize int
}

// NewReplica returns a replica in memory whose log is not open yet.
func (c *Chain) NewReplica(member protocol.MemberID) *Replica {
	r := &Replica{Chain: c, Disk: memoryfs.New(), ArchiveDisk: memoryfs.New(), SegmentSize: 4096}
	r.Replica = retention.Replica{Genesis: c.Genesis, Self: member, Store: r.Disk, Catalog: memoryfs.New(), Archive: archive.NewDirectory(r.ArchiveDisk, member)}
	return r
}

// StartReplica returns the replica of member 0, which holds steps.
func (c *Chain) StartReplica(t testing.TB, steps []Step) *Replica {
	r := c.NewReplica(0)
	r.OpenLog(t)
	r.Commit(t, steps)
	return r
}

// OpenLog opens the log in r.Store.
func (r *Replica) OpenLog(t testing.TB) {
	log, _, err := storage.Open(r.Store, storage.Identity{ClusterID: r.Genesis.ClusterID, Replica: r.Self}, storage.Options{SegmentSize: r.SegmentSize})
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() }) // The test may have closed it or made its disk fail.
	r.Log = log
}

// ReplaceDisk loses the log and the local catalog, and stores steps in a new log.
func (r *Replica) ReplaceDisk(t testing.TB, steps []Step) {
	r.Disk = memoryfs.New()
	r.Store, r.Catalog = r.Disk, memoryfs.New()
	r.OpenLog(t)
	r.Commit(t, steps)
}

// Commit stores steps as a running replica does.
func (r *Replica) Commit(t testing.TB, steps []Step) {
	for _, next := range steps {
		if next.Proof != nil {
			r.Log.SaveEpochProofs([]*protocol.EpochProof{next.Proof})
		}
		r.Log.Commit(next.Block, next.Certificate)
		if next.Results != nil {
			r.Log.AppendResults(next.Block.Block.Sequence, *next.Results)
		}
		require.NoError(t, r.Log.Flush())
		if next.Manifest != nil {
			snapshots := r.Log.Snapshots()
			for _, chunk := range next.Manifest.Chunks {
				require.NoError(t, snapshots.WriteChunk(chunk, r.Chain.Chunks[chunk.Hash]))
			}
			require.NoError(t, snapshots.SaveManifest(next.Manifest))
			manifests := snapshots.ListManifests()
			require.NoError(t, snapshots.Retain(manifests[:min(2, len(manifests))]))
		}
	}
	require.NoError(t, r.Log.Sync())
}

// Export runs the archive command, with files of about ten blocks of NewStandard.
func (r *Replica) Export(t testing.TB, through protocol.Sequence) (files []archive.FileRange, err error) {
	_, err = r.ExportArchive(t.Context(), through, 36_000, func(file archive.FileRange) { files = append(files, file) })
	return files, err
}

// ExportAll archives everything and returns the new files.
func (r *Replica) ExportAll(t testing.TB) []archive.FileRange {
	t.Helper()
	files, err := r.Export(t, math.MaxInt64)
	require.NoError(t, err)
	return files
}

// NewArchive returns the archive of a restarted replica, before it has loaded its catalog.
func (r *Replica) NewArchive() *archive.Archive {
	return archive.New(archive.Config{
		Objects: r.Archive, Catalog: r.Catalog, Self: r.Self, Signer: r.Chain.Replicas[r.Self].Signer,
		GetEpochs: func() *protocol.Epochs { return r.Chain.Epochs },
	})
}

// OpenHistory returns what the replica attests after a restart.
func (r *Replica) OpenHistory(t testing.TB) archive.History {
	opened := r.NewArchive()
	require.NoError(t, opened.LoadCatalog(t.Context()))
	require.NoError(t, r.Log.LoadPruneMark())
	return archive.History{Log: r.Log, Archive: opened}
}

// StopAndVerify closes the log and audits the replica.
func (r *Replica) StopAndVerify(t testing.TB) (*audit.Report, error) {
	require.NoError(t, r.Log.Close())
	report, err := r.ToAudit().VerifyReplica(t.Context(), &Application{})
	if err != nil {
		return nil, err
	}
	return report, report.CheckClientSignatures()
}

// PutFile writes steps to objects as an archive file of formatVersion, without any check.
func (c *Chain) PutFile(t testing.TB, objects archive.ObjectStore, formatVersion int, steps []Step) archive.FileRange {
	name := archive.FileRange{First: steps[0].Block.Block.Sequence, Last: steps[len(steps)-1].Block.Block.Sequence}
	data := encodeFormat1File(c.Genesis.ClusterID, steps)
	if formatVersion != 1 {
		data = c.encodeFile(t, name, steps)
	}
	require.NoError(t, objects.Replace(t.Context(), name.GetFileName(), data))
	return name
}

func (c *Chain) encodeFile(t testing.TB, name archive.FileRange, steps []Step) (encoded []byte) {
	disk := memoryfs.New()
	writer := archive.New(archive.Config{Objects: archive.NewDirectory(disk, 0), GetEpochs: func() *protocol.Epochs { return c.Epochs }})
	require.NoError(t, writer.WriteFile(t.Context(), name, func(sequence protocol.Sequence) (*archive.Block, error) {
		step := steps[sequence-name.First]
		return &archive.Block{ExecutedBlock: protocol.ExecutedBlock{FullBlock: *step.Block, Results: *step.Results}, Certificate: step.Certificate}, nil
	}))
	require.NoError(t, disk.EditFile(name.GetFileName(), func(data []byte) { encoded = data }))
	return encoded
}

func encodeFormat1File(clusterID protocol.Hash, steps []Step) (data []byte) {
	var offsets []byte
	appendPart := func(seed uint32, content []byte) {
		data = append(data, storage.AppendChecksum(seed, content)...)
		offsets = binary.BigEndian.AppendUint64(offsets, uint64(len(data)))
	}
	appendPart(0, append([]byte("viewsync archive\x00\x00\x00\x01"), clusterID[:]...))
	for _, step := range steps {
		certificate := []byte{0}
		if step.Certificate != nil {
			certificate = protocol.Append([]byte{1}, step.Certificate)
		}
		for index, part := range [][]byte{protocol.Encode(step.Block), protocol.Encode(step.Results), certificate} {
			appendPart(3*uint32(step.Block.Block.Sequence)+uint32(index), part)
		}
	}
	return append(data, offsets...)
}

// FlipBitIn damages the first occurrence of target on a disk.
func FlipBitIn(t testing.TB, disk *memoryfs.FileSystem, target []byte) {
	t.Helper()
	for _, name := range disk.ListAll() {
		offset := -1
		require.NoError(t, disk.EditFile(name, func(data []byte) {
			if offset = bytes.Index(data, target); offset >= 0 {
				data[offset] ^= 1
			}
		}))
		if offset >= 0 {
			return
		}
	}
	t.Fatal("no file contains the target bytes")
}
