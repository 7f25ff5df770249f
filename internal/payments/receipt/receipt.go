// Package receipt creates and checks portable proofs of a payment's position and outcome.
//
// A receipt is a payment in readable form with f+1 replica signatures. At least one signer is correct,
// and a correct replica signs only what it has executed.
package receipt

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

const (
	formatVersion = 1
	maxSize       = 1 << 20
)

// Receipt is the JSON document.
type Receipt struct {
	Version int `json:"version"`
	// Cluster is the fingerprint in cluster.toml, which also fixes the currency.
	Cluster    string             `json:"cluster"`
	Payment    api.OrderedPayment `json:"payment"`
	Signatures []Signature        `json:"signatures"`
}

// Signature is one replica's attestation, in hexadecimal.
type Signature struct {
	Replica   protocol.MemberID `json:"replica"`
	Signature string            `json:"signature"`
}

// New returns the receipt of a payment whose entry the signatures attest.
func New(committee *protocol.Committee, ordered *api.OrderedPayment, signatures []protocol.ReplicaSignature) *Receipt {
	receipt := &Receipt{Version: formatVersion, Cluster: committee.ClusterID.String(), Payment: *ordered}
	for _, signature := range signatures {
		receipt.Signatures = append(receipt.Signatures, Signature{signature.Signer, hex.EncodeToString(signature.Signature[:])})
	}
	return receipt
}

// Read decodes a receipt without verifying it. It refuses unknown and repeated names, which could
// show another program something that the signatures do not cover.
func Read(input io.Reader) (*Receipt, error) {
	var receipt Receipt
	if err := json.UnmarshalRead(io.LimitReader(input, maxSize), &receipt, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("not a receipt: %w", err)
	}
	return &receipt, nil
}

// Verify checks that f+1 replicas of cluster signed exactly the receipt's payment.
func (r *Receipt) Verify(committee *protocol.Committee, currency payment.Currency) error {
	if r.Version != formatVersion {
		return fmt.Errorf("version is %d, expected %d", r.Version, formatVersion)
	}
	if r.Cluster != committee.ClusterID.String() {
		return fmt.Errorf("cluster is %.64q, expected %s", r.Cluster, committee.ClusterID)
	}
	entry, err := r.encodeEntry(currency)
	if err != nil {
		return err
	}
	signatures := make([]protocol.ReplicaSignature, len(r.Signatures))
	for index, signature := range r.Signatures {
		decoded, err := hex.DecodeString(signature.Signature)
		if err != nil || len(decoded) != len(protocol.Signature{}) {
			return fmt.Errorf("signature at index %d is not %d bytes in hexadecimal", index, len(protocol.Signature{}))
		}
		signatures[index] = protocol.ReplicaSignature{Signer: signature.Replica, Signature: protocol.Signature(decoded)}
	}
	if err := committee.VerifySignatures(entry.GetStatement(committee), signatures, committee.WeakQuorum()); err != nil {
		return fmt.Errorf("the signatures do not attest this payment: %w", err)
	}
	return nil
}

// encodeEntry returns the signed form of the payment. Decoding it again must give the same payment,
// so no field escapes the signatures and each value has one spelling.
func (r *Receipt) encodeEntry(currency payment.Currency) (*query.Entry, error) {
	instruction, err := r.Payment.EncodeInstruction(currency)
	if err != nil {
		return nil, err
	}
	entry := &query.Entry{
		Sequence: r.Payment.Sequence, Index: r.Payment.Index, Member: r.Payment.Member,
		Instruction: instruction, Result: r.Payment.EncodeResult(),
	}
	if decoded, err := api.DecodeEntry(entry, currency); err != nil || !reflect.DeepEqual(decoded, &r.Payment) {
		return nil, errors.New("amount, currency, status, reason and creditor_member are not in the form that a gateway writes")
	}
	return entry, nil
}
