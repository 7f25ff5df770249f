package config

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/support/durablefile"
)

const (
	// ParticipantFileName holds the member number of a participant's directory, which no epoch lists.
	ParticipantFileName    = "participant.toml"
	participantFileVersion = 1
)

type participantFile struct {
	FormatVersion int   `toml:"format_version"`
	Fingerprint   Hex32 `toml:"fingerprint"`
	Member        int   `toml:"member"`
}

// NewParticipantAddresses returns the addresses of a member without a replica, whose gateway has port on loopback.
func NewParticipantAddresses(port int) Addresses {
	return Addresses{GatewayAddress: net.JoinHostPort(LoopbackHost, strconv.Itoa(port))}
}

// IsParticipant reports whether the addresses are those of a member without a replica.
func (a Addresses) IsParticipant() bool {
	return a.PeerAddress == "" && a.ClientAddress == "" && a.AdminAddress == ""
}

// RequireReplica fails for the addresses of a participant.
func (a Addresses) RequireReplica() error {
	if a.IsParticipant() {
		return errors.New("peer_address is missing, so the member is a participant, which has no replica")
	}
	return nil
}

// ToApplicant returns the name and the keys of a participant. Its ReplicaKey signs its key rotations.
func (m Member) ToApplicant() protocol.Applicant {
	clients := [...]signing.PublicKey{signing.PublicKey(m.ClientKey), signing.PublicKey(m.GatewayKey)}
	return protocol.Applicant{Name: m.Name, Keys: protocol.ParticipantKeys{Authority: signing.PublicKey(m.ReplicaKey), Clients: clients}}
}

// NewParticipantMember is the inverse of Member.ToApplicant for the latest keys of participant.
func NewParticipantMember(participant *protocol.Participant) Member {
	keys := participant.GetLatestKeys()
	return Member{Name: participant.Name, ReplicaKey: Hex32(keys.Authority), ClientKey: Hex32(keys.Clients[0]), GatewayKey: Hex32(keys.Clients[1])}
}

// CountGenesisMembers returns the number of replicas and participants in the cluster file.
func (c *Cluster) CountGenesisMembers() int { return len(c.Replicas) + len(c.Participants) }

// GetGenesisMember returns a member below CountGenesisMembers.
func (c *Cluster) GetGenesisMember(id int) Replica {
	if id < len(c.Replicas) {
		return c.Replicas[id]
	}
	return c.Participants[id-len(c.Replicas)]
}

// GetGenesisMemberPath returns the directory of a member in one that Initialize wrote. A later member counts as a replica.
func (c *Cluster) GetGenesisMemberPath(clusterDirectory string, id int) string {
	if id < len(c.Replicas) || id >= c.CountGenesisMembers() {
		return GetReplicaPath(clusterDirectory, id)
	}
	return filepath.Join(clusterDirectory, "participant-"+strconv.Itoa(id))
}

// validateParticipants also sets c.applicants.
func (c *Cluster) validateParticipants() error {
	if len(c.Participants) == 0 {
		return nil
	}
	if len(c.Participants) > protocol.MaxParticipants || c.FormatVersion < int(protocol.Version5) {
		return fmt.Errorf("the file has %d participants and format_version %d, expected at most %d and at least %d",
			len(c.Participants), c.FormatVersion, protocol.MaxParticipants, protocol.Version5)
	}
	c.applicants = nil
	ownerByKey := map[Hex32]int{}
	for id := range c.CountGenesisMembers() {
		member := c.GetGenesisMember(id)
		for _, key := range member.ListKeys() {
			if owner, exists := ownerByKey[key]; exists {
				return fmt.Errorf("member %d: key %s is already used by member %d", id, key, owner)
			}
			ownerByKey[key] = id
		}
		if id < len(c.Replicas) {
			continue
		}
		if member.ID != id || !member.IsParticipant() {
			return fmt.Errorf("[[participants]] table at index %d has id %d, expected %d and only a gateway_address", id-len(c.Replicas), member.ID, id)
		}
		if err := member.validate(); err != nil {
			return fmt.Errorf("participant %d: %w", id, err)
		}
		c.applicants = append(c.applicants, member.ToApplicant())
	}
	return nil
}

