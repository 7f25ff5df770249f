package server

import "golang.org/x/sys/unix"

// pruneDelayReserve is the free disk space in bytes below which the backfill waits while pruning waits for an S3 service to sync.
const pruneDelayReserve = 4 << 30

func (s *server) hasSpareSpace() bool {
	return hasFreeSpace(s.directory.GetStorePath(), pruneDelayReserve)
}

// hasFreeSpace reports whether the file system of path is known to have at least byteCount bytes available.
func hasFreeSpace(path string, byteCount uint64) bool {
	var usage unix.Statfs_t
	return unix.Statfs(path, &usage) == nil && usage.Bavail*uint64(usage.Frsize) >= byteCount
}
