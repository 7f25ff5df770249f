package memory

import (
	"slices"
	"sync"
	"time"
)

// A hypervisor may take back a guest's free huge pages. Touching one then takes 5 to 20 ms instead of 0.1, while the guest still has
// small pages that are backed. A table then begins in small pages, and is collapsed once the process has started
// (journal/rejoin-timeline.md).
const (
	probedPageCount = 16
	maxTouchTime    = 2 * time.Millisecond
	collapseDelay   = 3 * time.Second
	// A collapse blocks access to its page, so collapseInterval separates two.
	collapseInterval = 10 * time.Millisecond
)

// hugePagePolicy decides when a table gets its huge pages.
type hugePagePolicy struct {
	// touchHugePage faults in one page and returns how long that took.
	touchHugePage    func(page []byte) time.Duration
	advise, collapse func(data []byte)

	mutex sync.Mutex
	// slowUntil spares the tables that are allocated together a second slow probe.
	slowUntil time.Time
}

var defaultPolicy = &hugePagePolicy{touchHugePage: touchHugePage, advise: adviseHugePages, collapse: collapsePages}

func touchHugePage(page []byte) time.Duration {
	adviseHugePages(page)
	start := time.Now()
	page[0] = 0
	return time.Since(start)
}

// requestHugePages takes whole aligned pages, whose content it may change before it returns.
func (p *hugePagePolicy) requestHugePages(data []byte) {
	if p.areHugePagesFast(data) {
		p.advise(data)
		return
	}
	time.AfterFunc(collapseDelay, func() {
		p.advise(data)
		p.collapseInSteps(data)
	})
}

func (p *hugePagePolicy) collapseInSteps(data []byte) {
	if p.collapse(data[:hugePageSize]); len(data) > hugePageSize {
		time.AfterFunc(collapseInterval, func() { p.collapseInSteps(data[hugePageSize:]) })
	}
}

func (p *hugePagePolicy) areHugePagesFast(data []byte) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.slowUntil) {
		return false
	}
	for page := range slices.Chunk(data[:min(len(data), probedPageCount*hugePageSize)], hugePageSize) {
		if p.touchHugePage(page) > maxTouchTime {
			p.slowUntil = time.Now().Add(collapseDelay)
			return false
		}
	}
	return true
}
