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

// markerFileName is a file that says that the outbox has passed the proof. It holds an authentication
// code of its own inode number and that of its directory, so it is invalid in a copy.
const markerFileName = "verified"

// IsTrusted reports whether the records in the outbox are known to be genuine, although some may be
// missing. It is safe for concurrent use.
func (r *Reconciler) IsTrusted() bool { return r.isTrusted.Load() }

// VerifyCopy reads the whole outbox, if it is a copy, to check that the digests which Reconcile compares
// with the ledger's are those of its records. authenticate returns a secret code of a message.
func (r *Reconciler) VerifyCopy(ctx context.Context, authenticate func([]byte) string) error {
	marker, err := os.OpenFile(filepath.Join(r.Directory, markerFileName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer marker.Close()
	markerInfo, markerError := marker.Stat()
	directoryInfo, directoryError := os.Stat(r.Directory)
	if err := errors.Join(markerError, directoryError); err != nil {
		return err
	}
	r.markerCode = authenticate(fmt.Appendf(nil, "outbox %d %d", markerInfo.Sys().(*syscall.Stat_t).Ino, directoryInfo.Sys().(*syscall.Stat_t).Ino))
	if actual, err := io.ReadAll(io.LimitReader(marker, int64(len(r.markerCode)))); err == nil && string(actual) == r.markerCode {
		r.isTrusted.Store(true)
		return nil
	}
	if len(r.Outbox.ListSummaries()) == 0 {
		return r.markTrusted() // It holds nothing that the ledger could prove.
	}
	r.Logger.Info("gateway is verifying a copied outbox")
	if err = r.Outbox.Verify(ctx); errors.Is(err, outbox.ErrUnusable) {
		return r.Outbox.Reset(ctx)
	}
	return err
}

func (r *Reconciler) markTrusted() error {
	if r.isTrusted.Swap(true) {
		return nil
	}
	return os.WriteFile(filepath.Join(r.Directory, markerFileName), []byte(r.markerCode), 0o600)
}
