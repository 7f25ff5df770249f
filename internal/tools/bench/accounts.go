package bench

import (
	"fmt"
	"strconv"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/payment"
)

// accounts lists the opening accounts of each member.
type accounts struct {
	counts []int
	// ids holds the account IDs of a genesis file, by member. It is nil for generated accounts.
	ids       [][]string
	generator payment.AccountGenerator
}

func loadAccounts(cluster *config.Cluster, replicaDirectory string, isRealistic bool) (*accounts, error) {
	memberCount := cluster.CountGenesisMembers()
	a := &accounts{counts: make([]int, memberCount), generator: payment.AccountGenerator{MemberCount: memberCount, IsRealistic: isRealistic}}
	if !cluster.Genesis.HasFile() {
		for member := range a.counts {
			a.counts[member] = (int(cluster.Genesis.AccountCount) + memberCount - 1 - member) / memberCount
		}
		return a, nil
	}
	directory, err := config.LoadDirectory(replicaDirectory)
	if err != nil {
		return nil, err
	}
	genesis := ledger.New(ledger.Config{MemberCount: memberCount, OpenGenesis: directory.OpenGenesisFile})
	if err := genesis.LoadGenesis(); err != nil {
		return nil, fmt.Errorf("load the opening accounts: %w", err)
	}
	a.ids = make([][]string, memberCount)
	for account := range genesis.ListAccounts() {
		a.ids[account.Member] = append(a.ids[account.Member], account.ID)
		a.counts[account.Member]++
	}
	return a, nil
}

// appendID appends the ID of the member's account with this popularity rank. Popular accounts are
// scattered over the table, as real ones would be.
func (a *accounts) appendID(buffer []byte, member, rank int) (extended []byte, isTrialAccount bool) {
	const prime = 2_654_435_761 // above any account count, so the product permutes the ranks
	index := (rank + 1) * prime % a.counts[member]
	if a.ids != nil {
		return append(buffer, a.ids[member][index]...), false
	}
	index = member + index*len(a.counts)
	return a.generator.AppendID(buffer, index), a.generator.IsTrialAccount(index)
}

// appendUnknownID appends an account ID that the opening accounts do not have.
func appendUnknownID(buffer []byte, random uint64) []byte {
	return strconv.AppendUint(append(buffer, "ZZ00UNKNOWN"...), random, 36)
}
