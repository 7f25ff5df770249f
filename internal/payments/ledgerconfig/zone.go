package ledgerconfig

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"math"
	"os"
	"strconv"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
)

// readZoneRule returns the POSIX TZ rule that ends the zone's file in the system's database (RFC 8536).
// The cluster file holds that rule, because replicas with different editions of the database would
// disagree on dates.
func readZoneRule(name string) (string, error) {
	content, err := fs.ReadFile(os.DirFS(cmp.Or(os.Getenv("TZDIR"), "/usr/share/zoneinfo")), name)
	if err != nil {
		return "", fmt.Errorf("business zone is %q, expected a name from the system's time zone database, such as Europe/Berlin: %w", name, err)
	}
	lines := bytes.Split(content, []byte("\n"))
	if _, err := time.LoadLocationFromTZData(name, content); err != nil || len(lines) < 3 || len(lines[len(lines)-2]) == 0 {
		return "", fmt.Errorf("the system's file for business zone %q does not end with a time zone rule", name)
	}
	clock, err := ledger.NewDayClock(ledger.Schedule{ZoneRule: string(lines[len(lines)-2])})
	if err == nil {
		err = clock.CheckTransitions()
	}
	if err != nil {
		return "", fmt.Errorf("business zone %q: %w", name, err)
	}
	return clock.ZoneRule, nil
}

// GetZoneName returns the name of the business zone that cluster was set up with.
func GetZoneName(cluster *config.Cluster) string {
	return cmp.Or(cluster.Application[zoneKey], defaultZone)
}

// SelectShortDays gives a new trial cluster business days of length, the first of which begins at origin.
func SelectShortDays(cluster *config.ClusterOptions, length time.Duration, origin time.Time) error {
	if cluster.Application == nil {
		cluster.Application = map[string]string{}
	}
	cluster.Application[daySecondsKey] = strconv.FormatFloat(length.Seconds(), 'f', -1, 64)
	cluster.Application[dayOriginKey] = strconv.FormatInt(origin.Unix(), 10)
	_, err := readRules(cluster.Application, math.MaxUint16, cluster.GenesisFile == nil)
	return err
}

func readSchedule(table map[string]string, isTrial bool) (ledger.Schedule, error) {
	minutes, timeError := ledger.ParseCloseTime(cmp.Or(table[closeTimeKey], defaultCloseTime))
	seconds, secondsError := readInteger(table, daySecondsKey, 0, 1, 24*60*60)
	origin, originError := readInteger(table, dayOriginKey, 0, 1, math.MaxInt)
	schedule := ledger.Schedule{ZoneRule: table[zoneRuleKey], MinutesBeforeMidnight: minutes, DaySeconds: int64(seconds), Origin: int64(origin)}
	if _, err := ledger.NewDayClock(schedule); err != nil {
		return schedule, fmt.Errorf("application.%s: %w", zoneRuleKey, err)
	}
	if seconds > 0 && !isTrial {
		return schedule, fmt.Errorf("application.%s is set, but only a trial cluster can have short business days", daySecondsKey)
	}
	return schedule, cmp.Or(timeError, secondsError, originError)
}
