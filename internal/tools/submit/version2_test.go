package submit

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const savedSequence = 5

func newGenesis(version protocol.Version) *protocol.Committee {
	committee := fixture.NewCommittee(4)
	committee.Version = version
	return protocol.NewCommittee(committee.ClusterID, committee.Configuration, signing.NewVerifier())
}

// signReceipt attests an entry at savedSequence in the latest of epochs.
func signReceipt(epochs *protocol.Epochs) *query.Receipt {
	committee, attestation := epochs.Latest(), &query.Attestation{Entry: query.Entry{Sequence: savedSequence}, Proofs: epochs.ListProofs(0)}
	for _, voter := range committee.ListVoters() {
		signature := signing.NewPrivateKey([32]byte{byte(voter)}).Sign(attestation.Entry.GetStatement(committee))
		attestation.Signatures = append(attestation.Signatures, protocol.ReplicaSignature{Signer: voter, Signature: signature})
	}
	return query.NewReceipt(committee.ClusterID, attestation)
}

// activateVersion3 returns genesis and an epoch of version 3 that follows the block at lastSequence.
func activateVersion3(genesis *protocol.Committee, lastSequence protocol.Sequence) *protocol.Epochs {
	change := &protocol.EpochChange{Next: genesis.NewSuccessor()}
	change.Next.Version = protocol.Version3
	last := genesis.NewChild(&protocol.Block{Sequence: lastSequence - 1}, protocol.BlockContent{View: 1, Change: change})
	certificate := &protocol.Certificate{Phase: protocol.PhaseCommit, Block: last.ID()}
	for _, voter := range genesis.ListVoters()[:genesis.Quorum()] {
		identity := &protocol.Identity{Committee: genesis, Self: voter, Signer: signing.NewPrivateKey([32]byte{byte(voter)})}
		certificate.Signatures = append(certificate.Signatures, identity.NewVote(protocol.PhaseCommit, last.ID()).ReplicaSignature)
	}
	return protocol.NewEpochs(genesis).Append(&protocol.EpochProof{Last: last, Certificate: certificate})
}

func TestStaleEpochsHideNoChangedRow(t *testing.T) {
	const savedPayment = `{"id": "p", "debtor": "a", "creditor": "b", "amount": "1.00", "status": "settled", "sequence": 5}`
	genesis := newGenesis(protocol.Version2)
	file, err := Validate(t.Context(), strings.NewReader("id,debtor,creditor,amount,expected_creditor_member\np,a,b,1.00,1\n"), euroOptions)
	require.NoError(t, err)
	for receipt, expected := range map[*query.Receipt]string{
		signReceipt(activateVersion3(genesis, savedSequence)):   payment.StatusSettled,
		signReceipt(activateVersion3(genesis, savedSequence-1)): payment.StatusUnknown,
		{Signatures: []query.ReceiptSignature{{}}}:              payment.StatusUnknown,
	} {
		outcomes, err := sendToMockWithReceipt(t, file, genesis, receipt, savedPayment, func(api.Payment) api.Result {
			return api.Result{Status: payment.StatusRejected, Reason: payment.ReasonDuplicateID.String()}
		})
		require.NoError(t, err)
		require.Equal(t, outcomes[0].Status, expected)
	}
}
