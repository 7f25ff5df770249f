package server

import (
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
)

// NewLedger returns the payment application with the opening accounts of directory's cluster.
func NewLedger(directory *config.Directory) *ledger.Ledger {
	genesis := directory.Cluster.Genesis
	ledgerConfig := ledger.Config{MemberCount: len(directory.Cluster.Replicas), AccountCount: int(genesis.AccountCount)}
	if genesis.HasFile() {
		ledgerConfig.OpenGenesis = directory.OpenGenesisFile
	}
	return ledger.New(ledgerConfig)
}
