package handshake

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
)

// Service names the port of a replica that a connection is for.
type Service string

// Services.
const (
	PeerService   Service = "viewsync-peer"
	ClientService Service = "viewsync-client"
)

// ErrMismatch means that the two ends have no ALPN name in common.
var ErrMismatch = errors.New("both ends need the same cluster fingerprint and a common wire version")

// listProtocolNames returns one ALPN name for each wire version, newest first, so TLS picks the newest
// that both ends speak.
func listProtocolNames(service Service, clusterID protocol.Hash, minVersion, maxVersion int) (names []string) {
	for version := maxVersion; version >= minVersion; version-- {
		names = append(names, fmt.Sprintf("%s/%d/%s", service, version, clusterID))
	}
	return names
}

// GetWireVersion returns the wire version of a connection that an Endpoint has dialed or accepted.
func GetWireVersion(connection *link.Connection) int {
	version, _ := strconv.Atoi(strings.Split(connection.ProtocolName(), "/")[1]) // TLS chose a result of listProtocolNames.
	return version
}

// checkOfferedNames says why a dialer's ALPN names include none of supported.
func checkOfferedNames(offered, supported []string) error {
	if len(offered) == 0 || slices.ContainsFunc(offered, func(name string) bool { return slices.Contains(supported, name) }) {
		return nil
	}
	actual, newest, oldest := strings.Split(offered[0], "/"), strings.Split(supported[0], "/"), strings.Split(supported[len(supported)-1], "/")
	switch {
	case len(actual) != len(newest) || actual[0] != newest[0]:
		return fmt.Errorf("the caller asks for service %.40q, but this address serves %s", actual[0], newest[0])
	case actual[2] != newest[2]:
		return fmt.Errorf("the caller has cluster fingerprint %.64q, expected %s: %w", actual[2], newest[2], ErrMismatch)
	}
	if version, err := strconv.Atoi(actual[1]); err == nil && version < protocol.MinWireVersion {
		return fmt.Errorf("the caller speaks wire version %.8q: %w", actual[1], checkRelease(version, 0))
	}
	return fmt.Errorf("the caller speaks wire version %.8q, but this build speaks %s to %s; upgrade the older build: %w", actual[1], oldest[1], newest[1], ErrMismatch)
}

// explainAlert marks the acceptor's TLS alert, which crypto/tls returns as an OpError with this Op.
func explainAlert(err error) error {
	if failure, isOperation := errors.AsType[*net.OpError](err); isOperation && failure.Op == "remote error" {
		return fmt.Errorf("%w: %w", err, ErrMismatch)
	}
	return err
}
