package returns

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/payment"
)

// dayBlocksCache holds the blocks of closed business days, which never change. It is safe for concurrent use.
type dayBlocksCache struct {
	mutex  sync.Mutex
	byDate map[payment.Date]payment.BlockRange
}

func (c *dayBlocksCache) findBlocks(date payment.Date) (blocks payment.BlockRange, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	blocks, isCached = c.byDate[date]
	return blocks, isCached
}

// addBlocks also evicts the days before firstDate.
func (c *dayBlocksCache) addBlocks(date, firstDate payment.Date, blocks payment.BlockRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byDate == nil {
		c.byDate = map[payment.Date]payment.BlockRange{}
	}
	maps.DeleteFunc(c.byDate, func(cached payment.Date, _ payment.BlockRange) bool { return cached < firstDate })
	c.byDate[date] = blocks
}

// addDateBlocks replaces each of selectors that names a closed day with a copy that has payment.Selector.DateBlocks.
func (e *execution) addDateBlocks(ctx context.Context, selectors []*payment.Selector, view *ledgerView) error {
	// A payment that settled on the day of the cutoff may have been reserved on the day before.
	firstDate := max(view.cutoff, view.firstDay+1) - 1
	for index, selector := range selectors {
		if selector.Date == 0 || selector.Date < firstDate || selector.Date >= view.today {
			continue
		}
		blocks, isCached := e.dayBlocks.findBlocks(selector.Date)
		if !isCached {
			day, err := dayreport.QueryDay(ctx, e.Reader, selector.Date, view.today)
			if err != nil {
				return fmt.Errorf("read the blocks of business day %s: %w", selector.Date, err)
			}
			blocks = payment.BlockRange{FirstSequence: day.FirstSequence, LastSequence: day.LastSequence}
			e.dayBlocks.addBlocks(selector.Date, firstDate, blocks)
		}
		selectors[index] = new(*selector)
		selectors[index].DateBlocks = blocks
	}
	return nil
}
