package server

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// recordingInterceptor lists the senders of the messages that reach the loop.
type recordingInterceptor struct {
	environment.Environment
	senders []protocol.MemberID
}

func (*recordingInterceptor) Start(func([]*protocol.Request) (int, error))      {}
func (*recordingInterceptor) IsForgingReplies() bool                            { return false }
func (*recordingInterceptor) ForgeReplies([]*protocol.Request) []protocol.Reply { return nil }

func (r *recordingInterceptor) AcceptMessage(from protocol.MemberID, _ protocol.Message) bool {
	r.senders = append(r.senders, from)
	return true
}

// startUnconnectedServer starts the node of replica 0 of 4 without any listener.
func startUnconnectedServer(t *testing.T, intercept InterceptorFactory) *server {
	t.Helper()
	path, options := filepath.Join(t.TempDir(), "cluster"), config.NewInitOptions(4)
	options.AccountCount = 4
	if _, err := setup.Initialize(path, options); err != nil {
		t.Fatal(err)
	}
	directory, err := config.LoadDirectory(config.GetReplicaPath(path, 0))
	if err != nil {
		t.Fatal(err)
	}
	s, err := newServer(directory, Options{Application: ledger.New(ledger.Config{MemberCount: 4, Rules: ledger.Rules{IsTrial: true}}), Logger: slog.New(slog.DiscardHandler), Intercept: intercept})
	if err != nil {
		t.Fatal(err)
	}
	if s.loop.runEvent(func() { err = s.startNode(storage.NewDirectory(directory.GetStorePath())) }); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.close(); err != nil {
			t.Error(err)
		}
	})
	return s
}

func TestInvalidFrameQuarantinesOnlyItsSender(t *testing.T) {
	recorder := &recordingInterceptor{}
	s := startUnconnectedServer(t, func(inner environment.Environment, _ protocol.Identity) (Interceptor, error) {
		recorder.Environment = inner
		return recorder, nil
	})
	probe := protocol.EncodeMessage(0, &protocol.Probe{})
	if _, err := s.HandleFrame(1, protocol.ClassControl, probe[:len(probe)-1]); err == nil {
		t.Error("a truncated message was accepted")
	}
	if _, err := s.HandleFrame(2, protocol.ClassBulk, probe); err == nil {
		t.Error("a control message was accepted in the bulk class")
	}
	for _, from := range []protocol.MemberID{1, 2, 3} {
		if _, err := s.HandleFrame(from, protocol.ClassControl, probe); err != nil {
			t.Fatal(err)
		}
	}
	if expected := []protocol.MemberID{3}; !slices.Equal(recorder.senders, expected) {
		t.Fatalf("messages of %v reached the loop, expected %v", recorder.senders, expected)
	}
}

func TestControlConnectionTakesOnlySmallBatchesWithinTheBudget(t *testing.T) {
	recorder := &recordingInterceptor{}
	s := startUnconnectedServer(t, func(inner environment.Environment, _ protocol.Identity) (Interceptor, error) {
		recorder.Environment = inner
		return recorder, nil
	})
	// Replica 0 is no verifier of the batch, so it finds no fault in its signature.
	encodeBatch := func(origin protocol.MemberID, instructionSize int) []byte {
		request := &protocol.Request{InstructionCount: 1, Payload: protocol.AppendItem(nil, make([]byte, instructionSize))}
		request.Digest = request.ComputeDigest(request.Key)
		position := protocol.LanePosition{Origin: origin, Position: protocol.Position{Incarnation: 1, Number: 1}}
		for {
			position.Position.Number++
			batch := protocol.AssembleBatch(position, []*protocol.Request{request}, func(protocol.Hash) protocol.Signature { return protocol.Signature{} })
			if !s.identity.Committee.IsVerifier(0, batch.Digest) {
				return protocol.EncodeMessage(0, batch)
			}
		}
	}
	if _, err := s.HandleFrame(1, protocol.ClassControl, encodeBatch(1, protocol.MaxControlBatchSize)); err == nil {
		t.Error("a large batch was accepted in the control class")
	}
	const sentCount = 100_000
	small := encodeBatch(2, 100)
	for range sentCount {
		if _, err := s.HandleFrame(2, protocol.ClassControl, small); err != nil {
			t.Fatal(err)
		}
	}
	if s.wasQuarantined[2].Load() {
		t.Fatal("the sender of the small batches is quarantined")
	}
	if count := len(recorder.senders); count == 0 || count > sentCount/2 {
		t.Fatalf("%d of %d small batches reached the node, expected those within the budget", count, sentCount)
	}
}
