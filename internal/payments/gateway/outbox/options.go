package outbox

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// Pebble allocates these on demand, and charges memtables to the cache. Index and filter blocks live
// in the cache too, so memory does not grow with the number of records.
const (
	cacheSize    = 96 << 20
	memTableSize = 16 << 20

	bloomBitsPerKey = 10
)

func newOptions(logger *slog.Logger, onCorruption func()) *pebble.Options {
	options := &pebble.Options{
		CacheSize:             cacheSize,
		MemTableSize:          memTableSize,
		L0StopWritesThreshold: 32,
		FormatMajorVersion:    pebble.FormatVirtualSSTables,
		Logger:                pebbleLogger{logger},
		// The default listener ends the process, which is also the member's replica.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) { onCorruption() }},
	}
	// Nearly every lookup is of a new ID, which a filter answers without reading a data block. The
	// other levels inherit the policy.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	return options
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("outbox: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("outbox: " + fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble calls it when a write or fsync of its log or manifest fails.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	os.Exit(1)
}
