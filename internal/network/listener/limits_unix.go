//go:build unix

package listener

import (
	"math"
	"syscall"
)

// getOpenFileLimit returns the soft limit, which the Go runtime has raised to about the hard limit.
func getOpenFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, math.MaxInt32))
}
