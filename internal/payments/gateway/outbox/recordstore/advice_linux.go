package recordstore

import (
	"os"

	"golang.org/x/sys/unix"
)

// Advice affects only speed, so its errors are ignored.

func disableReadahead(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) }

// evictPages leaves the page cache to the filters, which every lookup reads.
func evictPages(file *os.File, start, end int64) {
	_ = unix.Fadvise(int(file.Fd()), start, end-start, unix.FADV_DONTNEED)
}
