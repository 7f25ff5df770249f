package memory

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowHugePagesAreRequestedAfterTheStart(t *testing.T) {
	const pageCount = probedPageCount + 2
	for _, test := range []struct {
		name          string
		fastPageCount int
		// Each holds the touched, the advised and the collapsed pages of two tables.
		expectedAtOnce, expectedLater [3]int64
	}{
		{"fast", 2 * pageCount, [3]int64{2 * probedPageCount, 2 * pageCount, 0}, [3]int64{2 * probedPageCount, 2 * pageCount, 0}},
		{"slow_from_the_fourth_page", 3, [3]int64{4, 0, 0}, [3]int64{4, 2 * pageCount, 2 * pageCount}},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var touched, advised, collapsed atomic.Int64
				policy := &hugePagePolicy{
					touchHugePage: func([]byte) time.Duration {
						return time.Duration(max(touched.Add(1)-int64(test.fastPageCount), 0)) * 2 * maxTouchTime
					},
					advise:   func(data []byte) { advised.Add(int64(len(data) / hugePageSize)) },
					collapse: func(data []byte) { collapsed.Add(int64(len(data) / hugePageSize)) },
				}
				table := make([]byte, pageCount*hugePageSize)
				policy.requestHugePages(table)
				policy.requestHugePages(table)
				for _, expected := range [][3]int64{test.expectedAtOnce, test.expectedLater} {
					if actual := [3]int64{touched.Load(), advised.Load(), collapsed.Load()}; actual != expected {
						t.Errorf("the touched, advised and collapsed pages are %v, expected %v", actual, expected)
					}
					time.Sleep(2 * collapseDelay)
				}
			})
		})
	}
}
