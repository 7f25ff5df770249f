package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tuning"
)

// Settings is the content of the optional settings.toml: what one operator may change alone.
// Loading fills in the default of every absent key.
type Settings struct {
	Listen  ListenAddresses `toml:"listen"`
	Gateway GatewaySettings `toml:"gateway"`
	History HistorySettings `toml:"history"`
	Tuning  tuning.Tuning   `toml:"-"`
	// Warning names the keys that the file has and that are ignored. A replica logs it at start.
	Warning string `toml:"-"`
}

type settingsFile struct {
	*Settings
	Tuning tuningTable `toml:"tuning"`
	// Keys is not in Settings, because KeyStore reads it for each command.
	Keys keyCommands `toml:"keys"`
}

// ListenAddresses are the addresses to bind. They default to those in the cluster file, with all
// interfaces in place of the host name of a peer or client address.
type ListenAddresses struct {
	Peer    string `toml:"peer"`
	Client  string `toml:"client"`
	Admin   string `toml:"admin"`
	Gateway string `toml:"gateway"`
}

const (
	defaultAccessLogFiles     = 100
	maxAuditLogMiB            = 1 << 30
	defaultCheckpointInterval = time.Minute
	minCheckpointInterval     = time.Second
)

// GatewaySettings configure the member's HTTP API.
type GatewaySettings struct {
	// Disabled runs the replica without its gateway, for a member that runs the gateway elsewhere.
	Disabled bool `toml:"disabled"`
	// AdvertiseAddress is the host:port at which the member's other gateways reach this one. It defaults
	// to listen.gateway, with the machine's host name in place of all interfaces.
	AdvertiseAddress string `toml:"advertise_address"`
	// TLSCertificate and TLSKey are PEM files. Loading resolves relative paths against the replica directory.
	TLSCertificate string `toml:"tls_certificate"`
	TLSKey         string `toml:"tls_key"`
	// ClientCA, if set, is a PEM file of authorities. Every caller then needs a client certificate from one of them.
	ClientCA string `toml:"client_ca"`
	// ClientCertificate and ClientKey are the PEM files with which the commands call a gateway that has ClientCA.
	ClientCertificate string `toml:"client_certificate"`
	ClientKey         string `toml:"client_key"`
	// AccessLogFiles is the number of rotated access log files to keep.
	AccessLogFiles int `toml:"access_log_files"`
	// AuditLogMiB, unless it is 0, is the total size beyond which the oldest files of the audit log are deleted. It is 0
	// because nothing can rebuild them. Set it only if another program copies the files in time. See journal/audit-log.md.
	AuditLogMiB int `toml:"audit_log_mib"`
	// AuditLogSync makes each change wait until its audit entry is on the disk, so that a power loss loses no entry.
	AuditLogSync bool `toml:"audit_log_sync"`
	// CheckpointDirectory, if set, holds the gateway's checkpoints in place of the archive. Loading resolves a relative
	// path against the replica directory.
	CheckpointDirectory string `toml:"checkpoint_directory"`
	// CheckpointInterval is the time between two checkpoints.
	CheckpointInterval Duration `toml:"checkpoint_interval"`
	// DeferIncomingIndex builds the index of incoming payments only at the first return by ID or UETR. That saves its
	// disk space and the reading of every block. It is off because that return then waits for hours at a busy member.
	// Turn it on if the member names originals only by position. See journal/gateway-checkpoints.md.
	DeferIncomingIndex bool `toml:"defer_incoming_index"`
	// TrustFormat1Outbox imports an outbox of format 1, so that the gateway needs no history of its own key from
	// protocol version 1. It is off because nothing proves that outbox complete or genuine. Turn it on only if that
	// history is offline and the files have never left the gateway. See journal/gateway-files.md.
	TrustFormat1Outbox bool `toml:"trust_format_1_outbox"`
	// UncleanLiquidityIDs, unless it is nil, lists every unclean ID under which another agent saved a funding or defunding.
	// A transfer with any other ID then needs no history. It is unset because nothing proves the list complete. Set it
	// if the gateway cannot read those transfers. See journal/bugs/w1104-unclean-funding-id-across-agents.md.
	UncleanLiquidityIDs *[]string `toml:"unclean_liquidity_ids"`
	// EarlyLiquidityIDs, unless it is nil, lists the IDs and UETRs of other agents' fundings and defundings of protocol versions 2
	// and 3. The gateway then reads none of those blocks. It is unset because nothing proves the list complete. Set it if they are
	// offline, or if no other member was the agent. See journal/bugs/w4-liquidity-across-agents.md.
	EarlyLiquidityIDs *[]string `toml:"early_liquidity_ids"`
	// Version2ReturnIDs is EarlyLiquidityIDs for the member's own returns of those versions.
	// See journal/bugs/h110-returns-need-old-history.md.
	Version2ReturnIDs *[]string `toml:"version_2_return_ids"`

	// keyStore reads TLSKey and ClientKey.
	keyStore KeyStore
}

