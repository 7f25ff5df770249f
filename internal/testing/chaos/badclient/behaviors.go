package badclient

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// floodRate is in instructions per second. A fast cluster can order that of ten members.
	floodRate        = 100_000
	floodRequestSize = 1000
	floodDuration    = 2 * time.Second
	// floodBurstCount requests at once weigh more than an origin's lane and a member's queue hold together, so even a fast
	// cluster refuses some. They fit in sendQueueLimit.
	floodBurstCount = 128
	// A member's input budget allows about unreadStreamCount subscriptions per unreadInterval.
	unreadStreamCount = 1000
	unreadInterval    = 500 * time.Millisecond
	replayCount       = 20
)

func (m *member) connectWithUnknownKey(ctx context.Context) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	return m.expectDisconnect(ctx, key, encodeFrames(&clientapi.Ping{}))
}

func (m *member) submitBadSignature(ctx context.Context) error {
	request := m.newRequest(1, 1, m.newTransfers(m.directory.Self.ID, 1, 1))
	request.Signature[0]++
	return m.expectDisconnect(ctx, m.key, encodeSubmit(0, request))
}

// submitForeignRequest signs a request that names the next member's key.
func (m *member) submitForeignRequest(ctx context.Context) error {
	request := m.newRequest(1, 1, m.newTransfers(m.getNextMember(), 1, 1))
	request.Key = m.directory.Cluster.Replicas[m.getNextMember()].GetClientKeyID()
	request.Sign(m.committee, m.signer)
	return m.expectDisconnect(ctx, m.key, encodeSubmit(0, request))
}

func (m *member) sendOversizedFrame(ctx context.Context) error {
	announce := func(size uint32) []byte { return clientapi.Encode(&clientapi.Announce{Size: size}) }
	variants := [][][]byte{
		{make([]byte, clientapi.MaxUnannouncedSize+1)},
		{announce(clientapi.MaxClientFrameSize + 1)},
		{announce(clientapi.MaxUnannouncedSize + 1), make([]byte, clientapi.MaxClientFrameSize)},
	}
	return m.expectDisconnect(ctx, m.key, variants[m.random.IntN(len(variants))])
}

// expectDisconnect sends frames and requires the target to close the connection without an answer.
func (m *member) expectDisconnect(ctx context.Context, key ed25519.PrivateKey, frames [][]byte) error {
	connection, err := m.dialTarget(ctx, key)
	if err != nil {
		return err
	}
	sendFrames(connection, frames)
	message, err := readMessage(connection)
	if _, isRefusal := message.(*clientapi.Refusal); isRefusal {
		return errors.New("the replica refused the request unread")
	}
	if err == nil || errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%w: the connection stayed open", errTolerated)
	}
	return ctx.Err()
}

// useSession calls use with a new session whose origin is the target.
func (m *member) useSession(ctx context.Context, use func(*client.Session) error) error {
	if m.client == nil {
		var err error
		if m.client, err = client.New(m.directory.Cluster, m.key); err != nil {
			return err
		}
	}
	origin := m.target
	session, err := m.client.OpenSession(ctx, client.SessionOptions{Origin: &origin})
	if err != nil {
		return err
	}
	defer session.Close()
	return use(session)
}

// useRawSession adds a connection to the target on which use can send frames of its own for the session.
func (m *member) useRawSession(ctx context.Context, use func(*client.Session, *link.Connection) error) error {
	return m.useSession(ctx, func(session *client.Session) error {
		connection, err := m.dialTarget(ctx, m.key)
		if err != nil {
			return err
		}
		return use(session, connection)
	})
}

func (m *member) debitForeignAccount(ctx context.Context) error {
	return m.useSession(ctx, func(session *client.Session) error {
		call, err := session.Send(ctx, m.newTransfers(m.getNextMember(), 1, 10))
		if err != nil {
			return err
		}
		saved, err := call.Wait(ctx)
		for _, encoded := range saved.Results {
			if result, err := payment.DecodeResult(encoded); err != nil || result.Reason != payment.ReasonNotAuthorized {
				return fmt.Errorf("%w: the result is %v, %w", errTolerated, result, err)
			}
		}
		return err
	})
}

// replayRequest has one signed request ordered many times, and requires every reply to report the
// same execution. The checker finds a second execution in the logs.
func (m *member) replayRequest(ctx context.Context) error {
	return m.useRawSession(ctx, func(session *client.Session, connection *link.Connection) error {
		request := m.newRequest(session.Registration().Session, 1, m.newTransfers(m.directory.Self.ID, 1, 10))
		sendFrames(connection, encodeFrames(&clientapi.Subscribe{Session: request.Session, FirstNumber: 1}))
		var first protocol.Reply
		for index := range replayCount {
			sendFrames(connection, encodeSubmit(0, request))
			reply, err := readReply(connection, request.Digest)
			if err != nil {
				return err
			}
			if index == 0 {
				first = reply
			}
			if reply.Status != protocol.ReplyExecuted || reply.Sequence != first.Sequence || reply.Index != first.Index {
				return fmt.Errorf("%w: copy %d has status %d at sequence %d, expected the execution at sequence %d",
					errTolerated, index, reply.Status, reply.Sequence, first.Sequence)
			}
		}
		return nil
	})
}

