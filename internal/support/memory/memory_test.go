package memory

import (
	"runtime"
	"slices"
	"testing"
	"unsafe"
)

func TestCacheLinesCoverEveryByteOnce(t *testing.T) {
	buffer := AllocateTable[byte](hugePageSize)[:4*cacheLineSize] // Too large for a stack, which can move.
	for start := range cacheLineSize + 1 {
		for end := start + 1; end <= len(buffer); end++ {
			var lines []uintptr
			for index := start; index < end; index++ {
				lines = append(lines, uintptr(unsafe.Pointer(&buffer[index]))/cacheLineSize*cacheLineSize)
			}
			actual, expected := AppendCacheLines(nil, buffer[start:end]), slices.Compact(lines)
			if Prefetch(actual); !slices.Equal(actual, expected) {
				t.Fatalf("bytes %d to %d have the cache lines %x, expected %x", start, end, actual, expected)
			}
		}
	}
}

func TestTablesAroundTheHugePageSizeKeepTheirValues(t *testing.T) {
	for _, count := range []int{0, 1, hugePageSize / 4, hugePageSize/2 - 1, hugePageSize + 1} {
		table, expected := AllocateTable[uint32](count), slices.Repeat([]uint32{7}, count)
		copy(table, expected)
		runtime.GC()
		if clear(AllocateTable[uint32](count)); !slices.Equal(table, expected) {
			t.Errorf("table of %d elements differs from the %d that were written", len(table), count)
		}
	}
}
