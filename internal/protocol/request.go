package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"mirova.example/viewsync/internal/protocol/signing"
)

// RequestKind says what a request asks of its session.
type RequestKind uint8

// Request kinds. The payload of RequestOpen and RequestFence is one item, a Nonce.
const (
	RequestExecute RequestKind = iota
	RequestOpen
	// RequestFence opens a session and closes the key's earlier ones.
	RequestFence
	RequestClose
	// RequestGovern is numbered like RequestExecute. Its one instruction goes to the members' votes instead
	// of the application.
	RequestGovern
	requestKindCount
)

const (
	signatureWeight   = 800
	instructionWeight = 32
	requestHeaderSize = 2 + 1 + 3*8 + 2 + 4
	minRequestWeight  = requestHeaderSize + len(Signature{}) + signatureWeight
	// omitsSignatureFlag is a bit of the encoded kind, which is at kindOffset.
	omitsSignatureFlag = 0x80
	kindOffset         = 2
)

// Request is a signed list of instructions, identified by (Key, Session, Number).
type Request struct {
	Key     KeyID
	Kind    RequestKind
	Session uint64
	// Number orders the requests of a session, from 1. It is 0 in RequestOpen and RequestFence.
	Number uint64
	// Acknowledged is the number up to which the client needs no further reply.
	Acknowledged uint64
	// PublicKey is set exactly if Key is a participant's. Ordering checks the signature under it, and execution checks
	// that it is in force.
	PublicKey *signing.PublicKey
	// InstructionCount is the number of items in Payload.
	InstructionCount uint16
	// Payload holds the instructions; see AppendItem.
	Payload []byte
	// Digest covers every field above. Sign and decoding set it.
	Digest Hash

	// OmitsSignature is set in all requests of a Run but the last.
	OmitsSignature bool
	Signature      Signature
}

// AppendItem appends item to a packed list: a varint length, then the bytes.
func AppendItem(list, item []byte) []byte {
	return append(binary.AppendUvarint(list, uint64(len(item))), item...)
}

// CutItem splits the first item from a packed list.
func CutItem(list []byte) (item, rest []byte, ok bool) {
	size, prefixSize := binary.Uvarint(list)
	if prefixSize <= 0 || size > uint64(len(list)-prefixSize) {
		return nil, nil, false
	}
	end := prefixSize + int(size)
	return list[prefixSize:end:end], list[end:], true
}

func (r *Request) codeContent(c *Codec) {
	Uint16(c, &r.Key)
	kind := r.Kind
	if r.OmitsSignature {
		kind |= omitsSignatureFlag
	}
	if Uint8(c, &kind); c.decoding {
		r.Kind, r.OmitsSignature = kind&^omitsSignatureFlag, kind&omitsSignatureFlag != 0
	}
	Uint64(c, &r.Session)
	Uint64(c, &r.Number)
	Uint64(c, &r.Acknowledged)
	if r.Key.IsParticipant() {
		r.codePublicKey(c)
	}
	Uint16(c, &r.InstructionCount)
	c.Bytes(&r.Payload, MaxRequestSize)
}

// Code implements Codable. A decoded request satisfies Validate.
func (r *Request) Code(c *Codec) {
	start := c.buffer
	r.codeContent(c)
	if c.IsDecoding() {
		r.Digest = hashRequestContent(c.getConsumed(start))
		if err := r.Validate(); err != nil {
			c.Fail("%v", err)
		}
	}
	r.codeSignature(c)
}

func (r *Request) codeSignature(c *Codec) {
	if !r.OmitsSignature {
		c.Fixed(r.Signature[:])
	}
}

// AppendHeader appends the bytes that Digest covers before Payload.
func (r *Request) AppendHeader(buffer []byte) []byte {
	c, header := Codec{buffer: buffer}, *r
	header.OmitsSignature = false
	header.Payload = nil
	header.codeContent(&c)
	binary.BigEndian.PutUint32(c.buffer[len(c.buffer)-4:], uint32(len(r.Payload)))
	return c.buffer
}

// hashRequestContent hashes the output of codeContent without omitsSignatureFlag.
func hashRequestContent(content []byte) (digest Hash) {
	prefix := [kindOffset + 1]byte(content)
	prefix[kindOffset] &^= omitsSignatureFlag
	hasher := sha256.New()
	hasher.Write(prefix[:])
	hasher.Write(content[len(prefix):])
	hasher.Sum(digest[:0])
	return digest
}

