package paymentconfig

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/payment"
)

// CurrencyExponentKey is a key of the cluster file's [application] table.
const CurrencyExponentKey = "currency_exponent"

// maxExponent keeps one major unit within 64-bit minor units.
const maxExponent = 18

// ErrNoLedger means that a cluster runs another application.
var ErrNoLedger = errors.New("the cluster does not run the payment ledger; an application of your own uses replica.Run and replica.Verify")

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
		return payment.Currency{}, fmt.Errorf("%s has no currency, so %w", config.ClusterFileName, ErrNoLedger)
	}
	text, hasExponent := cluster.Application[CurrencyExponentKey]
	if !hasExponent {
		return payment.Currency{Code: cluster.Currency, Exponent: getPinnedExponent(cluster.Currency)}, nil
	}
	exponent, err := strconv.Atoi(text)
	if err != nil || exponent < 0 || exponent > maxExponent {
		return payment.Currency{}, fmt.Errorf("application.%s is %q, expected 0 to %d", CurrencyExponentKey, text, maxExponent)
	}
	return payment.Currency{Code: cluster.Currency, Exponent: exponent}, nil
}
