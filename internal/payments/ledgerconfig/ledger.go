package ledgerconfig

import (
	"fmt"
	"os"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
)

// CheckDirectory returns ErrNoLedger if another application has run in directory.
func CheckDirectory(directory *config.Directory) error {
	if _, err := os.Stat(directory.GetApplicationMarkerPath()); err == nil {
		return fmt.Errorf("%s exists, so %w", directory.GetApplicationMarkerPath(), ErrNoLedger)
	}
	return nil
}

// LoadDirectory is config.LoadDirectory with CheckDirectory.
func LoadDirectory(path string) (*config.Directory, error) {
	directory, err := config.LoadDirectory(path)
	if err != nil {
		return nil, err
	}
	return directory, CheckDirectory(directory)
}

// NewLedger returns the payment application with the rules and opening accounts of directory's cluster.
func NewLedger(directory *config.Directory) (*ledger.Ledger, error) {
	rules, err := GetRules(directory.Cluster)
	if err != nil {
		return nil, err
	}
	if err := CheckDirectory(directory); err != nil {
		return nil, err
	}
	genesis := directory.Cluster.Genesis
	ledgerConfig := ledger.Config{MemberCount: len(directory.Cluster.Replicas), AccountCount: int(genesis.AccountCount), Rules: rules}
	if genesis.HasFile() {
		ledgerConfig.OpenGenesis = directory.OpenGenesisFile
	}
	return ledger.New(ledgerConfig), nil
}
