// Package clientapi defines the frames between a client and a replica.
//
// A frame is one type byte followed by the fields of its message. The connection is mutual TLS, so
// no frame names its sender. A stream is a number that the client picks for each of its sessions.
package clientapi

import (
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Limits on frames, in bytes.
const (
	// MaxUnannouncedSize bounds a client's frame that does not follow an Announce.
	MaxUnannouncedSize = 16 << 10
	// MaxClientFrameSize bounds an announced frame.
	MaxClientFrameSize = protocol.MaxBatchWeight
	// MaxReplicaFrameSize bounds a replica's frame, except one of EpochProofs.
	MaxReplicaFrameSize = 2 * protocol.MaxReplyResultsSize
	// MaxQuerySize bounds Query.Payload.
	MaxQuerySize = 8 << 10
	// MaxResponseSize bounds the sum of the parts of one response.
	MaxResponseSize = 64 << 20
	// MaxResponsePartSize bounds Response.Data.
	MaxResponsePartSize = 128 << 10
)

const (
	// MaxSubmitRequests bounds Submit.Requests.
	MaxSubmitRequests = 128
	// MaxFrameReplies bounds Replies.Replies.
	MaxFrameReplies = 512
	// IdleTimeout is the silence after which a replica closes a connection.
	IdleTimeout = 20 * time.Second
)

// Message is the content of one frame.
type Message interface {
	protocol.Codable
	getType() messageType
}

type messageType uint8

// The values are part of the wire format.
const (
	typePing messageType = iota + 1
	typeAnnounce
	typeSubmit
	typeRefusal
	typeSubscribe
	typeUnsubscribe
	typeReplies
	typeQuery
	typeResponse
	typeEpochProofs
	typeSchedule
)

var constructors = [...]func() Message{
	typePing:        func() Message { return new(Ping) },
	typeAnnounce:    func() Message { return new(Announce) },
	typeSubmit:      func() Message { return new(Submit) },
	typeRefusal:     func() Message { return new(Refusal) },
	typeSubscribe:   func() Message { return new(Subscribe) },
	typeUnsubscribe: func() Message { return new(Unsubscribe) },
	typeReplies:     func() Message { return new(Replies) },
	typeQuery:       func() Message { return new(Query) },
	typeResponse:    func() Message { return new(Response) },
	typeEpochProofs: func() Message { return new(EpochProofs) },
	typeSchedule:    func() Message { return new(Schedule) },
}

// Encode returns the frame of message.
func Encode(message Message) []byte {
	capacity := 32
	if large, isLarge := message.(interface{ getContentSize() int }); isLarge {
		capacity += large.getContentSize()
	}
	return protocol.Append(append(make([]byte, 0, capacity), byte(message.getType())), message)
}

// Decode returns the message of frame. Its byte slices alias frame.
func Decode(frame []byte) (Message, error) {
	if len(frame) == 0 || int(frame[0]) >= len(constructors) || constructors[frame[0]] == nil {
		return nil, fmt.Errorf("%w: frame of %d bytes has no known type", protocol.ErrMalformed, len(frame))
	}
	message := constructors[frame[0]]()
	return message, protocol.Decode(frame[1:], message)
}

// Ping from a client asks for a Ping from the replica.
type Ping struct{}

func (*Ping) getType() messageType { return typePing }

// Code implements protocol.Codable.
func (*Ping) Code(*protocol.Codec) {}

// EpochProofs from a replica holds the next proofs that the client lacks.
type EpochProofs struct{ protocol.EpochProofs }

func (*EpochProofs) getType() messageType { return typeEpochProofs }

// Announce gives the size of the client's next frame, so that the replica can charge it to the
// member's memory budget before it reads it.
type Announce struct {
	Size uint32
}

func (*Announce) getType() messageType { return typeAnnounce }

// Code implements protocol.Codable.
func (a *Announce) Code(c *protocol.Codec) {
	protocol.Uint32(c, &a.Size)
	if c.IsDecoding() && a.Size > MaxClientFrameSize {
		c.Fail("announced frame has %d bytes, expected at most %d", a.Size, MaxClientFrameSize)
	}
}

// SubmitHeader identifies a Submit.
type SubmitHeader struct {
	Stream uint32
	// Attempt grows whenever the client goes back to an earlier request. After refusing a Submit on arrival, the replica
	// drops the rest of that attempt, so that it does not order a request ahead of the refused one.
	Attempt uint32
	// FirstNumber is the number of the first request.
	FirstNumber uint64
}

// Code implements protocol.Codable.
func (h *SubmitHeader) Code(c *protocol.Codec) {
	protocol.Uint32(c, &h.Stream)
	protocol.Uint32(c, &h.Attempt)
	protocol.Uint64(c, &h.FirstNumber)
}

const submitHeaderSize = 16

// PeekSubmitHeader reads the header of a Submit frame without decoding and hashing its requests.
func PeekSubmitHeader(frame []byte) (header SubmitHeader, isSubmit bool) {
	if len(frame) <= submitHeaderSize || messageType(frame[0]) != typeSubmit {
		return header, false
	}
	err := protocol.Decode(frame[1:1+submitHeaderSize], &header)
	return header, err == nil
}

// Submit asks a replica to be the origin of requests that are signed with the connection's key.
type Submit struct {
	SubmitHeader
	Requests []*protocol.Request
}

func (*Submit) getType() messageType { return typeSubmit }

// Code implements protocol.Codable. A decoded Submit holds whole runs, so its signatures are valid or invalid
// whichever other submissions are verified, dropped or ordered with it.
func (s *Submit) Code(c *protocol.Codec) {
	s.SubmitHeader.Code(c)
	protocol.PointerList(c, &s.Requests, MaxSubmitRequests)
	if c.IsDecoding() && len(s.Requests) > 0 && s.Requests[len(s.Requests)-1].OmitsSignature {
		c.Fail("the last of %d requests of a submission has no signature", len(s.Requests))
	}
}

func (s *Submit) getContentSize() (size int) {
	for _, request := range s.Requests {
		size += request.Size()
	}
	return size
}

// Refusal says that the origin dropped a Submit. It is one replica's word and proves nothing.
type Refusal struct {
	SubmitHeader
	// IsOverloaded asks the client to retry here later. Otherwise the replica cannot order requests
	// at present, and the client should use another origin.
	IsOverloaded bool
}

func (*Refusal) getType() messageType { return typeRefusal }

// Code implements protocol.Codable.
func (r *Refusal) Code(c *protocol.Codec) {
	r.SubmitHeader.Code(c)
	c.Bool(&r.IsOverloaded)
}

// Schedule follows an accepted Submit, and says when the next one should arrive to be just in time for a batch of the
// origin. It needs wire version 4.
type Schedule struct {
	SubmitHeader
	// Delay counts from the arrival of the Submit. Interval is the period of later such times, or 0 if they are unknown.
	Delay, Interval time.Duration
}

func (*Schedule) getType() messageType { return typeSchedule }

// Code implements protocol.Codable.
func (s *Schedule) Code(c *protocol.Codec) {
	s.SubmitHeader.Code(c)
	protocol.Uint64(c, &s.Delay)
	protocol.Uint64(c, &s.Interval)
}

// Subscribe asks for the replies of a session of the connection's key, and replaces the stream's
// previous subscription. The replica also sends the recent replies from FirstNumber that it holds.
type Subscribe struct {
	Stream      uint32
	Session     uint64
	FirstNumber uint64
}

func (*Subscribe) getType() messageType { return typeSubscribe }

// Code implements protocol.Codable.
func (s *Subscribe) Code(c *protocol.Codec) {
	protocol.Uint32(c, &s.Stream)
	protocol.Uint64(c, &s.Session)
	protocol.Uint64(c, &s.FirstNumber)
}

// Unsubscribe ends the subscription of a stream.
type Unsubscribe struct {
	Stream uint32
}

func (*Unsubscribe) getType() messageType { return typeUnsubscribe }

// Code implements protocol.Codable.
func (u *Unsubscribe) Code(c *protocol.Codec) { protocol.Uint32(c, &u.Stream) }

// Replies carries replies to the stream that subscribed to them.
type Replies struct {
	Stream  uint32
	Replies []protocol.Reply
}

func (*Replies) getType() messageType { return typeReplies }

// Code implements protocol.Codable.
func (r *Replies) Code(c *protocol.Codec) {
	protocol.Uint32(c, &r.Stream)
	protocol.List(c, &r.Replies, MaxFrameReplies)
}

func (r *Replies) getContentSize() (size int) {
	for index := range r.Replies {
		size += GetReplySize(&r.Replies[index])
	}
	return size
}

// GetReplySize returns the encoded size of reply.
func GetReplySize(reply *protocol.Reply) int {
	const fixedSize = 2 + 8 + 8 + 32 + 1 + 8 + 4 + 8 + 8 + 4
	return fixedSize + len(reply.Results)
}

// Query asks one replica a question that is not ordered.
type Query struct {
	ID      uint64
	Payload []byte
}

func (*Query) getType() messageType { return typeQuery }

// Code implements protocol.Codable.
func (q *Query) Code(c *protocol.Codec) {
	protocol.Uint64(c, &q.ID)
	c.Bytes(&q.Payload, MaxQuerySize)
}

// Response is one part of the answer to a Query.
type Response struct {
	ID     uint64
	IsLast bool
	// IsError means that Data is an error message, which ends the answer.
	IsError bool
	Data    []byte
}

func (*Response) getType() messageType { return typeResponse }

// Code implements protocol.Codable.
func (r *Response) Code(c *protocol.Codec) {
	protocol.Uint64(c, &r.ID)
	c.Bool(&r.IsLast)
	c.Bool(&r.IsError)
	c.Bytes(&r.Data, MaxResponsePartSize)
}

func (r *Response) getContentSize() int { return len(r.Data) }
