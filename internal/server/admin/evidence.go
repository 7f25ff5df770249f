package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"mirova.example/viewsync/internal/protocol"
)

// maxEvidenceSize holds a proof against every replica, and the proofs of a thousand epochs of 31 members.
const maxEvidenceSize = 16 << 20

// Evidence is the body of GET /v1/evidence. Anyone with the cluster file can check it.
type Evidence struct {
	WireVersion int    `json:"wire_version"`
	Fingerprint string `json:"fingerprint"`
	// Proofs holds encoded protocol.Equivocation values.
	Proofs [][]byte `json:"proofs"`
	// EpochProofs holds the encoded protocol.EpochProof values that lead from genesis to the epochs of Proofs.
	EpochProofs [][]byte `json:"epoch_proofs,omitempty"`
}

// NewEvidence encodes equivocations.
func NewEvidence(epochs *protocol.Epochs, equivocations []protocol.Equivocation) Evidence {
	evidence := Evidence{WireVersion: evidenceVersion, Fingerprint: epochs.Latest().ClusterID.String(), Proofs: [][]byte{}}
	for _, equivocation := range equivocations {
		evidence.Proofs = append(evidence.Proofs, protocol.Encode(&equivocation))
		for len(evidence.EpochProofs) < int(equivocation.Epoch) {
			evidence.EpochProofs = append(evidence.EpochProofs, protocol.Encode(epochs.ListProofs(0)[len(evidence.EpochProofs)]))
		}
	}
	return evidence
}

// VerifyEvidence reads an Evidence and returns its equivocations, if there is one and all are proven.
// The proofs in the evidence count only beyond epochs.
func VerifyEvidence(epochs *protocol.Epochs, input io.Reader) ([]protocol.Equivocation, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxEvidenceSize+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxEvidenceSize {
		return nil, fmt.Errorf("input has more than %d bytes", maxEvidenceSize)
	}
	var evidence Evidence
	switch err := json.Unmarshal(content, &evidence); {
	case err != nil:
		return nil, err
	case evidence.WireVersion != evidenceVersion:
		return nil, fmt.Errorf("wire_version is %d, expected %d", evidence.WireVersion, evidenceVersion)
	case evidence.Fingerprint != epochs.Latest().ClusterID.String():
		return nil, fmt.Errorf("fingerprint is %.64q, expected %s", evidence.Fingerprint, epochs.Latest().ClusterID)
	case len(evidence.Proofs) == 0:
		return nil, errors.New("proofs is empty")
	}
	for index, encoded := range evidence.EpochProofs {
		proof := &protocol.EpochProof{}
		if err = protocol.Decode(encoded, proof); err == nil {
			epochs, err = epochs.VerifyAndAppend(proof)
		}
		if err != nil {
			return nil, fmt.Errorf("epoch proof at index %d: %w", index, err)
		}
	}
	equivocations := make([]protocol.Equivocation, len(evidence.Proofs))
	for index, proof := range evidence.Proofs {
		err := protocol.Decode(proof, &equivocations[index])
		if err == nil {
			err = verifyEquivocation(epochs, &equivocations[index])
		}
		if err != nil {
			return nil, fmt.Errorf("proof at index %d: %w", index, err)
		}
	}
	return equivocations, nil
}

func verifyEquivocation(epochs *protocol.Epochs, equivocation *protocol.Equivocation) error {
	committee := epochs.GetCommittee(equivocation.Epoch)
	if committee == nil {
		return fmt.Errorf("epoch is %d, but epoch_proofs ends at epoch %d", equivocation.Epoch, epochs.Latest().Epoch)
	}
	return committee.VerifyEquivocation(equivocation)
}

// evidenceVersion is the wire version that defined the encoding of a proof.
const evidenceVersion = 1
