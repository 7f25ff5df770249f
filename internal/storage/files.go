package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"path"
	"slices"
)

const (
	logDirectory      = "log"
	indexDirectory    = "index"
	snapshotDirectory = "snapshots"
	temporarySuffix   = ".temporary"

	checksumSize = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(seed uint32, data []byte) uint32 { return crc32.Update(seed, castagnoli, data) }

// AppendChecksum appends the CRC-32C of content, continued from seed, to content.
func AppendChecksum(seed uint32, content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, computeChecksum(seed, content))
}

// CutChecksum reverses AppendChecksum.
func CutChecksum(seed uint32, data []byte) (content []byte, isValid bool) {
	if len(data) <= checksumSize {
		return nil, false
	}
	content = data[:len(data)-checksumSize]
	return content, binary.BigEndian.Uint32(data[len(content):]) == computeChecksum(seed, content)
}

// ReadFileRange fills buffer from a file at offset.
func ReadFileRange(fileSystem FileSystem, name string, buffer []byte, offset int64) error {
	file, err := fileSystem.OpenReader(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, offset)
	return err
}

// readFile returns the content of a file, or nil if it is missing. Unreadable parts fail their checksums.
func readFile(fileSystem FileSystem, name string) ([]byte, error) {
	data, _, err := salvageFile(fileSystem, name)
	return data, err
}

// salvageFile is readFile that also returns the number of unreadable disk blocks.
func salvageFile(fileSystem FileSystem, name string) (data []byte, unreadableCount int, err error) {
	file, err := fileSystem.OpenReader(name)
	if err != nil {
		return nil, 0, ignoreMissing(err)
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, 0, err
	}
	data = make([]byte, size)
	unreadableCount, err = readSalvaging(file, data, 0)
	return data, unreadableCount, err
}

// WriteBackSize bounds the bytes of WritePaced that are queued at the device ahead of a log fsync.
const WriteBackSize = 256 << 10

// WritePaced writes bulk data piece by piece and waits for the device after each. Dirty pages then
// never accumulate into a burst that would delay the log.
func WritePaced(file File, data []byte, offset int64) error {
	for piece := range slices.Chunk(data, WriteBackSize) {
		if err := overwriteRange(file, piece, offset); err != nil {
			return err
		}
		if err := file.WriteBack(offset, int64(len(piece))); err != nil {
			return err
		}
		offset += int64(len(piece))
	}
	return nil
}

// updateFile opens a file for writing, calls update, and syncs the file.
func updateFile(fileSystem FileSystem, name string, update func(File) error) error {
	file, err := fileSystem.OpenWriter(name)
	if err != nil {
		return err
	}
	if err = update(file); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// replaceFile atomically and durably creates a file that starts with data and has at least size bytes.
func replaceFile(fileSystem FileSystem, name string, data []byte, size int64) error {
	return CreateAtomically(fileSystem, name+temporarySuffix, name, func(file File) error {
		if err := file.Allocate(max(size, int64(len(data)))); err != nil {
			return err
		}
		_, err := file.WriteAt(data, 0)
		return err
	}, fileSystem.Rename)
}

// CreateAtomically lets write fill a new file called temporary, syncs it, calls rename to give it name, and syncs
// that. If the file cannot be written, it is removed.
func CreateAtomically(fileSystem FileSystem, temporary, name string, write func(File) error, rename func(temporary, name string) error) error {
	if err := removeFile(fileSystem, temporary); err != nil {
		return err
	}
	if err := updateFile(fileSystem, temporary, write); err != nil {
		_ = fileSystem.Remove(temporary) // If this fails too, the next call removes it.
		return err
	}
	if err := rename(temporary, name); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(path.Dir(name))
}

// removeFile deletes a file unless it is missing.
func removeFile(fileSystem FileSystem, name string) error {
	return ignoreMissing(fileSystem.Remove(name))
}
