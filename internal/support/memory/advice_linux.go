package memory

import "golang.org/x/sys/unix"

// adviseHugePages ignores the error of a kernel without transparent huge pages, which keeps small ones.
func adviseHugePages(data []byte) { _ = unix.Madvise(data, unix.MADV_HUGEPAGE) }

// collapsePages copies data into huge pages. If that fails, as it does before Linux 6.1, khugepaged does it within minutes.
func collapsePages(data []byte) { _ = unix.Madvise(data, unix.MADV_COLLAPSE) }
