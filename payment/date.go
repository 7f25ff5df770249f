package payment

import (
	"errors"
	"math"
	"time"
)

// Date is a calendar day, as the number of days since 1970-01-01. Zero means no date.
type Date uint16

const secondsPerDay = 24 * 60 * 60

// GetDate returns the day of instant in its own location, clamped to the range of Date.
func GetDate(instant time.Time) Date {
	_, offset := instant.Zone()
	return Date(min(max((instant.Unix()+int64(offset))/secondsPerDay, 0), math.MaxUint16))
}

// ParseDate reads a date such as 2027-01-08. Empty text is no date.
func ParseDate(text string) (Date, error) {
	if text == "" {
		return 0, nil
	}
	midnight, err := time.Parse(time.DateOnly, text)
	if date := GetDate(midnight); err == nil && date.String() == text {
		return date, nil
	}
	return 0, errors.New("not a date of the form YYYY-MM-DD from 1970-01-02 to 2149-06-06")
}

// String returns the date as YYYY-MM-DD, or empty text for no date.
func (date Date) String() string {
	text, _ := date.AppendText(make([]byte, 0, len(time.DateOnly)))
	return string(text)
}

// AppendText implements encoding.TextAppender. It never fails.
func (date Date) AppendText(buffer []byte) ([]byte, error) {
	if date == 0 {
		return buffer, nil
	}
	return time.Unix(int64(date)*secondsPerDay, 0).UTC().AppendFormat(buffer, time.DateOnly), nil
}

// MarshalText implements encoding.TextMarshaler.
func (date Date) MarshalText() ([]byte, error) { return date.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (date *Date) UnmarshalText(text []byte) (err error) {
	*date, err = ParseDate(string(text))
	return err
}
