package server

import (
	"bytes"
	"encoding/binary"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/klauspost/reedsolomon"

	"mirova.example/viewsync/internal/network/transport"
	"mirova.example/viewsync/internal/protocol"
)

// This file is a prototype for journal/dissemination.md and journal/compression.md. It trusts its peers, so it is
// for measurements only. VIEWSYNC_PROTOTYPE selects "compressed", "striped" or "coded".
var prototype = os.Getenv("VIEWSYNC_PROTOTYPE")

const (
	frameCompressed = 0xf0
	frameShard      = 0xf1
	// A shard follows its kind, origin, index, leader, serial number and message size.
	shardHeaderSize = 12
	// proofSize is the padding that stands for a Merkle path of a coded shard.
	proofSize = 5 * 32
)

var (
	batchEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false))
	batchDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2<<20))
)

type assembly struct {
	shards [][]byte
	count  int
}

type shardCodec struct {
	mutex      sync.Mutex
	encoder    reedsolomon.Encoder
	dataCount  int
	padding    int
	serial     uint32
	assemblies map[[2]uint32]*assembly
}

func newShardCodec(committee *protocol.Committee) (*shardCodec, error) {
	shardCount := committee.VoterCount() - 1
	c := &shardCodec{dataCount: shardCount, assemblies: map[[2]uint32]*assembly{}}
	if prototype == "coded" {
		c.dataCount, c.padding = shardCount-committee.MaxFaulty(), proofSize
	}
	var err error
	c.encoder, err = reedsolomon.New(c.dataCount, shardCount-c.dataCount, reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	return c, err
}

func compressFrame(class protocol.Class, payload []byte) []byte {
	if prototype != "compressed" || class != protocol.ClassBatch {
		return payload
	}
	return batchEncoder.EncodeAll(payload, []byte{frameCompressed})
}

// sendShards replaces the request to one relay with a shard for every voter.
func (l *loop) sendShards(to protocol.MemberID, message protocol.Message) bool {
	request, isRelayed := message.(*protocol.RelayRequest)
	if prototype != "striped" && prototype != "coded" || !isRelayed || to != request.Relay {
		return false
	}
	c, self := l.shards, l.transport.Self
	leader := append(request.Direct[:len(request.Direct):len(request.Direct)], self)[0]
	payload := protocol.EncodeMessage(l.committee.Epoch, &protocol.RelayRequest{Relay: self, Batch: request.Batch})
	shards, err := c.encoder.Split(payload)
	if err == nil && prototype == "coded" {
		err = c.encoder.Encode(shards)
	}
	if err != nil {
		return false
	}
	c.serial++
	for index, shard := range shards {
		frame := binary.BigEndian.AppendUint32([]byte{frameShard, byte(self), byte(index), byte(leader)}, c.serial)
		frame = append(append(binary.BigEndian.AppendUint32(frame, uint32(len(payload))), make([]byte, c.padding)...), shard...)
		l.transport.Enqueue(&l.effects.outbox, protocol.MemberID((int(self)+1+index)%l.committee.VoterCount()), protocol.ClassBatch, frame)
	}
	return true
}

// unpackFrame returns the sender and the message that payload completes, or nil.
func (l *loop) unpackFrame(from protocol.MemberID, payload []byte) (protocol.MemberID, []byte, error) {
	switch {
	case prototype == "" || payload[0] < frameCompressed:
		return from, payload, nil
	case payload[0] == frameCompressed:
		message, err := batchDecoder.DecodeAll(payload[1:], nil)
		return from, message, err
	}
	c, origin, leader, voters := l.shards, protocol.MemberID(payload[1]), protocol.MemberID(payload[3]), l.transport.Genesis.ListVoters()
	if from == origin {
		var outbox transport.Outbox
		for _, voter := range voters {
			if voter != origin && voter != leader && voter != l.transport.Self {
				l.transport.Enqueue(&outbox, voter, protocol.ClassBatch, payload)
			}
		}
		outbox.Flush()
	}
	if leader == l.transport.Self {
		return origin, nil, nil
	}
	key := [2]uint32{uint32(origin), binary.BigEndian.Uint32(payload[4:])}
	c.mutex.Lock()
	current := c.assemblies[key]
	if current == nil {
		current = &assembly{shards: make([][]byte, len(voters)-1)}
		c.assemblies[key] = current
	}
	if current.count++; current.count <= c.dataCount {
		current.shards[payload[2]] = payload[shardHeaderSize+c.padding:]
	}
	if current.count == len(current.shards) {
		delete(c.assemblies, key)
	}
	isComplete := current.count == c.dataCount
	c.mutex.Unlock()
	if !isComplete {
		return origin, nil, nil
	}
	if err := c.encoder.ReconstructData(current.shards); err != nil {
		return origin, nil, err
	}
	return origin, bytes.Join(current.shards[:c.dataCount], nil)[:binary.BigEndian.Uint32(payload[8:])], nil
}
