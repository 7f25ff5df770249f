package csvfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/currency"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// The rows above a header are free text. Whatever can be read there as a currency or a date counts as one: a file
// that is refused by mistake only needs a column that states its own.

var (
	titleWordPattern = regexp.MustCompile(`\pL+|\p{Sc}|\(`)
	// wordLikeCodes are ISO 4217 codes that count only after one of currencyMarkers.
	wordLikeCodes   = strings.Fields("ALL BAM BOB CHE COP CUP GEL MAD MOP PEN RON SOS TOP TRY")
	currencyMarkers = strings.Fields("( in en currency code ccy währung")
	// narrowSymbols maps the name of a currency to its narrow symbol in the CLDR, which several currencies may share.
	narrowSymbols = map[string]string{
		"euro": "€", "dollar": "$", "pound": "£", "sterling": "£", "pfund": "£", "yen": "¥", "yuan": "¥", "renminbi": "¥", "rupee": "₹",
		"franc": "CHF", "franken": "CHF", "krona": "kr", "kronor": "kr", "krone": "kr", "kroner": "kr", "kronen": "kr", "zloty": "zł", "złoty": "zł", "zł": "zł",
	}
	// qualifiedCodes maps a word and the narrow symbol after it to the one currency that they name.
	qualifiedCodes = map[string]string{
		"us $": "USD", "canadian $": "CAD", "ca $": "CAD", "australian $": "AUD", "au $": "AUD", "zealand $": "NZD", "nz $": "NZD",
		"singapore $": "SGD", "kong $": "HKD", "hk $": "HKD", "swedish kr": "SEK", "danish kr": "DKK", "norwegian kr": "NOK",
	}
)

// namesOtherCurrency reports whether word, after previousWord in lower case, names a currency that cannot be expected.
func namesOtherCurrency(previousWord, word string, expected payment.Currency) bool {
	symbol, isName := narrowSymbols[strings.TrimSuffix(strings.ToLower(word), "s")]
	if !isName && !currencyNamePattern.MatchString(word) {
		code := strings.ToUpper(word)
		if slices.Contains(currencyMarkers, previousWord) && (word == code || !slices.Contains(wordLikeCodes, code)) {
			word = code
		} else if slices.Contains(wordLikeCodes, code) {
			return false
		}
		return code != expected.Code && namesCurrency(word)
	}
	symbol = cmp.Or(symbol, word)
	if code, isQualified := qualifiedCodes[previousWord+" "+symbol]; isQualified {
		return code != expected.Code
	}
	unit, err := currency.ParseISO(expected.Code)
	return err != nil || symbol != fmt.Sprint(currency.NarrowSymbol(unit))
}

// checkTitleCurrency refuses the first of titleRows that names another currency than expected.
func checkTitleCurrency(titleRows []string, expected payment.Currency) error {
	for index, title := range titleRows {
		previousWord := ""
		for _, word := range titleWordPattern.FindAllString(title, -1) {
			if namesOtherCurrency(previousWord, word, expected) {
				return paymentfile.NewError(index+1, "", "%.40q is not the cluster's currency %s; if the amounts are in %[2]s, state that in a column currency or delete the title", word, expected.Code)
			}
			previousWord = strings.ToLower(word)
		}
	}
	return nil
}

// monthNames holds the English, German and French names of each month, and their abbreviations.
var monthNames = [...]string{
	"january|januar|jänner|janvier|janv|jan", "february|februar|février|févr|feb", "march|märz|maerz|mars|mär|mrz|mar", "april|avril|apr|avr",
	"may|mai", "june|juni|juin|jun", "july|juli|juillet|juil|jul", "august|août|aug", "september|septembre|sept|sep",
	"october|oktober|octobre|oct|okt", "november|novembre|nov", "december|dezember|décembre|dec|dez|déc",
}

const (
	dayExpression  = `\b(?P<day>\d{1,2})(?:st|nd|rd|th|er)?`
	yearExpression = `(?:[-/., ]*(?P<year>\d{4}|\d\d)(?:[^\d:]|$)|[^\pL\d]|$)`
)

var (
	digitGroupsPattern = regexp.MustCompile(`\d{1,4}(?:[-/]|\. ?)\d{1,2}(?:[-/]|\. ?)\d+|\d+`)
	shortYearLayouts   = []string{"2.1.06", "2/1/06", "1/2/06", "2-1-06", "1-2-06"}
	compactLayouts     = []string{"02012006", "01022006"}
	monthExpression    = `(?P<month>` + strings.Join(monthNames[:], "|") + `)`
	namedDatePatterns  = []*regexp.Regexp{
		regexp.MustCompile(`\b(?P<year>\d{4})[-/]` + monthExpression + `[-/]` + dayExpression + `\b`),
		regexp.MustCompile(`\b` + monthExpression + `[-/.]` + dayExpression + `[-/.](?P<year>20\d\d)\b`),
		regexp.MustCompile(dayExpression + `(?: of)?[-/. ]*` + monthExpression + yearExpression),
		regexp.MustCompile(`\b` + monthExpression + `\.? +` + dayExpression + `\b` + yearExpression),
		regexp.MustCompile(`\b` + monthExpression + `-` + dayExpression + `-(?P<year>\d\d)\b`),
		regexp.MustCompile(`\b` + monthExpression + `/` + dayExpression + `/(?P<year>\d\d)\b`),
	}
)

