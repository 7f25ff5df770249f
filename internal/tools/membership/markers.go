package membership

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/durablefile"
)

const (
	// unpreparedMarkerName names an empty file that exists while the next keys are those of RotateKeys, not of PrepareKeys.
	// Without it, other hosts may hold them and no later ones.
	unpreparedMarkerName = "rotation.unprepared"
	// preparedMarkerName names a file with the result of identifyNextKeys after PrepareKeys, which a copy of the keys does not have.
	preparedMarkerName = "rotation.prepared"
)

// nextKeyOrigin says where the directory's next keys come from.
type nextKeyOrigin int

const (
	// originNone means that the directory has no next key.
	originNone nextKeyOrigin = iota
	originUnprepared
	originPrepared
	// originCopied means that PrepareKeys wrote them in another directory, or that release v0.5.0 did.
	originCopied
)

func (m *Member) getPath(name string) string { return filepath.Join(m.directory.Path, name) }

func (m *Member) findNextKeyOrigin() (nextKeyOrigin, error) {
	entries, err := os.ReadDir(m.directory.Path)
	switch {
	case !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return config.IsNextKeyFileName(entry.Name()) }):
		return originNone, err
	case slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == unpreparedMarkerName }):
		return originUnprepared, err
	case err != nil:
		return originNone, err
	}
	expected, markerError := os.ReadFile(m.getPath(preparedMarkerName))
	actual, keyError := m.identifyNextKeys()
	for _, err := range []error{markerError, keyError} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return originNone, err
		}
	}
	if keyError == nil && string(expected) == actual {
		return originPrepared, nil
	}
	return originCopied, nil
}

// identifyNextKeys returns the inode number of the next replica key, which differs in a copy of the directory, and the hash of
// that file, which differs if another key has overwritten it or reuses its inode.
func (m *Member) identifyNextKeys() (string, error) {
	path := m.getPath(config.ReplicaKeyFileName + config.NextKeySuffix)
	info, err := os.Lstat(path)
	if err != nil {
		return "", err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%d %x\n", info.Sys().(*syscall.Stat_t).Ino, sha256.Sum256(content)), nil
}

// markUnprepared precedes config.Directory.PrepareNextKeys, which syncs the directory.
func (m *Member) markUnprepared() error {
	if err := m.removeMarker(preparedMarkerName); err != nil {
		return err
	}
	return os.WriteFile(m.getPath(unpreparedMarkerName), nil, 0o600)
}

func (m *Member) markPrepared() error {
	identity, err := m.identifyNextKeys()
	if err != nil {
		return err
	}
	err = durablefile.Replace(m.getPath(preparedMarkerName), 0o600, func(output io.Writer) error {
		_, err := io.WriteString(output, identity)
		return err
	})
	if err != nil {
		return err
	}
	if err := m.removeMarker(unpreparedMarkerName); err != nil {
		return err
	}
	return durablefile.Sync(m.directory.Path)
}

func (m *Member) removeMarker(name string) error { return os.RemoveAll(m.getPath(name)) }
