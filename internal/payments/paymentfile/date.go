package paymentfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"time"

	"mirova.example/viewsync/payment"
)

// dateLayouts are the spellings that spreadsheets give a date with a year of four digits.
var dateLayouts = []string{
	"2006-1-2", "2006-01-02Z07:00", "2006/1/2", "2006.1.2", "20060102", "2.1.2006", "2/1/2006", "1/2/2006", "2-1-2006", "1-2-2006",
	"2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006",
}

var midnightPattern = regexp.MustCompile(`[ T]0?0:00(:00)?$`)

// parseDate refuses a spelling that two layouts read as different days.
func parseDate(text string) (payment.Date, error) {
	date, err := payment.ParseDate(text)
	if err == nil {
		return date, nil
	}
	text, day := midnightPattern.ReplaceAllString(text, ""), ""
	for _, layout := range dateLayouts {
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

// dateParser reads settlement dates. It remembers the last one, which most rows repeat.
type dateParser struct {
	today    payment.Date
	getToday func() payment.Date
	lastText string
	lastDate payment.Date
}

func (p *dateParser) parseSettlementDate(text string) (payment.Date, error) {
	if text == p.lastText {
		return p.lastDate, nil
	}
	date, err := parseDate(text)
	if err != nil {
		return 0, fmt.Errorf("%.40q: %w", text, err)
	}
	if p.getToday != nil {
		p.today = cmp.Or(p.getToday(), p.today)
	}
	if date > p.today {
		return 0, fmt.Errorf("%s is after the business day %s; payments settle at once, so submit it on that day", date, p.today)
	}
	p.lastText, p.lastDate = text, date
	return date, nil
}

var titleDatePattern = regexp.MustCompile(`\d{1,4}[-./]\d{1,2}[-./]\d{1,4}|\d{1,2}[ -][A-Za-z]{3,9}[ -]\d{4}|[A-Za-z]{3,9} \d{1,2}, \d{4}`)

// findFutureDate returns the line of the first of titleRows with text that can be read as a date after the business
// day, and the error of that date. If there is none, the error is nil.
func (p *dateParser) findFutureDate(titleRows []string) (line int, dateError error) {
	for index, title := range titleRows {
		for _, text := range titleDatePattern.FindAllString(title, -1) {
			for _, layout := range dateLayouts {
				if parsed, err := time.Parse(layout, text); err == nil && parsed.Unix() > 0 {
					if _, err := p.parseSettlementDate(parsed.Format(time.DateOnly)); err != nil {
						return index + 1, err
					}
				}
			}
		}
	}
	return 0, nil
}
