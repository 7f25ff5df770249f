package access

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"mirova.example/viewsync/internal/config"
)

// maxWarningPeriod is the time before its expiry from which a long-lived token is reported.
const maxWarningPeriod = 14 * 24 * time.Hour

// Validity is the lifetime of a token that expires.
type Validity struct {
	// IssueTime only determines when the token is reported.
	IssueTime time.Time `toml:"issued"`
	Expiry    time.Time `toml:"expires"`
}

// NewValidity returns a lifetime from now until expiry.
func NewValidity(expiry time.Time) (*Validity, error) {
	now := time.Now()
	if !expiry.After(now) {
		return nil, fmt.Errorf("the expiry is %s, expected a time in the future", expiry.UTC().Format(time.RFC3339))
	}
	return &Validity{IssueTime: now.UTC().Truncate(time.Second), Expiry: expiry.UTC()}, nil
}

// hasEnded is false for a nil *Validity.
func (v *Validity) hasEnded() bool { return v != nil && !time.Now().Before(v.Expiry) }

func (v *Validity) isEndingSoon() bool {
	return v != nil && time.Until(v.Expiry) <= min(maxWarningPeriod, v.Expiry.Sub(v.IssueTime)/4)
}

// hasExpired reports whether the token has expired, or hash is that of a previous secret whose overlap has ended.
func (d *Definition) hasExpired(hash config.Hex32) bool {
	return d.Validity.hasEnded() || hash != d.Hash && time.Now().After(d.Previous.Expiry)
}

func (d *Definition) describeExpiry() string {
	verb := "expires"
	if d.Validity.hasEnded() {
		verb = "expired"
	}
	return fmt.Sprintf("token %s %s at %s", d.Name, verb, d.Validity.Expiry.UTC().Format(time.RFC3339))
}

// checkExpiries reports the tokens of byHash that have expired or will soon.
func checkExpiries(byHash map[config.Hex32]*Definition) error {
	descriptions := map[string]bool{}
	for _, definition := range byHash {
		if definition.Validity.isEndingSoon() {
			descriptions[definition.describeExpiry()] = true
		}
	}
	if len(descriptions) == 0 {
		return nil
	}
	return fmt.Errorf(`%s; run "viewsync tokens rotate --expires", or revoke the token`, strings.Join(slices.Sorted(maps.Keys(descriptions)), ", "))
}
