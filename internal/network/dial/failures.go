package dial

import (
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const (
	// failureLogDelay keeps a restart of the remote end out of the log.
	failureLogDelay    = time.Second
	failureLogInterval = time.Minute
)

// FailureLog remembers and logs why there is no connection to one replica. It is safe for concurrent use.
type FailureLog struct {
	// Logger has attributes that name the replica.
	Logger *slog.Logger

	mutex     sync.Mutex
	err       error
	nextLogAt time.Time
}

// ReportFailure records err, and logs it if the failures have lasted.
func (l *FailureLog) ReportFailure(err error) {
	l.mutex.Lock()
	now := time.Now()
	if l.err == nil {
		l.nextLogAt = now.Add(max(failureLogDelay, l.nextLogAt.Sub(now)))
	}
	isDue := now.After(l.nextLogAt)
	if l.err = err; isDue {
		l.nextLogAt = now.Add(failureLogInterval)
	}
	l.mutex.Unlock()
	if isDue {
		l.Logger.Warn("cannot connect to a replica", "cause", fmt.Sprintf("%.300s", err))
	}
}

// ReportSuccess ends the failures.
func (l *FailureLog) ReportSuccess() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.err = nil
}

// GetFailure returns the last failure since the last success, or nil.
func (l *FailureLog) GetFailure() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}
