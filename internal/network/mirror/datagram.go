package mirror

import (
	"crypto/hmac"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// A datagram is a header, a shard and a MAC of both. With maxShardSize it fits the smallest MTU of IPv6.
const (
	headerSize      = 8 + 2 + 1
	maxShardSize    = 1200
	macSize         = 16
	maxDatagramSize = headerSize + maxShardSize + macSize

	maxDataShardCount = 16
	maxGroupSize      = maxDataShardCount * maxShardSize
)

// The indexes of a header whose groupSize is 0. Its offset then holds shardCounts.
const (
	probeIndex = iota
	probeResponseIndex
)

// header names a shard of the group of groupSize bytes at offset of the stream.
type header struct {
	offset           uint64
	groupSize, index int
}

// getLayout returns how a group is divided. Any dataCount of its totalCount shards restore it. At 3% loss, that fails
// for fewer than one group in 2,000.
func getLayout(groupSize int) (dataCount, totalCount, shardSize int) {
	dataCount = (groupSize + maxShardSize - 1) / maxShardSize
	return dataCount, dataCount + 2 + dataCount/4, (groupSize + dataCount - 1) / dataCount
}

// getEncoders returns the code for each number of data shards. The encoders are safe for concurrent use.
var getEncoders = sync.OnceValue(func() (encoders [maxDataShardCount + 1]reedsolomon.Encoder) {
	for count := 1; count <= maxDataShardCount; count++ {
		_, totalCount, _ := getLayout(count * maxShardSize)
		// The cache would grow with each pattern of loss. New fails only for invalid counts.
		encoders[count], _ = reedsolomon.New(count, totalCount-count, reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	}
	return encoders
})

// encodeGroup returns the shards of data, which has 1 to maxGroupSize bytes.
func encodeGroup(data []byte) [][]byte {
	dataCount, totalCount, shardSize := getLayout(len(data))
	buffer, shards := make([]byte, totalCount*shardSize), make([][]byte, totalCount)
	copy(buffer, data)
	for index := range shards {
		shards[index] = buffer[index*shardSize:][:shardSize]
	}
	_ = getEncoders()[dataCount].Encode(shards) // It fails only for another layout.
	return shards
}

func appendDatagram(buffer []byte, mac hash.Hash, h header, shard []byte) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(buffer, h.offset)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(h.groupSize))
	buffer = append(append(buffer, byte(h.index)), shard...)
	mac.Reset()
	mac.Write(buffer[start:])
	return mac.Sum(buffer)[:len(buffer)+macSize]
}

// parseDatagram returns a shard that aliases datagram, and has the size and an index of its group's layout.
func parseDatagram(datagram []byte, mac hash.Hash) (h header, shard []byte, isValid bool) {
	end := len(datagram) - macSize
	if end < headerSize {
		return header{}, nil, false
	}
	mac.Reset()
	mac.Write(datagram[:end])
	if !hmac.Equal(mac.Sum(nil)[:macSize], datagram[end:]) {
		return header{}, nil, false
	}
	h = header{offset: binary.BigEndian.Uint64(datagram), groupSize: int(binary.BigEndian.Uint16(datagram[8:])), index: int(datagram[10])}
	shard = datagram[headerSize:end]
	if h.groupSize == 0 {
		return h, nil, len(shard) == 0 && h.index <= probeResponseIndex
	}
	_, totalCount, shardSize := getLayout(h.groupSize)
	return h, shard, h.groupSize <= maxGroupSize && h.index < totalCount && len(shard) == shardSize
}

// shardCounts holds the number of shards that were sent before a probe and, in its response, the number that had arrived. Both wrap around.
type shardCounts struct {
	sent, received uint32
}

func (c shardCounts) encode() uint64 { return uint64(c.sent)<<32 | uint64(c.received) }

func decodeShardCounts(encoded uint64) shardCounts {
	return shardCounts{sent: uint32(encoded >> 32), received: uint32(encoded)}
}

func (c shardCounts) countSince(previous shardCounts) (sentCount, lostCount int) {
	sentCount = int(int32(c.sent - previous.sent))
	return sentCount, sentCount - int(int32(c.received-previous.received))
}
