package listener

import (
	"fmt"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// reservedFiles covers the store, the listeners and the runtime.
	reservedFiles = 64
	// filesPerMember covers the connections to one member's replica, their dial attempts, and reads for it.
	filesPerMember = 16
	// minSharedFilesPerMember leaves each member three client connections.
	minSharedFilesPerMember = 8
	minSharedFiles          = 128
	// Up to ampleSharedFiles, gateway connections take precedence over client connections beyond their basic share.
	ampleSharedFiles = 32768
	// Gateway connections may take 1/gatewayMemoryDivisor of the memory. One with TLS and a waiting call takes connectionSize.
	gatewayMemoryDivisor  = 4
	connectionSize        = 64 << 10
	minGatewayConnections = 16
	// Client handshakes may take 1/handshakeMemoryDivisor of the memory. A crafted one takes handshakeSize.
	handshakeMemoryDivisor = 8
	handshakeSize          = 512 << 10
	minClientHandshakes    = 64
)

// Limits divides the open-file limit of a process, so that no use can take the descriptors of another.
type Limits struct {
	AdminConnections   int
	GatewayConnections int
	// ForwardConnections lead from a standby gateway to the paying one.
	ForwardConnections int
	OutboxFiles        int
	PeerHandshakes     int
	// PeerStripes are the further connections to peers that a host without BBR needs on a lossy link.
	PeerStripes       int
	ClientHandshakes  int
	ClientConnections int
}

// GetMemoryLimit returns the lowest of GOMEMLIMIT, the limit of the cgroup and the size of the machine's memory.
var GetMemoryLimit = sync.OnceValue(func() uint64 {
	lowest := uint64(debug.SetMemoryLimit(-1))
	for _, provider := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if limit, err := provider(); err == nil {
			lowest = min(lowest, limit)
		}
	}
	return lowest
})

// GetLimits returns the Limits of this process for the active members of the latest of epochs. They exceed the
// open-file limit only if CheckFileLimit fails.
func GetLimits(epochs *protocol.Epochs) Limits {
	return divideResources(getOpenFileLimit(), GetMemoryLimit(), len(epochs.Latest().ListActive()))
}

// CheckFileLimit returns an error if the open-file limit is too low for the active members of the latest of epochs.
func CheckFileLimit(epochs *protocol.Epochs) error {
	fileLimit, memberCount := getOpenFileLimit(), len(epochs.Latest().ListActive())
	if required := countRequiredFiles(memberCount); fileLimit < required {
		return fmt.Errorf("the open-file limit is %d, expected at least %d for %d members; raise it with ulimit -n or LimitNOFILE", fileLimit, required, memberCount)
	}
	return nil
}

func countReservedFiles(memberCount int) int { return reservedFiles + filesPerMember*memberCount }

func countRequiredFiles(memberCount int) int {
	return countReservedFiles(memberCount) + max(minSharedFiles, minSharedFilesPerMember*memberCount)
}

func divideResources(fileLimit int, memoryLimit uint64, memberCount int) Limits {
	shared := max(fileLimit, countRequiredFiles(memberCount)) - countReservedFiles(memberCount)
	limits := Limits{
		AdminConnections:   min(shared/16, 256),
		ForwardConnections: min(shared/16, 4096),
		OutboxFiles:        min(shared/8, 1000),
		PeerHandshakes:     min(shared/8, 8*memberCount),
		PeerStripes:        min(shared/16, 8*memberCount),
		ClientHandshakes:   min(shared/16, 1024, max(int(memoryLimit/handshakeMemoryDivisor/handshakeSize), minClientHandshakes)),
		ClientConnections:  min(3*shared/8, max(min(max(shared/8, shared-ampleSharedFiles), 16384), 64*memberCount)),
	}
	remaining := shared - limits.AdminConnections - limits.ForwardConnections - limits.OutboxFiles - limits.PeerHandshakes - limits.PeerStripes -
		limits.ClientHandshakes - limits.ClientConnections
	limits.GatewayConnections = min(remaining, max(int(memoryLimit/gatewayMemoryDivisor/connectionSize), minGatewayConnections))
	return limits
}
