package ledgerconfig

import (
	"fmt"
	"os"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
)

// NewLedger returns the payment application with the rules and opening accounts of directory's cluster.
func NewLedger(directory *config.Directory) (*ledger.Ledger, error) {
	rules, err := GetRules(directory.Cluster)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(directory.GetApplicationMarkerPath()); err == nil {
		return nil, fmt.Errorf("%s exists, so %w", directory.GetApplicationMarkerPath(), ErrNoLedger)
	}
	genesis := directory.Cluster.Genesis
	ledgerConfig := ledger.Config{MemberCount: len(directory.Cluster.Replicas), AccountCount: int(genesis.AccountCount), Rules: rules}
	if genesis.HasFile() {
		ledgerConfig.OpenGenesis = directory.OpenGenesisFile
	}
	return ledger.New(ledgerConfig), nil
}
