package dial

import (
	"context"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
)

const testHost = "replica.viewsync.test."

// startNameServer answers every A query with 127.0.0.2 and 127.0.0.1, unless isSilent.
func startNameServer(t *testing.T, isSilent *atomic.Bool) *Resolver {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	go func() {
		for buffer := make([]byte, 1500); ; {
			size, sender, err := server.ReadFrom(buffer)
			var message dnsmessage.Message
			if err != nil || message.Unpack(buffer[:size]) != nil {
				return
			}
			message.Response, message.RecursionAvailable = true, true
			for _, last := range []byte{2, 1} {
				if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
					message.Answers = append(message.Answers, dnsmessage.Resource{
						Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, last}},
					})
				}
			}
			if answer, err := message.Pack(); err == nil && !isSilent.Load() {
				_, _ = server.WriteTo(answer, sender)
			}
		}
	}()
	return &Resolver{DialNameServer: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}}
}

func openListener(t *testing.T, address string) (port string) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	_, port, _ = net.SplitHostPort(listener.Addr().String())
	return port
}

func requireDial(t *testing.T, dialer Dialer) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := dialer.Dial(ctx)
	require.NoError(t, err)
}

func TestSilentAddressDelaysNoOther(t *testing.T) {
	port := openListener(t, "127.0.0.1:0")
	openListener(t, "127.0.0.2:"+port)
	for _, silent := range []string{"127.0.0.1:", "127.0.0.2:"} {
		requireDial(t, Dialer{
			Address: testHost + ":" + port, Interval: time.Hour, Resolver: startNameServer(t, new(atomic.Bool)),
			RunHandshake: func(ctx context.Context, tcp *net.TCPConn) (*link.Connection, error) {
				defer tcp.Close()
				if tcp.RemoteAddr().String() == silent+port {
					<-ctx.Done()
				}
				return nil, ctx.Err()
			},
		})
	}
}

func TestSlowHandshakeWithoutLossIsRepeatedOnlyAfterTheOverloadAllowance(t *testing.T) {
	for _, c := range []struct {
		allowance, firstDuration time.Duration
		isRepeatExpected         bool
	}{{time.Hour, 200 * time.Millisecond, false}, {50 * time.Millisecond, time.Hour, true}} {
		var startedCount atomic.Int64
		requireDial(t, Dialer{
			Address: "127.0.0.1:" + openListener(t, "127.0.0.1:0"), Interval: 5 * time.Millisecond, OverloadAllowance: c.allowance,
			RunHandshake: func(ctx context.Context, tcp *net.TCPConn) (*link.Connection, error) {
				defer tcp.Close()
				if startedCount.Add(1) > 1 {
					return nil, nil
				}
				return nil, wait.Sleep(ctx, c.firstDuration)
			},
		})
		require.Equal(t, startedCount.Load() > 1, c.isRepeatExpected)
	}
}

func TestSilentNameServerIsReportedAndKnownAddressesOutliveIt(t *testing.T) {
	var isSilent atomic.Bool
	isSilent.Store(true)
	dialer := Dialer{Address: testHost + ":" + openListener(t, "127.0.0.1:0"), Interval: 50 * time.Millisecond, Resolver: startNameServer(t, &isSilent)}
	dialer.ReportFailure = func(err error) {
		if strings.Contains(err.Error(), "no name server answers") {
			isSilent.Store(false)
		}
	}
	requireDial(t, dialer)
	isSilent.Store(true)
	dialer.Interval, dialer.ReportFailure = time.Hour, nil
	requireDial(t, dialer)
}

func TestEarlierAttemptsNeverDelayASlowOperationBeyondThreeTimesItsDuration(t *testing.T) {
	for earlierCount := range 100 {
		for duration := 1; duration <= 32; duration++ {
			slots := newAttemptSlots(attemptSlotCount)
			var attempts []context.Context
			for len(attempts) < earlierCount+duration || attempts[len(attempts)-duration].Err() != nil {
				attempts = append(attempts, slots.startAttempt(t.Context()))
				if elapsed := len(attempts) - earlierCount; elapsed > 3*duration {
					t.Fatalf("after %d earlier attempts, none lasted %d intervals within %d", earlierCount, duration, elapsed)
				}
			}
		}
	}
}

func TestOnlyLastingFailuresAreLoggedOnceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		log := FailureLog{Logger: slog.New(slog.NewTextHandler(&output, nil))}
		for _, step := range []struct{ failureCount, expectedLineCount int }{{9, 0}, {9, 0}, {900, 2}} {
			for range step.failureCount {
				log.ReportFailure(syscall.ECONNREFUSED)
				time.Sleep(100 * time.Millisecond)
			}
			log.ReportSuccess()
			require.Equal(t, strings.Count(output.String(), "connection refused"), step.expectedLineCount)
		}
	})
}

// The test runs itself again in a mount namespace whose resolv.conf lists three name servers.
func TestAnyOneWorkingNameServerSuffices(t *testing.T) {
	const variable = "VIEWSYNC_TEST_RESOLV_CONF"
	if os.Getenv(variable) == "" {
		path := filepath.Join(t.TempDir(), "resolv.conf")
		require.NoError(t, os.WriteFile(path, []byte("nameserver 127.0.0.1\nnameserver 127.0.0.2\nnameserver 127.0.0.3\noptions timeout:30\n"), 0o600))
		t.Setenv(variable, path)
		runInNamespace := func(arguments ...string) ([]byte, error) {
			script := `mount --bind "$` + variable + `" /etc/resolv.conf && exec "$0" "$@"`
			return exec.CommandContext(t.Context(), "unshare", append([]string{"-Urm", "sh", "-c", script}, arguments...)...).CombinedOutput()
		}
		if _, err := runInNamespace("true"); err != nil {
			t.Skip("user namespaces are unavailable")
		}
		if output, err := runInNamespace(os.Args[0], "-test.run="+t.Name()); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	var isSilent atomic.Bool
	isSilent.Store(true)
	working, silent := startNameServer(t, new(atomic.Bool)), startNameServer(t, &isSilent)
	for _, workingAddress := range []string{"127.0.0.1:53", "127.0.0.2:53", "127.0.0.3:53"} {
		resolver := &Resolver{DialNameServer: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == workingAddress {
				return working.DialNameServer(ctx, network, address)
			}
			return silent.DialNameServer(ctx, network, address)
		}}
		requireDial(t, Dialer{Address: testHost + ":" + openListener(t, "127.0.0.1:0"), Interval: time.Hour, Resolver: resolver})
	}
}
