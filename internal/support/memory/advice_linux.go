package memory

import "golang.org/x/sys/unix"

// adviseHugePages ignores the error of a kernel without transparent huge pages, which keeps small ones.
func adviseHugePages(data []byte) { _ = unix.Madvise(data, unix.MADV_HUGEPAGE) }
