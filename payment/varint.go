package payment

import (
	"encoding/binary"
	"math/bits"
)

// cutUvarint returns a size of 0 unless data begins with the shortest varint of a value. The sizes of amounts vary too much
// for branch prediction, so it decodes up to four bytes as one word.
func cutUvarint(data []byte) (value uint64, size int) {
	if len(data) >= 4 {
		word := binary.LittleEndian.Uint32(data)
		if lastFlags := ^word & 0x80808080; lastFlags != 0 {
			word &= lastFlags ^ (lastFlags - 1)
			size = bits.TrailingZeros32(lastFlags)/8 + 1
			if (bits.Len32(word|1)+7)/8 != size {
				return 0, 0
			}
			return uint64(word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21)), size
		}
	}
	value, size = binary.Uvarint(data)
	if size <= 0 || size > 1 && data[size-1] == 0 {
		return 0, 0
	}
	return value, size
}
