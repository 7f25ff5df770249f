package network

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
)

// The input hook drops a packet after the sender's kernel has accepted it, so the sender gets no
// error and TCP retransmits with backoff, as it does on a real network. The first two lines remove the
// table of an earlier Firewall, if there is one.
const initialRuleset = `add table ip viewsync_chaos
delete table ip viewsync_chaos
table ip viewsync_chaos {
	set from_dialer { type ipv4_addr; }
	set to_dialer { type ipv4_addr; }
	chain loss {
	}
	chain input {
		type filter hook input priority 0;
		ip daddr @from_dialer drop
		ip saddr @to_dialer drop
		jump loss
	}
}
`

// Firewall drops packets silently with nftables. Replica i dials replica j at 127.1.i.j, so that
// address is the destination of the connection's packets from i and the source of those from j.
type Firewall struct {
	peerPorts  []uint16
	conditions map[int]Conditions
	// delayLines holds one entry for each replica that has had a RoundTrip.
	delayLines map[int]*delayLine
	isPrepared bool
}

// EnableLoopback brings up the loopback interface, which is down in a new namespace.
func EnableLoopback(ctx context.Context) error {
	return runCommand(ctx, "", "ip", "link", "set", "lo", "up")
}

// SetCongestionControl selects the TCP congestion control of later connections in the namespace. With the prefix
// "lock ", no socket can select another.
func SetCongestionControl(ctx context.Context, algorithm string) error {
	// Dialers use the first route, and acceptors the second.
	for _, prefix := range []string{"127.0.0.0/8", "127.0.0.1/32"} {
		arguments := []string{"route", "replace", "local", prefix, "dev", "lo", "table", "local", "src", "127.0.0.1", "congctl"}
		if err := runCommand(ctx, "", "ip", append(arguments, strings.Fields(algorithm)...)...); err != nil {
			return err
		}
	}
	return nil
}

// NewFirewall installs the rules. The process must have been started by RunInNamespace: the rules and
// the wildcard listeners then exist only in its namespace.
func NewFirewall(ctx context.Context, peerPorts []uint16) (*Firewall, error) {
	return &Firewall{peerPorts: peerPorts, conditions: map[int]Conditions{}, delayLines: map[int]*delayLine{}}, runCommand(ctx, initialRuleset, "nft", "-f", "-")
}

// GetAddress implements Network.
func (f *Firewall) GetAddress(link Link) netip.AddrPort {
	if link.From == link.To {
		return netip.AddrPortFrom(netip.IPv4Unspecified(), f.peerPorts[link.To])
	}
	return netip.AddrPortFrom(getLinkAddress(link.From, link.To), f.peerPorts[link.To])
}

func getLinkAddress(dialer, listener int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1, byte(dialer), byte(listener)})
}

// SetCuts implements Network. nft applies one input file as one transaction.
func (f *Firewall) SetCuts(ctx context.Context, cuts Cuts) error {
	script := "flush set ip viewsync_chaos from_dialer\nflush set ip viewsync_chaos to_dialer\n"
	var fromDialer, toDialer []string
	for link := range cuts {
		fromDialer = append(fromDialer, getLinkAddress(link.From, link.To).String())
		toDialer = append(toDialer, getLinkAddress(link.To, link.From).String())
	}
	if len(cuts) > 0 {
		script += fmt.Sprintf("add element ip viewsync_chaos from_dialer { %s }\nadd element ip viewsync_chaos to_dialer { %s }\n",
			strings.Join(fromDialer, ", "), strings.Join(toDialer, ", "))
	}
	return runCommand(ctx, script, "nft", "-f", "-")
}

func runCommand(ctx context.Context, input, name string, arguments ...string) error {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		firstLine, _, _ := bytes.Cut(output, []byte("\n"))
		return fmt.Errorf("%s %s: %w %s", name, strings.Join(arguments, " "), err, firstLine)
	}
	return nil
}
