package pagefile

import (
	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/storage"
)

// adviseKernel ignores errors, since advice affects only speed. A simulated file has no descriptor.
func adviseKernel(file storage.File, offset, size int64, advice int) {
	if opened, hasDescriptor := file.(interface{ Fd() uintptr }); hasDescriptor {
		_ = unix.Fadvise(int(opened.Fd()), offset, size, advice)
	}
}

func disableReadahead(file storage.File) { adviseKernel(file, 0, 0, unix.FADV_RANDOM) }

func evictRange(file storage.File, start, end int64) {
	adviseKernel(file, start, end-start, unix.FADV_DONTNEED)
}
