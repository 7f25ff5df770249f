package checker

import (
	"crypto/ed25519"

	"mirova.example/viewsync/internal/protocol"
)

// countSigners returns the number of distinct voters with a valid signature among statements. It
// uses the standard library's Ed25519, which replicas do not.
func countSigners(committee *protocol.Committee, statements ...protocol.Signed) int {
	signers := map[protocol.MemberID]bool{}
	for _, statement := range statements {
		signer := statement.GetSigner()
		if !committee.IsVoter(signer) {
			continue
		}
		check := statement.GetCheck(committee)
		if ed25519.Verify(committee.Members[signer].ReplicaKey[:], check.Digest[:], check.Signature[:]) {
			signers[signer] = true
		}
	}
	return len(signers)
}

// hasCommitQuorum reports whether certificate holds a quorum's COMMIT votes for block.
func hasCommitQuorum(committee *protocol.Committee, block *protocol.Block, certificate *protocol.Certificate) bool {
	var votes []protocol.Signed
	for _, signature := range certificate.Signatures {
		votes = append(votes, &protocol.Vote{Phase: protocol.PhaseCommit, Block: block.ID(), ReplicaSignature: signature})
	}
	return countSigners(committee, votes...) >= GetQuorum(committee.VoterCount())
}

// hasNewViewQuorum reports whether the view's leader signed newView and a quorum signed claims for it.
func hasNewViewQuorum(committee *protocol.Committee, newView *protocol.NewView) bool {
	voters := committee.ListVoters()
	var claims []protocol.Signed
	for index := range newView.Claims {
		if newView.Claims[index].View == newView.View {
			claims = append(claims, &newView.Claims[index])
		}
	}
	return newView.Signer == voters[uint64(newView.View)%uint64(len(voters))] &&
		countSigners(committee, newView) == 1 && countSigners(committee, claims...) >= GetQuorum(len(voters))
}
