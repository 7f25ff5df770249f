package listener

import "fmt"

const (
	// reservedFiles covers the store, the listeners and the runtime.
	reservedFiles = 64
	// filesPerMember covers the connections to one member's replica, their dial attempts, and reads for it.
	filesPerMember = 16
	// minSharedFilesPerMember leaves each member three client connections.
	minSharedFilesPerMember = 8
	minSharedFiles          = 128
)

// Limits divides the open-file limit of a process, so that no use can take the descriptors of another.
type Limits struct {
	AdminConnections   int
	GatewayConnections int
	OutboxFiles        int
	PeerHandshakes     int
	ClientHandshakes   int
	ClientConnections  int
}

// GetLimits returns the Limits of this process in a cluster of memberCount members.
func GetLimits(memberCount int) (Limits, error) {
	fileLimit, err := getOpenFileLimit()
	if err != nil {
		return Limits{}, fmt.Errorf("read the open-file limit: %w", err)
	}
	return divideFileLimit(fileLimit, memberCount)
}

func divideFileLimit(fileLimit, memberCount int) (Limits, error) {
	reserved := reservedFiles + filesPerMember*memberCount
	if required := reserved + max(minSharedFiles, minSharedFilesPerMember*memberCount); fileLimit < required {
		return Limits{}, fmt.Errorf("the open-file limit is %d, expected at least %d for %d members; raise it with ulimit -n or LimitNOFILE", fileLimit, required, memberCount)
	}
	shared := fileLimit - reserved
	limits := Limits{
		AdminConnections:   min(shared/16, 256),
		GatewayConnections: min(shared/4, 4096),
		OutboxFiles:        min(shared/8, 1000),
		PeerHandshakes:     min(shared/8, 8*memberCount),
		ClientHandshakes:   min(shared/16, 1024),
	}
	remaining := shared - limits.AdminConnections - limits.GatewayConnections - limits.OutboxFiles - limits.PeerHandshakes - limits.ClientHandshakes
	limits.ClientConnections = min(remaining, max(16384, 64*memberCount))
	return limits, nil
}
