// Package chunkcodec encodes snapshot chunks for the wire.
//
// An encoded chunk is a kind byte and a list of zstd frames, each after its size as a varint. An untracked chunk
// is one frame. A tracked chunk is one frame for each byte position within its words, because the high bytes
// of numbers are much more predictable than the low ones. A difference holds only some words, and begins with
// a frame of varints that count the words skipped before each. journal/state-transfer.md compares the options.
package chunkcodec

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

const (
	kindWhole byte = iota
	kindDifference

	wordSize = application.WordSize
)

var errMalformed = errors.New("the encoded chunk is malformed")

// The options are constant and valid, so the constructors cannot fail.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(protocol.MaxChunkSize))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(protocol.MaxChunkSize), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// EncodeWhole encodes all of a chunk.
func EncodeWhole(data []byte, isTracked bool) []byte {
	if !isTracked {
		return appendFrame([]byte{kindWhole}, data)
	}
	return appendWords([]byte{kindWhole}, data, listAllWords(len(data)))
}

// EncodeDifference encodes the ascending words of a tracked chunk.
func EncodeDifference(data []byte, words []uint32) []byte {
	skips, next := make([]byte, 0, len(words)), uint32(0)
	for _, word := range words {
		skips, next = binary.AppendUvarint(skips, uint64(word-next)), word+1
	}
	return appendWords(appendFrame([]byte{kindDifference}, skips), data, words)
}

func listAllWords(size int) []uint32 {
	words := make([]uint32, size/wordSize)
	for index := range words {
		words[index] = uint32(index)
	}
	return words
}

func appendWords(encoded, data []byte, words []uint32) []byte {
	plane := make([]byte, len(words))
	for position := range uint32(wordSize) {
		for index, word := range words {
			plane[index] = data[word*wordSize+position]
		}
		encoded = appendFrame(encoded, plane)
	}
	return encoded
}

func appendFrame(encoded, content []byte) []byte {
	return protocol.AppendItem(encoded, getEncoder().EncodeAll(content, nil))
}

func cutFrame(encoded, buffer []byte) (content, rest []byte, err error) {
	frame, rest, isValid := protocol.CutItem(encoded)
	if !isValid {
		return nil, nil, errMalformed
	}
	content, err = getDecoder().DecodeAll(frame, buffer[:0])
	return content, rest, err
}

// IsDifference reports whether Decode needs an earlier version of the chunk.
func IsDifference(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == kindDifference }

// Decode returns the chunk that ref names, having verified it. It overwrites base, which for a difference is the
// earlier version.
func Decode(encoded, base []byte, ref protocol.ChunkRef) ([]byte, error) {
	data, err := DecodeUnverified(encoded, base, ref)
	if err == nil && !ref.Matches(data) {
		return nil, fmt.Errorf("the decoded chunk does not have hash %s", ref.Hash)
	}
	return data, err
}

// DecodeUnverified is Decode for arguments that it has accepted before.
func DecodeUnverified(encoded, base []byte, ref protocol.ChunkRef) (data []byte, err error) {
	switch {
	case len(encoded) == 0 || ref.Size > protocol.MaxChunkSize:
		return nil, errMalformed
	case ref.IsTracked:
		data = append(base, make([]byte, max(int(ref.Size)-len(base), 0))...)[:ref.Size]
		encoded, err = decodeWords(encoded, data)
	default:
		data, encoded, err = cutFrame(encoded[1:], base)
	}
	if err != nil || len(encoded) > 0 {
		return nil, cmp.Or(err, errMalformed)
	}
	return data, nil
}

func decodeWords(encoded, data []byte) (rest []byte, err error) {
	var words []uint32
	if rest = encoded[1:]; !IsDifference(encoded) {
		words = listAllWords(len(data))
	} else if words, rest, err = cutWordList(rest, len(data)/wordSize); err != nil {
		return nil, err
	}
	var plane []byte
	for position := range uint32(wordSize) {
		if plane, rest, err = cutFrame(rest, plane); err != nil || len(plane) != len(words) {
			return nil, errors.Join(errMalformed, err)
		}
		for index, word := range words {
			data[word*wordSize+position] = plane[index]
		}
	}
	return rest, nil
}

func cutWordList(encoded []byte, wordCount int) (words []uint32, rest []byte, err error) {
	skips, rest, err := cutFrame(encoded, nil)
	if err != nil {
		return nil, nil, err
	}
	words = make([]uint32, 0, min(len(skips), wordCount))
	for next := 0; len(skips) > 0; next++ {
		skip, size := binary.Uvarint(skips)
		if size <= 0 || skip >= uint64(wordCount-next) {
			return nil, nil, errMalformed
		}
		next += int(skip)
		words, skips = append(words, uint32(next)), skips[size:]
	}
	return words, rest, nil
}
