package paymentfile

import (
	"errors"
	"fmt"
	"regexp"
	"time"

	"mirova.example/viewsync/payment"
)

// DateLayouts are the spellings that spreadsheets give a date with a year of four digits.
var DateLayouts = []string{
	"2006-1-2", "2006-01-02Z07:00", "2006/1/2", "2006.1.2", "20060102", "2.1.2006", "2/1/2006", "1/2/2006", "2-1-2006", "1-2-2006",
	"2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006",
}

var midnightPattern = regexp.MustCompile(`[ T]0?0:00(:00)?$`)

// ParseDate refuses a spelling that two layouts read as different days.
func ParseDate(text string) (payment.Date, error) {
	date, err := payment.ParseDate(text)
	if err == nil {
		return date, nil
	}
	text, day := midnightPattern.ReplaceAllString(text, ""), ""
	for _, layout := range DateLayouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			if day != "" && day != parsed.Format(time.DateOnly) {
				return 0, errors.New("ambiguous, because either the day or the month could come first; write it as YYYY-MM-DD")
			}
			day = parsed.Format(time.DateOnly)
		}
	}
	if day == "" {
		return 0, err
	}
	return payment.ParseDate(day)
}

// DateParser reads settlement dates. It remembers the last one, which most rows repeat.
type DateParser struct {
	GetToday func() (payment.Date, error)
	lastText string
	lastDate payment.Date
}

// ParseSettlementDate returns 0 for an empty text, and refuses a date after the business day.
func (p *DateParser) ParseSettlementDate(text string) (payment.Date, error) {
	if text == p.lastText {
		return p.lastDate, nil
	}
	date, err := ParseDate(text)
	if err != nil {
		return 0, fmt.Errorf("%.40q: %w", text, err)
	}
	today, err := p.GetToday()
	if err != nil {
		return 0, fmt.Errorf("%s cannot be checked: %w", date, err)
	}
	if date > today {
		return 0, fmt.Errorf("%s is after the business day %s; payments settle at once, so submit it on that day", date, today)
	}
	p.lastText, p.lastDate = text, date
	return date, nil
}
