package storage

import "golang.org/x/sys/unix"

func (f diskFile) PunchHole(offset, length int64) error {
	return f.runSystemCall("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

func (f diskFile) GetAllocatedSize() (int64, error) {
	const statBlockSize = 512
	var status unix.Stat_t
	err := f.runSystemCall("fstat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return status.Blocks * statBlockSize, err
}
