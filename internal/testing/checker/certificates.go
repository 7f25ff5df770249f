package checker

import (
	"crypto/ed25519"

	"mirova.example/viewsync/internal/protocol"
)

// countSigners returns the number of distinct replicas with a valid signature among statements. It
// uses the standard library's Ed25519, which replicas do not.
func countSigners(cluster *protocol.Cluster, statements ...protocol.Signed) int {
	signers := map[protocol.ReplicaID]bool{}
	for _, statement := range statements {
		signer := statement.GetSigner()
		if int(signer) >= len(cluster.ReplicaKeys) {
			continue
		}
		check := statement.GetCheck(cluster)
		if ed25519.Verify(cluster.ReplicaKeys[signer][:], check.Digest[:], check.Signature[:]) {
			signers[signer] = true
		}
	}
	return len(signers)
}

// hasCommitQuorum reports whether certificate holds a quorum's COMMIT votes for block.
func hasCommitQuorum(cluster *protocol.Cluster, block *protocol.Block, certificate *protocol.Certificate) bool {
	var votes []protocol.Signed
	for _, signature := range certificate.Signatures {
		votes = append(votes, &protocol.Vote{Phase: protocol.PhaseCommit, Block: block.ID(), ReplicaSignature: signature})
	}
	return countSigners(cluster, votes...) >= GetQuorum(len(cluster.ReplicaKeys))
}

// hasNewViewQuorum reports whether the view's leader signed newView and a quorum signed claims for it.
func hasNewViewQuorum(cluster *protocol.Cluster, newView *protocol.NewView) bool {
	replicaCount := len(cluster.ReplicaKeys)
	var claims []protocol.Signed
	for index := range newView.Claims {
		if newView.Claims[index].View == newView.View {
			claims = append(claims, &newView.Claims[index])
		}
	}
	return uint64(newView.Signer) == uint64(newView.View)%uint64(replicaCount) &&
		countSigners(cluster, newView) == 1 && countSigners(cluster, claims...) >= GetQuorum(replicaCount)
}