// IsParticipant reports whether the directory's member has no replica.
func (d *Directory) IsParticipant() bool { return d.descriptor.IsParticipant() }

// RequireReplicaDirectory passes on the result of loading a directory, and refuses that of a participant.
func RequireReplicaDirectory(directory *Directory, err error) (*Directory, error) {
	if err == nil && directory.IsParticipant() {
		return nil, newInvalidFileError(`%s belongs to participant %d, which has no replica and runs "viewsync gateway"`, directory.Path, directory.Self.ID)
	}
	return directory, err
}

// loadParticipantDirectory is LoadDirectoryForCluster for the descriptor of a participant. Self keeps the keys of that
// descriptor, since only the cluster knows which are in force.
func loadParticipantDirectory(path string, cluster *Cluster, descriptor Member) (*Directory, error) {
	var file participantFile
	filePath := filepath.Join(path, ParticipantFileName)
	if err := readVersionedFile(filePath, participantFileVersion, &file); err != nil {
		return nil, err
	}
	committee := cluster.ToProtocol()
	if first := int(committee.GetFirstParticipant()); file.Fingerprint != cluster.Fingerprint || file.Member < first || file.Member >= first+protocol.MaxParticipants {
		return nil, newInvalidFileError("%s names member %d of cluster %s, expected a participant of cluster %s", filePath, file.Member, file.Fingerprint, cluster.Fingerprint)
	}
	settings, err := loadSettings(filepath.Join(path, SettingsFileName), descriptor.Addresses, committee.VoterCount(), cluster.GetParameters())
	if err != nil {
		return nil, err
	}
	return &Directory{Path: path, Cluster: cluster, Self: Replica{ID: file.Member, Member: descriptor}, Settings: settings, descriptor: descriptor}, nil
}

// ListKeyCandidates returns the key in the file with fileName, and then that of an unfinished rotation if there is one.
func (d *Directory) ListKeyCandidates(fileName string) ([]ed25519.PrivateKey, error) {
	// In this order, a concurrent InstallKeys cannot hide the next key.
	next, nextErr := ReadPrivateKey(filepath.Join(d.Path, fileName+NextKeySuffix))
	key, err := ReadPrivateKey(filepath.Join(d.Path, fileName))
	if errors.Is(nextErr, fs.ErrNotExist) {
		return []ed25519.PrivateKey{key}, err
	}
	return []ed25519.PrivateKey{key, next}, cmp.Or(err, nextErr)
}

func writeParticipantFile(path string, cluster *Cluster, member int) error {
	content, err := toml.Marshal(participantFile{participantFileVersion, cluster.Fingerprint, member})
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(path, ParticipantFileName), content, publicFileMode)
}

// JoinAsParticipant completes a directory that CreateMember wrote for a participant, which the cluster has admitted
// as member. The cluster file comes last, so a call can be repeated after an interruption.
func JoinAsParticipant(path string, cluster *Cluster, member int) error {
	if err := checkUninitialized(path, ClusterFileName); err != nil {
		return err
	}
	if err := cmp.Or(writeParticipantFile(path, cluster, member), SaveEpochs(path, cluster.GetEpochs())); err != nil {
		return err
	}
	content, err := toml.Marshal(cluster)
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(path, ClusterFileName), content, publicFileMode)
}

// completeGenesisParticipant is JoinAsParticipant for Initialize. It links the cluster file, because each of thousands
// of copies would list all participants.
func completeGenesisParticipant(clusterDirectory string, cluster *Cluster, member int) error {
	path := cluster.GetGenesisMemberPath(clusterDirectory, member)
	if err := writeParticipantFile(path, cluster, member); err != nil {
		return err
	}
	if err := os.Link(filepath.Join(clusterDirectory, ClusterFileName), filepath.Join(path, ClusterFileName)); err != nil {
		return err
	}
	return durablefile.Sync(path)
}
