package server

import "golang.org/x/sys/unix"

// pruneDelayReserve is the free disk space in bytes below which pruning does not wait for an S3 service to sync.
const pruneDelayReserve = 4 << 30

// shouldDelayPruning is true for S3, which has no request to sync an object, while the disk has room for the delay.
func (s *server) shouldDelayPruning() bool {
	return s.directory.Settings.History.S3 != nil && hasFreeSpace(s.directory.GetStorePath(), pruneDelayReserve)
}

// hasFreeSpace reports whether the file system of path is known to have at least byteCount bytes available.
func hasFreeSpace(path string, byteCount uint64) bool {
	var usage unix.Statfs_t
	return unix.Statfs(path, &usage) == nil && usage.Bavail*uint64(usage.Frsize) >= byteCount
}
