package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"time"

	"mirova.example/viewsync/payment"
)

const (
	minutesPerDay   = 24 * 60
	maxZoneRuleSize = 64
)

// Schedule says when business days close. The zero value closes them at midnight UTC.
type Schedule struct {
	// ZoneRule is a POSIX TZ rule. A zone's name would not do, because replicas with different editions
	// of the time zone database would disagree. Empty text means UTC.
	ZoneRule string
	// MinutesBeforeMidnight is the local time at which a day closes, counted back from the end of its date.
	MinutesBeforeMidnight int
	// DaySeconds, unless it is 0, replaces the other fields with days of that length, counted from the Unix
	// time Origin. Dates then run ahead of the calendar, so it is only for rehearsals on trial clusters.
	// See journal/business-day.md.
	DaySeconds, Origin int64
}

// ParseCloseTime converts a time from 00:01 to 24:00 to Schedule.MinutesBeforeMidnight.
func ParseCloseTime(text string) (minutesBeforeMidnight int, _ error) {
	if text == "24:00" {
		return 0, nil
	}
	parsed, err := time.Parse("15:04", text)
	if minutes := 60*parsed.Hour() + parsed.Minute(); err == nil && minutes > 0 {
		return minutesPerDay - minutes, nil
	}
	return 0, fmt.Errorf("close time is %q, expected 00:01 to 24:00", text)
}

// FormatCloseTime is the inverse of ParseCloseTime.
func (s Schedule) FormatCloseTime() string {
	minutes := minutesPerDay - s.MinutesBeforeMidnight
	return fmt.Sprintf("%02d:%02d", minutes/60, minutes%60)
}

// DayClock evaluates a valid Schedule.
type DayClock struct {
	Schedule
	zone *time.Location
}

// NewDayClock evaluates the schedule's rule through a TZif file that has no transitions.
func NewDayClock(schedule Schedule) (*DayClock, error) {
	const typeCountOffset, headerSize, timeTypeSize = 36, 44, 6
	schedule.ZoneRule = cmp.Or(schedule.ZoneRule, "UTC0")
	// One time type, and one character for its empty designation.
	block := make([]byte, headerSize+timeTypeSize+1)
	copy(block, "TZif3")
	binary.BigEndian.PutUint32(block[typeCountOffset:], 1)
	binary.BigEndian.PutUint32(block[typeCountOffset+4:], 1)
	zone, err := time.LoadLocationFromTZData(schedule.ZoneRule, slices.Concat(block, block, []byte("\n"+schedule.ZoneRule+"\n")))
	if err != nil {
		return nil, err
	}
	// Package time falls back to the time type if it cannot parse the rule.
	if designation, _ := time.Unix(0, 0).In(zone).Zone(); designation == "" || len(schedule.ZoneRule) > maxZoneRuleSize {
		return nil, fmt.Errorf("zone rule is %.80q, expected a POSIX TZ rule such as CET-1CEST,M3.5.0,M10.5.0/3", schedule.ZoneRule)
	}
	return &DayClock{schedule, zone}, nil
}

// GetDay returns the business day at instant. It never decreases with instant: a day closes when the local
// time first reaches or passes its close time, also if that time is skipped or occurs twice.
func (c *DayClock) GetDay(instant time.Time) payment.Date {
	if c.DaySeconds > 0 {
		first := payment.GetDate(time.Unix(c.Origin, 0).UTC())
		return payment.Date(min(int64(first)+max(instant.Unix()-c.Origin, 0)/c.DaySeconds, int64(payment.CurrentDay)))
	}
	offsetStart, _ := instant.In(c.zone).ZoneBounds()
	if instant.Sub(offsetStart) > 24*time.Hour {
		return c.getLocalDay(instant)
	}
	return max(c.getLocalDay(instant), c.getLocalDay(offsetStart.Add(-time.Second)))
}

func (c *DayClock) getLocalDay(instant time.Time) payment.Date {
	_, offset := instant.In(c.zone).Zone()
	return payment.GetDate(instant.UTC().Add(time.Duration(offset+60*c.MinutesBeforeMidnight) * time.Second))
}

// GetCloseTime returns the first instant whose business day is after day.
func (c *DayClock) GetCloseTime(day payment.Date) time.Time {
	const secondsAfterLastDate = 1 << 33
	return time.Unix(int64(sort.Search(secondsAfterLastDate, func(second int) bool { return c.GetDay(time.Unix(int64(second), 0)) > day })), 0).UTC()
}
