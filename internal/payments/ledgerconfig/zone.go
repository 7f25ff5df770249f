package ledgerconfig

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"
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
	return string(lines[len(lines)-2]), nil
}

// newLocation evaluates a POSIX TZ rule through a TZif file that has no transitions.
func newLocation(name, rule string) (*time.Location, error) {
	const typeCountOffset, headerSize, timeTypeSize = 36, 44, 6
	// One time type, and one character for its empty designation.
	block := make([]byte, headerSize+timeTypeSize+1)
	copy(block, "TZif3")
	binary.BigEndian.PutUint32(block[typeCountOffset:], 1)
	binary.BigEndian.PutUint32(block[typeCountOffset+4:], 1)
	location, err := time.LoadLocationFromTZData(name, slices.Concat(block, block, []byte("\n"+rule+"\n")))
	if err != nil {
		return nil, err
	}
	// Package time falls back to the time type if it cannot parse the rule.
	if designation, _ := time.Unix(0, 0).In(location).Zone(); designation == "" {
		return nil, fmt.Errorf("application.%s is %q, expected a POSIX TZ rule such as CET-1CEST,M3.5.0,M10.5.0/3", zoneRuleKey, rule)
	}
	return location, nil
}
