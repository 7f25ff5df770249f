package storage

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// The file epochs/N.proof holds the proofs that end epoch N and any later ones that were learned with it,
// then a checksum.
const epochDirectory = "epochs"

func getEpochProofName(epoch protocol.Epoch) string {
	return fmt.Sprintf("%s/%d.proof", epochDirectory, epoch)
}

// SaveEpochProofs makes proofs durable before any later write. It is a writer method.
func (s *Store) SaveEpochProofs(proofs []*protocol.EpochProof) {
	if s.err != nil {
		return
	}
	if err := s.writeEpochProofs(proofs); err != nil {
		s.err = fmt.Errorf("write an epoch proof: %w", err)
	}
}

func (s *Store) writeEpochProofs(proofs []*protocol.EpochProof) error {
	for group := range slices.Chunk(proofs, protocol.MaxFetchItems) {
		data := AppendChecksum(0, protocol.Encode(&protocol.EpochProofs{Proofs: group}))
		if err := replaceFile(s.fileSystem, getEpochProofName(group[0].Last.Epoch), data, 0); err != nil {
			return err
		}
	}
	return nil
}

// ReadEpochs returns genesis extended by the stored proofs, up to the first that is missing or damaged.
func (s *Store) ReadEpochs(genesis *protocol.Committee) (*protocol.Epochs, error) {
	var proofs []*protocol.EpochProof
	for {
		data, err := readFile(s.fileSystem, getEpochProofName(protocol.Epoch(len(proofs))))
		if err != nil {
			return nil, err
		}
		var stored protocol.EpochProofs
		content, isValid := CutChecksum(0, data)
		if isValid = isValid && protocol.Decode(content, &stored) == nil && len(stored.Proofs) > 0; !isValid {
			return protocol.NewEpochs(genesis).Append(proofs...), nil
		}
		proofs = append(proofs, stored.Proofs...)
	}
}
