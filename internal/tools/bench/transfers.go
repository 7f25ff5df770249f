package bench

import (
	"slices"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/payment"
)

// TransferGenerator draws the payments of the standard load for a caller that sends them itself. It is
// safe for concurrent use.
type TransferGenerator struct {
	// Shares holds each member's fraction of the traffic.
	Shares   []float64
	workload *workload
}

// NewTransferGenerator requires a cluster with realistic generated accounts.
func NewTransferGenerator(cluster *config.Cluster) (*TransferGenerator, error) {
	skew := NewOptions("").Skew
	generated, err := loadAccounts(cluster, "", true)
	if err != nil {
		return nil, err
	}
	shares, err := getMemberShares(slices.Repeat([]bool{true}, len(cluster.Replicas)), skew)
	if err != nil {
		return nil, err
	}
	distribution, err := newWorkload(generated, skew, planSessions(shares, len(shares)))
	return &TransferGenerator{Shares: shares, workload: distribution}, err
}

// GenerateTransfers returns count payments of member. The seed fixes every field but the ID.
func (g *TransferGenerator) GenerateTransfers(member, count int, seed uint64) []payment.Transfer {
	transfers, _ := g.workload.newSource(member, member, seed).generateRequest(count)
	return transfers
}
