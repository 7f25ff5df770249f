// Package require holds the assertions that tests share. Each ends the test if it fails.
package require

import (
	"errors"
	"strings"
	"testing"
	"time"
)

// NoError requires that err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Equal requires that actual equals expected.
func Equal[T comparable](t testing.TB, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("value is %v, expected %v", actual, expected)
	}
}

// ErrorIs requires that actual wraps expected.
func ErrorIs(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

// ErrorContains requires that the message of actual contains expected.
func ErrorContains(t testing.TB, actual error, expected string) {
	t.Helper()
	if actual == nil || !strings.Contains(actual.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", actual, expected)
	}
}

// WaitUntil polls condition and requires that it becomes true within timeout. The interval between
// two polls doubles from 1 ms to maxPollInterval.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	const maxPollInterval = 32 * time.Millisecond
	deadline := time.Now().Add(timeout)
	for interval := time.Millisecond; !condition(); interval = min(2*interval, maxPollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", timeout, description)
		}
		time.Sleep(interval)
	}
}
