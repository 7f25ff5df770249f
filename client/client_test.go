package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// testTimeout bounds a test that hangs. It is not a speed goal.
const testTimeout = 3 * time.Minute

// startClient returns a client of member 0 of four.
func startClient(t *testing.T, hooks frontendtest.Hooks) (context.Context, *frontendtest.Cluster, *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster := frontendtest.Start(t, config.NewInitOptions(4), hooks)
	c, err := client.Open(config.GetReplicaPath(cluster.Directory, 0))
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return ctx, cluster, c
}

// newTransfer pays one unit from member 0 to creditorMember, whom the result names.
func newTransfer(t *testing.T, creditorMember int) []byte {
	instruction, err := payment.AppendTransfer(nil, payment.Transfer{
		ID: "id", Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(4+creditorMember, 4).ID, Amount: 1,
	})
	require.NoError(t, err)
	return instruction
}

func TestConcurrentSubmitsGetTheirOwnResults(t *testing.T) {
	ctx, cluster, c := startClient(t, frontendtest.Hooks{})
	var group sync.WaitGroup
	var positions sync.Map
	for index := range 200 {
		instructions := slices.Repeat([][]byte{newTransfer(t, index%4)}, 1+index)
		group.Go(func() {
			result, err := c.Submit(ctx, instructions...)
			expected := slices.Repeat([][]byte{payment.AppendResult(nil, payment.Result{CreditorMember: index % 4, IsUnfenced: true})}, 1+index)
			if err != nil || !slices.EqualFunc(result.Results, expected, bytes.Equal) {
				t.Errorf("submission %d: result = %+v, error = %v", index, result, err)
			}
			for offset := range result.Results {
				if _, isTaken := positions.LoadOrStore([2]int{int(result.Sequence), result.Index + offset}, true); isTaken {
					t.Errorf("submission %d shares index %d of block %d", index, result.Index+offset, result.Sequence)
				}
			}
		})
	}
	group.Wait()
	if actual := cluster.GetInstructionCount(); actual != 200*201/2 {
		t.Fatalf("%d instructions executed, expected %d", actual, 200*201/2)
	}
}

func TestPipelinedRequestsSurviveRestartsAndOverload(t *testing.T) {
	var offerCount atomic.Int64
	ctx, cluster, c := startClient(t, frontendtest.Hooks{Admit: func(_ int, requests []*protocol.Request) (int, error) {
		if offerCount.Add(1)%3 == 0 {
			return len(requests) / 2, frontend.ErrOverloaded
		}
		return len(requests), nil
	}})
	s, err := c.OpenSession(ctx, client.SessionOptions{WindowSize: 8 << 20, QueueSize: 8 << 20})
	require.NoError(t, err)
	instructions := slices.Repeat([][]byte{newTransfer(t, 1)}, 100)
	calls := make([]*client.Call, 2000)
	for index := range calls {
		if index%500 == 250 {
			cluster.StopReplica(index / 500)
			cluster.StartReplica(index / 500)
		}
		calls[index], err = s.Send(ctx, instructions)
		require.NoError(t, err)
	}
	previous := client.Result{Sequence: s.Registration().Sequence}
	for index, call := range calls {
		result, err := call.Wait(ctx)
		require.NoError(t, err)
		if result.Sequence < previous.Sequence || result.Sequence == previous.Sequence && result.Index < previous.Index+100 {
			t.Fatalf("request %d is at %d/%d, before its predecessor", index, result.Sequence, result.Index)
		}
		previous = result
	}
	if actual := cluster.GetInstructionCount(); actual != 100*len(calls) {
		t.Fatalf("%d instructions executed, expected %d", actual, 100*len(calls))
	}
}

func TestFenceClosesEarlierSessionsAndSubmitReopens(t *testing.T) {
	ctx, _, c := startClient(t, frontendtest.Hooks{})
	saved, err := c.Submit(ctx, newTransfer(t, 1))
	require.NoError(t, err)
	fence, err := c.OpenSession(ctx, client.SessionOptions{Fence: true})
	require.NoError(t, err)
	if actual := fence.Registration(); actual.PreviousSequence != saved.Sequence || actual.Sequence <= saved.Sequence {
		t.Fatalf("registration = %+v after a payment in block %d", actual, saved.Sequence)
	}
	if _, err := c.Submit(ctx, newTransfer(t, 1)); !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(err, client.ErrSessionClosed) {
		t.Fatalf("error = %v, expected ErrOutcomeUnknown and ErrSessionClosed", err)
	}
	_, err = c.Submit(ctx, newTransfer(t, 1))
	require.NoError(t, err)
}

