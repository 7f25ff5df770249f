package protocol

import (
	"crypto/sha256"

	"mirova.example/viewsync/internal/protocol/signing"
)

// GetPossessionStatement returns what each of a member's new keys signs to prove that one holder has them all.
// It names no cluster, because a firm generates its keys before it has a cluster file.
func GetPossessionStatement(keys []signing.PublicKey) signing.Digest {
	statement := []byte("viewsync key possession 1\n")
	for _, key := range keys {
		statement = append(statement, key[:]...)
	}
	return sha256.Sum256(statement)
}
