package pagefile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"time"

	"mirova.example/viewsync/internal/support/wait"
)

const readRetryDelay = 250 * time.Millisecond

// errUnreadable is ErrDamaged for an I/O error of the local disk, which may be transient.
var errUnreadable = fmt.Errorf("%w", ErrDamaged)

// ConfirmDamage calls read again if its error suggests damage, and returns ErrDamaged only if it does so twice.
// A failure of the environment, such as a lack of file descriptors, is never damage.
func ConfirmDamage(name string, read func() error) (err error) {
	var damage error
	for range 2 {
		switch err = read(); {
		case errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist):
			damage = ErrDamaged
		case errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG):
			damage = errUnreadable
		default:
			return err
		}
	}
	return fmt.Errorf("%s: %w: %w", name, damage, err)
}

// RetryReadErrors repeats read, for timeout after its first call, while it returns what ConfirmDamage does for an I/O error.
func RetryReadErrors(ctx context.Context, timeout time.Duration, read func() error) error {
	err := read()
	if err == nil {
		return nil
	}
	for deadline := time.Now().Add(timeout); errors.Is(err, errUnreadable) && time.Now().Before(deadline); {
		if err = wait.Sleep(ctx, readRetryDelay); err == nil {
			err = read()
		}
	}
	return err
}
