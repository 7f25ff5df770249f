// Package paymentconfig reads what a payment client needs of a cluster's configuration: the currency, and whether
// the cluster runs the payment ledger. Unlike package ledgerconfig, it does not import the ledger.
package paymentconfig

import (
	"fmt"
	"os"

	"mirova.example/viewsync/internal/config"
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
