package csvfile

import (
	"regexp"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

// No list of units and currencies is complete. So what follows a word such as "amounts" in a title must consist of words
// that are known to name no unit, and any other word refuses the file.

var (
	amountSubjectPattern = regexp.MustCompile(`(?i)(?:^|\PL)(?:(?:unit|value|currency)s?\s*[:=,;|\t]|(?:amounts?|figures|values|balances|sums|betr(?:ag|äge|aege)|salden|werte|einheit|` +
		`montants?|soldes|unité|import[oi]|importes?|bedrag(?:en)?|belopp|bel[øo]b|beløp|kwot[ay]|valores|суммы)(?:\PL|$))`)
	statementWordPattern = regexp.MustCompile(`\pL+|\d[\d.,']*|[*×:=(]`)
	namePattern          = regexp.MustCompile(`^\p{Lu}\p{Ll}{3,}$`)
	unitWordPattern      = regexp.MustCompile(`(?i)^(?:` + multipleWordExpression + `|` + minorUnitExpression + `)$`)
	powerOfTenPattern    = regexp.MustCompile(`^(?:1?(?:00|[.,']?000)+|0[.,]0*1)[.,]?$`)
	totalWordPattern     = regexp.MustCompile(`(?i)(?:^|\PL)(?:` + quantityWordExpression + `)(?:\PL|$)`)
	minorUnitWordPattern = regexp.MustCompile(`^(?:` + minorUnitExpression + `|minor|units|currency)$`)
	monthWordPattern     = regexp.MustCompile(`^` + monthExpression + `$`)

	unitMarkers = strings.Fields(": = ( in en are is sind sont of в")

	// neutralWords say nothing about a unit. Some are the first word of a currency's name.
	neutralWords = strings.Fields(`: = ( a all and are as at be by for from in is of on per the to with without
		approved below count due excl excluding gross incl including net open outstanding owed paid pay payable payment payments shown stated tax total vat
		customers employees invoices payroll salaries staff supplier suppliers vendors day week month quarter year q st nd rd th
		alle am bis brutto für gesamt inkl mwst netto sind und vom zum au de des du en et ht le pour sont ttc del di sono van voor zijn в
		us canadian australian new zealand singapore hong kong swiss british swedish danish norwegian japanese chinese indian polish`)
)

// checkTitleStatements refuses the first of titleRows that says something about the amounts which may be a unit. It leaves
// the names of known currencies to checkTitleCurrency. A minor unit is known if hasMinorUnits is set.
func checkTitleStatements(titleRows []string, hasMinorUnits bool) error {
	for index, title := range titleRows {
		subject := amountSubjectPattern.FindStringIndex(title)
		if subject == nil {
			continue
		}
		isTotal := totalWordPattern.MatchString(title)
		statement := title[subject[1]:]
		if strings.ContainsAny(title[subject[1]-1:subject[1]], ":=,;|\t") {
			statement = ":" + statement
		}
		if word := findPossibleUnit(statement, isTotal, hasMinorUnits); word != "" {
			return paymentfile.NewError(index+1, "", "the title is ambiguous, because %.40q may state a unit or a currency of the amounts, which are never converted; "+
				"check them, and delete the title", word)
		}
	}
	return nil
}

// findPossibleUnit returns the first word of statement that may be a unit, or an empty string. A name such as that of a firm is
// none, unless one of unitMarkers precedes it. A name before a colon is a label, and begins another statement.
func findPossibleUnit(statement string, isTotal, hasMinorUnits bool) string {
	words := statementWordPattern.FindAllString(statement, -1)
	previousWord := ""
	for index, word := range words {
		isName := namePattern.MatchString(word) && !unitWordPattern.MatchString(word) && !slices.Contains(unitMarkers, strings.ToLower(previousWord))
		isQuantityUnit := isTotal && anyDigitPattern.MatchString(previousWord)
		isMinorUnit := hasMinorUnits && minorUnitWordPattern.MatchString(strings.ToLower(word))
		switch {
		case isName && index+1 < len(words) && words[index+1] == ":" && !amountSubjectPattern.MatchString(word+":"):
			return ""
		case !isName && !isQuantityUnit && !isMinorUnit && !isNeutralWord(word, isTotal):
			return word
		}
		previousWord = word
	}
	return ""
}

// isNeutralWord reports whether word cannot scale the amounts. A power of ten can, unless it is their total.
func isNeutralWord(word string, isTotal bool) bool {
	if anyDigitPattern.MatchString(word) {
		return isTotal || !powerOfTenPattern.MatchString(word)
	}
	lowerCase := strings.ToLower(word)
	_, isCurrencyName := narrowSymbols[strings.TrimSuffix(lowerCase, "s")]
	return isCurrencyName || namesCurrency(strings.ToUpper(word)) || slices.Contains(neutralWords, lowerCase) || monthWordPattern.MatchString(lowerCase)
}
