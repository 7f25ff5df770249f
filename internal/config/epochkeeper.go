package config

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

const epochSaveInterval = 100 * time.Millisecond

// KeepEpochsSaved saves each new result of getEpochs in the data directory until ctx ends, so that commands
// and the next process start from it. report receives the outcome of each write.
func (d *Directory) KeepEpochsSaved(ctx context.Context, getEpochs func() *protocol.Epochs, report func(error)) {
	for savedEpoch, isRunning := protocol.Epoch(0), true; isRunning; {
		isRunning = wait.Sleep(ctx, epochSaveInterval) == nil
		if epochs := getEpochs(); epochs.Latest().Epoch > savedEpoch {
			err := SaveEpochs(d.GetDataPath(), epochs)
			if report(err); err == nil {
				savedEpoch = epochs.Latest().Epoch
			}
		}
	}
}
