// Package memory reduces the cost of cache and TLB misses. Nothing in it affects a result. The
// measurements are in journal/ledger.md.
package memory

import "unsafe"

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

// AllocateTable returns count zeros for random access. It asks the kernel for huge pages wherever one
// fits in them, so that few accesses miss the TLB.
func AllocateTable[T byte | uint32](count int) []T {
	table := make([]T, count)
	start := unsafe.Pointer(unsafe.SliceData(table))
	data := unsafe.Slice((*byte)(start), uintptr(count)*unsafe.Sizeof(T(0)))
	if offset := int(-uintptr(start) % hugePageSize); len(data)-offset >= hugePageSize {
		adviseHugePages(data[offset:][:(len(data)-offset)/hugePageSize*hugePageSize])
	}
	return table
}
