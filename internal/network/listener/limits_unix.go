//go:build unix

package listener

import (
	"math"
	"syscall"
)

// getOpenFileLimit returns the soft limit, which the Go runtime has raised to about the hard limit.
func getOpenFileLimit() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32)), err
}
