package reconcile

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// returnsFileName holds the cursor and the hashes of the IDs, signed by the gateway key.
	returnsFileName = "version-2-returns"
	cursorSize      = 8
)

// loadFile ignores a file that is missing, unreadable or not signed by key, since history replaces it.
func (v *Version2Returns) loadFile(key ed25519.PrivateKey) {
	content, isValid := v.file.Read(key)
	if !isValid || len(content) < cursorSize {
		return
	}
	v.updateState(func() {
		v.cursor = protocol.Sequence(binary.BigEndian.Uint64(content))
		for idHash := range slices.Chunk(content[cursorSize:], 16) {
			v.idHashes[[16]byte(idHash)] = true
		}
	})
	v.savedCursor, v.savedKey = v.cursor, key
}

// saveFile writes the file if the cursor or key has changed.
func (v *Version2Returns) saveFile(key ed25519.PrivateKey) error {
	if v.cursor == 0 || v.cursor == v.savedCursor && key.Equal(v.savedKey) {
		return nil
	}
	content := binary.BigEndian.AppendUint64(nil, uint64(v.cursor))
	for idHash := range v.idHashes {
		content = append(content, idHash[:]...)
	}
	err := v.file.Write(key, content)
	if err == nil {
		v.savedCursor, v.savedKey = v.cursor, key
	}
	return err
}
