package config

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/durablefile"
)

const (
	// EpochsFileName holds the epoch proofs that extend the cluster file beside it. Commands write it there,
	// so that backups have it. A running replica or gateway keeps a newer copy in the data directory.
	EpochsFileName   = "epochs.bin"
	epochsFileHeader = "viewsync epochs 1\n"
	// abandonedFileAge is the age from which a temporary file no longer belongs to a running save.
	abandonedFileAge = time.Hour
)

type proofList []*protocol.EpochProof

func (l *proofList) Code(c *protocol.Codec) {
	protocol.PointerList(c, (*[]*protocol.EpochProof)(l), math.MaxInt32)
}

// readEpochs returns known, extended by the proofs in directory if it has any.
func readEpochs(directory string, known *protocol.Epochs) (*protocol.Epochs, error) {
	path := filepath.Join(directory, EpochsFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return known, nil
	}
	if err != nil {
		return nil, err
	}
	var proofs proofList
	if encoded, hasHeader := bytes.CutPrefix(content, []byte(epochsFileHeader)); !hasHeader {
		err = fmt.Errorf("expected the header %q", epochsFileHeader)
	} else if err = protocol.Decode(encoded, &proofs); err == nil {
		known, err = known.VerifyAndAppend(proofs...)
	}
	if err != nil {
		return nil, newInvalidFileError("%s: %w; restore it from a backup or from a member that you trust", path, err)
	}
	return known, nil
}

func (c *Cluster) loadEpochs(directory string) error {
	epochs, err := readEpochs(directory, c.GetEpochs())
	if err != nil {
		return err
	}
	// Any part of the data directory may be lost, and other users cannot read it.
	if newer, err := readEpochs(filepath.Join(directory, DataDirectoryName), epochs); err == nil {
		epochs = newer
	}
	c.proofs = epochs.ListProofs(0)
	return nil
}

// GetEpochs returns the epochs that are known without asking a replica.
func (c *Cluster) GetEpochs() *protocol.Epochs {
	return protocol.NewEpochs(c.ToProtocol()).Append(c.proofs...)
}

// WithEpochs returns a copy that knows epochs, which are verified.
func (c *Cluster) WithEpochs(epochs *protocol.Epochs) *Cluster {
	extended := *c
	extended.proofs = epochs.ListProofs(0)
	return &extended
}

// GetMember returns the name, addresses and keys of a member of committee. Only the first members have admin
// and gateway addresses. A suspended or retired member has no client or gateway key.
func (c *Cluster) GetMember(committee *protocol.Committee, id protocol.MemberID) Replica {
	member, entry := Replica{ID: int(id)}, committee.Members[id]
	if member.ID < len(c.Replicas) {
		member = c.Replicas[id]
	}
	member.Name, member.ReplicaKey = cmp.Or(entry.Name, member.Name), Hex32(entry.ReplicaKey)
	member.PeerAddress, member.ClientAddress = cmp.Or(entry.PeerAddress, member.PeerAddress), cmp.Or(entry.ClientAddress, member.ClientAddress)
	member.ClientKey, member.GatewayKey = Hex32{}, Hex32{}
	if keys := committee.ListClientKeys(id); len(keys) == 2 {
		member.ClientKey, member.GatewayKey = Hex32(committee.ClientKeys[keys[0]].PublicKey), Hex32(committee.ClientKeys[keys[1]].PublicKey)
	}
	return member
}

// ListMembers returns every member of the latest known epoch, past and present.
func (c *Cluster) ListMembers() (members []Replica) {
	committee := c.GetEpochs().Latest()
	for id := range committee.Members {
		members = append(members, c.GetMember(committee, protocol.MemberID(id)))
	}
	return members
}

// SaveEpochs writes the proofs of epochs to directory, if there are any.
func SaveEpochs(directory string, epochs *protocol.Epochs) error {
	proofs := proofList(epochs.ListProofs(0))
	if len(proofs) == 0 {
		return nil
	}
	path, err := durablefile.ResolveLink(filepath.Join(directory, EpochsFileName))
	if err != nil {
		return err
	}
	directory = filepath.Dir(path)
	// Several processes may save at once, so each has its own temporary file.
	temporaryPath := filepath.Join(directory, EpochsFileName+"."+rand.Text())
	removeAbandonedEpochFiles(directory)
	if err := writeNewFile(temporaryPath, protocol.Append([]byte(epochsFileHeader), &proofs), publicFileMode); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return durablefile.Sync(directory)
}

var temporaryEpochsPattern = regexp.MustCompile(`^` + regexp.QuoteMeta(EpochsFileName) + `\.[A-Z2-7]{26,}(\.partial)?$`)

// removeAbandonedEpochFiles deletes the temporary files of processes that were killed in SaveEpochs. After an error, the next call tries again.
func removeAbandonedEpochFiles(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if !temporaryEpochsPattern.MatchString(entry.Name()) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedFileAge {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}

func replaceFile(path string, content []byte, mode fs.FileMode) error {
	return durablefile.Replace(path, mode, func(file io.Writer) error {
		_, err := file.Write(content)
		return err
	})
}
