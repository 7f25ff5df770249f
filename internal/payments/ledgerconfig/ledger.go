package ledgerconfig

import (
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/payments/paymentconfig"
)

// NewLedger returns the payment application with the rules and opening accounts of directory's cluster.
func NewLedger(directory *config.Directory) (*ledger.Ledger, error) {
	rules, err := GetRules(directory.Cluster)
	if err != nil {
		return nil, err
	}
	if err := paymentconfig.CheckDirectory(directory); err != nil {
		return nil, err
	}
	genesis := directory.Cluster.Genesis
	ledgerConfig := ledger.Config{MemberCount: directory.Cluster.CountGenesisMembers(), AccountCount: int(genesis.AccountCount), Rules: rules}
	if genesis.HasFile() {
		ledgerConfig.OpenGenesis = directory.OpenGenesisFile
	}
	return ledger.New(ledgerConfig), nil
}
