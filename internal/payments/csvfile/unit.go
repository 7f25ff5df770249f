package csvfile

import (
	"regexp"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

const (
	multipleWordExpression = `thousands?|millions?|billions?|tausend|tsd|millionen|mio|mrd|milliers|migliaia|milioni|millones|duizenden|lakhs?|crores?|тыс(?:яч\pL*)?|млн|млрд`
	multipleExpression     = multipleWordExpression + `|['’]?000s?`
	quantityWordExpression = `(?:total|sum)(?: amount)?(?: of)?|summe|gesamt(?:betrag|summe)?|limit|below|above|under|over|up to|max|min|unter|über|bis|итого`
	minorUnitExpression    = `(?:euro-?)?cents?|(?-i:[cC]ts?)|centimes|centesimi|c[eé]ntimos|centavos|centen|pence|pennies|rappen|[öø]re|groszy|hundredths|hundertstel|minor (?:currency )?units?`
	// unspacedMultipleExpression matches a multiple of a currency in Chinese, Japanese or Korean, where no space precedes it.
	unspacedMultipleExpression = `\pL*[千万萬億亿천만억] ?(?:円|元|원|ユーロ|欧元|유로)`
	// minorUnitsExpression matches the words that mean a unit wherever they are.
	minorUnitsExpression = `(?:euro-?)?cents|centimes|centesimi|c[eé]ntimos|centavos|hundredths|minor (?:currency )?units?|implied decimals?`
)

// quantityPattern matches a quantity and the prefix of its unit, as in "below 10 TEUR" or "1.2 TEUR". That unit applies
// to no row. Any other number may be a year or a batch number.
var quantityPattern = regexp.MustCompile(`(?i)(?:(?:(?:^|\PL)(?:` + quantityWordExpression + `)[.:]?|[<>≤≥]=?) ?\d[\d.,']*|(?:^| )[1-9]\d*[.,]\d\d?) ?[tkmbтм]`)

var yearAfterWordPattern = regexp.MustCompile(`\pL 20[2-9]\d `)

// removeQuantity keeps a match of quantityPattern whose number may be a year, as in "Total 2026 TEUR".
func removeQuantity(match string) string {
	if yearAfterWordPattern.MatchString(match) {
		return match
	}
	return "0"
}

// checkTitleUnit refuses the first of titleRows that states a multiple of a currency as the unit of the amounts. Unless
// hasMinorUnits, it also refuses a minor unit. It ends with checkTitleStatements.
func checkTitleUnit(titleRows []string, expected payment.Currency, hasMinorUnits bool) error {
	name, scale := `(?:`+regexp.QuoteMeta(expected.Code)+`|eur|euros?|евро|usd|gbp|chf|\p{Sc})`, multipleExpression
	anywhere := `[x×] ?1[.,' ]?000?`
	if !hasMinorUnits {
		scale += "|" + minorUnitExpression
		anywhere += "|" + minorUnitsExpression
	}
	pattern := regexp.MustCompile(`(?i)(?:^|[^\pL\d])(` + strings.Join([]string{
		`(?:[tkm]|(?:` + multipleWordExpression + `)\.? ?)` + name,
		`(?:[ie]n |в |\(|` + name + `[ -]?)(?:` + scale + `)`,
		`(?:` + scale + `) (?:amounts|values|figures)`,
		anywhere, unspacedMultipleExpression,
		`[ie]n (?:1[.,' ]?000 ?` + name + `|` + name + ` ?(?:k|m|mn|bn))`,
	}, "|") + `)(?:$|[^\pL\d])`)
	for index, title := range titleRows {
		if match := pattern.FindStringSubmatch(quantityPattern.ReplaceAllStringFunc(paymentfile.NormalizeSpaces(title), removeQuantity)); match != nil {
			return paymentfile.NewError(index+1, "", "the title states the unit %q, but amounts are never scaled; convert them if they are in that unit, and delete the title", match[1])
		}
	}
	return checkTitleStatements(titleRows, hasMinorUnits)
}
