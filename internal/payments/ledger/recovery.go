package ledger

import (
	"crypto/sha256"
	"fmt"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// recovery lets a member's gateway replace a lost index without reading all of the member's history.
type recovery struct {
	CheckpointHash [sha256.Size]byte
	// LastUndatedSequence is a block after which the member has recorded no undated transfer. It is the block of the
	// last one, unless that executed before versionRecovery.
	LastUndatedSequence uint64
}

// updateRecoveries runs at the start of each epoch, once s.payers has all members.
func (s *state) updateRecoveries(epoch *application.Epoch) {
	if epoch.Version < versionRecovery {
		return
	}
	for _, p := range s.payers[len(s.recoveries):] {
		var added recovery
		if len(p.partitions) > 0 && p.partitions[0].date == 0 {
			added.LastUndatedSequence = p.LastSequence
		}
		s.recoveries = append(s.recoveries, added)
	}
	hasKey := make([]bool, epoch.MemberCount)
	for _, key := range epoch.Keys {
		hasKey[key.Member] = hasKey[key.Member] || !key.IsRetired
	}
	for member := range hasKey {
		// A suspension retires all keys, because someone else may have signed with them.
		if !hasKey[member] {
			s.recoveries[member].CheckpointHash = [sha256.Size]byte{}
		}
	}
}

func (s *state) getLastUndatedSequence(member int) uint64 {
	if s.recoveries == nil {
		return 0
	}
	return s.recoveries[member].LastUndatedSequence
}

// queryLastUndated answers every caller with a replica, since that holds the whole history anyway.
func (s *state) queryLastUndated(caller, member int) payment.Result {
	if s.isParticipant(caller) || member >= len(s.recoveries) {
		return payment.Result{Reason: payment.ReasonNotAuthorized}
	}
	result := payment.Result{LastSequence: s.getLastUndatedSequence(member)}
	if first := s.readPartition(member, 0); first.Partition == 0 {
		result.PaymentCount, result.Digest = first.PaymentCount, first.Digest
	}
	for _, key := range s.keys {
		if int(key.Member) == member {
			result.Version1Sequence = max(result.Version1Sequence, key.Version1Sequence)
		}
	}
	return result
}

// linkUndatedTransfer returns Result.LastSequence of a recorded transfer without a date.
func (s *state) linkUndatedTransfer(block *application.Context) (previous uint64) {
	if previous = s.getLastUndatedSequence(block.Member); s.recoveries == nil || previous == block.Sequence {
		return 0
	}
	s.recoveries[block.Member].LastUndatedSequence = block.Sequence
	return previous
}

func (s *state) readCheckpoint(member int) payment.Result {
	if s.recoveries == nil {
		return payment.Result{Reason: payment.ReasonMalformed}
	}
	return payment.Result{Digest: s.recoveries[member].CheckpointHash}
}

func (s *state) commitCheckpoint(member int, instruction []byte) payment.Result {
	result := s.readCheckpoint(member)
	if previous, next := payment.GetCheckpointHashes(instruction); result.Reason == payment.ReasonNone && result.Digest == previous {
		s.recoveries[member].CheckpointHash = next
	}
	return result
}

func (s *state) appendRecoveries(buffer []byte) []byte {
	if s.recoveries == nil {
		return buffer
	}
	return appendList(buffer, s.recoveries)
}

func (d *stateDecoder) decodeRecoveries(s *state) {
	if s.recoveries = decodeList[recovery](d); d.err == nil && len(s.recoveries) != len(s.payers) {
		d.err = fmt.Errorf("the state has the checkpoints of %d members, expected %d", len(s.recoveries), len(s.payers))
	}
}
