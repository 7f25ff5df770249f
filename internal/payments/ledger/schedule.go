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
	// zoneShiftSeconds is 4,000 years: ten times the period after which dates and weekdays repeat.
	zoneShiftSeconds = 10 * 146_097 * minutesPerDay * 60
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
	clock := &DayClock{schedule, zone}
	// Package time falls back to the time type if it cannot parse the rule.
	if designation, _ := clock.shiftToZone(time.Unix(0, 0)).Zone(); designation == "" || len(schedule.ZoneRule) > maxZoneRuleSize {
		return nil, fmt.Errorf("zone rule is %.80q, expected a POSIX TZ rule such as CET-1CEST,M3.5.0,M10.5.0/3", schedule.ZoneRule)
	}
	return clock, nil
}

// shiftToZone returns the time zoneShiftSeconds after instant, in the zone. A time.Location caches the period in
// which it was loaded, and for some rules answers differently from that cache. No shifted time is in that period.
func (c *DayClock) shiftToZone(instant time.Time) time.Time {
	return time.Unix(instant.Unix()+zoneShiftSeconds, int64(instant.Nanosecond())).In(c.zone)
}

// CheckTransitions refuses a rule with a transition outside its own year in UTC, which package time moves to the
// start or end of that year. Protocol version 2 accepts such rules.
func (c *DayClock) CheckTransitions() error {
	const firstYear, calendarCycleYears = 2001, 28
	for year := firstYear; year < firstYear+calendarCycleYears; year++ {
		start := c.shiftToZone(time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC))
		_, offsetBefore := start.Add(-time.Second).Zone()
		if _, offset := start.Zone(); offset != offsetBefore {
			return fmt.Errorf("zone rule %q changes its offset at the turn of a year, expected transitions within the year or a fixed offset such as EDT4", c.ZoneRule)
		}
	}
	return nil
}

// GetDay returns the business day at instant. It never decreases with instant: a day closes when the local
// time first reaches or passes its close time, also if that time is skipped or occurs twice.
func (c *DayClock) GetDay(instant time.Time) payment.Date {
	if c.DaySeconds > 0 {
		first := payment.GetDate(time.Unix(c.Origin, 0).UTC())
		return payment.Date(min(int64(first)+max(instant.Unix()-c.Origin, 0)/c.DaySeconds, int64(payment.CurrentDay)))
	}
	shifted := c.shiftToZone(instant)
	offsetStart, _ := shifted.ZoneBounds()
	if shifted.Sub(offsetStart) > 24*time.Hour {
		return c.getLocalDay(shifted)
	}
	return max(c.getLocalDay(shifted), c.getLocalDay(offsetStart.Add(-time.Second)))
}

func (c *DayClock) getLocalDay(shifted time.Time) payment.Date {
	_, offset := shifted.Zone()
	return payment.GetDate(time.Unix(shifted.Unix()-zoneShiftSeconds+int64(offset+60*c.MinutesBeforeMidnight), 0).UTC())
}

// GetCloseTime returns the first instant whose business day is after day.
func (c *DayClock) GetCloseTime(day payment.Date) time.Time {
	const secondsAfterLastDate = 1 << 33
	return time.Unix(int64(sort.Search(secondsAfterLastDate, func(second int) bool { return c.GetDay(time.Unix(int64(second), 0)) > day })), 0).UTC()
}
