package handshake

import (
	"context"
	"errors"
	"fmt"
	"net"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// MaxProofFrameSize bounds a frame of proofs. The largest single proof fits.
	MaxProofFrameSize   = 1 << 20
	proofBytesPerSecond = 8 << 20
)

// AdoptProofs verifies page and passes any newer epochs to Config.AdoptEpochs.
func (e *Endpoint) AdoptProofs(page *protocol.EpochProofs) error {
	known := e.config.GetEpochs()
	extended, err := known.VerifyAndAppend(page.Proofs...)
	if err == nil && extended.Latest() != known.Latest() {
		e.config.AdoptEpochs(extended)
	}
	return err
}

// ExchangeProofs uses a dialed connection, on which nothing was sent yet, to pass proofs from the end
// that is ahead to the other. It closes connection.
func (e *Endpoint) ExchangeProofs(ctx context.Context, connection *link.Connection) error {
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Abort)()
	own := e.NewHello()
	own.IsProofExchange = true
	remote, err := ExchangeHellos(ctx, connection, own)
	if err != nil {
		return err
	}
	if err := e.transferProofs(connection, own, remote, func(int) error { return nil }); err != nil || remote.IsKeyKnown {
		return err
	}
	cause := ErrUnknownKey
	if own.Epoch == remote.Epoch && readRemovalNotice(connection) {
		cause = ErrParticipantRemoved
	}
	return fmt.Errorf("the replica refuses the key of this process in epoch %d: %w", remote.Epoch, cause)
}

// FetchProofs runs the dialer's TLS handshake and one proof exchange, whatever the key of either end. It closes tcp.
func (e *Endpoint) FetchProofs(ctx context.Context, tcp *net.TCPConn) error {
	connection, err := link.NewClient(ctx, tcp, e.tlsConfig.Load(), 2*MaxProofFrameSize)
	if err != nil {
		return explainAlert(err)
	}
	if err := e.ExchangeProofs(ctx, connection); !errors.Is(err, ErrUnknownKey) {
		return err
	}
	return nil
}

func (e *Endpoint) serveProofExchange(ctx context.Context, connection *link.Connection, remote *Hello, isKeyKnown bool) error {
	own := e.NewHello()
	own.IsProofExchange, own.IsKeyKnown = true, isKeyKnown
	connection.Send(protocol.Encode(own))
	if own.Epoch == remote.Epoch && !isKeyKnown {
		e.sendNoticeIfRemoved(connection)
	}
	return e.transferProofs(connection, own, remote, func(size int) error {
		switch {
		case own.Epoch < remote.Epoch:
			return e.receiveBudget.WaitN(ctx, size)
		case !isKeyKnown:
			return e.sendBudget.WaitN(ctx, size)
		}
		return nil // A flood from unknown keys must not keep proofs from a member.
	})
}

func (e *Endpoint) transferProofs(connection *link.Connection, own, remote *Hello, waitForBudget func(size int) error) error {
	switch {
	case own.Epoch > remote.Epoch && remote.AcceptsProofs:
		frame := protocol.Encode(e.config.GetEpochs().GetProofMessage(remote.Epoch))
		if err := waitForBudget(len(frame)); err != nil {
			return err
		}
		connection.Send(frame)
		_, _ = connection.ReadFrame(0) // The receiver closes the connection once it has the frame.
	case own.Epoch < remote.Epoch && own.AcceptsProofs:
		if err := waitForBudget(MaxProofFrameSize); err != nil {
			return err
		}
		frame, err := connection.ReadFrame(MaxProofFrameSize)
		page := &protocol.EpochProofs{}
		if err == nil {
			err = protocol.Decode(frame, page)
		}
		if err != nil {
			return fmt.Errorf("read epoch proofs: %w", err)
		}
		return e.AdoptProofs(page)
	}
	return nil
}
