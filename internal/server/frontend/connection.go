package frontend

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/protocol/signing"
)

const (
	// subscribeCost charges the scan of recent replies to the member's input rate.
	subscribeCost = 128 << 10
	// refusedStreamLimit bounds connection.refusedAttempts.
	refusedStreamLimit = 256
)

var (
	errInvalidInput = errors.New("invalid client input")

	pingFrame = clientapi.Encode(&clientapi.Ping{})
)

// connection is one authenticated client connection.
type connection struct {
	link      *link.Connection
	key       protocol.KeyID
	publicKey signing.PublicKey
	member    *member
	// outdated names the client's release if RefuseOutdatedClients applies to it, and is nil otherwise.
	outdated *handshake.OutdatedError

	// epoch belongs to the reading goroutine. It is the latest of which the client has the proof.
	epoch protocol.Epoch
	// refusalMutex guards refusedAttempts, which holds each stream's latest attempt if that was refused on arrival.
	refusalMutex    sync.Mutex
	refusedAttempts map[uint32]uint32
	// The member's mutex guards checkedReceivedSize.
	checkedReceivedSize uint64
	// The router's mutex guards subscriptions, by stream.
	subscriptions map[uint32]*subscription
}

// enqueue queues frame for the next flush, and closes a connection whose client does not read.
func (c *connection) enqueue(frame []byte) {
	// A closed connection drops frames too, but has nothing queued.
	if c.link.Enqueue(frame) > 0 && c.link.QueuedSize() > 0 {
		c.member.counters.SlowReaders.Add(1)
		c.link.Abort()
	}
}

func (c *connection) flush() {
	c.link.Flush()
	c.member.output.chargeOutput(c)
}

func (c *connection) send(frame []byte) {
	c.enqueue(frame)
	c.flush()
}

func (c *connection) refuse(header clientapi.SubmitHeader, isOverloaded bool) {
	if isOverloaded {
		c.member.counters.OverloadRefusals.Add(1)
	} else {
		c.member.counters.UnavailableRefusals.Add(1)
	}
	c.send(clientapi.Encode(&clientapi.Refusal{SubmitHeader: header, IsOverloaded: isOverloaded}))
}

func (c *connection) getRefusedAttempt(stream uint32) (attempt uint32, wasRefused bool) {
	c.refusalMutex.Lock()
	defer c.refusalMutex.Unlock()
	attempt, wasRefused = c.refusedAttempts[stream]
	return attempt, wasRefused
}

func (f *Frontend) serveConnection(ctx context.Context, c *connection) {
	c.member = f.getMember(c.key)
	err := c.member.addConnection(c, f.isKeyRetired, &f.refusesOutdatedClients)
	if err != nil {
		f.refuseConnection(c, err)
		return
	}
	defer c.member.removeConnection(c)
	defer f.router.removeConnection(c)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, c.link.Close)
	hello := f.endpoint.NewHello()
	hello.IsKeyKnown = true
	c.send(protocol.Encode(hello))

	for err == nil {
		c.sendNewProofs(f.getEpochs())
		err = f.serveFrame(ctx, c, clientapi.MaxUnannouncedSize)
	}
	if errors.Is(err, errInvalidInput) || errors.Is(err, protocol.ErrMalformed) || errors.Is(err, link.ErrFrameTooLarge) {
		f.Counters.InvalidInputs.Add(1)
		f.config.Logger.Debug("closed a client connection", "key", c.key, "error", err)
	}
}

func (f *Frontend) serveFrame(ctx context.Context, c *connection, sizeLimit int) error {
	frame, err := c.link.ReadFrame(sizeLimit)
	if err != nil {
		return err
	}
	if err := c.member.waitForInput(ctx, frameCost+len(frame)); err != nil {
		return err
	}
	if header, isSubmit := clientapi.PeekSubmitHeader(frame); isSubmit && !f.shouldAdmit(c, header) {
		return nil
	}
	message, err := clientapi.Decode(frame)
	if err != nil {
		return err
	}
	switch message := message.(type) {
	case *clientapi.Submit:
		return c.member.admission.enqueue(c, message)
	case *clientapi.Ping:
		c.send(pingFrame)
	case *clientapi.Announce:
		if sizeLimit != clientapi.MaxUnannouncedSize || message.Size <= clientapi.MaxUnannouncedSize {
			return fmt.Errorf("%w: unnecessary announcement of %d bytes", errInvalidInput, message.Size)
		}
		if c.key.IsParticipant() && message.Size > participantFrameSize {
			return fmt.Errorf("%w: announced frame has %d bytes, expected at most %d from a participant", errInvalidInput, message.Size, participantFrameSize)
		}
		if err := c.member.readSize.Acquire(ctx, int64(message.Size)); err != nil {
			return err
		}
		defer c.member.readSize.Release(int64(message.Size))
		return f.serveFrame(ctx, c, int(message.Size))
	case *clientapi.Subscribe:
		return f.serveSubscribe(ctx, c, message)
	case *clientapi.Unsubscribe:
		f.router.unsubscribe(c, message.Stream)
	case *clientapi.Query:
		f.startQuery(ctx, c, message)
	default:
		return fmt.Errorf("%w: a client may not send %T", errInvalidInput, message)
	}
	return nil
}

// serveSubscribe charges the member for the scan beforehand, and for the replies found afterwards.
func (f *Frontend) serveSubscribe(ctx context.Context, c *connection, message *clientapi.Subscribe) error {
	if err := c.member.waitForInput(ctx, subscribeCost); err != nil {
		return err
	}
	sentSize, err := f.router.subscribe(c, message)
	if err != nil {
		return err
	}
	return c.member.waitForInput(ctx, sentSize)
}

// shouldAdmit refuses a Submit before any of it is decoded, hashed or verified.
func (f *Frontend) shouldAdmit(c *connection, header clientapi.SubmitHeader) bool {
	c.refusalMutex.Lock()
	defer c.refusalMutex.Unlock()
	if attempt, wasRefused := c.refusedAttempts[header.Stream]; wasRefused {
		if attempt == header.Attempt {
			return false
		}
		delete(c.refusedAttempts, header.Stream)
	}
	isAvailable := c.member.admission.isAvailable()
	if isAvailable && !c.member.admission.isQueueFull(c) {
		return true
	}
	// Forgetting an attempt only lets the node order requests that are out of turn and have no effect.
	if c.refusedAttempts == nil || len(c.refusedAttempts) == refusedStreamLimit {
		c.refusedAttempts = make(map[uint32]uint32)
	}
	c.refusedAttempts[header.Stream] = header.Attempt
	c.refuse(header, isAvailable)
	return false
}
