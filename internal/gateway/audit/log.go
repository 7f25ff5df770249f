// Package audit writes the log that names the token behind each change that a gateway orders. An entry is in the file
// before its change is signed, and a change whose entry cannot be written is not signed. See journal/audit-log.md.
package audit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	maintenanceInterval = time.Second
	maxFileSize         = 64 << 20
	// minFileCount bounds the share of a small log that is deleted at once.
	minFileCount = 8
	// Each token, and all callers without one together, have this many refusals logged, so that refusals displace few payments.
	refusalsPerSecond = 1
	refusalBurst      = 100
	maxQueuedRefusals = 1024
	timeLayout        = "2006-01-02T15:04:05.000Z"
)

var errClosed = errors.New("the gateway is stopping")

// Config describes the files of a Log.
type Config struct {
	Directory string
	// MaxSize bounds the total size of the files in bytes.
	MaxSize int64
	// IsSynchronous makes each write wait for the disk. Otherwise the files are synced once in maintenanceInterval.
	IsSynchronous bool
}

// Log is safe for concurrent use.
type Log struct {
	config               Config
	failing, maintenance *health.Condition

	refusals     chan Entry
	omittedCount atomic.Int64
	// refusalLimits has token names as its keys, and a *rate.Limiter for each.
	refusalLimits sync.Map

	// lock guards the remaining fields. It is a semaphore, so that a stalled disk holds only one caller beyond its timeout.
	lock *semaphore.Weighted
	// current is nil until the next write creates a file. finished holds the files that maintainFiles must sync and close.
	current  *logFile
	finished []*logFile
	buffer   []byte
	// hasWritten and hasNewFile describe the time since the last maintainFiles.
	hasWritten, hasNewFile bool
	hasFailed, isClosed    bool
}

// NewLog returns a log that creates no file before its first entry. The caller must call Run.
func NewLog(config Config, registry *health.Registry) *Log {
	return &Log{
		config: config, lock: semaphore.NewWeighted(1), refusals: make(chan Entry, maxQueuedRefusals),
		failing:     registry.Register("audit_log_failing", health.Critical, 0),
		maintenance: registry.Register("audit_log_maintenance_failing", health.Warning, 0),
	}
}

func (l *Log) getFileSizeLimit() int64 { return min(maxFileSize, l.config.MaxSize/minFileCount) }

// WriteEntries returns nil once the kernel has the entries, which then survive the end of the process. After an error,
// the caller must not carry out their actions.
func (l *Log) WriteEntries(ctx context.Context, entries ...Entry) error {
	if len(entries) == 0 {
		return nil
	}
	if err := l.lock.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for an earlier write to the audit log: %w", err)
	}
	defer l.lock.Release(1)
	if l.isClosed {
		return errClosed
	}
	l.buffer = l.buffer[:0]
	timeText := time.Now().UTC().Format(timeLayout)
	for index := range entries {
		l.buffer = entries[index].appendLine(l.buffer, timeText)
	}
	err := l.appendLines(l.buffer)
	if err != nil {
		err = fmt.Errorf("write the audit log: %w", err)
	}
	if err != nil || l.hasFailed {
		l.failing.Report(err)
	}
	l.hasFailed = err != nil
	return err
}

func (l *Log) appendLines(lines []byte) (err error) {
	if l.current != nil && l.current.size >= l.getFileSizeLimit() {
		l.finishFile()
	}
	if l.current == nil {
		l.current, err = createFile(l.config.Directory, l.config.IsSynchronous)
		if err != nil {
			return err
		}
		l.hasNewFile = true
	}
	l.hasWritten = true
	if _, err := l.current.Write(lines); err != nil {
		// No later line may continue an incomplete one.
		if l.current.Truncate(l.current.size) != nil {
			l.finishFile()
		}
		return err
	}
	l.current.size += int64(len(lines))
	return nil
}

func (l *Log) finishFile() {
	l.finished = append(l.finished, l.current)
	l.current = nil
}

// RecordRefusal queues entry and never waits. Beyond the rate limit of its token, it only counts the entry.
func (l *Log) RecordRefusal(entry Entry) {
	limit, _ := l.refusalLimits.LoadOrStore(entry.TokenName, rate.NewLimiter(refusalsPerSecond, refusalBurst))
	if limit.(*rate.Limiter).Allow() {
		select {
		case l.refusals <- entry:
			return
		default:
		}
	}
	l.omittedCount.Add(1)
}

// Run writes the refusals, syncs the files and deletes the oldest until ctx ends. Every later write fails.
func (l *Log) Run(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, maintenanceInterval) == nil
		l.writeRefusals(context.WithoutCancel(ctx))
		l.maintainFiles(context.WithoutCancel(ctx), !isRunning)
	}
}

func (l *Log) writeRefusals(ctx context.Context) {
	var entries []Entry
	for range len(l.refusals) {
		entries = append(entries, <-l.refusals)
	}
	queuedCount, omittedCount := int64(len(entries)), l.omittedCount.Swap(0)
	if omittedCount > 0 {
		entries = append(entries, Entry{Action: actionOmitRefusals, omittedCount: omittedCount})
	}
	if l.WriteEntries(ctx, entries...) != nil {
		l.omittedCount.Add(queuedCount + omittedCount)
	}
}

// maintainFiles does not hold the lock while it syncs or deletes. ctx must not end.
func (l *Log) maintainFiles(ctx context.Context, isLast bool) {
	_ = l.lock.Acquire(ctx, 1) // It fails only after the end of ctx.
	if l.current != nil && (isLast || !l.current.isIntact()) {
		l.finishFile()
	}
	current, finished := l.current, l.finished
	hasWritten, hasNewFile, hasFailed := l.hasWritten, l.hasNewFile, l.hasFailed
	l.finished = nil
	l.hasWritten, l.hasNewFile = false, false
	l.isClosed = isLast
	l.lock.Release(1)

	var err error
	for _, file := range finished {
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if current != nil && hasWritten {
		err = errors.Join(err, current.Sync())
	}
	if hasNewFile {
		err = errors.Join(err, syncDirectories(l.config.Directory), deleteOldFiles(l.config.Directory, l.config.MaxSize-l.getFileSizeLimit()))
	}
	// A failure stays reported until the next file, since nothing repeats the step before that.
	if err != nil || hasNewFile {
		l.maintenance.Report(err)
	}
	if hasFailed {
		// A standby may have no other entry that ends the problem. WriteEntries reports the result.
		_ = l.WriteEntries(ctx, Entry{Action: actionResume})
	}
}
