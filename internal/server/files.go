package server

import (
	"context"
	"errors"
	"time"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// The pause after a check of the store's files is fileCheckPauseFactor times its duration, within these bounds.
	minFileCheckPause    = time.Second
	maxFileCheckPause    = time.Minute
	fileCheckPauseFactor = 50
)

// watchStoreFiles checks the paths of the store's files until ctx ends, so that the replica claims no history that it has lost.
func (s *server) watchStoreFiles(ctx context.Context) {
	checker := storage.NewFileChecker(s.node.Load().Store())
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; {
		startTime := time.Now()
		lost, err := checker.CheckFiles(ctx)
		pause = min(max(fileCheckPauseFactor*time.Since(startTime), minFileCheckPause), maxFileCheckPause)
		if len(lost) > 0 {
			s.Logger.Warn("files of the store were deleted or replaced, and their history will be fetched again",
				"first_sequence", lost.Min(), "last_sequence", lost.Max(), "block_count", lost.Count())
			pause = minFileCheckPause
		}
		// The next check repeats the work after any other error.
		if errors.Is(err, storage.ErrFileLost) {
			s.reportFailure(err)
			return
		}
	}
}
