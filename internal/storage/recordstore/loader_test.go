package recordstore

import (
	"errors"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestLoaderCoversAllFilesAndTakesTheFirstFiltersBeforeTheSecond(t *testing.T) {
	filled := openManualStore(t, t.TempDir())
	require.NoError(t, errors.Join(appendNumbers(filled, 500), compactAll(t, filled), filled.Close()))
	s := openManualStore(t, filled.directory)
	var totalSize int64
	for _, file := range s.files {
		totalSize += file.GetInitialSize()
	}
	require.Equal(t, s.loader.remainingSize.Load(), totalSize)

	findStep := func(r *run, headerIndex uint64) int {
		offset := r.getHeaderOffset(headerIndex)
		return slices.IndexFunc(s.loader.remaining, func(step loadStep) bool {
			hasOffset := slices.ContainsFunc(step.transfers, func(part byteRange) bool { return part.start <= offset && offset < part.end })
			return step.file == r.file && step.isUrgent && hasOffset
		})
	}
	require.Equal(t, len(s.manifest.runs), childCount)
	for _, r := range s.manifest.runs {
		firstStep, secondStep := findStep(r, 0), findStep(s.manifest.runs[0], s.manifest.runs[0].bucketCount)
		if firstStep < 0 || firstStep >= secondStep {
			t.Errorf("the first filter of node %v is in step %d, expected it before a second filter in step %d", r.node, firstStep, secondStep)
		}
	}
}
