// Package audit writes the log that names the token behind each change that a gateway orders. An entry is on the disk
// before its change is signed, and a change whose entry cannot be written is not signed. See journal/audit-log.md.
package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/support/health"
)

const (
	maxFileSize = 64 << 20
	// minFileCount bounds the share of a small log that is deleted at once.
	minFileCount = 8
	timeLayout   = "2006-01-02T15:04:05.000Z"
)

var errClosed = errors.New("the gateway is stopping")

// Config describes the files of a Log.
type Config struct {
	Directory string
	// MaxSize, unless it is 0, is the total size in bytes beyond which the oldest files are deleted.
	MaxSize int64
	// IsSynchronous makes each write wait for the disk. Otherwise the files are synced once in maintenanceInterval.
	IsSynchronous bool
}

// Log is safe for concurrent use.
type Log struct {
	config                         Config
	failing, maintenance, lowSpace *health.Condition
	refusals                       refusalQueue
	hasFailed                      atomic.Bool

	// pending holds the calls of WriteEntries that no write has taken, in order.
	pendingMutex sync.Mutex
	pending      []*pendingWrite

	// lock guards the remaining fields. It is a semaphore, so that a stalled disk holds only one caller beyond its timeout.
	lock *semaphore.Weighted
	// current is nil until the next write creates a file. finished holds the files that maintainFiles must close.
	current  *logFile
	finished []*logFile
	// lastNumber is that of the latest file that this process has created, or 0.
	lastNumber uint64
	buffer     []byte
	// hasWritten and hasNewFile describe the time since the last maintainFiles.
	hasWritten, hasNewFile bool
	isClosed               bool
}

// pendingWrite is one call of WriteEntries.
type pendingWrite struct {
	lines []byte
	// result has a capacity of 1.
	result chan error
}

// NewLog returns a log without touching its files. The caller must call Run.
func NewLog(config Config, registry *health.Registry) *Log {
	return &Log{
		config: config, lock: semaphore.NewWeighted(1), refusals: refusalQueue{entries: make(chan Entry, maxQueuedRefusals)},
		failing:     registry.Register("audit_log_failing", health.Critical, 0),
		maintenance: registry.Register("audit_log_maintenance_failing", health.Warning, 0),
		lowSpace:    registry.Register("audit_log_filling_disk", health.Warning, 0),
	}
}

func (l *Log) getFileSizeLimit() int64 {
	if l.config.MaxSize == 0 {
		return maxFileSize
	}
	return min(maxFileSize, l.config.MaxSize/minFileCount)
}

// HasFailed reports whether the latest write has failed.
func (l *Log) HasFailed() bool { return l.hasFailed.Load() }

// WriteEntries returns nil once the entries are on the disk or, without Config.IsSynchronous, in the kernel. After an
// error, the caller must not carry out their actions. The calls that arrive during one write share the next.
func (l *Log) WriteEntries(ctx context.Context, entries ...Entry) error {
	if len(entries) == 0 {
		return nil
	}
	own := &pendingWrite{lines: encodeEntries(entries), result: make(chan error, 1)}
	l.pendingMutex.Lock()
	l.pending = append(l.pending, own)
	l.pendingMutex.Unlock()
	if err := l.lock.Acquire(ctx, 1); err != nil {
		l.withdrawWrite(own)
		return fmt.Errorf("wait for an earlier write to the audit log: %w", err)
	}
	defer l.lock.Release(1)
	if len(own.result) == 0 {
		l.writePending()
	}
	return <-own.result
}

func (l *Log) withdrawWrite(withdrawn *pendingWrite) {
	l.pendingMutex.Lock()
	defer l.pendingMutex.Unlock()
	l.pending = slices.DeleteFunc(l.pending, func(other *pendingWrite) bool { return other == withdrawn })
}

// writePending gives each pending call its result. It needs the lock.
func (l *Log) writePending() {
	l.pendingMutex.Lock()
	writes := l.pending
	l.pending = nil
	l.pendingMutex.Unlock()
	l.buffer = l.buffer[:0]
	for _, current := range writes {
		l.buffer = append(l.buffer, current.lines...)
	}
	err := errClosed
	if !l.isClosed {
		err = l.writeAndReport(l.buffer)
	}
	for _, current := range writes {
		current.result <- err
	}
}

func (l *Log) writeAndReport(lines []byte) error {
	err := l.appendLines(lines)
	// Another program may have moved the file during the write.
	if err == nil && !l.current.isIntact() {
		err = l.appendLines(lines)
		if err == nil && !l.current.isIntact() {
			err = fmt.Errorf("another program has moved or changed the new file %s", l.current.Name())
		}
	}
	if err != nil {
		err = fmt.Errorf("write the audit log: %w", err)
	}
	hadFailed := l.hasFailed.Swap(err != nil)
	if err != nil || hadFailed {
		l.failing.Report(err)
	}
	return err
}

func (l *Log) appendLines(lines []byte) (err error) {
	if l.current != nil && (l.current.size >= l.getFileSizeLimit() || !l.current.isIntact()) {
		l.finishFile()
	}
	if l.current == nil {
		l.current, err = createFile(l.config.Directory, l.lastNumber, l.config.IsSynchronous)
		if err != nil {
			return err
		}
		l.lastNumber = l.current.number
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
