package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// dateMarker replaces a complete date, so that its day and month are not read again.
const dateMarker = "\x00"

// dateCueExpression precedes digits that could otherwise be a page number or a version.
const dateCueExpression = `(?:^|\PL)(?:on|due|date|pay|am|datum|valuta|le)[:,;]? *`

var (
	// partialDatePatterns match a day and a month without a year. "Jan-27" is how a spreadsheet shows a month.
	partialDatePatterns = []*regexp.Regexp{
		regexp.MustCompile(dayExpression + `(?: of| de)?[-/. ]*` + monthExpression + `(?:\PL|$)`),
		regexp.MustCompile(`(?:^|\PL)` + monthExpression + `\.? ` + dayExpression + `(?:[^\d:]|:\D|$)`),
		regexp.MustCompile(`(?:^|[^\d.])(?P<day>\d\d?)\.(?P<month>\d\d?)\.(?:\D|$)`),
		regexp.MustCompile(dateCueExpression + `(?P<day>\d\d?)[-./](?P<month>\d\d?)\b`),
		regexp.MustCompile(dateCueExpression + `(?P<month>\d\d?)/(?P<day>\d\d?)\b`),
		regexp.MustCompile(dueMonthExpression + monthExpression + `(?:\PL|$)`),
	}
	// rangeStartPattern matches the first date of a range, which takes the year of the last and is earlier.
	rangeStartPattern   = regexp.MustCompile(`(?:` + dayExpression + `[. ]*` + monthExpression + `|` + monthExpression + `\.? ` + dayExpression + `|\d\d?\.\d\d?)[. ]*(?:-|to|bis|au) *` + dateMarker)
	relativeDatePattern = regexp.MustCompile(`(?:^|\PL)(tomorrow|demain|` + dueCueExpression + `(?:` + weekdayExpression + `|(?:über)?morgen|` + dayOfMonthExpression + `)|` +
		`next (?:week|month|` + weekdayExpression + `))(?:\PL|$)`)
	// datedWeekdayPattern matches a weekday that only introduces a date.
	datedWeekdayPattern = regexp.MustCompile(weekdayExpression + `[, ]*(?:the |den )?([\d` + dateMarker + `]|` + monthExpression + `)`)
)

const (
	weekdayExpression = `(?:(?:mon|tues|wednes|thurs|fri|satur|sun)day|(?:mon|diens|donners|frei|sams|sonn)tag|mittwoch)`
	// dueCueExpression precedes the day on which a file is to be paid.
	dueCueExpression = `(?:(?:pay|payments?|execute|due|release|be paid|zahlung|ausführung|valuta)\b(?:.* (?:on|am)| by)?:? |` +
		`(?:pay|payment|execution|settlement|value|due) date[:,;| ]+)`
	// dayOfMonthExpression matches an ordinal number that no month or noun follows.
	dayOfMonthExpression = `(?:the )?\d\d?(?:st|nd|rd|th)(?: of (?:the|this|each) month|[.,;|"]* *$| ?[(:]| - )`
)

// checkPartialDates refuses a date without a year in title, the result of normalizeTitle, if its nearest occurrence is after
// the business day. It also refuses a day that is named relative to the unknown day on which the title was written.
func checkPartialDates(title string, getToday func() (payment.Date, error)) error {
	const remedy = "payments settle at once, so submit the file on that day"
	title = replaceCompleteDates(title)
	if match := relativeDatePattern.FindStringSubmatch(datedWeekdayPattern.ReplaceAllString(title, "$1")); match != nil {
		return fmt.Errorf("%.40q may be after the business day; %s", match[1], remedy)
	}
	title = rangeStartPattern.ReplaceAllString(title, dateMarker)
	for _, pattern := range partialDatePatterns {
		for _, match := range pattern.FindAllStringSubmatch(title, -1) {
			month := parseMonth(match[pattern.SubexpIndex("month")])
			day := parseDay(match[pattern.SubexpIndex("day")])
			const leapYear = 2000
			if date := time.Date(leapYear, month, day, 0, 0, 0, 0, time.UTC); date.Month() != month || date.Day() != day {
				continue
			}
			today, err := getToday()
			if err != nil {
				return fmt.Errorf("%d %s cannot be checked: %w", day, month, err)
			}
			if isNearestOccurrenceAfter(month, day, today) {
				return fmt.Errorf("%d %s has no year, and may be after the business day %s; %s", day, month, today, remedy)
			}
		}
	}
	return nil
}

// isNearestOccurrenceAfter reports whether day and month come in the half year after today.
func isNearestOccurrenceAfter(month time.Month, day int, today payment.Date) bool {
	start := time.Unix(0, 0).UTC().AddDate(0, 0, int(today))
	next := time.Date(start.Year(), month, day, 0, 0, 0, 0, time.UTC)
	if !next.After(start) {
		next = next.AddDate(1, 0, 0)
	}
	return next.Before(start.AddDate(0, 6, 0))
}

var (
	numericDatePattern = regexp.MustCompile(`\d{1,4}(?:[-/]|\. ?)\d{1,2}(?:[-/]|\. ?)\d+`)
	dateAndTimePattern = regexp.MustCompile(numericDatePattern.String() + `(?: \d\d?\.\d\d\b)?`)
)

// certainYearPattern matches the beginning of text that is a year, and no count or amount as in "25 Feb, 12 payments".
var certainYearPattern = regexp.MustCompile(`^(?:20\d\d|\d\d(?:$|[^\d ]| [^\pL]| $))`)

// replaceCompleteDates keeps a date whose year may be another number.
func replaceCompleteDates(title string) string {
	title = dateAndTimePattern.ReplaceAllString(title, dateMarker)
	for _, pattern := range namedDatePatterns {
		for _, match := range slices.Backward(pattern.FindAllStringSubmatchIndex(title, -1)) {
			if yearStart := match[2*pattern.SubexpIndex("year")]; certainYearPattern.MatchString(title[yearStart:]) {
				title = title[:match[0]] + dateMarker + title[match[1]:]
			}
		}
	}
	return title
}

func normalizeTitle(title string) string {
	title = paymentfile.NormalizeSpaces(strings.ReplaceAll(strings.ToLower(title), "_", " "))
	return dashPattern.ReplaceAllString(title, "-")
}