// ReadClientKey returns the content of gateway.client_key, which is a secret file.
func (s GatewaySettings) ReadClientKey() ([]byte, error) { return s.keyStore.ReadSecret(s.ClientKey) }

func loadSettings(path string, published Addresses, replicaCount int, parameters protocol.Parameters) (Settings, error) {
	settings := Settings{Listen: ListenAddresses{
		Peer:    getListenAddress(published.PeerAddress),
		Client:  getListenAddress(published.ClientAddress),
		Admin:   published.AdminAddress,
		Gateway: published.GatewayAddress,
	}, Gateway: GatewaySettings{
		AccessLogFiles: defaultAccessLogFiles, AuditLogSync: true, CheckpointInterval: Duration{defaultCheckpointInterval},
	}, Tuning: tuning.NewDefaultTuning(replicaCount)}
	content, err := readSmallFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return settings, nil
	}
	if err != nil {
		return Settings{}, err
	}
	defaults := settings.Listen
	file := settingsFile{Settings: &settings, Tuning: newTuningTable(&settings.Tuning)}
	if err := decodeTOML(path, content, &file); err != nil {
		return Settings{}, err
	}
	settings.Warning = file.Tuning.ignoreRemovedKeys(&settings.Tuning, parameters)
	if err := cmp.Or(settings.validate(defaults, parameters), file.Keys.validate(), settings.History.complete(filepath.Dir(path))); err != nil {
		return Settings{}, newInvalidFileError("%s: %w", path, err)
	}
	settings.Gateway.keyStore = KeyStore{filepath.Dir(path)}
	for _, file := range []*string{
		&settings.Gateway.TLSCertificate, &settings.Gateway.TLSKey, &settings.Gateway.CheckpointDirectory,
		&settings.Gateway.ClientCA, &settings.Gateway.ClientCertificate, &settings.Gateway.ClientKey,
	} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return settings, nil
}

func (s *Settings) validate(defaults ListenAddresses, parameters protocol.Parameters) error {
	for _, address := range []struct{ field, value, defaultValue string }{
		{"listen.peer", s.Listen.Peer, defaults.Peer}, {"listen.client", s.Listen.Client, defaults.Client},
		{"listen.admin", s.Listen.Admin, defaults.Admin}, {"listen.gateway", s.Listen.Gateway, defaults.Gateway},
		{"gateway.advertise_address", s.Gateway.AdvertiseAddress, ""},
	} {
		if address.value == address.defaultValue {
			continue
		}
		if err := ValidateAddress(address.field, address.value); err != nil {
			return err
		}
	}
	if (s.Gateway.TLSCertificate == "") != (s.Gateway.TLSKey == "") {
		return errors.New("gateway.tls_certificate and gateway.tls_key must be set together")
	}
	if s.Gateway.ClientCA != "" && s.Gateway.TLSCertificate == "" {
		return errors.New("gateway.client_ca needs gateway.tls_certificate and gateway.tls_key")
	}
	if (s.Gateway.ClientCertificate == "") != (s.Gateway.ClientKey == "") {
		return errors.New("gateway.client_certificate and gateway.client_key must be set together")
	}
	if s.Gateway.AccessLogFiles < 1 {
		return fmt.Errorf("gateway.access_log_files is %d, expected at least 1", s.Gateway.AccessLogFiles)
	}
	if size := s.Gateway.AuditLogMiB; size < 0 || size > maxAuditLogMiB {
		return fmt.Errorf("gateway.audit_log_mib is %d, expected 0 to %d", size, maxAuditLogMiB)
	}
	if interval := s.Gateway.CheckpointInterval.Duration; interval < minCheckpointInterval {
		return fmt.Errorf("gateway.checkpoint_interval is %v, expected at least %v", interval, minCheckpointInterval)
	}
	return validateTuning(&s.Tuning, parameters)
}
