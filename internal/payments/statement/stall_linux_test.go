package statement

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestStalledIndexDelaysNoTimeoutAndStopsNoStatement(t *testing.T) {
	h := newHistory(t)
	h.appendTransfers(0, newTransfer("rent", 0, 1, 1250))
	expected := selectColumns(t, h.readStatement(0, payment.CurrentDay, FormatCSV), "entry", "id", "balance")

	// Every access reads the key, and opening a FIFO blocks until it has a writer.
	source := h.newSource(0)
	keyPath := filepath.Join(source.Index.keyDirectory, config.GatewayKeyFileName)
	require.NoError(t, os.RemoveAll(keyPath))
	require.NoError(t, syscall.Mkfifo(keyPath, 0o600))
	defer func() {
		fifo, err := os.OpenFile(keyPath, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, fifo.Close())
	}()

	ctx, cancel := context.WithTimeout(t.Context(), stallTimeout/20)
	defer cancel()
	startTime := time.Now()
	err := source.WriteStatement(ctx, io.Discard, h.newRequest(0, payment.CurrentDay, FormatCamt053), h.readHead(0))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	if elapsed := time.Since(startTime); elapsed >= stallTimeout {
		t.Errorf("the statement failed after %v, expected less than %v", elapsed, stallTimeout)
	}
	require.Equal(t, selectColumns(t, h.readStatement(0, payment.CurrentDay, FormatCSV), "entry", "id", "balance"), expected)
}
