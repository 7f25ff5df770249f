package node

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// Bounds on the messages of a later epoch that are kept for each peer.
const (
	maxEarlyBytes = 1 << 20
	maxEarlyCount = 64
)

// earlyMessages keeps the newest messages of peers that are an epoch ahead, by member. Replicas adopt an
// epoch at slightly different times, and dropping what the first ones send would cost a retransmission.
type earlyMessages []earlyQueue

type earlyQueue struct {
	epoch    protocol.Epoch
	messages []earlyMessage
	size     int
}

type earlyMessage struct {
	message protocol.Message
	size    int
}

func (e *earlyMessages) add(from protocol.MemberID, epoch protocol.Epoch, message protocol.Message) {
	for len(*e) <= int(from) {
		*e = append(*e, earlyQueue{})
	}
	queue := &(*e)[from]
	if queue.epoch != epoch {
		*queue = earlyQueue{epoch: epoch}
	}
	size := len(protocol.Encode(message))
	queue.messages, queue.size = append(queue.messages, earlyMessage{message: message, size: size}), queue.size+size
	for queue.size > maxEarlyBytes || len(queue.messages) > maxEarlyCount {
		queue.size -= queue.messages[0].size
		queue.messages = slices.Delete(queue.messages, 0, 1)
	}
}

// deliver passes on the messages of epochs up to current.
func (e *earlyMessages) deliver(current protocol.Epoch, route func(protocol.MemberID, protocol.Epoch, protocol.Message)) {
	for from, queue := range *e {
		if queue.epoch > current {
			continue
		}
		(*e)[from] = earlyQueue{}
		for _, early := range queue.messages {
			route(protocol.MemberID(from), queue.epoch, early.message)
		}
	}
}
