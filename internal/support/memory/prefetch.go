//go:build amd64 || arm64

package memory

// Prefetch starts loading the cache lines at addresses. One tight loop of prefetch
// instructions overlaps far more cache and TLB misses than loads do, or than
// prefetches between other work (journal/ledger.md). It never faults.
//
//go:noescape
func Prefetch(addresses []uintptr)
