// Package memory reduces the cost of cache and TLB misses. Nothing in it affects a result. The
// measurements are in journal/ledger.md.
package memory

import (
	"strings"
	"unsafe"
)

const (
	cacheLineSize = 64
	hugePageSize  = 2 << 20
)

// AppendCacheLines appends an address in each cache line of data, for Prefetch.
func AppendCacheLines(addresses []uintptr, data []byte) []uintptr {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	for address := start &^ (cacheLineSize - 1); address < start+uintptr(len(data)); address += cacheLineSize {
		addresses = append(addresses, address)
	}
	return addresses
}

// AllocateTable returns count elements of arbitrary value, for random access. It asks the kernel for huge pages
// wherever one fits in them, so that few accesses miss the TLB. T must contain no pointer.
func AllocateTable[T any](count int) []T {
	size := count * int(unsafe.Sizeof(*new(T)))
	if size < hugePageSize {
		return make([]T, count)
	}
	// If any of the memory was used before, make clears all of it, on one core and in small pages. A
	// strings.Builder does not clear its buffer.
	var builder strings.Builder
	builder.Grow(size)
	builder.WriteByte(0)
	start := unsafe.Pointer(unsafe.StringData(builder.String()))
	if offset := int(-uintptr(start) % hugePageSize); size-offset >= hugePageSize {
		adviseHugePages(unsafe.Slice((*byte)(start), size)[offset:][:(size-offset)/hugePageSize*hugePageSize])
	}
	return unsafe.Slice((*T)(start), count)
}