// fullDatePatterns match a date with a year of four digits, and the same separator twice. A shorter year would match phone numbers.
var fullDatePatterns = func() (patterns []*regexp.Regexp) {
	for _, separator := range []string{" ", " / ", " ?- ?", `\.`, "/"} {
		patterns = append(patterns, regexp.MustCompile(fmt.Sprintf(`\b(?:(?:\d\d?%[1]s){2}20\d\d|20\d\d(?:%[1]s\d\d?){2})\b`, separator)))
	}
	return patterns
}()

var (
	dateSeparatorPattern = regexp.MustCompile(`[-/ ]+`)
	dashPattern          = regexp.MustCompile(`[\p{Pd}−]`)
)

const (
	dayOfRangeExpression = `\d{1,2}(?:st|nd|rd|th|er)?`
	rangeDashExpression  = ` ?- ?`
)

var (
	dayFirstRangePattern = regexp.MustCompile(`(?P<first>\b` + dayOfRangeExpression + `\.? ?` + monthExpression + `\.?)` + rangeDashExpression +
		`(?P<last>` + dayOfRangeExpression + `\.? ?` + monthExpression + `(?:\PL|$))`)
	monthFirstRangePattern = regexp.MustCompile(`(?P<first>\b` + monthExpression + `\.? ` + dayOfRangeExpression + `)` + rangeDashExpression +
		`(?P<last>` + monthExpression + `\.? \d)`)
	dayRangePattern = regexp.MustCompile(`\b` + monthExpression + `\.? (?P<first>` + dayOfRangeExpression + `)` + rangeDashExpression +
		`(?P<last>` + dayOfRangeExpression + `)(?:(?P<year>,? \d{4})|[^\pL\d]*$)`)
	// Before other text, the number after a dash with spaces may be a count, as in "jan 8 - 12 payments".
	innerDayRangePattern = regexp.MustCompile(`\b` + monthExpression + `\.? (?P<first>` + dayOfRangeExpression + `)-` +
		`(?P<last>` + dayOfRangeExpression + `)(?P<next>[^-:./\pL\d])`)
)

// splitDateRanges writes each range such as "dec 1-31" as two dates. Its last day would otherwise be read as a year.
func splitDateRanges(title string) string {
	title = dayFirstRangePattern.ReplaceAllString(title, "$first; $last")
	title = monthFirstRangePattern.ReplaceAllString(title, "$first; $last")
	title = dayRangePattern.ReplaceAllString(title, "$month $first$year; $month $last$year")
	return innerDayRangePattern.ReplaceAllString(title, "$month $first; $month $last;$next")
}

// listTitleDates returns each reading of each date in title. A date without a year has the year 0.
func listTitleDates(title string) (dates []time.Time) {
	title = paymentfile.NormalizeSpaces(strings.ReplaceAll(strings.ToLower(title), "_", " "))
	title = dashPattern.ReplaceAllString(title, "-")
	texts := digitGroupsPattern.FindAllString(title, -1)
	for _, pattern := range fullDatePatterns {
		for _, text := range pattern.FindAllString(title, -1) {
			texts = append(texts, dateSeparatorPattern.ReplaceAllString(text, "/"))
		}
	}
	for _, text := range texts {
		for _, layout := range slices.Concat(paymentfile.DateLayouts, shortYearLayouts, compactLayouts) {
			if parsed, err := time.Parse(layout, strings.ReplaceAll(text, " ", "")); err == nil && parsed.Year() > 0 {
				dates = append(dates, parsed)
			}
		}
	}
	title = splitDateRanges(title)
	for _, pattern := range namedDatePatterns {
		for _, match := range pattern.FindAllStringSubmatch(title, -1) {
			month := 1 + slices.IndexFunc(monthNames[:], func(names string) bool {
				return slices.Contains(strings.Split(names, "|"), match[pattern.SubexpIndex("month")])
			})
			day, _ := strconv.Atoi(match[pattern.SubexpIndex("day")]) // It has only digits.
			year, err := strconv.Atoi(match[pattern.SubexpIndex("year")])
			if err == nil && year < 100 {
				year += 2000
			}
			dates = append(dates, time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC))
		}
		title = pattern.ReplaceAllString(title, " ")
	}
	return dates
}

// findFutureDate returns the line of the first of titleRows with text that can be read as a date after the business
// day, and the error of that date. If there is none, the error is nil.
func findFutureDate(p *paymentfile.DateParser, titleRows []string) (line int, dateError error) {
	const firstYear, lastYear, halfYearDays = 2000, 2099, 182
	for index, title := range titleRows {
		for _, date := range listTitleDates(title) {
			if date.Year() == 0 {
				today, err := p.GetToday()
				if err != nil {
					return index + 1, err
				}
				// The occurrence that is nearest to the business day is meant.
				for date = date.AddDate(firstYear, 0, 0); date.Year() <= lastYear && payment.GetDate(date)+halfYearDays < today; {
					date = date.AddDate(1, 0, 0)
				}
			}
			if date.Year() < firstYear || date.Year() > lastYear {
				continue
			}
			if _, err := p.ParseSettlementDate(date.Format(time.DateOnly)); err != nil {
				return index + 1, err
			}
		}
	}
	return 0, nil
}
