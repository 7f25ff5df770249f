package ledgerconfig

import (
	"errors"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/payment"
)

// maxExponent keeps one major unit within 64-bit minor units.
const maxExponent = 18

// ErrNoLedger means that a cluster was set up for another application.
var ErrNoLedger = errors.New("the cluster has no currency, so it does not run the payment ledger")

// pinnedCurrencies lists currencies by the exponent that they have in a cluster file without
// currency_exponent. All others have 2. It never changes, since a new edition of ISO 4217 must not
// change the value of stored balances.
var pinnedCurrencies = [...]string{
	0: "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XAG XAU XBA XBB XBC XBD XDR XOF XPD XPF XPT XSU XTS XUA XXX",
	3: "BHD IQD JOD KWD LYD OMR TND",
	4: "CLF UYW",
}

func getPinnedExponent(code string) int {
	for exponent, codes := range pinnedCurrencies {
		if slices.Contains(strings.Fields(codes), code) {
			return exponent
		}
	}
	return 2
}

// GetCurrency returns the currency that the cluster's fingerprint fixes, or ErrNoLedger.
func GetCurrency(cluster *config.Cluster) (payment.Currency, error) {
	if cluster.Currency == "" {
		return payment.Currency{}, ErrNoLedger
	}
	exponent, err := readInteger(cluster.Application, currencyExponentKey, getPinnedExponent(cluster.Currency), 0, maxExponent)
	return payment.Currency{Code: cluster.Currency, Exponent: exponent}, err
}