// readReply skips replies to other requests, such as the one that opened the session.
func readReply(connection *link.Connection, digest protocol.Hash) (protocol.Reply, error) {
	for {
		message, err := readMessage(connection)
		if err != nil {
			return protocol.Reply{}, err
		}
		if _, isSchedule := message.(*clientapi.Schedule); isSchedule {
			continue
		}
		replies, isReplies := message.(*clientapi.Replies)
		if !isReplies {
			return protocol.Reply{}, fmt.Errorf("received %T, expected a reply", message)
		}
		if index := slices.IndexFunc(replies.Replies, func(reply protocol.Reply) bool { return reply.Digest == digest }); index >= 0 {
			return replies.Replies[index], nil
		}
	}
}

func (m *member) floodRequests(ctx context.Context) error {
	return m.floodInstructions(ctx, m.newTransfers(m.directory.Self.ID, 0, floodRequestSize), floodBurstCount)
}

// floodNoOps sends the member's own replica empty instructions, which have the highest weight for their size.
func (m *member) floodNoOps(ctx context.Context) error {
	m.target = m.directory.Self.ID
	return m.floodInstructions(ctx, make([][]byte, floodRequestSize), 0)
}

// floodInstructions submits one validly signed request with instructions burstCount times at once and then at floodRate, and ignores refusals.
func (m *member) floodInstructions(ctx context.Context, instructions [][]byte, burstCount uint32) error {
	ctx, cancel := context.WithTimeout(ctx, floodDuration)
	defer cancel()
	connection, err := m.dialTarget(ctx, m.key)
	if err != nil {
		return err
	}
	request := m.newRequest(0, 1, instructions)
	for attempt := range burstCount {
		sendFrames(connection, encodeSubmit(attempt, request))
	}
	ticker := time.NewTicker(time.Second * floodRequestSize / floodRate)
	defer ticker.Stop()
	for attempt := burstCount; ; attempt++ {
		select {
		case <-ticker.C:
			// A full queue would drop an announcement without its frame.
			if connection.QueuedSize() < sendQueueLimit/2 {
				sendFrames(connection, encodeSubmit(attempt, request))
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// leaveOutputUnread asks for the same large replies many times and never reads, until the target
// closes the connection.
func (m *member) leaveOutputUnread(ctx context.Context) error {
	return m.useRawSession(ctx, func(session *client.Session, connection *link.Connection) error {
		number := session.Registration().Session
		frames := encodeSubmit(0, m.newRequest(number, 1, m.newTransfers(m.directory.Self.ID, 0, floodRequestSize)))
		for stream := range uint32(unreadStreamCount) {
			frames = append(frames, clientapi.Encode(&clientapi.Subscribe{Stream: stream, Session: number, FirstNumber: 1}))
		}
		for wait.Sleep(ctx, unreadInterval) == nil {
			// A closed connection drops every frame.
			if connection.Send(clientapi.Encode(&clientapi.Ping{})) > 0 {
				return nil
			}
			sendFrames(connection, frames)
		}
		return ctx.Err()
	})
}

func (m *member) getNextMember() int { return (m.directory.Self.ID + 1) % m.committee.MemberCount() }

// newTransfers returns count transfers from the first generated account of debtorMember to its second.
func (m *member) newTransfers(debtorMember int, amount int64, count int) [][]byte {
	transfer := payment.Transfer{
		ID: "misbehaving", Amount: amount,
		Debtor:   string(payment.AppendGeneratedID(nil, debtorMember)),
		Creditor: string(payment.AppendGeneratedID(nil, debtorMember+m.committee.MemberCount())),
	}
	instruction, _ := payment.AppendTransfer(nil, transfer) // Every field is within its limit.
	return slices.Repeat([][]byte{instruction}, count)
}

func (m *member) newRequest(session, number uint64, instructions [][]byte) *protocol.Request {
	request := &protocol.Request{Key: m.directory.Self.GetClientKeyID(), Session: session, Number: number, InstructionCount: uint16(len(instructions))}
	for _, instruction := range instructions {
		request.Payload = protocol.AppendItem(request.Payload, instruction)
	}
	request.Sign(m.committee, m.signer)
	return request
}

func encodeSubmit(attempt uint32, request *protocol.Request) [][]byte {
	header := clientapi.SubmitHeader{Attempt: attempt, FirstNumber: request.Number}
	return encodeFrames(&clientapi.Submit{SubmitHeader: header, Requests: []*protocol.Request{request}})
}
