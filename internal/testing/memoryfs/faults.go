package memoryfs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"

	"mirova.example/viewsync/internal/storage"
)

// Kill simulates the death of the process: open files and the lock are released and an injected
// failure ends. Unsynced writes stay visible, and a later Crash can still lose them.
func (f *FileSystem) Kill() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.generation++
	f.isLocked, f.failure = false, nil
}

// Crash simulates a power loss: it calls Kill, then keeps a subset of the unsynced directory changes,
// file sizes and sectors that depends only on seed. Later writes may survive when earlier ones do not.
func (f *FileSystem) Crash(seed uint64) {
	f.Kill()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	random := rand.New(rand.NewPCG(seed, 0))
	lossProbability := [...]float64{1, 0.5, 0.1, 0.01}[random.IntN(4)]
	isLost := func() bool { return random.Float64() < lossProbability }
	for _, change := range f.unsyncedChanges {
		if !isLost() {
			change.apply(f.durableFiles)
		}
	}
	f.files, f.unsyncedChanges = map[string]*inode{}, nil
	for _, name := range slices.Sorted(maps.Keys(f.durableFiles)) {
		f.durableFiles[name].loseUnsyncedWrites(isLost)
		f.files[name] = f.durableFiles[name]
	}
}

// loseUnsyncedWrites undoes, for each sector, a suffix of the unsynced writes to that sector.
func (n *inode) loseUnsyncedWrites(isLost func() bool) {
	isPersisted := map[int64]bool{}
	for _, undo := range slices.Backward(n.unsyncedWrites) {
		for start, end := undo.offset, undo.offset+undo.length; start < end; {
			sector := start / storage.SectorSize
			sectorEnd := min(end, (sector+1)*storage.SectorSize)
			if isPersisted[sector] = isPersisted[sector] || !isLost(); !isPersisted[sector] {
				clear(n.data[start:sectorEnd])
				copy(n.data[start:sectorEnd], undo.previous[min(start-undo.offset, int64(len(undo.previous))):])
			}
			start = sectorEnd
		}
	}
	if n.size != n.syncedSize && isLost() {
		n.size = n.syncedSize
	}
	n.truncate(n.size)
}

// Clone returns an independent, unlocked copy. What is unsynced here is unsynced in the copy.
func (f *FileSystem) Clone() *FileSystem {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	copies := map[*inode]*inode{}
	copyInode := func(original *inode) *inode {
		if copies[original] == nil {
			copies[original] = original.clone()
		}
		return copies[original]
	}
	clone := New()
	clone.saltCount = f.saltCount
	for name, original := range f.files {
		clone.files[name] = copyInode(original)
	}
	for name, original := range f.durableFiles {
		clone.durableFiles[name] = copyInode(original)
	}
	for _, change := range f.unsyncedChanges {
		change.inode = copyInode(change.inode)
		clone.unsyncedChanges = append(clone.unsyncedChanges, change)
	}
	return clone
}

// FailAfter lets operationCount more mutating operations succeed. All later ones return an error that
// wraps failure, until Kill, Crash or a call with a nil failure.
func (f *FileSystem) FailAfter(operationCount int, failure error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failureIndex, f.failure = f.operationCount+operationCount, failure
}

// OperationCount returns the number of mutating operations attempted so far.
func (f *FileSystem) OperationCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.operationCount
}

// EditFile passes the written part of a file to edit, which may change it in place.
func (f *FileSystem) EditFile(name string, edit func(data []byte)) error {
	return f.editInode(name, func(n *inode) { edit(n.data) })
}

// Truncate durably cuts a file to at most size bytes.
func (f *FileSystem) Truncate(name string, size int64) error {
	return f.editInode(name, func(n *inode) { n.truncate(min(size, n.size)) })
}

func (f *FileSystem) editInode(name string, edit func(*inode)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.files[name] == nil {
		return &fs.PathError{Op: "edit", Path: name, Err: fs.ErrNotExist}
	}
	edit(f.files[name])
	return nil
}

// FlipRandomBit inverts one bit, chosen by seed uniformly from the written bytes of all files. It
// returns the file's name, or "" if no file has data.
func (f *FileSystem) FlipRandomBit(seed uint64) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	byteCount := 0
	for _, n := range f.files {
		byteCount += len(n.data)
	}
	random := rand.New(rand.NewPCG(seed, 1))
	offset := random.IntN(max(1, byteCount))
	for _, name := range slices.Sorted(maps.Keys(f.files)) {
		data := f.files[name].data
		if offset < len(data) {
			data[offset] ^= 1 << random.IntN(8)
			return name
		}
		offset -= len(data)
	}
	return ""
}
