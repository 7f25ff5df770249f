package link

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

const testProtocol = "link-test/1"

func newConfig(t testing.TB, seed byte, protocolNames ...string) *tls.Config {
	t.Helper()
	config, err := NewTLSConfig(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize)), protocolNames)
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func listenOnLoopback(t testing.TB) *net.TCPListener {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func dialListener(t testing.TB, listener *net.TCPListener) *net.TCPConn {
	t.Helper()
	tcp, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = tcp.Close() })
	return tcp
}

func runHandshake(t testing.TB, clientConfig, serverConfig *tls.Config, queueLimit int) (client, server *Connection, err error) {
	t.Helper()
	listener := listenOnLoopback(t)
	dialed := dialListener(t, listener)
	accepted, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	var group sync.WaitGroup
	var serverError error
	group.Go(func() { server, serverError = NewServer(t.Context(), accepted, serverConfig, queueLimit) })
	client, err = NewClient(t.Context(), dialed, clientConfig, queueLimit)
	group.Wait()
	return client, server, errors.Join(err, serverError)
}

func connectPair(t testing.TB, queueLimit int) (client, server *Connection) {
	t.Helper()
	client, server, err := runHandshake(t, newConfig(t, 1, testProtocol), newConfig(t, 2, testProtocol), queueLimit)
	require.NoError(t, err)
	return client, server
}

func TestHandshakeRejectsMismatch(t *testing.T) {
	copiedCertificate := newConfig(t, 1, testProtocol)
	copiedCertificate.Certificates[0].PrivateKey = newConfig(t, 3).Certificates[0].PrivateKey
	for name, clientConfig := range map[string]*tls.Config{
		"protocol":            newConfig(t, 1, "link-test/2"),
		"no protocol":         newConfig(t, 1),
		"missing private key": copiedCertificate,
	} {
		if _, server, err := runHandshake(t, clientConfig, newConfig(t, 2, testProtocol), 1); err == nil || server != nil {
			t.Errorf("%s: the server accepted the handshake, expected an error", name)
		}
		if client, _, err := runHandshake(t, newConfig(t, 2, testProtocol), clientConfig, 1); err == nil || client != nil {
			t.Errorf("%s: the client accepted the handshake, expected an error", name)
		}
	}
}

func TestHandshakePicksTheNewestCommonProtocol(t *testing.T) {
	older, newer := newConfig(t, 1, "4", "3", "2"), newConfig(t, 2, "5", "4", "3")
	for _, configs := range [][2]*tls.Config{{older, newer}, {newer, older}} {
		client, _, err := runHandshake(t, configs[0], configs[1], 1)
		require.NoError(t, err)
		require.Equal(t, client.tls.ConnectionState().NegotiatedProtocol, "4")
	}
}

func TestOnlyFramesThatOutlastAnIntervalAreStale(t *testing.T) {
	client, server := connectPair(t, 1<<20)
	client.Enqueue([]byte("stale"))
	require.Equal(t, client.DropStaleFrames(), 0)
	client.Enqueue([]byte("recent"))
	require.Equal(t, client.DropStaleFrames(), 1)
	client.Flush()
	actual, err := server.ReadFrame(100)
	require.NoError(t, err)
	require.Equal(t, string(actual), "recent")
}

func TestConcurrentSendersKeepFramesIntactAndOrdered(t *testing.T) {
	const senderCount, frameCount = 4, 300
	client, server := connectPair(t, 1<<30)
	newPayload := func(senderIndex, frameIndex int) []byte {
		source := rand.NewChaCha8([32]byte{byte(senderIndex), byte(frameIndex), byte(frameIndex >> 8)})
		payload := make([]byte, 1+rand.New(source).IntN(1<<(frameIndex%21)))
		_, _ = source.Read(payload)
		payload[0] = byte(senderIndex)
		return payload
	}
	for senderIndex := range senderCount {
		go func() {
			for frameIndex := range frameCount {
				client.Send(newPayload(senderIndex, frameIndex))
			}
		}()
	}
	var nextIndexes [senderCount]int
	for range senderCount * frameCount {
		actual, err := server.ReadFrame(2 << 20)
		if err != nil {
			t.Fatal(err)
		}
		senderIndex := int(actual[0])
		if !bytes.Equal(actual, newPayload(senderIndex, nextIndexes[senderIndex])) {
			t.Fatalf("frame %d of sender %d differs", nextIndexes[senderIndex], senderIndex)
		}
		nextIndexes[senderIndex]++
	}
}

func TestFullQueueDropsOldestFrames(t *testing.T) {
	const queueLimit, frameCount, frameSize = 100_000, 5000, 10_000
	client, server := connectPair(t, queueLimit)
	droppedCount := 0
	for index := range uint32(frameCount) {
		payload := make([]byte, frameSize)
		binary.BigEndian.PutUint32(payload, index)
		droppedCount += client.Send(payload)
		if size := client.QueuedSize(); size > queueLimit {
			t.Fatalf("queue holds %d bytes, expected at most %d", size, queueLimit)
		}
	}
	receivedCount := 0
	for last := -1; last != frameCount-1; receivedCount++ {
		payload, err := server.ReadFrame(frameSize)
		if err != nil {
			t.Fatal(err)
		}
		index := int(binary.BigEndian.Uint32(payload))
		if index <= last {
			t.Fatalf("frame %d follows frame %d", index, last)
		}
		last = index
	}
	if droppedCount == 0 || receivedCount+droppedCount != frameCount {
		t.Fatalf("%d frames received and %d dropped, expected drops and a sum of %d", receivedCount, droppedCount, frameCount)
	}
}

func TestAcceptorCancelsOldestHandshakeAtLimit(t *testing.T) {
	listener := listenOnLoopback(t)
	acceptor := &Acceptor{GetHandshakeLimit: func() int { return 2 }, HandshakeTimeout: time.Hour, Authenticate: func(ctx context.Context, tcp *net.TCPConn) func() {
		<-ctx.Done()
		_ = tcp.Close()
		return nil
	}}
	go acceptor.Run(t.Context(), listener)
	oldest, second := dialListener(t, listener), dialListener(t, listener)
	dialListener(t, listener)
	if _, err := oldest.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("oldest connection returned %v, expected EOF", err)
	}
	_ = second.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := second.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
		t.Fatal("second connection was closed, expected it to stay open")
	}
}

func FuzzReadFrame(f *testing.F) {
	const sizeLimit = 1 << 20
	f.Add([]byte{0, 0, 0, 2, 7, 8, 0, 0, 0, 0})
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := frameReader{source: bytes.NewReader(stream), meter: &receptionMeter{}}
		var encoded []byte
		for {
			payload, err := reader.readFrame(sizeLimit)
			if err != nil {
				break
			}
			encoded = append(appendFrameHeader(encoded, len(payload)), payload...)
		}
		if !bytes.HasPrefix(stream, encoded) {
			t.Fatalf("frames re-encode to %x, expected a prefix of %x", encoded, stream)
		}
	})
}
