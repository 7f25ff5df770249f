package soak

import (
	"crypto/aes"
	"encoding/binary"

	"github.com/google/uuid"
)

// batchSize is the number of payments in one call of a gateway.
const batchSize = 100

// batchID numbers the batches of each member from 0.
type batchID struct{ member, number int }

// idCipher makes payment IDs random to an outbox, although the checker can decode them without an index.
var idCipher, _ = aes.NewCipher(make([]byte, aes.BlockSize)) // It fails only for another key size.

func encodePaymentID(batch batchID, offset int) string {
	var id uuid.UUID
	binary.LittleEndian.PutUint64(id[:], uint64(batch.member))
	binary.LittleEndian.PutUint64(id[8:], uint64(batch.number*batchSize+offset))
	idCipher.Encrypt(id[:], id[:])
	return id.String()
}

func decodePaymentID(text []byte) (batch batchID, offset int, isValid bool) {
	id, err := uuid.ParseBytes(text)
	idCipher.Decrypt(id[:], id[:])
	member, serial := binary.LittleEndian.Uint64(id[:]), binary.LittleEndian.Uint64(id[8:])
	return batchID{int(member), int(serial / batchSize)}, int(serial % batchSize), err == nil && member < memberCount
}
