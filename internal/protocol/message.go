package protocol

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
)

// Class is a kind of traffic. Each has its own connection, so that payloads never delay votes.
type Class uint8

// Traffic classes.
const (
	ClassControl Class = iota
	ClassBatch
	ClassBulk
	ClassCount
)

// MaxMessageSize returns the largest encoded message of the class, in bytes.
func (c Class) MaxMessageSize() int {
	return [ClassCount]int{512 << 10, 2 << 20, 16 << 20}[c]
}

// Kind is the first byte of an encoded message.
type Kind uint8

// Message kinds. The values are part of the wire format.
const (
	KindBatch Kind = iota
	KindAcknowledgment
	KindOverdue
	KindLaneRequest
	KindLaneResponse
	KindProposal
	KindVote
	KindCertificate
	KindSuspect
	KindTimeoutCertificate
	KindViewChange
	KindNewView
	KindStatus
	KindCertificateRequest
	KindProbe
	KindProbeResponse
	KindRecoveryRequest
	KindCheckpointVote
	KindCheckpointCertificate
	KindHeaderRequest
	KindHeaderResponse
	KindBatchRequest
	KindBatchResponse
	KindManifestRequest
	KindManifestResponse
	KindChunkRequest
	KindChunkResponse
	KindHistoryRequest
	KindHistoryResponse
	KindClockReading
	KindChangeApproval
	KindEpochProofs
	KindPing
	KindRelayRequest
	KindMissedBatch
	KindCertificateRelay
	KindLateBatch
	KindInventory
	KindNextProposal
	KindCount
)

// MaxControlBatchSize bounds an encoded batch in ClassControl, in bytes.
const MaxControlBatchSize = 4 << 10

// MayUseControlClass reports whether an encoded message is a batch so small that it may share a write with votes. That needs wire version 4.
func MayUseControlClass(encoded []byte) bool {
	return len(encoded) > 0 && len(encoded) <= MaxControlBatchSize && Kind(encoded[0]) == KindBatch
}

// Message is a value that replicas exchange.
type Message interface {
	Codable
	Kind() Kind
}

type kindDescription struct {
	name       string
	class      Class
	newMessage func() Message
}

func describeKind[T any, P interface {
	*T
	Message
}](name string, class Class) kindDescription {
	return kindDescription{name: name, class: class, newMessage: func() Message { return P(new(T)) }}
}

var kinds = [KindCount]kindDescription{
	KindBatch:                 describeKind[Batch]("batch", ClassBatch),
	KindAcknowledgment:        describeKind[Acknowledgment]("acknowledgment", ClassControl),
	KindOverdue:               describeKind[Overdue]("overdue", ClassControl),
	KindLaneRequest:           describeKind[LaneRequest]("lane_request", ClassControl),
	KindLaneResponse:          describeKind[LaneResponse]("lane_response", ClassBatch),
	KindProposal:              describeKind[Proposal]("proposal", ClassControl),
	KindVote:                  describeKind[Vote]("vote", ClassControl),
	KindCertificate:           describeKind[Certificate]("certificate", ClassControl),
	KindSuspect:               describeKind[Suspect]("suspect", ClassControl),
	KindTimeoutCertificate:    describeKind[TimeoutCertificate]("timeout_certificate", ClassControl),
	KindViewChange:            describeKind[ViewChange]("view_change", ClassControl),
	KindNewView:               describeKind[NewView]("new_view", ClassControl),
	KindStatus:                describeKind[Status]("status", ClassControl),
	KindCertificateRequest:    describeKind[CertificateRequest]("certificate_request", ClassControl),
	KindProbe:                 describeKind[Probe]("probe", ClassControl),
	KindProbeResponse:         describeKind[ProbeResponse]("probe_response", ClassControl),
	KindRecoveryRequest:       describeKind[RecoveryRequest]("recovery_request", ClassControl),
	KindCheckpointVote:        describeKind[CheckpointVote]("checkpoint_vote", ClassControl),
	KindCheckpointCertificate: describeKind[CheckpointCertificate]("checkpoint_certificate", ClassControl),
	KindHeaderRequest:         describeKind[HeaderRequest]("header_request", ClassControl),
	KindHeaderResponse:        describeKind[HeaderResponse]("header_response", ClassBulk),
	KindBatchRequest:          describeKind[BatchRequest]("batch_request", ClassControl),
	KindBatchResponse:         describeKind[BatchResponse]("batch_response", ClassBulk),
	KindManifestRequest:       describeKind[ManifestRequest]("manifest_request", ClassControl),
	KindManifestResponse:      describeKind[ManifestResponse]("manifest_response", ClassBulk),
	KindChunkRequest:          describeKind[ChunkRequest]("chunk_request", ClassControl),
	KindChunkResponse:         describeKind[ChunkResponse]("chunk_response", ClassBulk),
	KindHistoryRequest:        describeKind[HistoryRequest]("history_request", ClassControl),
	KindHistoryResponse:       describeKind[HistoryResponse]("history_response", ClassBulk),
	KindClockReading:          describeKind[ClockReading]("clock_reading", ClassControl),
	KindChangeApproval:        describeKind[ChangeApproval]("change_approval", ClassControl),
	KindEpochProofs:           describeKind[EpochProofs]("epoch_proofs", ClassControl),
	KindPing:                  describeKind[Ping]("ping", ClassControl),
	KindRelayRequest:          describeKind[RelayRequest]("relay_request", ClassBatch),
	KindMissedBatch:           describeKind[MissedBatch]("missed_batch", ClassControl),
	KindLateBatch:             describeKind[LateBatch]("late_batch", ClassControl),
	KindInventory:             describeKind[Inventory]("inventory", ClassControl),
	KindCertificateRelay:      describeKind[CertificateRelay]("certificate_relay", ClassControl),
	KindNextProposal:          describeKind[NextProposal]("next_proposal", ClassControl),
}

