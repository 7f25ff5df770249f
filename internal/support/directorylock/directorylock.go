// Package directorylock takes the exclusive flock(2) of a directory.
package directorylock

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// ErrLocked is the cause with which TryAcquire fails while another descriptor holds the lock.
const ErrLocked = syscall.EWOULDBLOCK

// Acquire waits for the lock of the directory at path. Closing the result releases it.
func Acquire(path string) (io.Closer, error) { return lockDirectory(path, syscall.LOCK_EX) }

// TryAcquire is Acquire without the wait.
func TryAcquire(path string) (io.Closer, error) {
	return lockDirectory(path, syscall.LOCK_EX|syscall.LOCK_NB)
}

func lockDirectory(path string, operation int) (io.Closer, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), operation); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return lock{file}, nil
}

type lock struct{ *os.File }

// Close unlocks explicitly, because a child process shares the descriptor between its fork and exec.
func (l lock) Close() error {
	return errors.Join(syscall.Flock(int(l.Fd()), syscall.LOCK_UN), l.File.Close())
}
