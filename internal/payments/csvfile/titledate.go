package csvfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

// monthNames holds the English, German, French, Italian, Spanish and Dutch names of each month, and common abbreviations.
var monthNames = [...]string{
	"january|januari|januar|jänner|janvier|gennaio|enero|janv|jan", "february|februari|februar|février|febbraio|febrero|févr|feb",
	"march|märz|maerz|mars|marzo|maart|mär|mrz|mar", "aprile|april|avril|abril|apr|avr", "mayo|may|mai|maggio|mei",
	"june|junio|juni|juin|giugno|jun", "july|julio|juli|juillet|luglio|juil|jul", "augustus|august|août|agosto|aug",
	"september|septembre|settembre|septiembre|sept|sep", "october|oktober|octobre|ottobre|octubre|oct|okt",
	"november|novembre|noviembre|nov", "december|dezember|décembre|dicembre|diciembre|dec|dez|déc",
}

const (
	dayExpression = `\b(?P<day>\d{1,2})(?:st|nd|rd|th|er)?`
	// dueMonthExpression has no day, which stands for the first.
	dueMonthExpression = `\b(?:pay|execute|due|release) in (?P<day>)`
	longYearExpression = `(?P<year>\d{4})(?:\D|$)`
	// A year of two digits follows a dash or slash only if the day and the month have one between them, which the range
	// "1 Dec-31 Dec" has not. Before a colon it is an hour.
	separatorExpression = `(?:(?P<separator>[-/])|[. ]*)`
	shortYearExpression = `(?:(?P<yearSeparator>[-/])|[.,'’ ]*)(?P<year>\d\d)(?:[^\d:]|$)`
)

var (
	digitGroupsPattern = regexp.MustCompile(numericDatePattern.String() + `|\d+`)
	numericLayouts     = slices.Concat(paymentfile.DateLayouts, []string{"2.1.06", "2/1/06", "1/2/06", "2-1-06", "1-2-06", "02012006", "01022006"})
	monthExpression    = `(?P<month>` + strings.Join(monthNames[:], "|") + `)`
	// namedDatePatterns are applied in order, each to the text that the earlier ones have not matched.
	namedDatePatterns = []*regexp.Regexp{
		regexp.MustCompile(`\b` + monthExpression + `[-/. ]+(?:\d{1,2}(?:st|nd|rd|th)? ?- ?)?` + dayExpression + `[-/., ]+` + longYearExpression),
		regexp.MustCompile(dayExpression + `(?: of| de)?[-/. ]*` + monthExpression + `(?: de)?[-/., ]*` + longYearExpression),
		regexp.MustCompile(`\b(?P<year>\d{4})[-/. ]+` + monthExpression + `[-/. ]+` + dayExpression + `\b`),
		regexp.MustCompile(dayExpression + `(?: of)?` + separatorExpression + monthExpression + shortYearExpression),
		regexp.MustCompile(`\b` + monthExpression + separatorExpression + dayExpression + `\b` + shortYearExpression),
		regexp.MustCompile(dueMonthExpression + monthExpression + `[., ]+` + longYearExpression),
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

// listTitleDates returns each reading of each complete date in title, a result of normalizeTitle.
func listTitleDates(title string) []time.Time {
	return append(listNumericDates(title), listNamedDates(title)...)
}

func listNumericDates(title string) (dates []time.Time) {
	texts := digitGroupsPattern.FindAllString(title, -1)
	for _, pattern := range fullDatePatterns {
		for _, text := range pattern.FindAllString(title, -1) {
			texts = append(texts, dateSeparatorPattern.ReplaceAllString(text, "/"))
		}
	}
	for _, text := range texts {
		for _, layout := range numericLayouts {
			if parsed, err := time.Parse(layout, strings.ReplaceAll(text, " ", "")); err == nil {
				dates = append(dates, parsed)
			}
		}
	}
	return dates
}

func listNamedDates(title string) (dates []time.Time) {
	for _, pattern := range namedDatePatterns {
		for _, match := range pattern.FindAllStringSubmatchIndex(title, -1) {
			getGroup := func(name string) string { return string(pattern.ExpandString(nil, "$"+name, title, match)) }
			if getGroup("separator") != getGroup("yearSeparator") {
				continue
			}
			year, _ := strconv.Atoi(getGroup("year")) // The group has only digits.
			if len(getGroup("year")) == 2 {
				year += firstTitleYear
			}
			dates = append(dates, time.Date(year, parseMonth(getGroup("month")), parseDay(getGroup("day")), 0, 0, 0, 0, time.UTC))
		}
		title = pattern.ReplaceAllString(title, " ")
	}
	return dates
}

// parseDay takes digits, or the empty group of dueMonthExpression.
func parseDay(text string) int {
	day, _ := strconv.Atoi(cmp.Or(text, "1"))
	return day
}

// parseMonth takes digits, or one of monthNames.
func parseMonth(text string) time.Month {
	if number, err := strconv.Atoi(text); err == nil {
		return time.Month(number)
	}
	return time.Month(1 + slices.IndexFunc(monthNames[:], func(names string) bool { return slices.Contains(strings.Split(names, "|"), text) }))
}

// Digits that give a year outside this range are no date, but a batch number or the like.
const (
	firstTitleYear = 2000
	lastTitleYear  = 2099
)

// findFutureDate returns the line of the first of titleRows with text that can be read as a date after the business
// day, and the error of that date. If there is none, the error is nil.
func findFutureDate(dates *paymentfile.DateParser, titleRows []string) (line int, dateError error) {
	for index, title := range titleRows {
		title = normalizeTitle(title)
		for _, date := range listTitleDates(title) {
			if date.Year() < firstTitleYear || date.Year() > lastTitleYear {
				continue
			}
			if _, err := dates.ParseSettlementDate(date.Format(time.DateOnly)); err != nil {
				return index + 1, err
			}
		}
		if err := checkPartialDates(title, dates.GetToday); err != nil {
			return index + 1, err
		}
	}
	return 0, nil
}
