package recordstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"path"
	"testing"

	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

const genuineValue, forgedValue = "key rejected", "key accepted"

func openSignedStore(t *testing.T, fileSystem *memoryfs.FileSystem, source pagefile.Source) *Store {
	t.Helper()
	s, err := Open(t.Context(), "", newSignedOptions(fileSystem, source))
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// forgeFirstPage changes the file called name as anyone with write access can: the hash file then agrees with it.
func forgeFirstPage(t *testing.T, fileSystem *memoryfs.FileSystem, name string, edit func(data []byte)) {
	var hash [sha256.Size]byte
	require.NoError(t, fileSystem.EditFile(name, func(data []byte) {
		edit(data)
		hash = sha256.Sum256(data[:min(len(data), pagefile.PageSize)])
	}))
	// There is no hash file before the first sync.
	_ = fileSystem.EditFile(path.Join(pagefile.HashDirectoryName, path.Base(name)), func(data []byte) { copy(data, hash[:]) })
}

// findGenuineValue returns an error only for reported damage.
func findGenuineValue(t *testing.T, s *Store) error {
	t.Helper()
	values, err := s.Find([]string{"key"})
	if err != nil {
		require.ErrorIs(t, err, pagefile.ErrDamaged)
		return err
	}
	require.Equal(t, string(bytes.Join(values[0], nil)), genuineValue)
	return nil
}

func TestRecordThatIsAlteredInAnOpenStoreIsNeitherReturnedNorSigned(t *testing.T) {
	for _, paddingSize := range []int{0, 3 * pagefile.PageSize} {
		for _, stage := range []string{"appended", "synced", "reopened"} {
			fileSystem, source := memoryfs.New(), memorySource{}
			s := openSignedStore(t, fileSystem, nil)
			require.NoError(t, s.Append([]Record{{Value: []byte(genuineValue)}, {Value: bytes.Repeat([]byte(" "), paddingSize)}}, nil))
			if stage != "appended" {
				require.NoError(t, s.Sync())
			}
			if stage == "reopened" {
				require.NoError(t, s.Close())
				s = openSignedStore(t, fileSystem, nil)
			}
			require.NoError(t, findGenuineValue(t, s))
			forgeFirstPage(t, fileSystem, location(0).getSegmentName(), func(data []byte) {
				end := frameHeaderSize + copy(data[frameHeaderSize:], forgedValue)
				binary.LittleEndian.PutUint32(data[end:], computeChecksum(s.salt, data[:end]))
			})

			// Each of these steps may report the damage.
			_, _ = s.Append([]Record{{Value: []byte("later")}}, nil), s.Sync()
			if snapshot, err := source.publishStore(s); err == nil {
				restored := memoryfs.New()
				require.NoError(t, Restore("", newSignedOptions(restored, source), snapshot))
				require.NoError(t, findGenuineValue(t, openSignedStore(t, restored, source)))
			}
			_, _ = findGenuineValue(t, s), s.Close()
			require.ErrorIs(t, findGenuineValue(t, openSignedStore(t, fileSystem, nil)), ErrDamaged)
		}
	}
}

func TestFilterThatIsClearedInAnOpenStoreHidesNoRecord(t *testing.T) {
	fileSystem := memoryfs.New()
	s := openSignedStore(t, fileSystem, nil)
	require.NoError(t, errors.Join(s.Append([]Record{{Value: []byte(genuineValue)}}, nil), appendNumbers(s, 40), compactAll(t, s), findGenuineValue(t, s)))
	altered := s.trie[getNode(s.hashKey("key"), 1)][0]
	forgeFirstPage(t, fileSystem, altered.getFileName(), func(data []byte) {
		var header bucketHeader
		header.setEntries(altered.id, 0, nil)
		copy(data[altered.headerOffset:], header[:])
	})
	require.ErrorIs(t, findGenuineValue(t, s), ErrIndexDamaged)
}

func TestPageThatIsDamagedAfterItsFirstUseIsDownloadedAgain(t *testing.T) {
	fileSystem, source, _ := newSweptStore(t)
	s := openSignedStore(t, fileSystem, source)
	require.NoError(t, checkState(s))
	forgeFirstPage(t, fileSystem, location(0).getSegmentName(), func(data []byte) { data[frameHeaderSize]++ })
	require.NoError(t, checkState(s))
}
