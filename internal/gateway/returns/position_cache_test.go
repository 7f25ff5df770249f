package returns

import (
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestPositionCacheIsBounded(t *testing.T) {
	var cache positionCache
	for index := range uint32(maxCachedPositions + 1) {
		cache.addSummary(api.Position{Index: index}, positionSummary{})
	}
	_, isCached := cache.findSummary(api.Position{Index: maxCachedPositions})
	require.Equal(t, isCached, true)
	require.Equal(t, len(cache.summaries), maxCachedPositions)
}
