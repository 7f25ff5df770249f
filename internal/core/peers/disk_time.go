package peers

import (
	"sort"
	"time"
)

const (
	// writesPerCommit covers the six log writes that a batch waits for: two for its block and two for the
	// blocks before it, each pair after a write in progress. The write delay averages 0.6 of a slow write.
	writesPerCommit = 10
	// maxDiskTimeCount is the number of ticks for which disk time is remembered: more than the longest deadline.
	maxDiskTimeCount = 4096
)

// diskTime is the total time put down to slow disks by the tick at.
type diskTime struct {
	at, total time.Duration
}

// recordDiskTime puts a share of the last tick down to the disks, such that a constant write delay extends a
// deadline by writesPerCommit times itself.
func (t *Timing) recordDiskTime() {
	next := diskTime{at: t.runtime.Now()}
	if count := len(t.diskTimes); count > 0 {
		last, extension := t.diskTimes[count-1], writesPerCommit*t.writeDelay
		next.total = last.total + time.Duration(float64(next.at-last.at)*float64(extension)/float64(t.ViewTimeout()+extension))
	}
	t.diskTimes = append(t.diskTimes[max(len(t.diskTimes)-maxDiskTimeCount, 0):], next)
}

// getDiskTime returns how much of the time since a moment is put down to slow disks. A slow write thus excuses
// the waits that it overlapped, and no later one.
func (t *Timing) getDiskTime(since time.Duration) time.Duration {
	index := sort.Search(len(t.diskTimes), func(index int) bool { return t.diskTimes[index].at >= since })
	if index == len(t.diskTimes) {
		return 0
	}
	return t.diskTimes[len(t.diskTimes)-1].total - t.diskTimes[index].total
}
