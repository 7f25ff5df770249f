package dispatch

import (
	"errors"
	"fmt"
)

// These errors, like a StaleError, mean that the request has executed nothing.
var (
	ErrOverloaded = fmt.Errorf("%d instructions are waiting for the cluster", MaxUnresolved)
	// ErrCallerRevoked accompanies an error of Attempt.CheckCaller.
	ErrCallerRevoked = errors.New("nothing was sent")
	// ErrCancellationUndecided follows the ledger's refusal to cancel a funding or defunding.
	ErrCancellationUndecided = errors.New("before protocol version 5, a cancellation cannot tell whether another settlement agent " +
		"has executed the transfer; resend the transfer to learn its outcome")
)

// ErrTermEnded means that a request must be repeated with the next payer.
var ErrTermEnded = errors.New("the paying session has ended")

type unknownOutcomeError struct{ error }

func (e unknownOutcomeError) Unwrap() error { return e.error }

// MarkUnknown returns err for a request whose rows may have executed, whatever err says by itself.
func MarkUnknown(err error) error {
	if err == nil {
		return nil
	}
	return unknownOutcomeError{err}
}

// IsOutcomeUnknown reports whether MarkUnknown was applied to err.
func IsOutcomeUnknown(err error) bool {
	_, isUnknown := errors.AsType[unknownOutcomeError](err)
	return isUnknown
}

// markUnlessRefused applies MarkUnknown unless err means that the request has executed nothing.
func markUnlessRefused(err error) error {
	if _, isStale := errors.AsType[*StaleError](err); isStale {
		return err
	}
	for _, refusal := range []error{ErrOverloaded, ErrCallerRevoked, ErrCancellationUndecided, ErrFieldUnavailable} {
		if errors.Is(err, refusal) {
			return err
		}
	}
	return MarkUnknown(err)
}
