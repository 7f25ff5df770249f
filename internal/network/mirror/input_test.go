package mirror

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func newRandomData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func TestAnyShardsOfTheDataCountRestoreAGroup(t *testing.T) {
	const offset = 5000
	random := rand.New(rand.NewPCG(1, 2))
	for size := 1; size <= maxGroupSize; size += 1 + size%599 {
		var input inputBuffer
		data, buffer := newRandomData(size), make([]byte, 2*maxGroupSize)
		shards := encodeGroup(data)
		dataCount, _, _ := getLayout(size)
		for count, index := range random.Perm(len(shards)) {
			require.Equal(t, input.read(offset, buffer) > 0, count >= dataCount)
			h := header{offset: offset, groupSize: size, index: index}
			require.Equal(t, input.addShard(h, shards[index]), count+1 == dataCount)
			require.Equal(t, input.addShard(h, shards[index]), false)
		}
		start := random.IntN(size)
		require.DeepEqual(t, buffer[:input.read(uint64(offset+start), buffer)], data[start:])
		require.Equal(t, input.read(uint64(offset+size), buffer), 0)
		require.Equal(t, input.addShard(header{offset: offset, groupSize: size}, shards[0]), false)
		require.Equal(t, input.size, 0)
	}
}

func TestUnreadGroupsAreBounded(t *testing.T) {
	var input inputBuffer
	shard := make([]byte, maxShardSize)
	require.Equal(t, input.addShard(header{offset: math.MaxUint64, groupSize: maxShardSize}, shard), false)
	acceptedCount := 0
	for offset := range uint64(2 * maxInputSize / maxShardSize) {
		if input.addShard(header{offset: 1 + offset*maxShardSize, groupSize: maxShardSize}, shard) {
			acceptedCount++
		}
	}
	require.Equal(t, acceptedCount, maxInputSize/(maxShardSize+groupOverhead))
	require.Equal(t, input.read(0, shard), 0)
	require.Equal(t, input.read(1, shard), maxShardSize)
}

func TestAlteredDatagramIsInvalid(t *testing.T) {
	mac := hmac.New(sha256.New, []byte("key"))
	expected := header{offset: 7, groupSize: 3, index: 2}
	datagram := appendDatagram(nil, mac, expected, []byte{1, 2, 3})
	actual, shard, isValid := parseDatagram(datagram, mac)
	require.Equal(t, isValid && actual == expected && bytes.Equal(shard, []byte{1, 2, 3}), true)
	_, _, isValid = parseDatagram(datagram, hmac.New(sha256.New, []byte("another key")))
	require.Equal(t, isValid, false)
	for index := range datagram {
		altered := bytes.Clone(datagram)
		altered[index] ^= 1
		_, _, isAlteredValid := parseDatagram(altered, mac)
		_, _, isPrefixValid := parseDatagram(datagram[:index], mac)
		require.Equal(t, isAlteredValid || isPrefixValid, false)
	}
}

// A faulty peer holds the key. Each five bytes of script are a read, or a datagram that it sends.
func FuzzInputOfAFaultyPeer(f *testing.F) {
	f.Add([]byte{0, 4, 177, 0, 1, 0, 4, 177, 3, 1, 0, 0, 9, 1, 1, 200, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		var input inputBuffer
		var readOffset uint64
		mac, buffer := hmac.New(sha256.New, nil), make([]byte, 2000)
		for ; len(script) >= 5; script = script[5:] {
			h := header{offset: uint64(int8(script[0])) * 100, groupSize: int(script[1])<<8 | int(script[2]), index: int(script[3])}
			if h.groupSize == 0 {
				readOffset += uint64(script[0])
				readOffset += uint64(input.read(readOffset, buffer))
				continue
			}
			_, _, shardSize := getLayout(h.groupSize)
			if h, shard, isValid := parseDatagram(appendDatagram(nil, mac, h, make([]byte, shardSize-1+int(script[4]%3))), mac); isValid {
				input.addShard(h, shard)
			}
			require.Equal(t, input.size >= 0 && input.size <= maxInputSize, true)
		}
	})
}
