package reconcile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"mirova.example/viewsync/internal/payments/gateway/outbox"
)

// markerFileName is a file that holds an authentication code of its own inode number and that of its
// directory, so the code is wrong in a copy.
const markerFileName = "verified"

// VerifyCopy reads the whole outbox once, if it is a copy, to check that the digests which Reconcile
// compares with the ledger's are those of its records. authenticate returns a secret code of a message.
func (r *Reconciler) VerifyCopy(ctx context.Context, authenticate func([]byte) string) (err error) {
	marker, err := os.OpenFile(filepath.Join(r.Directory, markerFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, marker.Close()) }()
	markerInfo, markerError := marker.Stat()
	directoryInfo, directoryError := os.Stat(r.Directory)
	if err := errors.Join(markerError, directoryError); err != nil {
		return err
	}
	expected := authenticate(fmt.Appendf(nil, "outbox %d %d", markerInfo.Sys().(*syscall.Stat_t).Ino, directoryInfo.Sys().(*syscall.Stat_t).Ino))
	if actual, err := io.ReadAll(io.LimitReader(marker, int64(len(expected)))); err == nil && string(actual) == expected {
		return nil
	}
	if len(r.Outbox.ListSummaries()) > 0 {
		r.Logger.Info("gateway is verifying a copied outbox")
		if err = r.Outbox.Verify(ctx); errors.Is(err, outbox.ErrUnusable) {
			err = r.Outbox.Reset(ctx)
		}
	}
	if err == nil {
		_, err = marker.WriteAt([]byte(expected), 0)
	}
	return err
}
