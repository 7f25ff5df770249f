//go:build amd64 || arm64

package ledger

import "unsafe"

// prefetch starts loading the cache line at address. Unlike a load, it does not
// wait for the data, so many more cache misses overlap (journal/ledger.md).
//
//go:noescape
func prefetch(address unsafe.Pointer)
