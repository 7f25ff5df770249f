package localcluster

import (
	"fmt"
	"net/netip"
	"strconv"
	"syscall"

	"mirova.example/viewsync/internal/config"
)

// The search runs downwards from the start of Linux's default ephemeral range, in which few consecutive
// ports are free, and so reaches the default ports of init last.
const (
	firstReservablePort = 1024
	endReservablePort   = 32768
	portsPerBlock       = 32
)

// PortReservation is a range of loopback ports that no other PortReservation on the machine overlaps.
// Whatever ip_local_port_range is, the kernel assigns none of them, even while a replica is stopped.
type PortReservation struct {
	// BasePort is the value for config.InitOptions.BasePort.
	BasePort int
	// descriptors are bound sockets that do not listen. An abstract Unix socket for each block excludes
	// other reservations. A TCP socket for each port excludes ephemeral use, but allows a listener
	// that also sets SO_REUSEADDR, as net.Listen does: see socket(7).
	descriptors []int
}

// ReservePorts finds free consecutive ports for replicaCount replicas.
func ReservePorts(replicaCount int) (*PortReservation, error) {
	portCount, endPort := replicaCount*config.PortsPerReplica, endReservablePort
	reservation := new(PortReservation)
	var lastErr error
	for port := endPort - portsPerBlock; port >= firstReservablePort; port -= portsPerBlock {
		if err := reservation.addBlock(port); err != nil {
			reservation.Release()
			endPort, lastErr = port, err
		} else if endPort-port >= portCount {
			reservation.BasePort = port
			return reservation, nil
		}
	}
	reservation.Release()
	return nil, fmt.Errorf("no %d consecutive free ports from %d to %d: %w", portCount, firstReservablePort, endReservablePort-1, lastErr)
}

func (r *PortReservation) addBlock(firstPort int) error {
	err := r.bindSocket(syscall.AF_UNIX, &syscall.SockaddrUnix{Name: "@viewsync-ports-" + strconv.Itoa(firstPort)})
	for port := firstPort; err == nil && port < firstPort+portsPerBlock; port++ {
		err = r.bindSocket(syscall.AF_INET, &syscall.SockaddrInet4{Addr: netip.MustParseAddr(config.LoopbackHost).As4(), Port: port})
	}
	return err
}

func (r *PortReservation) bindSocket(family int, address syscall.Sockaddr) error {
	descriptor, err := syscall.Socket(family, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	r.descriptors = append(r.descriptors, descriptor)
	if err := syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(descriptor, address)
}

// Release lets other reservations use the ports.
func (r *PortReservation) Release() {
	for _, descriptor := range r.descriptors {
		_ = syscall.Close(descriptor) // The descriptor is released even if Close fails.
	}
	r.descriptors = nil
}
