package execution

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrApplication marks a violation of the contract of application.Application. It would recur at every
// start, so the replica reports it and keeps running.
var ErrApplication = errors.New("application failure")

// Failure describes the latest violation of the application's contract.
type Failure struct {
	// Count is the number of violations since the process started.
	Count uint64
	// Err may contain application data.
	Err error
}

// GetFailure returns the latest failure, or the zero value. It is safe for concurrent use.
func (e *Executor) GetFailure() Failure {
	e.failureMutex.Lock()
	defer e.failureMutex.Unlock()
	return e.failure
}

// recordFailure returns err, having recorded it if it is an ErrApplication.
func (e *Executor) recordFailure(err error) error {
	if errors.Is(err, ErrApplication) {
		e.failureMutex.Lock()
		defer e.failureMutex.Unlock()
		e.failure = Failure{Count: e.failure.Count + 1, Err: err}
	}
	return err
}

// callApplication converts a panic in call, which runs the application's method, to an ErrApplication.
func callApplication(method string, call func()) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: %s panicked: %v\n%s", ErrApplication, method, value, debug.Stack())
		}
	}()
	call()
	return nil
}
