package dispatch

import (
	"context"
	"crypto/sha256"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// maxRevocationsPerCall bounds the records that precede the queued payments at once.
const maxRevocationsPerCall = 256

// RevokedHash is an element of a member's set of revocations.
type RevokedHash = [sha256.Size]byte

// DeriveRevocationID returns what stands for hash in the ledger. All members can read that, so it is a hash of hash.
func DeriveRevocationID(hash RevokedHash) payment.RevocationID {
	derived := sha256.Sum256(slices.Concat([]byte("viewsync revocation "), hash[:]))
	return payment.RevocationID(derived[:])
}

// RecordRevocations commits, for each of hashes, a record that every outbox of the member holds for one duplicate window.
func (t *Term) RecordRevocations(ctx context.Context, hashes []RevokedHash) error {
	for chunk := range slices.Chunk(hashes, maxRevocationsPerCall) {
		records := make([]payment.Refusal, len(chunk))
		for index, hash := range chunk {
			records[index] = DeriveRevocationID(hash).NewRefusal()
		}
		if err := t.orderRecords(ctx, records); err != nil {
			return err
		}
	}
	return nil
}

// FindRevocations returns those of hashes for which outbox holds a record of RecordRevocations.
func (m *ReadMonitor) FindRevocations(ctx context.Context, outbox *outgoingindex.Outbox, hashes []RevokedHash) (revoked []RevokedHash, _ error) {
	records := make([]payment.Refusal, len(hashes))
	for index, hash := range hashes {
		records[index] = DeriveRevocationID(hash).NewRefusal()
	}
	matches, err := m.findDigests(ctx, outbox, records)
	for index, match := range matches {
		if hasDigest(match, records[index]) {
			revoked = append(revoked, hashes[index])
		}
	}
	return revoked, err
}
