// Package recordstoretest gives tests the stores that earlier releases wrote.
package recordstoretest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// SignAsRelease7ebecb2 replaces the signature of the closed store in directory by the one that that release gave it.
// A nil key leaves the store unsigned, as during a proof.
func SignAsRelease7ebecb2(t testing.TB, directory, purpose string, key ed25519.PrivateKey) {
	t.Helper()
	path := filepath.Join(directory, "manifest")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	const headerSize = 12
	data = data[:len(data)/2]
	end := headerSize + binary.LittleEndian.Uint32(data[8:])
	digest := sha256.Sum256(data[headerSize:end])
	signature := make([]byte, ed25519.SignatureSize)
	if key != nil {
		signature, err = key.Sign(nil, digest[:], &ed25519.Options{Context: "viewsync record store, format 3: " + purpose})
	}
	copy(data[end:], signature)
	binary.LittleEndian.PutUint32(data, crc32.Checksum(data[4:], crc32.MakeTable(crc32.Castagnoli)))
	require.NoError(t, errors.Join(err, os.WriteFile(path, append(data, data...), 0o600)))
}
