package submitter

import (
	"net"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestCallerThatHasDisconnectedGetsNoToken(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	caller, err := net.Dial("tcp", socket.Addr().String())
	require.NoError(t, err)
	_, err = caller.Write([]byte("unread input"))
	require.NoError(t, err)
	accepted, err := socket.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	origin := &Origin{connection: accepted.(*net.TCPConn)}
	_, err = origin.selectToken(FencingToken{})
	require.NoError(t, err)
	require.NoError(t, caller.Close())
	require.WaitUntil(t, time.Minute, "the call is refused", func() bool {
		_, err := origin.selectToken(FencingToken{})
		return err != nil
	})
}
