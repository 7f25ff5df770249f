package ledgerconfig

import (
	"errors"
	"os"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func loadFormat1Cluster(t *testing.T) *config.Cluster {
	cluster, err := config.LoadCluster("testdata/format-1.toml")
	require.NoError(t, err)
	return cluster
}

func assembleCluster(t *testing.T, options config.ClusterOptions) *config.Cluster {
	var members []config.Member
	for _, replica := range loadFormat1Cluster(t).Replicas {
		members = append(members, replica.Member)
	}
	cluster, err := config.AssembleCluster(members, options)
	require.NoError(t, err)
	return cluster
}

func TestFormat1HasPinnedExponentsAndDefaultRules(t *testing.T) {
	cluster := loadFormat1Cluster(t)
	require.Equal(t, cluster.ToProtocol().Version, protocol.Version1)
	// DEM stands for a code that a later edition of ISO 4217 withdraws.
	for code, exponent := range map[string]int{"KWD": 3, "ISK": 0, "CLF": 4, "EUR": 2, "DEM": 2} {
		cluster.Currency = code
		currency, err := paymentconfig.GetCurrency(cluster)
		require.NoError(t, err)
		require.Equal(t, currency, payment.Currency{Code: code, Exponent: exponent})
	}
	for _, hash := range []*config.Hex32{nil, {}} {
		cluster.Genesis.FileSHA256 = hash
		rules, err := GetRules(cluster)
		if err != nil || rules.IsTrial != (hash == nil) || rules.DuplicateWindowDays != 7 || rules.Schedule != (ledger.Schedule{}) {
			t.Errorf("rules are %+v with error %v for genesis hash %v", rules, err, hash)
		}
	}
}

func TestFingerprintCoversTheExponentAndEveryRule(t *testing.T) {
	options, ledgerOptions := config.NewClusterOptions(), NewOptions()
	options.GenesisFile, ledgerOptions.BankCodes = []byte("accounts"), map[string]int{"GBNWBK": 3}
	require.NoError(t, ledgerOptions.Apply(&options, 4))
	rules, err := GetRules(assembleCluster(t, options))
	if err != nil || rules.IsTrial || rules.BankCodes["GBNWBK"] != 3 {
		t.Fatalf("rules are %+v with error %v", rules, err)
	}
	for key := range options.Application {
		previous := assembleCluster(t, options).Fingerprint
		if options.Application[key] = "1"; assembleCluster(t, options).Fingerprint == previous {
			t.Errorf("the fingerprint does not cover %s", key)
		}
	}
	currency, err := paymentconfig.GetCurrency(assembleCluster(t, options))
	require.NoError(t, err)
	require.Equal(t, currency.FormatAmount(125), "12.5")
}

func TestInvalidOptionsNameTheirCause(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		`duplicate_window_days is "0", expected 1 to 366`: func(o *Options) { o.DuplicateWindowDays = 0 },
		`business zone is "Europe/Nowhere"`:               func(o *Options) { o.BusinessZone = "Europe/Nowhere" },
		`close time is "00:00", expected 00:01 to 24:00`:  func(o *Options) { o.CloseTime = "00:00" },
		`bank code is "DE370"`:                            func(o *Options) { o.BankCodes = map[string]int{"DE370": 0} },
		`bank_code_GBNWBK is "4", expected 0 to 3`:        func(o *Options) { o.BankCodes = map[string]int{"GBNWBK": 4} },
	} {
		options := NewOptions()
		change(&options)
		require.ErrorContains(t, options.Apply(new(config.NewClusterOptions()), 4), expected)
	}
}

func TestZoneRuleNeedsNoDatabase(t *testing.T) {
	clock, err := ledger.NewDayClock(ledger.Schedule{ZoneRule: "CET-1CEST,M3.5.0,M10.5.0/3"})
	require.NoError(t, err)
	for day, expected := range map[int]string{27: "2027-03-27", 28: "2027-03-29"} {
		require.Equal(t, clock.GetDay(time.Date(2027, 3, day, 22, 30, 0, 0, time.UTC)).String(), expected)
	}
	_, err = readSchedule(map[string]string{zoneRuleKey: "CET"}, false)
	require.ErrorContains(t, err, "expected a POSIX TZ rule")
}

func TestZoneRuleAgreesWithTheSystemDatabase(t *testing.T) {
	for _, name := range []string{"America/New_York", "Australia/Lord_Howe", "Asia/Kathmandu", "Europe/Dublin"} {
		rule, err := readZoneRule(name)
		if errors.Is(err, os.ErrNotExist) {
			t.Skip("the system has no time zone database")
		}
		actual, ruleError := ledger.NewDayClock(ledger.Schedule{ZoneRule: rule, MinutesBeforeMidnight: 6 * 60})
		expected, databaseError := time.LoadLocation(name)
		require.NoError(t, errors.Join(err, ruleError, databaseError))
		for day := range 366 {
			closeTime := time.Date(2030, 1, 1+day, 18, 0, 0, 0, expected)
			require.Equal(t, actual.GetCloseTime(payment.GetDate(closeTime)).Unix(), closeTime.Unix())
		}
	}
}