func TestRefusalsAreCertain(t *testing.T) {
	ctx, cluster, c := startClient(t, frontendtest.Hooks{Admit: func(_ int, requests []*protocol.Request) (int, error) {
		if requests[0].Kind == protocol.RequestOpen {
			return len(requests), nil
		}
		return 0, frontendtest.ErrUnavailable
	}})
	for _, oversized := range [][][]byte{make([][]byte, client.MaxInstructions+1), {make([]byte, client.MaxRequestSize-1)}} {
		if _, err := c.Submit(ctx, oversized...); !errors.Is(err, client.ErrRefused) {
			t.Errorf("error = %v, expected ErrRefused", err)
		}
	}
	s, err := c.OpenSession(ctx, client.SessionOptions{WindowSize: 1, QueueSize: 2500, SendInterval: time.Nanosecond})
	require.NoError(t, err)
	var errs []error
	onDone := func(call *client.Call) {
		_, err := call.GetResult()
		errs = append(errs, err)
	}
	instructions := [][]byte{newTransfer(t, 1)}
	require.NoError(t, s.TrySend(instructions, onDone))
	require.NoError(t, s.TrySend(instructions, onDone))
	if err := s.TrySend(instructions, onDone); !errors.Is(err, client.ErrQueueFull) {
		t.Fatalf("error = %v, expected ErrQueueFull", err)
	}
	c.Close()
	if len(errs) != 2 || !errors.Is(errs[0], client.ErrOutcomeUnknown) || !errors.Is(errs[1], client.ErrRefused) || cluster.GetInstructionCount() != 0 {
		t.Fatalf("errors = %v, expected unknown for the signed request and refused for the other", errs)
	}
	if _, err := s.Send(ctx, instructions); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("error = %v, expected ErrRefused", err)
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	ctx, cluster, c := startClient(t, frontendtest.Hooks{})
	loaded, err := client.LoadCluster(filepath.Join(cluster.Directory, config.ClusterFileName))
	require.NoError(t, err)
	if _, err := client.New(loaded, ed25519.NewKeyFromSeed(make([]byte, 32))); err == nil || !strings.Contains(err.Error(), "not a client key") {
		t.Errorf("error = %v for an unknown key", err)
	}
	for id := range 4 {
		cluster.StopReplica(id)
		require.WaitUntil(t, testTimeout, "the client disconnects", func() bool { return !c.IsConnected(id) })
	}
	ctx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	if _, err := c.Submit(ctx, newTransfer(t, 1)); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "connected to 0 of 4") {
		t.Errorf("error = %v, expected a refusal that counts the connections", err)
	}
	if _, err := c.Query(ctx, 1, nil); !errors.Is(err, client.ErrNotConnected) {
		t.Errorf("error = %v, expected ErrNotConnected", err)
	}
}

func TestQuery(t *testing.T) {
	ctx, cluster, c := startClient(t, frontendtest.Hooks{HandleQuery: func(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error) {
		switch string(payload) {
		case "fail":
			return nil, errors.New("no such block")
		case "block":
			<-ctx.Done()
		}
		return bytes.Repeat(append(payload, byte(key)), 4<<20), nil
	}})
	require.WaitUntil(t, testTimeout, "the client connects", func() bool { return c.IsConnected(2) })
	var group sync.WaitGroup
	for index := range byte(6) {
		group.Go(func() {
			if answer, err := c.Query(ctx, 2, []byte{index, 1, 2}); err != nil || !bytes.Equal(answer, bytes.Repeat([]byte{index, 1, 2, 0}, 4<<20)) {
				t.Errorf("query %d: %d bytes, error = %v", index, len(answer), err)
			}
		})
	}
	group.Wait()
	_, err := c.Query(ctx, 2, []byte("fail"))
	if queryErr, isQueryErr := errors.AsType[*client.QueryError](err); !isQueryErr || queryErr.Message != "no such block" {
		t.Errorf("error = %v, expected the handler's", err)
	}
	group.Go(func() {
		if _, err := c.Query(ctx, 2, []byte("block")); err == nil || ctx.Err() != nil {
			t.Errorf("error = %v, expected a failure when the replica stops", err)
		}
	})
	cluster.StopReplica(2)
	group.Wait()
}

// muteWriter discards data while isMute is set.
type muteWriter struct {
	io.Writer
	isMute *atomic.Bool
}

func (w muteWriter) Write(data []byte) (int, error) {
	if w.isMute.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

func TestSilentlyDeadConnectionIsReplaced(t *testing.T) {
	cluster := frontendtest.Start(t, config.NewInitOptions(4), frontendtest.Hooks{})
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	proxied := *cluster.Config
	proxied.Replicas = slices.Clone(proxied.Replicas)
	proxied.Replicas[0].ClientAddress = proxy.Addr().String()
	c, err := client.New(&proxied, cluster.ReadClientKey(0))
	require.NoError(t, err)
	defer c.Close()

	for range 2 {
		require.NoError(t, proxy.(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout)))
		downstream, err := proxy.Accept()
		require.NoError(t, err)
		upstream, err := net.Dial("tcp", cluster.Config.Replicas[0].ClientAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = downstream.Close(), upstream.Close() })
		isMute := new(atomic.Bool)
		go func() { _, _ = io.Copy(upstream, downstream) }()
		go func() { _, _ = io.Copy(muteWriter{downstream, isMute}, upstream) }()
		require.WaitUntil(t, testTimeout, "the client connects", func() bool { return c.IsConnected(0) })
		isMute.Store(true)
	}
}
