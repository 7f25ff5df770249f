package localcluster

import (
	"fmt"
	"net"
	"strconv"

	"mirova.example/viewsync/internal/config"
)

// Reserved ports lie above the default ports of init and below Linux's ephemeral range, from which an
// outgoing connection could take the port of a stopped replica.
const (
	firstReservablePort = 16384
	firstEphemeralPort  = 32768
	portsPerBlock       = 32
)

// PortReservation is a range of loopback ports that no other PortReservation on the machine overlaps.
type PortReservation struct {
	// BasePort is the value for config.InitOptions.BasePort.
	BasePort int
	// locks are abstract Unix sockets, one per block. Like ports, they belong to a network namespace
	// and are released when the process exits.
	locks []net.Listener
}

// ReservePorts finds free consecutive ports for replicaCount replicas.
func ReservePorts(replicaCount int) (*PortReservation, error) {
	portCount := replicaCount * config.PortsPerReplica
	reservation := &PortReservation{BasePort: firstReservablePort}
	for port := firstReservablePort; port < firstEphemeralPort; port += portsPerBlock {
		if !reservation.addBlock(port) {
			reservation.Release()
			reservation.BasePort = port + portsPerBlock
		} else if len(reservation.locks)*portsPerBlock >= portCount {
			return reservation, nil
		}
	}
	reservation.Release()
	return nil, fmt.Errorf("no %d consecutive free ports from %d to %d", portCount, firstReservablePort, firstEphemeralPort-1)
}

func (r *PortReservation) addBlock(firstPort int) bool {
	lock, err := net.Listen("unix", "@viewsync-ports-"+strconv.Itoa(firstPort))
	if err != nil {
		return false
	}
	r.locks = append(r.locks, lock)
	for port := firstPort; port < firstPort+portsPerBlock; port++ {
		probe, err := net.Listen("tcp", net.JoinHostPort(config.LoopbackHost, strconv.Itoa(port)))
		if err != nil || probe.Close() != nil {
			return false
		}
	}
	return true
}

// Release lets other reservations use the ports.
func (r *PortReservation) Release() {
	for _, lock := range r.locks {
		_ = lock.Close() // The descriptor is released even if Close fails.
	}
	r.locks = nil
}
