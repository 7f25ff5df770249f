package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
)

var (
	// ErrNotFound means that the store does not hold the requested item.
	ErrNotFound = errors.New("not stored")
	// ErrPruned means that the sequence was archived and pruned. It matches ErrNotFound.
	ErrPruned = fmt.Errorf("%w: pruned", ErrNotFound)
	// ErrDamaged means that the item was stored but cannot be read back.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrFileLost means that another program has removed data on which the running process depends.
	ErrFileLost = errors.New("a file in use has been deleted, replaced or truncated")

	errReadOnly = errors.New("store is read-only")
	errClosed   = errors.New("store is closed")
)

// isDataLoss separates read errors that mean lost bytes from transient ones such as EMFILE.
func isDataLoss(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

// isProvenDamage is isDataLoss without EIO, after which a later read may succeed.
func isProvenDamage(err error) bool { return isDataLoss(err) && !errors.Is(err, syscall.EIO) }

// ignoreDataLoss is for reads whose result is validated, so that missing bytes count as invalid ones.
func ignoreDataLoss(err error) error {
	if isDataLoss(err) {
		return nil
	}
	return err
}

// ignoreMissing is for a file or directory that need not exist. No other error proves that it is absent.
func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
