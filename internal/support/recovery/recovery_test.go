package recovery

import (
	"bytes"
	"io"
	"log/slog"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestOnlyAPanicIsLoggedAndReplacesTheResult(t *testing.T) {
	var output bytes.Buffer
	ctx := WithLogger(t.Context(), slog.New(slog.NewTextHandler(&output, nil)))
	require.Equal(t, Call(ctx, func() error { return io.EOF }), io.EOF)
	require.NoError(t, Run(ctx, func() {}))
	require.Equal(t, output.String(), "")

	require.Equal(t, Run(ctx, func() { panic("test cause") }), ErrPanic)
	for _, expected := range []string{"level=ERROR", "test cause", "recovery_test.go"} {
		require.Equal(t, strings.Contains(output.String(), expected), true)
	}
}