// String returns the name of the kind.
func (k Kind) String() string { return kinds[k].name }

// Class returns the traffic class that carries the kind.
func (k Kind) Class() Class { return kinds[k].class }

// scratchPool holds buffers to encode into. Growing a new one would allocate a large message five times over.
var scratchPool = sync.Pool{New: func() any { return new([]byte) }}

// envelopeSize is the size of the kind and the sender's epoch, which precede a message.
const envelopeSize = 5

// EncodeMessage returns the kind, the sender's epoch and the encoding of message.
func EncodeMessage(epoch Epoch, message Message) []byte {
	scratch := scratchPool.Get().(*[]byte)
	defer scratchPool.Put(scratch)
	*scratch = Append(binary.BigEndian.AppendUint32(append((*scratch)[:0], byte(message.Kind())), uint32(epoch)), message)
	return bytes.Clone(*scratch)
}

// DecodeMessage decodes a message and its sender's epoch, and computes its hashes. The message aliases
// data, so the caller must not reuse data. Member IDs in the message are not checked against a committee.
func DecodeMessage(data []byte) (Epoch, Message, error) {
	if len(data) < envelopeSize || Kind(data[0]) >= KindCount {
		return 0, nil, fmt.Errorf("%w: message of %d bytes has no known kind", ErrMalformed, len(data))
	}
	kind := Kind(data[0])
	if limit := kind.Class().MaxMessageSize(); len(data) > limit {
		return 0, nil, fmt.Errorf("%w: %s message has %d bytes, expected at most %d", ErrMalformed, kind, len(data), limit)
	}
	message := kinds[kind].newMessage()
	if err := Decode(data[envelopeSize:], message); err != nil {
		return 0, nil, fmt.Errorf("%s message: %w", kind, err)
	}
	return Epoch(binary.BigEndian.Uint32(data[1:])), message, nil
}

// Kind implements Message.
func (*Batch) Kind() Kind { return KindBatch }

// Kind implements Message.
func (*Acknowledgment) Kind() Kind { return KindAcknowledgment }

// Kind implements Message.
func (*Overdue) Kind() Kind { return KindOverdue }

// Kind implements Message.
func (*LaneRequest) Kind() Kind { return KindLaneRequest }

// Kind implements Message.
func (*LaneResponse) Kind() Kind { return KindLaneResponse }

// Kind implements Message.
func (*Proposal) Kind() Kind { return KindProposal }

// Kind implements Message.
func (*Vote) Kind() Kind { return KindVote }

// Kind implements Message.
func (*Certificate) Kind() Kind { return KindCertificate }

// Kind implements Message.
func (*Suspect) Kind() Kind { return KindSuspect }

// Kind implements Message.
func (*TimeoutCertificate) Kind() Kind { return KindTimeoutCertificate }

// Kind implements Message.
func (*ViewChange) Kind() Kind { return KindViewChange }

// Kind implements Message.
func (*NewView) Kind() Kind { return KindNewView }

// Kind implements Message.
func (*Status) Kind() Kind { return KindStatus }

// Kind implements Message.
func (*CertificateRequest) Kind() Kind { return KindCertificateRequest }

// Kind implements Message.
func (*Probe) Kind() Kind { return KindProbe }

// Kind implements Message.
func (*ProbeResponse) Kind() Kind { return KindProbeResponse }

// Kind implements Message.
func (*RecoveryRequest) Kind() Kind { return KindRecoveryRequest }

// Kind implements Message.
func (*CheckpointVote) Kind() Kind { return KindCheckpointVote }

// Kind implements Message.
func (*CheckpointCertificate) Kind() Kind { return KindCheckpointCertificate }

// Kind implements Message.
func (*HeaderRequest) Kind() Kind { return KindHeaderRequest }

// Kind implements Message.
func (*HeaderResponse) Kind() Kind { return KindHeaderResponse }

// Kind implements Message.
func (*BatchRequest) Kind() Kind { return KindBatchRequest }

// Kind implements Message.
func (*BatchResponse) Kind() Kind { return KindBatchResponse }

// Kind implements Message.
func (*ManifestRequest) Kind() Kind { return KindManifestRequest }

// Kind implements Message.
func (*ManifestResponse) Kind() Kind { return KindManifestResponse }

// Kind implements Message.
func (*ChunkRequest) Kind() Kind { return KindChunkRequest }

// Kind implements Message.
func (*ChunkResponse) Kind() Kind { return KindChunkResponse }

// Kind implements Message.
func (*HistoryRequest) Kind() Kind { return KindHistoryRequest }

// Kind implements Message.
func (*HistoryResponse) Kind() Kind { return KindHistoryResponse }

// Kind implements Message.
func (*ClockReading) Kind() Kind { return KindClockReading }

// Kind implements Message.
func (*ChangeApproval) Kind() Kind { return KindChangeApproval }

// Kind implements Message.
func (*EpochProofs) Kind() Kind { return KindEpochProofs }

// Kind implements Message.
func (*Ping) Kind() Kind { return KindPing }

// Kind implements Message.
func (*RelayRequest) Kind() Kind { return KindRelayRequest }

// Kind implements Message.
func (*MissedBatch) Kind() Kind { return KindMissedBatch }

// Kind implements Message.
func (*LateBatch) Kind() Kind { return KindLateBatch }

// Kind implements Message.
func (*CertificateRelay) Kind() Kind { return KindCertificateRelay }

// Kind implements Message.
func (*Inventory) Kind() Kind { return KindInventory }

// Kind implements Message.
func (*NextProposal) Kind() Kind { return KindNextProposal }
