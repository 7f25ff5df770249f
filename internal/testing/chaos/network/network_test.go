package network

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

// silenceTimeout is how long a test waits before it concludes that a cut link delivers nothing.
const silenceTimeout = 100 * time.Millisecond

func TestProxyCutsOneDirection(t *testing.T) {
	checkOneWayCuts(t, func(ports []uint16) (Network, error) { return NewProxy(t.Context(), ports) })
}

func TestFirewallCutsOneDirection(t *testing.T) {
	if EnterTestNamespace(t) {
		checkOneWayCuts(t, func(ports []uint16) (Network, error) { return NewFirewall(t.Context(), ports) })
	}
}

func checkOneWayCuts(t *testing.T, newNetwork func(ports []uint16) (Network, error)) {
	host := "127.0.0.1"
	if IsInNamespace() {
		host = "0.0.0.0"
	}
	listener, err := net.Listen("tcp4", net.JoinHostPort(host, "0"))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	network, err := newNetwork([]uint16{1, listener.Addr().(*net.TCPAddr).AddrPort().Port(), 2})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	setCuts := func(cuts Cuts) {
		if err := network.SetCuts(t.Context(), cuts); err != nil {
			t.Fatal(err)
		}
	}
	connect := func(from int) (dialer, acceptor net.Conn) {
		dialer, err := net.Dial("tcp", network.GetAddress(Link{from, 1}).String())
		if err == nil {
			acceptor, err = listener.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = dialer.Close(), acceptor.Close() })
		return dialer, acceptor
	}

	for _, cut := range []Link{{0, 1}, {1, 0}} {
		sender, receiver := connect(0)
		if cut.From == 1 {
			sender, receiver = receiver, sender
		}
		otherDialer, otherAcceptor := connect(2)
		setCuts(Cuts{cut: true})
		for _, pair := range [][2]net.Conn{{receiver, sender}, {otherDialer, otherAcceptor}, {otherAcceptor, otherDialer}} {
			sendByte(t, pair[0])
			if err := receiveByte(pair[1], time.Minute); err != nil {
				t.Fatalf("cut %v affected another link: %v", cut, err)
			}
		}
		sendByte(t, sender)
		if err := receiveByte(receiver, silenceTimeout); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("read across cut %v returned %v, expected a timeout", cut, err)
		}
		setCuts(nil)
		if err := receiveByte(receiver, time.Minute); err != nil {
			t.Fatalf("read after healing %v: %v", cut, err)
		}
	}
}

func sendByte(t *testing.T, connection net.Conn) {
	t.Helper()
	if _, err := connection.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
}

func receiveByte(connection net.Conn, timeout time.Duration) error {
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 1))
	return err
}
