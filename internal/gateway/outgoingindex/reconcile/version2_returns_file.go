package reconcile

import (
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"os"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/durablefile"
)

const (
	// returnsFileName holds a signature of the rest by the gateway key, the cursor, and the hashes of the IDs.
	returnsFileName = "version-2-returns"
	cursorSize      = 8
)

func (v *Version2Returns) getSignatureOptions() *ed25519.Options {
	return &ed25519.Options{Context: "viewsync version 2 returns " + string(v.cluster[:])}
}

// loadFile ignores a file that is missing, unreadable or not signed by key, since history replaces it.
func (v *Version2Returns) loadFile(key ed25519.PrivateKey) {
	data, err := os.ReadFile(v.path)
	if err != nil || len(data) < ed25519.SignatureSize+cursorSize {
		return
	}
	signature, content := data[:ed25519.SignatureSize], data[ed25519.SignatureSize:]
	if ed25519.VerifyWithOptions(key.Public().(ed25519.PublicKey), content, signature, v.getSignatureOptions()) != nil {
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
	err := durablefile.Replace(v.path, 0o600, func(output io.Writer) error {
		signature, err := key.Sign(nil, content, v.getSignatureOptions())
		if err == nil {
			_, err = output.Write(append(signature, content...))
		}
		return err
	})
	if err == nil {
		v.savedCursor, v.savedKey = v.cursor, key
	}
	return err
}
