package config

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"unicode/utf8"
)

const (
	// DefaultBasePort keeps the ports of protocol.MaxReplicas replicas below 16384, outside ephemeral ranges.
	DefaultBasePort = 7100
	// PortsPerReplica counts the consecutive ports of one replica: peer, client, admin, gateway.
	PortsPerReplica = 4
	// LoopbackHost is the default host, and the host of generated admin and gateway addresses.
	LoopbackHost = "127.0.0.1"

	maxPort           = 65535
	descriptorVersion = 1
)

// The patterns do not count, because compiling such repetitions took 5 ms of every start.
const maxNameLength, maxHostNameSize = 64, 253

var (
	namePattern     = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN .,&'()_-]*$`)
	hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)
)

// Member is what a member firm publishes about itself.
type Member struct {
	Name string `toml:"name"`
	Addresses
	// ReplicaKey authenticates the replica's connections and protocol messages.
	ReplicaKey Hex32 `toml:"replica_key"`
	// ClientKey signs the requests of the member's own programs.
	ClientKey Hex32 `toml:"client_key"`
	// GatewayKey signs the requests of the member's gateway.
	GatewayKey Hex32 `toml:"gateway_key"`
}

// Addresses are the four host:port addresses of one replica. A participant has only GatewayAddress.
type Addresses struct {
	PeerAddress    string `toml:"peer_address,omitempty"`
	ClientAddress  string `toml:"client_address,omitempty"`
	AdminAddress   string `toml:"admin_address,omitempty"`
	GatewayAddress string `toml:"gateway_address"`
}

// NewAddresses assigns PortsPerReplica ports from firstPort: peer and client on host, admin and
// gateway on loopback.
func NewAddresses(host string, firstPort int) Addresses {
	return Addresses{
		PeerAddress:    net.JoinHostPort(host, strconv.Itoa(firstPort)),
		ClientAddress:  net.JoinHostPort(host, strconv.Itoa(firstPort+1)),
		AdminAddress:   net.JoinHostPort(LoopbackHost, strconv.Itoa(firstPort+2)),
		GatewayAddress: net.JoinHostPort(LoopbackHost, strconv.Itoa(firstPort+3)),
	}
}

// descriptor is the content of descriptor.toml.
type descriptor struct {
	FormatVersion int `toml:"format_version"`
	Member
}

// LoadDescriptor reads and validates the public descriptor of one member.
func LoadDescriptor(path string) (Member, error) {
	var content descriptor
	if err := readVersionedFile(path, descriptorVersion, &content); err != nil {
		return Member{}, err
	}
	if err := content.validate(); err != nil {
		return Member{}, newInvalidFileError("%s: %w", path, err)
	}
	return content.Member, nil
}

func (m Member) validate() error {
	if err := validateName(m.Name); err != nil {
		return err
	}
	for _, address := range []struct{ field, value string }{
		{"peer_address", m.PeerAddress}, {"client_address", m.ClientAddress},
		{"admin_address", m.AdminAddress}, {"gateway_address", m.GatewayAddress},
	} {
		if m.IsParticipant() && address.field != "gateway_address" {
			continue
		}
		if err := ValidateAddress(address.field, address.value); err != nil {
			return err
		}
	}
	for _, key := range []struct {
		field string
		value Hex32
	}{{"replica_key", m.ReplicaKey}, {"client_key", m.ClientKey}, {"gateway_key", m.GatewayKey}} {
		if key.value == (Hex32{}) {
			return fmt.Errorf("%s is missing", key.field)
		}
	}
	return nil
}

func validateName(name string) error {
	if !namePattern.MatchString(name) || utf8.RuneCountInString(name) > maxNameLength {
		return fmt.Errorf("name is %q, expected 1 to 64 letters, digits, spaces or .,&'()_- starting with a letter or digit", name)
	}
	return nil
}

// ValidateAddress checks that address, the value of field, is host:port.
func ValidateAddress(field, address string) error {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%s is %q, expected host:port", field, address)
	}
	if _, err := netip.ParseAddr(host); err != nil && (!hostNamePattern.MatchString(host) || len(host) > maxHostNameSize) {
		return fmt.Errorf("%s has host %q, expected a host name or an IP address", field, host)
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return fmt.Errorf("%s has port %q, expected 1 to %d", field, portText, maxPort)
	}
	return nil
}

// getListenAddress returns the address to bind so that others reach the published address. A host
// name may resolve to a loopback or translated address on its own machine, so it binds all interfaces.
func getListenAddress(published string) string {
	host, port, _ := net.SplitHostPort(published) // ValidateAddress accepted it.
	if _, err := netip.ParseAddr(host); err == nil || host == "localhost" {
		return published
	}
	return net.JoinHostPort("", port)
}
