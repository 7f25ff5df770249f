package csvfile

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/support/pipeline"
	"mirova.example/viewsync/payment"
)

const (
	accountColumn = iota
	memberColumn
	balanceColumn
	memberNameColumn
	accountStatusColumn
)

const (
	accountBatchSize   = 1024
	accountQueueLength = 16
)

var accountColumns = []column{
	accountColumn:       {name: "account", kind: kindIdentifier, aliases: []string{"accountid", "iban"}},
	memberColumn:        {name: "member", kind: kindIdentifier, aliases: []string{"memberid"}, isInteger: true, isComplete: isCompleteInteger},
	balanceColumn:       {name: "balance", kind: kindNumber, aliases: []string{"openingbalance"}, hasCurrency: true, isComplete: isCompleteInteger},
	memberNameColumn:    {name: "member_name", isOptional: true},
	accountStatusColumn: {name: "status", isOptional: true, isComplete: isPresent},
	currencyColumn,
}

// AccountExportHeadings is the header of an export of accounts. In a file with exactly these, IDs are read as they were exported.
var AccountExportHeadings = []string{"account", "member", "balance", "member_name", "status"}

// EscapeAccountID marks an exported ID such as 1.2E+11 with an apostrophe, so that it is not taken for a rounded one.
func EscapeAccountID(accountID string) string {
	if strings.Contains(accountID, "+") && scientificNotationPattern.MatchString(strings.TrimLeft(accountID, "'")) {
		return "'" + accountID
	}
	return accountID
}

var totalLabelPattern = regexp.MustCompile(`(?i)^(grand )?(totals?|sum|summe|gesamt):?$`)

// AccountOptions describes the cluster that a file of accounts is read for.
type AccountOptions struct {
	// Currency is the cluster's currency. Any other is refused.
	Currency payment.Currency
	// MemberNames holds the name of each member, which a row's member_name must equal. If it is nil,
	// as for a trial cluster, member_name is not checked.
	MemberNames []string
	// IgnoredColumns is that of Options.
	IgnoredColumns []string
	// KeepsSpelling leaves IBANs without spaces as they are written, as the genesis file of a cluster of format 1 has them.
	KeepsSpelling bool
	// IsHashChecked means that the caller compares the accounts with an agreed hash, which shows a cut file or a misread unit.
	IsHashChecked bool
}

// accountBatch holds consecutive accounts, and the line of each.
type accountBatch struct {
	accounts []payment.Account
	lines    []int
}

func newAccountBatch() accountBatch {
	return accountBatch{make([]payment.Account, 0, accountBatchSize), make([]int, 0, accountBatchSize)}
}

// ReadAccounts passes the rows of a CSV file with the columns account, member and balance, the balance
// in minor units, to add in batches, while it parses the next ones. If add fails, it returns the index
// of the account that it refused, and a *payment.FieldError becomes an *Error that names the line.
// ReadAccounts returns the first error in file order.
func ReadAccounts(ctx context.Context, input io.Reader, options AccountOptions, add func([]payment.Account) (addedCount int, err error)) error {
	return pipeline.Run(ctx, accountQueueLength, func(_ context.Context, emit func(accountBatch) error) error {
		batch := newAccountBatch()
		err := parseAccounts(input, options, func(account payment.Account, line int) error {
			batch.accounts, batch.lines = append(batch.accounts, account), append(batch.lines, line)
			if len(batch.accounts) < accountBatchSize {
				return nil
			}
			full := batch
			batch = newAccountBatch()
			return emit(full)
		})
		return cmp.Or(emit(batch), err)
	}, func(batch accountBatch) error {
		if addedCount, err := add(batch.accounts); err != nil {
			return paymentfile.LocateError(err, batch.lines[addedCount])
		}
		return nil
	})
}

// checkMemberName refuses a file whose member numbers are those of another list of members.
func (o AccountOptions) checkMemberName(member int, name string) error {
	if name == "" || o.MemberNames == nil || member < len(o.MemberNames) && o.MemberNames[member] == name {
		return nil
	}
	if actual := slices.Index(o.MemberNames, name); actual >= 0 {
		return fmt.Errorf("%q is member %d of this cluster, but the row has member %d; renumber the rows", name, actual, member)
	}
	return fmt.Errorf("%.64q is not a member of this cluster; assign its accounts to a member, or delete them", name)
}

func parseAccounts(input io.Reader, options AccountOptions, visit func(account payment.Account, line int) error) error {
	reader := paymentfile.NewTextReader(input)
	h, err := findHeader(reader, accountColumns)
	if err != nil {
		return err
	}
	if err := checkTitleUnit(h.titleRows, options.Currency, true); err != nil && !options.IsHashChecked {
		return err
	}
	h.mapColumns(accountColumns, options.IgnoredColumns)
	heading := getValue(h.headings, h.fieldIndexes[balanceColumn])
	if _, name := cutHeadingCurrency(heading); name != "" && options.Currency.Exponent > 0 && checkCurrency(name, options.Currency) == nil {
		return paymentfile.NewError(h.line, "balance", "column %.40q is ambiguous: it names %s, but a balance is in minor units, such as 1250 for %s; write those under the heading balance",
			heading, options.Currency.Code, options.Currency.FormatAmount(1250))
	}
	isExport := slices.Equal(h.headings, AccountExportHeadings) && h.fieldIndexes[accountStatusColumn] >= 0
	h.keepsSpaces = isExport
	columns := slices.Clone(accountColumns)
	if options.IsHashChecked {
		for index := range columns {
			columns[index].isComplete = nil
		}
	}
	var totalBalance int64
	return readRows(reader, h, columns, paymentfile.Options{IgnoredColumns: options.IgnoredColumns, Currency: options.Currency}, func(r row) error {
		if err := r.refuseRoundedIDs(accountColumns, accountColumn); err != nil {
			return err
		}
		if rest, isMarked := strings.CutPrefix(r.values[accountColumn], "'"); isExport && isMarked && EscapeAccountID(rest) != rest {
			r.values[accountColumn] = rest
		}
		account := payment.Account{ID: r.values[accountColumn]}
		if !options.KeepsSpelling || len(strings.Fields(account.ID)) > 1 {
			account.ID = payment.NormalizeAccountID(account.ID)
		}
		err := payment.ValidateAccountID(account.ID)
		if err != nil {
			return err
		}
		if account.Member, err = paymentfile.ParseMemberNumber(r.values[memberColumn]); err != nil {
			return paymentfile.NewError(r.line, "member", "%.40q: not a member number", r.values[memberColumn])
		}
		if err := options.checkMemberName(account.Member, r.values[memberNameColumn]); err != nil {
			return paymentfile.NewError(r.line, "member_name", "%v", err)
		}
		if account.Balance, err = parseMinorUnits(r.values[balanceColumn]); err != nil {
			return paymentfile.NewError(r.line, "balance", "%.40q: %v", r.values[balanceColumn], err)
		}
		if account.Status, err = payment.ParseAccountStatus(cmp.Or(r.values[accountStatusColumn], payment.AccountOpen.String())); err != nil {
			return err
		}
		isExportedRow := isExport && r.values[accountStatusColumn] != ""
		if !isExportedRow && account.Balance == totalBalance && totalBalance > 0 && totalLabelPattern.MatchString(account.ID) {
			return paymentfile.NewError(r.line, "account", "%q is the total of the rows above; delete the row, which would double the money", account.ID)
		}
		totalBalance += account.Balance
		return visit(account, r.line)
	})
}
