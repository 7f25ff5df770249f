package byzantine

import (
	"reflect"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// isResponse reports whether message answers a request for data.
func isResponse(message protocol.Message) bool {
	_, isFetch := message.(protocol.FetchMessage)
	return isFetch && message.Kind().Class() == protocol.ClassBulk
}

// copyMessage returns a shallow copy.
func copyMessage(message protocol.Message) protocol.Message {
	original := reflect.ValueOf(message).Elem()
	copied := reflect.New(original.Type())
	copied.Elem().Set(original)
	return copied.Interface().(protocol.Message)
}

// newStallServer announces its true progress and answers no request for data.
func newStallServer(*Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if !isResponse(message) {
			forward(to, message)
		}
	}}
}

// newTrickleServer answers with a single item, after up to four fifths of the timeout.
func newTrickleServer(b *Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if !isResponse(message) {
			forward(to, message)
			return
		}
		delay := b.config.Timeout * 4 / 5 >> b.random.IntN(3)
		b.After(delay, func() { forward(to, truncateResponse(message)) })
	}}
}

// truncateResponse returns a copy of response in which each list has at most one item.
func truncateResponse(response protocol.Message) protocol.Message {
	truncated := copyMessage(response)
	for _, field := range reflect.ValueOf(truncated).Elem().Fields() {
		if field.Kind() == reflect.Slice && field.Len() > 1 && field.Type().Elem().Kind() != reflect.Uint8 {
			field.SetLen(1)
		}
	}
	return truncated
}

// newCorruptServer changes one item of each response, in a way that still decodes.
func newCorruptServer(b *Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		forward(to, b.corruptResponse(message))
	}}
}

func (b *Replica) corruptResponse(message protocol.Message) protocol.Message {
	switch typed := message.(type) {
	case *protocol.HeaderResponse:
		return &protocol.HeaderResponse{FetchID: typed.FetchID, Headers: replaceOne(b, typed.Headers, corruptHeader)}
	case *protocol.BatchResponse:
		corruptBatch := func(batch *protocol.Batch) *protocol.Batch {
			return &protocol.Batch{Encoded: flipLastByte(batch.Encoded)}
		}
		return &protocol.BatchResponse{FetchID: typed.FetchID, Batches: replaceOne(b, typed.Batches, corruptBatch)}
	case *protocol.ChunkResponse:
		return &protocol.ChunkResponse{FetchID: typed.FetchID, FirstIndex: typed.FirstIndex, Chunks: replaceOne(b, typed.Chunks, flipLastByte)}
	case *protocol.HistoryResponse:
		return &protocol.HistoryResponse{FetchID: typed.FetchID, Blocks: replaceOne(b, typed.Blocks, b.corruptExecutedBlock)}
	case *protocol.ManifestResponse:
		if typed.Manifest != nil {
			manifest := *typed.Manifest
			manifest.Lanes = replaceOne(b, manifest.Lanes, func(p protocol.Position) protocol.Position { p.Number++; return p })
			return &protocol.ManifestResponse{FetchID: typed.FetchID, Manifest: &manifest}
		}
	}
	return message
}

func (b *Replica) corruptExecutedBlock(block protocol.ExecutedBlock) protocol.ExecutedBlock {
	switch b.random.IntN(3) {
	case 0:
		block.Block = corruptHeader(block.Block)
	case 1:
		block.Results.PreviousChain[0]++
	default:
		block.Results.Data = flipLastByte(block.Results.Data)
	}
	return block
}

func corruptHeader(header *protocol.Block) *protocol.Block {
	corrupted := *header
	corrupted.TotalBytes++
	return corrupted.Seal()
}

// replaceOne returns a copy of items in which corrupt has replaced one at random.
func replaceOne[T any](b *Replica, items []T, corrupt func(T) T) []T {
	items = slices.Clone(items)
	if len(items) > 0 {
		index := b.random.IntN(len(items))
		items[index] = corrupt(items[index])
	}
	return items
}

func flipLastByte(data []byte) []byte {
	if len(data) == 0 {
		return []byte{1}
	}
	data = slices.Clone(data)
	data[len(data)-1] ^= 1
	return data
}
