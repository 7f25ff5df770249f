package config

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"mirova.example/viewsync/internal/protocol"
)

// Names of the files in a replica directory. A running replica writes only under DataDirectoryName.
const (
	ClusterFileName      = "cluster.toml"
	DescriptorFileName   = "descriptor.toml"
	SettingsFileName     = "settings.toml"
	GenesisFileName      = "genesis.bin"
	ReplicaKeyFileName   = "replica.key"
	ClientKeyFileName    = "client.key"
	GatewayKeyFileName   = "gateway.key"
	GatewayTokenFileName = "gateway.token"
	DataDirectoryName    = "data"
)

const minTokenLength = 16

// ErrUnknownKeys means that no known epoch lists the keys of a directory. A later epoch may.
var ErrUnknownKeys = errors.New("mismatched cluster file")

// Directory is one member's replica directory. Loading it reads no secret, so each command needs
// access only to the keys that it uses.
type Directory struct {
	Path    string
	Cluster *Cluster
	// Self is the member in the latest epoch that Cluster knows.
	Self     Replica
	Settings Settings
	// TokenPath, unless it is empty, is read instead of gateway.token.
	TokenPath string

	descriptor Member
}

// GetReplicaPath returns the directory of one replica in a cluster directory that Initialize wrote.
func GetReplicaPath(clusterDirectory string, id int) string {
	return filepath.Join(clusterDirectory, "replica-"+strconv.Itoa(id))
}

