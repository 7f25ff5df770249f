package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/payment"
)

// restrictionOptions are the optional flags of "tokens create". An empty value, as from an unset shell variable, is
// an error and never means that the token has no such restriction.
type restrictionOptions struct {
	validity       *access.Validity
	maxAmount      *string
	accounts       []string
	certificateKey *config.Hex32
}

func (o *restrictionOptions) addFlags(command *cobra.Command) {
	addExpiresFlag(command, &o.validity, "never")
	command.Flags().Func("max-amount", "largest `amount` of one transfer, such as 5000.00 (default: any)", func(text string) error {
		o.maxAmount = &text
		return nil
	})
	command.Flags().Func("certificate", "PEM `file` of the only client certificate that may use the token (default: any)", func(path string) error {
		key, err := access.ReadCertificateKey(path)
		o.certificateKey = &key
		return err
	})
	command.Flags().Func("accounts", "the only debtor `accounts`, separated by commas (default: all of the member's)", func(text string) error {
		for account := range strings.SplitSeq(text, ",") {
			o.accounts = append(o.accounts, strings.TrimSpace(account))
		}
		return nil
	})
}

func addExpiresFlag(command *cobra.Command, validity **access.Validity, defaultText string) {
	usage := fmt.Sprintf("`time` at which the token ends, such as 2027-06-30T00:00:00Z, or its lifetime, such as 2160h (default: %s)", defaultText)
	command.Flags().Func("expires", usage, func(text string) (err error) {
		expiry, timeError := time.Parse(time.RFC3339, text)
		if timeError != nil {
			lifetime, err := time.ParseDuration(text)
			if err != nil {
				return errors.New("expected a time such as 2027-06-30T00:00:00Z, or a duration such as 2160h")
			}
			expiry = time.Now().Add(lifetime)
		}
		*validity, err = access.NewValidity(expiry)
		return err
	})
}

func (o *restrictionOptions) parseRestrictions(directory *config.Directory) (access.Restrictions, error) {
	restrictions := access.Restrictions{Validity: o.validity, CertificateKey: o.certificateKey}
	if o.maxAmount != nil || o.accounts != nil {
		restrictions.Limits = &access.Limits{Accounts: o.accounts}
	}
	if o.maxAmount == nil {
		return restrictions, nil
	}
	currency, err := paymentconfig.GetCurrency(directory.Cluster)
	if err != nil {
		return restrictions, err
	}
	maxAmount, err := currency.ParseAmount(*o.maxAmount)
	if err != nil {
		return restrictions, fmt.Errorf("--max-amount: %w", err)
	}
	restrictions.Limits.MaxAmount = &maxAmount
	return restrictions, nil
}

// formatRestrictions returns the last columns of "tokens list".
func formatRestrictions(restrictions access.Restrictions, currency payment.Currency) string {
	expiry, maxAmount, accounts, certificateKey := "-", "-", "-", "-"
	if restrictions.CertificateKey != nil {
		certificateKey = fmt.Sprintf("%x", restrictions.CertificateKey[:8])
	}
	if restrictions.Validity != nil {
		expiry = restrictions.Validity.Expiry.Format(time.RFC3339)
	}
	if limits := restrictions.Limits; limits != nil {
		if limits.MaxAmount != nil {
			maxAmount = currency.FormatAmount(*limits.MaxAmount)
		}
		if limits.Accounts != nil {
			accounts = fmt.Sprintf("%q", limits.Accounts)
		}
	}
	return strings.Join([]string{expiry, maxAmount, certificateKey, accounts}, "\t")
}
