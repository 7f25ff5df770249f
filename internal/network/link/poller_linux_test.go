package link

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/testing/require"
)

func moveToPoller(t *testing.T, p *poller, connections ...*Connection) {
	t.Helper()
	for _, c := range connections {
		t.Cleanup(c.Close)
		require.NoError(t, c.socket.stream.moveToPoller(p))
	}
}

func connectPolledPair(t *testing.T) (client, server *Connection) {
	t.Helper()
	p, err := getPoller()
	require.NoError(t, err)
	client, server = connectPair(t, 1<<30)
	moveToPoller(t, p, client, server)
	return client, server
}

func requireFrame(t *testing.T, c *Connection, expected []byte) {
	t.Helper()
	actual, err := c.ReadFrame(len(expected))
	require.NoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("the frame of %d bytes differs from the expected one of %d", len(actual), len(expected))
	}
}

func TestOneDispatchWakesTheReadersOfAllPacketsWithOneReadEach(t *testing.T) {
	const connectionCount, roundCount = 30, 5
	p, err := newPoller(nil)
	require.NoError(t, err)
	t.Cleanup(p.set.Close)
	t.Cleanup(p.set.StopWaiting)
	var clients, servers [connectionCount]*Connection
	readCount := 0
	for index := range connectionCount {
		clients[index], servers[index] = connectPair(t, 1<<20)
		moveToPoller(t, p, servers[index])
		s := servers[index].socket.stream
		read := s.readFunc
		s.readFunc = func(descriptor uintptr) bool {
			readCount++
			return read(descriptor)
		}
	}
	for round := range byte(roundCount) {
		for index, client := range clients {
			client.Send([]byte{round})
			servers[index].socket.stream.inspectSocket(func(descriptor int) {
				for count := 0; count <= 0; {
					count, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, -1)
				}
			})
		}
		require.Equal(t, p.dispatchEvents(), connectionCount)
		for _, server := range servers {
			requireFrame(t, server, []byte{round})
			require.Equal(t, server.socket.stream.isDrained, true)
		}
	}
	require.Equal(t, readCount, connectionCount*roundCount)
}

func TestNearConnectionIsNotPolled(t *testing.T) {
	client, server := connectPair(t, 1<<20)
	for range 2 * unpolledFrameCount {
		client.Send([]byte{1})
		requireFrame(t, server, []byte{1})
	}
	require.Equal(t, server.socket.stream.polled.Load(), nil)
}

func TestMoveToThePollerLosesNothingOfABlockedWrite(t *testing.T) {
	p, err := getPoller()
	require.NoError(t, err)
	client, server := connectPair(t, 1<<30)
	const frameCount = 40
	newPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index), 1, 2}, 200_000) }
	for index := range frameCount {
		client.Send(newPayload(index))
	}
	for index := range frameCount {
		switch requireFrame(t, server, newPayload(index)); index {
		case 1:
			moveToPoller(t, p, client)
		case frameCount / 2:
			moveToPoller(t, p, server)
		}
	}
	if state := client.GetTCPState(); state.AcknowledgedSize == 0 {
		t.Errorf("the state of the polled socket is %+v, expected acknowledged bytes", state)
	}
}

func TestPolledReaderSeesACloseThatArrivesWithTheLastFrame(t *testing.T) {
	for range 50 {
		client, server := connectPolledPair(t)
		client.Send([]byte{1})
		requireFrame(t, server, []byte{1})
		client.Send([]byte{2})
		client.Close()
		requireFrame(t, server, []byte{2})
		if _, err := server.ReadFrame(1); !errors.Is(err, io.EOF) {
			t.Fatalf("ReadFrame returned %v, expected EOF", err)
		}
	}
}

func TestAbortEndsAPolledReadAndResetsTheRemoteEnd(t *testing.T) {
	client, server := connectPolledPair(t)
	var group sync.WaitGroup
	for c, expected := range map[*Connection]error{client: net.ErrClosed, server: unix.ECONNRESET} {
		group.Go(func() {
			if _, err := c.ReadFrame(1); !errors.Is(err, expected) {
				t.Errorf("ReadFrame returned %v, expected %v", err, expected)
			}
		})
	}
	client.Abort()
	group.Wait()
	require.Equal(t, client.GetTCPState(), TCPState{})
}

func TestPolledPeerThatDoesNotReadDelaysNoOther(t *testing.T) {
	stalled, _ := connectPolledPair(t)
	for range 30 {
		stalled.Send(make([]byte, 1<<20))
	}
	client, server := connectPolledPair(t)
	for index := range byte(100) {
		client.Send([]byte{index})
		requireFrame(t, server, []byte{index})
	}
	if stalled.QueuedSize() == 0 {
		t.Error("the queue of the stalled connection is empty, expected a blocked write")
	}
}
