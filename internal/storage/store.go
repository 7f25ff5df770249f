package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/internal/protocol"
)

// DefaultSegmentSize bounds what Open reads, and sets how often the log needs a new file.
const DefaultSegmentSize = 32 << 20

// Options tunes a Store. The zero value selects the defaults. Options may change between runs.
type Options struct {
	// SegmentSize is the space for records in a new segment, in bytes. Any positive value works.
	SegmentSize int
}

// Recovery is what Open found.
type Recovery struct {
	// Intact is false if the directory was empty, or if damage may have lost a synced register or
	// uncommitted block. It stays false in later calls of Open until the caller has called Sync.
	Intact bool
	// Registers holds the latest readable value of each register that was ever set.
	Registers map[Register][]byte
	// Uncommitted holds the appended blocks above LastCommitted, by sequence and then in append order.
	Uncommitted   []*protocol.FullBlock
	LastCommitted protocol.Sequence
	// Damage describes each defect that Open found, for the operator. A torn tail is none.
	Damage []string
}

// Store is one replica's log and snapshots. One goroutine at a time may call the writer methods:
// SetRegister, AppendBlock, Commit, AppendResults, AppendHistory, Flush, Sync and Close. They may buffer
// until Flush or Sync, and a crash keeps a prefix of them. All other methods are safe for concurrent
// use and see what was flushed.
type Store struct {
	isReadOnly bool
	fileSystem FileSystem
	identity   Identity
	salt       uint32
	snapshots  *Snapshots

	// mutex guards the next fields. It is never held during I/O. Readers modify only
	// state.blocks and state.results, so the writer reads the other fields without it.
	mutex            sync.RWMutex
	state            logState
	pruned, deferred Ranges
	// These sequences left state.blocks and state.results after a read error. Summaries keep them, so that the next
	// process reads them again.
	unreadableBlocks, unreadableResults Ranges
	// missingHistory holds the sequences whose files a FileChecker has found lost. Summaries keep them too, so that
	// the next process uses the files if an operator has put them back.
	missingHistory Ranges

	segments segmentTable
	// activeSegment is the number of the segment that the writer appends to, once the head names it.
	activeSegment atomic.Uint32
	// isHeadLost asks the writer to write the head again.
	isHeadLost atomic.Bool

	// The fields below belong to the writer.

	lock        io.Closer
	segmentSize int
	newest      label
	segment     *segmentWriter
	buffer      []byte
	sealed      []record
	// appended is what state.pending will be once buffer is flushed, without bypassed blocks, and lastCommitted likewise.
	appended      []pendingBlock
	lastCommitted protocol.Sequence
	err           error
}

// Format writes the genesis log, which Open reports as intact. It refuses to replace a log.
// Each of flagRegisters is set to an empty value.
func Format(fileSystem FileSystem, identity Identity, flagRegisters ...Register) (err error) {
	lock, err := lockDirectory(fileSystem)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	newest, _, err := findNewestSegment(fileSystem, identity)
	if err != nil {
		return err
	}
	if newest.segment != 0 {
		return errors.New("data directory already holds a log")
	}
	// The genesis segment has no free space, so a replica that never starts uses almost no disk.
	store := &Store{fileSystem: fileSystem, salt: newest.salt, newest: newest}
	for _, register := range flagRegisters {
		store.state.setRegister(register, nil)
	}
	if err := store.startSegment(0); err != nil {
		return err
	}
	return errors.Join(store.segment.closeFile(), fileSystem.SyncDirectory("."))
}

func lockDirectory(fileSystem FileSystem) (io.Closer, error) {
	for _, name := range []string{logDirectory, indexDirectory, snapshotDirectory, epochDirectory} {
		if err := fileSystem.MakeDirectory(name); err != nil {
			return nil, err
		}
	}
	return fileSystem.Lock()
}

// Open locks the directory, recovers everything readable and makes it durable. A missing or empty
// directory opens too, with Recovery.Intact false.
func Open(fileSystem FileSystem, identity Identity, options Options) (*Store, *Recovery, error) {
	segmentSize := cmp.Or(options.SegmentSize, DefaultSegmentSize)
	if segmentSize < 0 || segmentSize > maxSegmentSize/2 {
		return nil, nil, fmt.Errorf("segment size is %d, expected at most %d", segmentSize, maxSegmentSize/2)
	}
	lock, err := lockDirectory(fileSystem)
	if err != nil {
		return nil, nil, err
	}
	store := &Store{fileSystem: fileSystem, identity: identity, lock: lock, segmentSize: segmentSize}
	replay, err := store.loadDirectory()
	if err == nil {
		err = store.repairLog(replay)
	}
	if err == nil {
		err = store.snapshots.openForWriting()
	}
	if err != nil {
		return nil, nil, errors.Join(err, store.releaseFiles())
	}
	return store, replay.recovery, nil
}

// OpenReadOnly is like Open, but changes nothing and takes no lock, and its writer methods fail. If a
// replica is running, the store holds a prefix of its history, and damage reports are unreliable.
func OpenReadOnly(fileSystem FileSystem, identity Identity) (*Store, *Recovery, error) {
	store := &Store{fileSystem: fileSystem, identity: identity, err: errReadOnly, isReadOnly: true}
	replay, err := store.loadDirectory()
	if err != nil {
		return nil, nil, err
	}
	return store, replay.recovery, nil
}

func (s *Store) loadDirectory() (*logReplay, error) {
	replay, err := s.replayLog()
	if err == nil && len(replay.recovery.Damage) > 0 {
		// A repair is permanent, so a second read rules out a transient error.
		replay, err = s.replayLog()
	}
	if err != nil {
		return nil, err
	}
	s.lastCommitted = s.state.lastCommitted
	s.appended = slices.DeleteFunc(slices.Clone(s.state.pending), func(block pendingBlock) bool { return block.sequence <= s.lastCommitted })
	if err := s.LoadPruneMark(); err != nil {
		return nil, err
	}
	if err := s.reindexShortFiles(replay); err != nil {
		return nil, err
	}
	if s.snapshots, err = s.loadOwnSnapshots(); err != nil {
		return nil, err
	}
	// Unreadable disk blocks count as damage only while the device still reads others.
	_, _, err = findNewestSegment(s.fileSystem, s.identity)
	return replay, err
}

// Snapshots returns the snapshot store.
func (s *Store) Snapshots() *Snapshots { return s.snapshots }

// Close makes buffered writes durable and releases the directory. Unlike Sync, it does not
// acknowledge a loss that Open reported. After a write error it only releases the directory.
func (s *Store) Close() error {
	var err error
	if s.err == nil {
		if err = s.syncLog(); err == nil && s.segment.hasSpace(recordOverhead) {
			s.bufferRecord(kindClose, 0)
			err = s.syncLog()
		}
	}
	s.err = errClosed
	return errors.Join(err, s.releaseFiles())
}

func (s *Store) releaseFiles() error {
	var err error
	if s.segment != nil {
		err = s.segment.closeFile()
	}
	if s.snapshots != nil {
		err = errors.Join(err, s.snapshots.closeFiles())
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	s.segment, s.lock = nil, nil
	return err
}
