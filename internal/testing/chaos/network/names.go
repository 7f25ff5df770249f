package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	nameSuffix         = ".viewsync.test"
	resolverConfigPath = "/etc/resolv.conf"
	dnsPort            = 53
)

var nameServerAddresses = [...]string{"127.0.0.53", "127.0.0.54"}

// GetHostName returns the name that NameServers resolve to address.
func GetHostName(address netip.Addr) string {
	return "host-" + strings.ReplaceAll(address.String(), ".", "-") + nameSuffix
}

// NameServers are the two DNS servers of the processes in the namespace.
type NameServers struct {
	// IsFirstSilent makes the first server drop every query.
	IsFirstSilent atomic.Bool

	sockets   []*net.UDPConn
	serving   sync.WaitGroup
	isMounted bool
}

// StartNameServers writes a resolver configuration to directory and mounts it over the system's, in
// the mount namespace that RunInNamespace created.
func StartNameServers(directory string) (*NameServers, error) {
	if !IsInNamespace() {
		return nil, errors.New("name servers require a process that RunInNamespace started")
	}
	servers, configuration := &NameServers{}, ""
	for index, address := range nameServerAddresses {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(address), Port: dnsPort})
		if err != nil {
			return nil, errors.Join(err, servers.Close())
		}
		servers.sockets = append(servers.sockets, socket)
		servers.serving.Go(func() { servers.serveQueries(socket, index == 0) })
		configuration += "nameserver " + address + "\n"
	}
	path := filepath.Join(directory, "resolv.conf")
	if err := os.WriteFile(path, []byte(configuration), 0o644); err != nil {
		return nil, errors.Join(err, servers.Close())
	}
	if err := syscall.Mount(path, resolverConfigPath, "", syscall.MS_BIND, ""); err != nil {
		return nil, errors.Join(fmt.Errorf("mount %s: %w", resolverConfigPath, err), servers.Close())
	}
	servers.isMounted = true
	return servers, nil
}

// Close stops the servers and restores the resolver configuration.
func (n *NameServers) Close() (err error) {
	for _, socket := range n.sockets {
		err = errors.Join(err, socket.Close())
	}
	n.serving.Wait()
	if n.isMounted {
		err = errors.Join(err, syscall.Unmount(resolverConfigPath, syscall.MNT_DETACH))
	}
	return err
}

func (n *NameServers) serveQueries(socket *net.UDPConn, isFirst bool) {
	buffer := make([]byte, ethernetMTU)
	for {
		size, client, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if isFirst && n.IsFirstSilent.Load() {
			continue
		}
		if response, err := answerQuery(buffer[:size]); err == nil {
			_, _ = socket.WriteToUDPAddrPort(response, client) // The client repeats a query whose response is lost.
		}
	}
}

func answerQuery(packet []byte) ([]byte, error) {
	var query dnsmessage.Message
	if err := query.Unpack(packet); err != nil {
		return nil, err
	}
	response := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true, RecursionAvailable: true},
		Questions: query.Questions,
	}
	for _, question := range query.Questions {
		label := strings.TrimPrefix(strings.TrimSuffix(question.Name.String(), nameSuffix+"."), "host-")
		address, err := netip.ParseAddr(strings.ReplaceAll(label, "-", "."))
		if err != nil || !address.Is4() {
			response.RCode = dnsmessage.RCodeNameError
		} else if question.Type == dnsmessage.TypeA {
			response.Answers = append(response.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET},
				Body:   &dnsmessage.AResource{A: address.As4()},
			})
		}
	}
	return response.Pack()
}
