package query

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

const (
	// ReceiptVersion is the format of new receipts whose epoch proofs fit. docs/reference/receipt-format.md specifies it.
	ReceiptVersion = 2
	// deltaReceiptVersion differs only in that each epoch proof is a proofDelta.
	deltaReceiptVersion = 3
	maxReceiptSize      = 32 << 20
	// maxWholeProofsSize is the size of the hexadecimal proofs up to which a receipt has ReceiptVersion, which the
	// verifiers of earlier releases accept. It leaves room for the rest of a day report.
	maxWholeProofsSize = maxReceiptSize - 4<<20
)

// Attestation is an entry with the signatures of f+1 voters of one epoch. At least one signer is correct, and a
// correct replica signs only what it has executed or verified.
type Attestation struct {
	Entry Entry
	// Proofs lead from genesis to the epoch of the signers.
	Proofs     []*protocol.EpochProof
	Signatures []protocol.ReplicaSignature
}

func verifyStrictly(committee *protocol.Committee, statement signing.Digest, signature protocol.ReplicaSignature) error {
	if !signing.VerifyStrictly(signing.Check{Key: committee.Members[signature.Signer].ReplicaKey, Digest: statement, Signature: signature.Signature}) {
		return fmt.Errorf("signer %d: %w", signature.Signer, protocol.ErrInvalidSignature)
	}
	return nil
}

// Receipt is the JSON form of an Attestation. Bytes are in hexadecimal.
type Receipt struct {
	Version int `json:"version"`
	// Cluster is the fingerprint in cluster.toml.
	Cluster     string             `json:"cluster"`
	Epoch       protocol.Epoch     `json:"epoch"`
	Entry       string             `json:"entry"`
	Signatures  []ReceiptSignature `json:"signatures"`
	EpochProofs []string           `json:"epoch_proofs"`
}

// ReceiptSignature is one replica's signature.
type ReceiptSignature struct {
	Replica   protocol.MemberID `json:"replica"`
	Signature string            `json:"signature"`
}

// NewReceipt returns the receipt of attestation in the cluster with clusterID.
func NewReceipt(clusterID protocol.Hash, attestation *Attestation) *Receipt {
	receipt := &Receipt{
		Cluster: clusterID.String(), Epoch: protocol.Epoch(len(attestation.Proofs)),
		Entry: hex.EncodeToString(protocol.Encode(&attestation.Entry)),
	}
	for _, signature := range attestation.Signatures {
		receipt.Signatures = append(receipt.Signatures, ReceiptSignature{signature.Signer, hex.EncodeToString(signature.Signature[:])})
	}
	receipt.Version, receipt.EpochProofs = encodeProofs(attestation.Proofs)
	return receipt
}

func encodeProofs(proofs []*protocol.EpochProof) (version int, texts []string) {
	texts, totalSize := make([]string, len(proofs)), 0
	for index := 0; index < len(proofs) && totalSize <= maxWholeProofsSize; index++ {
		texts[index] = hex.EncodeToString(protocol.Encode(proofs[index]))
		totalSize += len(texts[index])
	}
	if totalSize <= maxWholeProofsSize {
		return ReceiptVersion, texts
	}
	var previous []byte
	for index, proof := range proofs {
		encoded := protocol.Encode(proof)
		texts[index], previous = hex.EncodeToString(protocol.Encode(new(newProofDelta(previous, encoded)))), encoded
	}
	return deltaReceiptVersion, texts
}

func decodeHex(text string, value protocol.Codable) error {
	data, err := hex.DecodeString(text)
	if err != nil {
		return err
	}
	return protocol.Decode(data, value)
}

// Verify returns the attested entry, and known extended by the receipt's epoch proofs. If the latest of these
// epochs is after r.Epoch, the receipt is valid for its epoch only: keys that have been retired since could
// have signed it.
func (r *Receipt) Verify(known *protocol.Epochs) (*Entry, *protocol.Epochs, error) {
	if r.Version != ReceiptVersion && r.Version != deltaReceiptVersion {
		return nil, nil, fmt.Errorf("version is %d, expected %d or %d", r.Version, ReceiptVersion, deltaReceiptVersion)
	}
	// No signature covers the version, and only the proofs depend on it.
	if r.Version == deltaReceiptVersion && len(r.EpochProofs) == 0 {
		return nil, nil, fmt.Errorf("version is %d, expected %d without epoch_proofs", r.Version, ReceiptVersion)
	}
	entry := &Entry{}
	if err := decodeHex(r.Entry, entry); err != nil {
		return nil, nil, fmt.Errorf("entry: %w", err)
	}
	epochs, err := r.VerifyEntry(known, entry)
	if err != nil {
		return nil, nil, err
	}
	return entry, epochs, nil
}

