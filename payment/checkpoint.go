package payment

import "crypto/sha256"

// AppendReadCheckpoint appends an instruction that reads, as Result.Digest, the hash of the signing member's
// checkpoint. That is zero before the first commit and after a suspension. It exists from protocol version 3.
func AppendReadCheckpoint(buffer []byte) []byte { return append(buffer, byte(KindReadCheckpoint)) }

// AppendCommitCheckpoint appends an instruction that replaces that hash by next if it is previous. Its result
// is that of AppendReadCheckpoint directly before it. The member's gateways trust the index that has the hash.
func AppendCommitCheckpoint(buffer []byte, previous, next [sha256.Size]byte) []byte {
	return append(append(append(buffer, byte(KindCommitCheckpoint)), previous[:]...), next[:]...)
}

// GetCheckpointHashes returns the arguments of a valid instruction of KindCommitCheckpoint.
func GetCheckpointHashes(data []byte) (previous, next [sha256.Size]byte) {
	return [sha256.Size]byte(data[1:]), [sha256.Size]byte(data[1+sha256.Size:])
}
