package paymentfile

import (
	"regexp"
	"strings"

	"mirova.example/viewsync/payment"
)

const (
	multipleExpression  = `thousands?|millions?|billions?|tausend|tsd|millionen|mio|mrd|milliers|['’]?000s?`
	minorUnitExpression = `cents?|centimes|pence|rappen|minor units`
)

// quantityPattern matches the end of a number and the prefix of its unit, as in "10 TEUR". That unit applies to no row.
var quantityPattern = regexp.MustCompile(`(?i)\d ?[tkm]`)

// checkTitleUnit refuses the first of titleRows that states a multiple of a currency as the unit of the amounts. Unless
// hasMinorUnits, it also refuses a minor unit.
func checkTitleUnit(titleRows []string, expected payment.Currency, hasMinorUnits bool) error {
	name, scale := `(?:`+regexp.QuoteMeta(expected.Code)+`|eur|euros?|usd|gbp|chf|\p{Sc})`, multipleExpression
	if !hasMinorUnits {
		scale += "|" + minorUnitExpression
	}
	pattern := regexp.MustCompile(`(?i)(?:^|[^\pL\d])(` + strings.Join([]string{
		`[tkm]` + name,
		`(?:[ie]n |\(|` + name + `[ -]?)(?:` + scale + `)`,
		`[ie]n (?:1[.,' ]?000 ?` + name + `|` + name + ` ?(?:k|m|mn|bn))`,
	}, "|") + `)(?:$|[^\pL\d])`)
	for index, title := range titleRows {
		if match := pattern.FindStringSubmatch(quantityPattern.ReplaceAllString(normalizeSpaces(title), "0")); match != nil {
			return newError(index+1, "", "the title states the unit %q, but amounts are never scaled; convert them and delete the title", match[1])
		}
	}
	return nil
}
