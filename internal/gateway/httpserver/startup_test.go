package httpserver

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

// backloggedListener always has a connection.
type backloggedListener struct{ net.Listener }

func (backloggedListener) Accept() (net.Conn, error) { return &net.TCPConn{}, nil }

func measureAccepts(t *testing.T, source net.Listener, count int) time.Duration {
	startTime := time.Now()
	for range count {
		_, err := source.Accept()
		require.NoError(t, err)
	}
	return time.Since(startTime).Round(100 * time.Millisecond)
}

func TestBacklogOfConnectionsWaitsForTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hasStarted := false
		startup := newStartupListener(backloggedListener{}, func() bool { return hasStarted }, func() {})
		require.Equal(t, measureAccepts(t, startup, startupBurst), 0)
		time.Sleep(time.Second)
		require.Equal(t, measureAccepts(t, startup, startupBurst+2*startingAcceptRate), 2*time.Second)
		hasStarted = true
		require.Equal(t, measureAccepts(t, startup, 3*startedAcceptRate), 3*time.Second)
		time.Sleep(time.Second)
		require.Equal(t, measureAccepts(t, startup, 100_000), 0)
	})
}

func TestGatewayThatCannotStartAcceptsEveryConnectionAfterATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startup := newStartupListener(backloggedListener{}, func() bool { return false }, func() {})
		require.Equal(t, measureAccepts(t, startup, 100_000), startupDuration)
	})
}

func TestStartupReportsOnlyABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reportCount := 0
		startup := newStartupListener(backloggedListener{}, func() bool { return false }, func() { reportCount++ })
		measureAccepts(t, startup, startupBurst)
		require.Equal(t, reportCount, 0)
		measureAccepts(t, startup, startingAcceptRate+1)
		require.Equal(t, reportCount, int(time.Second/startupPollInterval))
	})
}
