// Package ledgerconfig reads and writes the payment ledger's part of the cluster file, the [application] table.
// An absent key has its default, so a format 1 file needs none.
package ledgerconfig

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/payment"
)

// The keys of the [application] table.
const (
	trialKey      = "trial"
	realisticKey  = "realistic_accounts"
	windowKey     = "duplicate_window_days"
	zoneKey       = "business_zone"
	zoneRuleKey   = "business_zone_rule"
	closeTimeKey  = "close_time"
	daySecondsKey = "business_day_seconds"
	dayOriginKey  = "business_day_origin"
	// bankCodePrefix precedes a bank code. The value is the member that owns it.
	bankCodePrefix = "bank_code_"
)

const (
	defaultZone, defaultZoneRule = "UTC", "UTC0"
	defaultCloseTime             = "24:00"
	defaultWindowDays            = 7
)

// Options are the ledger's parameters for a new cluster.
type Options struct {
	// IsTrial makes a cluster with an accounts file a trial cluster. One with generated accounts always is.
	IsTrial bool
	// HasRealisticAccounts generates accounts whose state compresses like a real one. It is off by default
	// because programs rely on payment.GenerateAccount for every index; turn it on for measurements.
	// See journal/realistic-load.md.
	HasRealisticAccounts bool
	DuplicateWindowDays  int
	BusinessZone         string
	// CloseTime is the time in BusinessZone at which a business day closes, from 00:01 to 24:00.
	CloseTime string
	// BankCodes gives the owner of each declared bank code.
	BankCodes map[string]int
}

// NewOptions returns the defaults.
func NewOptions() Options {
	return Options{DuplicateWindowDays: defaultWindowDays, BusinessZone: defaultZone, CloseTime: defaultCloseTime}
}

// Apply checks the options and stores them in cluster.Application. The currency and the opening accounts
// of cluster must be set.
func (o Options) Apply(cluster *config.ClusterOptions, memberCount int) error {
	currency, err := payment.LookupCurrency(cluster.Currency)
	if err != nil {
		return err
	}
	zoneRule := defaultZoneRule
	if o.BusinessZone != defaultZone {
		if zoneRule, err = readZoneRule(o.BusinessZone); err != nil {
			return err
		}
	}
	cluster.Application = map[string]string{
		paymentconfig.CurrencyExponentKey: strconv.Itoa(currency.Exponent),
		trialKey:                          strconv.FormatBool(o.IsTrial || cluster.GenesisFile == nil),
		windowKey:                         strconv.Itoa(o.DuplicateWindowDays),
		zoneKey:                           o.BusinessZone,
		zoneRuleKey:                       zoneRule,
		closeTimeKey:                      o.CloseTime,
	}
	if o.HasRealisticAccounts {
		SelectRealisticAccounts(cluster)
	}
	for code, member := range o.BankCodes {
		cluster.Application[bankCodePrefix+code] = strconv.Itoa(member)
	}
	_, err = readRules(cluster.Application, memberCount, false)
	return err
}

// SelectRealisticAccounts gives a new cluster the realistic accounts of payment.AccountGenerator.
func SelectRealisticAccounts(cluster *config.ClusterOptions) {
	if cluster.Application == nil {
		cluster.Application = map[string]string{}
	}
	cluster.Application[realisticKey] = "true"
}

// GetRules returns the ledger's parameters in a cluster.
func GetRules(cluster *config.Cluster) (ledger.Rules, error) {
	if _, err := paymentconfig.GetCurrency(cluster); err != nil {
		return ledger.Rules{}, err
	}
	return readRules(cluster.Application, cluster.CountGenesisMembers(), !cluster.Genesis.HasFile())
}

func readRules(table map[string]string, memberCount int, isTrialByDefault bool) (rules ledger.Rules, err error) {
	if rules.IsTrial, err = readBoolean(table, trialKey, isTrialByDefault); err != nil {
		return rules, err
	}
	if rules.HasRealisticAccounts, err = readBoolean(table, realisticKey, false); err != nil {
		return rules, err
	}
	if rules.DuplicateWindowDays, err = readInteger(table, windowKey, defaultWindowDays, 1, ledger.MaxDuplicateWindowDays); err != nil {
		return rules, err
	}
	rules.BankCodes = map[string]int{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		code, isBankCode := strings.CutPrefix(key, bankCodePrefix)
		if !isBankCode {
			continue
		}
		if !payment.IsValidBankCode(code) {
			return rules, fmt.Errorf("bank code is %q, expected a country code and that country's bank identifier, such as DE37040044 or GBNWBK", code)
		}
		if rules.BankCodes[code], err = readInteger(table, key, 0, 0, memberCount-1); err != nil {
			return rules, err
		}
	}
	rules.Schedule, err = readSchedule(table, rules.IsTrial)
	return rules, err
}

func readBoolean(table map[string]string, key string, defaultValue bool) (bool, error) {
	value, err := strconv.ParseBool(cmp.Or(table[key], strconv.FormatBool(defaultValue)))
	if err != nil {
		return false, fmt.Errorf("application.%s is %q, expected true or false", key, table[key])
	}
	return value, nil
}

func readInteger(table map[string]string, key string, defaultValue, lowest, highest int) (int, error) {
	text, exists := table[key]
	if !exists {
		return defaultValue, nil
	}
	return ledger.ParseInteger("application."+key, text, lowest, highest)
}
