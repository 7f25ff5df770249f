// Package signedfile stores a cache whose content must not be trusted unless its owner has written it. A file holds an
// Ed25519ctx signature, and then the content.
package signedfile

import (
	"crypto/ed25519"
	"io"
	"os"

	"mirova.example/viewsync/internal/support/durablefile"
)

// File names a cache. Context, of at most 255 bytes, keeps its signature from being valid for any other.
type File struct {
	Path, Context string
}

// Read returns the content, unless the file is missing, unreadable or not signed by key.
func (f File) Read(key ed25519.PrivateKey) (content []byte, isValid bool) {
	data, err := os.ReadFile(f.Path)
	if err != nil || len(data) < ed25519.SignatureSize {
		return nil, false
	}
	signature, content := data[:ed25519.SignatureSize], data[ed25519.SignatureSize:]
	if ed25519.VerifyWithOptions(key.Public().(ed25519.PublicKey), content, signature, &ed25519.Options{Context: f.Context}) != nil {
		return nil, false
	}
	return content, true
}

// Write replaces the file atomically and durably.
func (f File) Write(key ed25519.PrivateKey, content []byte) error {
	signature, err := key.Sign(nil, content, &ed25519.Options{Context: f.Context})
	if err != nil {
		return err
	}
	return durablefile.Replace(f.Path, 0o600, func(output io.Writer) error {
		_, err := output.Write(append(signature, content...))
		return err
	})
}