// IsReplicaDirectory distinguishes one member's directory from a cluster directory.
func IsReplicaDirectory(path string) bool {
	_, err := os.Stat(filepath.Join(path, DescriptorFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// LoadDirectory reads the cluster file, the descriptor and the optional settings of a replica directory.
func LoadDirectory(path string) (*Directory, error) {
	cluster, err := LoadDirectoryCluster(path)
	if err != nil {
		return nil, err
	}
	return LoadDirectoryForCluster(path, cluster)
}

// LoadDirectoryCluster is the first step of LoadDirectory.
func LoadDirectoryCluster(path string) (*Cluster, error) {
	if !IsReplicaDirectory(path) {
		return nil, fmt.Errorf("%s is not a replica directory: it has no %s", path, DescriptorFileName)
	}
	cluster, err := LoadClusterIn(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf(`%w; a new member runs "viewsync setup join" first, and any other restores the file`, err)
	}
	return cluster, err
}

// LoadDirectoryForCluster is the second step of LoadDirectory. The descriptor keeps the keys with which the
// directory began, and so names its member in every later epoch.
func LoadDirectoryForCluster(path string, cluster *Cluster) (*Directory, error) {
	descriptorPath := filepath.Join(path, DescriptorFileName)
	member, err := LoadDescriptor(descriptorPath)
	if err != nil {
		return nil, err
	}
	if member.IsParticipant() {
		return loadParticipantDirectory(path, cluster, member)
	}
	committee := cluster.GetEpochs().Latest()
	index := slices.IndexFunc(committee.ClientKeys, func(key protocol.ClientKey) bool { return Hex32(key.PublicKey) == member.ClientKey })
	if index < 0 || !cluster.hadKeys(committee.ClientKeys[index].Member, member.ReplicaKey, member.GatewayKey) {
		return nil, fmt.Errorf("%w: cluster %s has no replica with the keys in %s", ErrUnknownKeys, cluster.Fingerprint, descriptorPath)
	}
	self := cluster.GetMember(committee, committee.ClientKeys[index].Member)
	if index >= 2*len(cluster.Replicas) {
		self.AdminAddress, self.GatewayAddress = member.AdminAddress, member.GatewayAddress
	}
	settings, err := loadSettings(filepath.Join(path, SettingsFileName), self.Addresses, committee.VoterCount(), cluster.GetParameters())
	if err != nil {
		return nil, err
	}
	return &Directory{Path: path, Cluster: cluster, Self: self, Settings: settings, descriptor: member}, nil
}

// LoadListenAddresses returns the addresses to bind for a directory whose keys no known epoch lists.
func LoadListenAddresses(path string) (ListenAddresses, error) {
	cluster, err := LoadDirectoryCluster(path)
	if err != nil {
		return ListenAddresses{}, err
	}
	member, err := LoadDescriptor(filepath.Join(path, DescriptorFileName))
	if err != nil {
		return ListenAddresses{}, err
	}
	settings, err := loadSettings(filepath.Join(path, SettingsFileName), member.Addresses, len(cluster.Replicas), cluster.GetParameters())
	return settings.Listen, err
}

// hadKeys reports whether some known epoch gives member all of keys.
func (c *Cluster) hadKeys(member protocol.MemberID, keys ...Hex32) bool {
	epochs := c.GetEpochs()
	for epoch := range epochs.Latest().Epoch + 1 {
		if committee := epochs.GetCommittee(epoch); committee.IsActive(member) {
			listed := c.GetMember(committee, member).ListKeys()
			if !slices.ContainsFunc(keys, func(key Hex32) bool { return !slices.Contains(listed[:], key) }) {
				return true
			}
		}
	}
	return false
}

// GetDataPath returns the directory of all state that the replica and its gateway write. It may be absent.
func (d *Directory) GetDataPath() string {
	return filepath.Join(d.Path, DataDirectoryName)
}

// GetStorePath returns the directory of the replica's log and snapshots.
func (d *Directory) GetStorePath() string {
	return filepath.Join(d.GetDataPath(), "store")
}

// GetApplicationMarkerPath returns the file whose existence says that package replica has run the directory.
func (d *Directory) GetApplicationMarkerPath() string {
	return filepath.Join(d.GetDataPath(), "custom-application")
}

// GetAccessLogPath returns the current file of the gateway's access log.
func (d *Directory) GetAccessLogPath() string {
	return filepath.Join(d.Path, DataDirectoryName, "access", "access.log")
}

// GetAuditLogPath returns the directory of the gateway's audit log.
func (d *Directory) GetAuditLogPath() string {
	return filepath.Join(d.Path, DataDirectoryName, "audit")
}

// GetGatewayPath returns the directory of the gateway's outbox.
func (d *Directory) GetGatewayPath() string {
	return filepath.Join(d.GetDataPath(), "gateway")
}

// ReadReplicaKey returns the private key of Self.ReplicaKey.
func (d *Directory) ReadReplicaKey() (ed25519.PrivateKey, error) {
	return d.readKey(ReplicaKeyFileName, d.Self.ReplicaKey)
}

// ReadClientKey returns the private key of Self.ClientKey.
func (d *Directory) ReadClientKey() (ed25519.PrivateKey, error) {
	return d.readKey(ClientKeyFileName, d.Self.ClientKey)
}

// ReadGatewayKey returns the private key of Self.GatewayKey.
func (d *Directory) ReadGatewayKey() (ed25519.PrivateKey, error) {
	return d.readKey(GatewayKeyFileName, d.Self.GatewayKey)
}

// ErrMemberRemoved means that no key of the directory will count again.
var ErrMemberRemoved = errors.New("the member has left the cluster")

func (d *Directory) readKey(fileName string, expected Hex32) (ed25519.PrivateKey, error) {
	path := filepath.Join(d.Path, fileName)
	if d.IsParticipant() {
		return ReadPrivateKey(path) // See ListKeyCandidates.
	}
	next, nextErr := ReadPrivateKey(path + NextKeySuffix)
	if nextErr == nil && GetPublicKey(next) == expected {
		return next, nil
	}
	key, err := ReadPrivateKey(path)
	if err != nil {
		return nil, err
	}
	switch actual := GetPublicKey(key); {
	case actual == expected:
		return key, nil
	case !d.Cluster.GetEpochs().Latest().IsActive(protocol.MemberID(d.Self.ID)):
		return nil, fmt.Errorf("%s holds a retired key of member %d: %w", path, d.Self.ID, ErrMemberRemoved)
	case nextErr != nil && !errors.Is(nextErr, fs.ErrNotExist):
		return nil, nextErr
	case d.Cluster.hadKeys(protocol.MemberID(d.Self.ID), actual):
		return nil, fmt.Errorf("%s holds a retired key: member %d has new keys or is suspended", path, d.Self.ID)
	default:
		return nil, fmt.Errorf("%w: %s has public key %s, but the cluster file lists %s for replica %d", ErrUnknownKeys, path, actual, expected, d.Self.ID)
	}
}

// ReadGatewayToken returns the bearer token of the gateway's HTTP API.
func (d *Directory) ReadGatewayToken() (string, error) {
	path := cmp.Or(d.TokenPath, filepath.Join(d.Path, GatewayTokenFileName))
	content, err := readSecretFile(path)
	if err != nil {
		return "", err
	}
	return ParseGatewayToken(path, content)
}

// ParseGatewayToken returns the secret in content, which was read from path.
func ParseGatewayToken(path string, content []byte) (string, error) {
	token := strings.TrimSpace(string(content))
	if len(token) < minTokenLength {
		return "", newInvalidFileError("%s holds %d characters, expected at least %d", path, len(token), minTokenLength)
	}
	if !utf8.ValidString(token) || strings.ContainsFunc(token, unicode.IsControl) {
		return "", newInvalidFileError("%s is not one line of UTF-8 text", path)
	}
	return token, nil
}

// OpenGenesisFile opens genesis.bin after checking its hash. Cluster.Genesis.HasFile must be true.
func (d *Directory) OpenGenesisFile() (*os.File, error) {
	path := filepath.Join(d.Path, GenesisFileName)
	hash, err := hashFile(path)
	if err != nil {
		return nil, err
	}
	if err := d.Cluster.Genesis.checkHash(path, hash); err != nil {
		return nil, err
	}
	return os.Open(path)
}

func (g Genesis) checkHash(source string, actual Hex32) error {
	if actual != *g.FileSHA256 {
		return newInvalidFileError("%s gives genesis hash %s, but the cluster file expects %s", source, actual, g.FileSHA256)
	}
	return nil
}
