package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// replaceDirectory makes destination a copy of source.
func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// syncFiles writes the files under directory to the disk, as a real restore would before the replica
// starts. Otherwise the replica's first fsync would pay for the copy.
func syncFiles(directory string) error {
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
}

// dataFile is a file and the size of its content, without trailing zeros. Logs are preallocated, and
// damage to the unused part would test nothing.
type dataFile struct {
	path string
	size int64
}

// listDataFiles returns the files with content that match pattern, in order of their names.
func listDataFiles(pattern string) ([]dataFile, error) {
	paths, err := filepath.Glob(pattern)
	if err != nil {
		return nil, err
	}
	var files []dataFile
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		size := len(content)
		for size > 0 && content[size-1] == 0 {
			size--
		}
		if size > 0 {
			files = append(files, dataFile{path, int64(size)})
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s: %w", pattern, fs.ErrNotExist)
	}
	return files, nil
}

// flipBits flips count bits, each at a random offset of a random file that matches pattern.
func flipBits(pattern string, count int, random *rand.Rand) error {
	files, err := listDataFiles(pattern)
	if err != nil {
		return err
	}
	for range count {
		target := files[random.IntN(len(files))]
		if err := flipBit(target.path, random.Int64N(target.size), random.IntN(8)); err != nil {
			return err
		}
	}
	return nil
}

func flipBit(path string, offset int64, bit int) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	if _, err = file.ReadAt(value[:], offset); err == nil {
		value[0] ^= 1 << bit
		_, err = file.WriteAt(value[:], offset)
	}
	return errors.Join(err, file.Close())
}

// truncateLastFile removes byteCount bytes of content from the last file that matches pattern.
func truncateLastFile(pattern string, byteCount int) error {
	files, err := listDataFiles(pattern)
	if err != nil {
		return err
	}
	last := files[len(files)-1]
	return os.Truncate(last.path, max(0, last.size-int64(byteCount)))
}