// Validate checks the kind, the limits, and that Payload holds exactly InstructionCount items.
func (r *Request) Validate() error {
	if r.Kind >= requestKindCount {
		return fmt.Errorf("request kind %d is unknown", r.Kind)
	}
	if r.Kind == RequestGovern && r.InstructionCount != 1 {
		return fmt.Errorf("governance request has %d instructions, expected 1", r.InstructionCount)
	}
	if r.InstructionCount > MaxRequestInstructions || len(r.Payload) > r.Key.GetMaxRequestSize() {
		return fmt.Errorf("request has %d instructions in %d bytes, expected at most %d in %d",
			r.InstructionCount, len(r.Payload), MaxRequestInstructions, r.Key.GetMaxRequestSize())
	}
	rest, ok := r.Payload, true
	for index := uint16(0); index < r.InstructionCount && ok; index++ {
		_, rest, ok = CutItem(rest)
	}
	if !ok || len(rest) > 0 {
		return fmt.Errorf("request payload does not hold exactly %d instructions", r.InstructionCount)
	}
	return nil
}

// Sign sets Digest, and signs the request alone.
func (r *Request) Sign(committee *Committee, signer signing.Signer) {
	r.Digest = r.ComputeDigest(r.Key)
	committee.SignRequests([]*Request{r}, signer)
}

// ComputeDigest returns the digest that the request has if key signs it.
func (r *Request) ComputeDigest(key KeyID) Hash {
	c, signed := Codec{buffer: make([]byte, 0, r.Size())}, *r
	signed.Key = key
	signed.codeContent(&c)
	return hashRequestContent(c.buffer)
}

// Size returns the encoded size in bytes.
func (r *Request) Size() int {
	if r.OmitsSignature {
		return r.getHeaderSize() + len(r.Payload)
	}
	return r.getHeaderSize() + len(r.Payload) + len(r.Signature)
}

// Weight approximates the cost of a request, in bytes of equal cost. Quotas count weight, so that
// many small requests are limited as early as a few large ones. It does not depend on the request's run.
func (r *Request) Weight() int {
	return minRequestWeight + len(r.Payload) + instructionWeight*int(r.InstructionCount)
}

// ReplyStatus is the outcome of an ordered request.
type ReplyStatus uint8

// Reply statuses.
const (
	// ReplyExecuted means that the request took effect once, at Sequence and Index.
	ReplyExecuted ReplyStatus = iota
	// ReplyOutOfOrder means that this copy had no effect; the session's next number is Expected.
	ReplyOutOfOrder
	// ReplySessionRefused means that the session number is not above the key's highest, Expected.
	ReplySessionRefused
	// ReplySessionClosed means that this copy had no effect and that the session is closed or
	// evicted. The outcome of an earlier copy is unknown.
	ReplySessionClosed
	// ReplyOutcomeUnknown means that the number was already used and that no reply for this digest is
	// cached.
	ReplyOutcomeUnknown
)

// MaxReplyResultsSize bounds Reply.Results.
const MaxReplyResultsSize = 1 << 20

// Reply is one replica's answer to a request. Correct replicas produce equal replies.
type Reply struct {
	Key     KeyID
	Session uint64
	Number  uint64
	Digest  Hash
	Status  ReplyStatus
	// Sequence is the block that executed the request. Index counts the instructions that the block
	// executed before the request's first one.
	Sequence Sequence
	Index    uint32
	// Time is the time of that block.
	Time     Timestamp
	Expected uint64
	// Results holds one item per instruction; see CutItem.
	Results []byte
}

// Code implements Codable.
func (r *Reply) Code(c *Codec) {
	Uint16(c, &r.Key)
	Uint64(c, &r.Session)
	Uint64(c, &r.Number)
	c.Fixed(r.Digest[:])
	Uint8(c, &r.Status)
	Uint64(c, &r.Sequence)
	Uint32(c, &r.Index)
	Uint64(c, &r.Time)
	Uint64(c, &r.Expected)
	c.Bytes(&r.Results, MaxReplyResultsSize)
}
