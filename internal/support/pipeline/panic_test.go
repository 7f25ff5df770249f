package pipeline

import (
	"context"
	"log/slog"
	"testing"

	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/testing/require"
)

func TestPanicOfAnyStageIsAnErrorInAGateway(t *testing.T) {
	ctx := recovery.WithLogger(t.Context(), slog.New(slog.DiscardHandler))
	for _, failingStage := range []string{"produce", "convert", "consume"} {
		runStage := func(stage string) error {
			if stage == failingStage {
				panic(stage)
			}
			return nil
		}
		err := Map(ctx, 1, func(_ context.Context, emit func(int) error) error {
			_ = runStage("produce")
			return emit(1)
		}, func(value int) (int, error) { return value, runStage("convert") }, func(int) error { return runStage("consume") })
		require.ErrorIs(t, err, recovery.ErrPanic)
	}
}