// VerifyEntry is Verify for an entry that the caller supplies, as format 1 requires.
func (r *Receipt) VerifyEntry(known *protocol.Epochs, entry *Entry) (*protocol.Epochs, error) {
	epochs, err := r.verifyProofs(known)
	if err != nil {
		return nil, err
	}
	signatures := make([]protocol.ReplicaSignature, len(r.Signatures))
	for index, signature := range r.Signatures {
		decoded, err := hex.DecodeString(signature.Signature)
		if err != nil || len(decoded) != len(protocol.Signature{}) {
			return nil, fmt.Errorf("signature at index %d is not %d bytes in hexadecimal", index, len(protocol.Signature{}))
		}
		signatures[index] = protocol.ReplicaSignature{Signer: signature.Replica, Signature: protocol.Signature(decoded)}
	}
	committee := epochs.GetCommittee(r.Epoch)
	statement := entry.GetStatement(committee)
	err = committee.VerifySignatures(statement, signatures, committee.WeakQuorum())
	for index := 0; index < len(signatures) && err == nil && r.Version >= ReceiptVersion; index++ {
		err = verifyStrictly(committee, statement, signatures[index])
	}
	if err != nil {
		return nil, fmt.Errorf("the signatures do not attest this content: %w", err)
	}
	return epochs, nil
}

// ErrRetiredSigners means that a document is valid for its epoch only, and that retired keys could have forged it.
var ErrRetiredSigners = errors.New("keys that signed the document have been retired; ask for a new one")

// CheckSigners returns ErrRetiredSigners unless enough signers of a verified receipt still have their keys in the latest
// of epochs, which Verify has returned.
func (r *Receipt) CheckSigners(epochs *protocol.Epochs) error {
	issuing, latest, currentCount := epochs.GetCommittee(r.Epoch), epochs.Latest(), 0
	for _, signature := range r.Signatures {
		if signer := signature.Replica; slices.Contains(latest.ListVoters(), signer) && latest.Members[signer].ReplicaKey == issuing.Members[signer].ReplicaKey {
			currentCount++
		}
	}
	if currentCount < issuing.WeakQuorum() {
		return fmt.Errorf("epoch %d has the keys of %d signers, expected %d: %w", latest.Epoch, currentCount, issuing.WeakQuorum(), ErrRetiredSigners)
	}
	return nil
}

func (r *Receipt) verifyProofs(known *protocol.Epochs) (*protocol.Epochs, error) {
	if expected := known.Latest().ClusterID.String(); r.Cluster != expected {
		return nil, fmt.Errorf("cluster is %.64q, expected %s", r.Cluster, expected)
	}
	if len(r.EpochProofs) != int(r.Epoch) {
		return nil, fmt.Errorf("epoch_proofs has %d elements, expected one for each epoch before epoch %d", len(r.EpochProofs), r.Epoch)
	}
	// Deltas can stand for far more than maxReceiptSize, so proofs are verified in groups of bounded size.
	var group []*protocol.EpochProof
	var previous []byte
	groupSize := 0
	for index, text := range r.EpochProofs {
		proof, encoded, err := decodeProof(r.Version, text, previous)
		if err != nil {
			return nil, fmt.Errorf("epoch proof at index %d: %w", index, err)
		}
		if actual := proof.Last.Epoch; int(actual) != index {
			return nil, fmt.Errorf("epoch proof at index %d ends epoch %d", index, actual)
		}
		group, groupSize, previous = append(group, proof), groupSize+len(encoded), encoded
		if groupSize >= maxProofSize {
			if known, err = known.VerifyAndAppend(group...); err != nil {
				return nil, err
			}
			group, groupSize = nil, 0
		}
	}
	return known.VerifyAndAppend(group...)
}

// decodeProof returns the proof and its encoding for text, the element of EpochProofs that follows the encoded proof previous.
func decodeProof(version int, text string, previous []byte) (*protocol.EpochProof, []byte, error) {
	encoded, err := decodeProofText(version, text, previous)
	if err != nil {
		return nil, nil, err
	}
	proof := &protocol.EpochProof{}
	return proof, encoded, protocol.Decode(encoded, proof)
}

func decodeProofText(version int, text string, previous []byte) ([]byte, error) {
	if version != deltaReceiptVersion {
		return hex.DecodeString(text)
	}
	var delta proofDelta
	if err := decodeHex(text, &delta); err != nil {
		return nil, err
	}
	return delta.restoreProof(previous)
}

// HaveEqualJSON reports whether the readable part of a document is exactly what its signed bytes give.
func HaveEqualJSON(readable, signed any) bool {
	actual, actualError := json.Marshal(readable)
	expected, expectedError := json.Marshal(signed)
	return actualError == nil && expectedError == nil && bytes.Equal(actual, expected)
}
