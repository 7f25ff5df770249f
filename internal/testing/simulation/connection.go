package simulation

import (
	"cmp"
	"math"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// windowSegmentCount is the number of full segments that a connection keeps in the queues of its devices. Small frames
// share one. Equal windows give the busy connections of a bottleneck equal shares, as TCP does.
const windowSegmentCount = 2

// sendQueueSizes are the transport's limits on the bytes that wait for one connection.
var sendQueueSizes = [protocol.ClassCount]int{protocol.ClassControl: 1 << 20, protocol.ClassBatch: 8 << 20, protocol.ClassBulk: 16 << 20}

// frame is a message that waits for link capacity.
type frame struct {
	remainingSize int
	encoded       packet
}

// connection carries one traffic class from one instance to another, in order, through the sender's
// uplink, the receiver's downlink and the receiver's CPU.
type connection struct {
	route            *link
	sender, receiver *process
	// source and target are the instances at the ends.
	source, target *instance
	devices        []*device
	maxQueuedSize  int
	isBulk         bool

	frames       []frame
	queuedSize   int
	inFlightSize int
	grant        writeGrant
}

// transferPacket propagates encoded once the machines have had the capacity for it, or never if
// the connection drops it.
func (l *link) transferPacket(sender, receiver *process, encoded packet) {
	class := encoded.message.Kind().Class()
	c := l.connections[class]
	if c == nil || !c.isOpen() {
		c = &connection{
			route: l, sender: sender, receiver: receiver, source: sender.instance, target: receiver.instance,
			devices:       []*device{&sender.hardware.uplink, &receiver.hardware.downlink, &receiver.hardware.cpu},
			maxQueuedSize: sendQueueSizes[class], isBulk: class == protocol.ClassBulk,
		}
		l.connections[class] = c
	}
	c.frames, c.queuedSize = append(c.frames, frame{encoded.size, encoded}), c.queuedSize+encoded.size
	c.limitQueue()
	c.sendSegments()
}

// limitQueue drops the oldest frames of a full queue, apart from the first, which may be partly sent, and the last. It
// drops a reliable one only if no other is left.
func (c *connection) limitQueue() {
	for c.queuedSize > c.maxQueuedSize && len(c.frames) > 2 {
		isUnreliable := func(f frame) bool { return !f.encoded.message.Kind().IsReliable() }
		index := 1 + max(slices.IndexFunc(c.frames[1:len(c.frames)-1], isUnreliable), 0)
		c.sender.simulation.network.losePacket(c.sender, c.receiver, c.frames[index].encoded)
		c.queuedSize -= c.frames[index].remainingSize
		c.frames = slices.Delete(c.frames, index, index+1)
	}
}

// isLimited reports whether a message of class has to wait for a device or for earlier messages.
func (l *link) isLimited(sender, receiver *process, class protocol.Class) bool {
	c := l.connections[class]
	return c != nil && c.inFlightSize > 0 || getSegmentSize(0, &sender.hardware.uplink, &receiver.hardware.downlink, &receiver.hardware.cpu) > 0
}

func (c *connection) isOpen() bool {
	return !c.route.isCut && c.sender.instance == c.source && c.receiver.instance == c.target
}

func (c *connection) sendSegments() {
	if !c.isOpen() {
		c.frames, c.queuedSize = nil, 0
	}
	segmentSize := cmp.Or(getSegmentSize(max(c.sender.hardware.timeSlice, c.receiver.hardware.timeSlice), c.devices...), math.MaxInt/windowSegmentCount)
	for c.inFlightSize < windowSegmentCount*segmentSize && len(c.frames) > 0 {
		first := &c.frames[0]
		size := c.takePacedSize(min(first.remainingSize, segmentSize))
		if size == 0 {
			return
		}
		first.remainingSize, c.queuedSize = first.remainingSize-size, c.queuedSize-size
		// Half of each segment is counted when it has passed the devices, and the rest after any retransmissions.
		partSize := size / 2
		first.encoded.countedSize += partSize
		sent := *first
		if sent.remainingSize == 0 {
			c.frames[0], c.frames = frame{}, c.frames[1:]
		}
		c.inFlightSize += size
		c.sender.simulation.passSegment(c.devices, size, func() {
			c.inFlightSize -= size
			c.propagateSegment(sent, partSize)
			c.sendSegments()
		})
	}
}

// propagateSegment takes the frame of a segment that has passed the devices.
func (c *connection) propagateSegment(sent frame, partSize int) {
	n := &c.sender.simulation.network
	delay := n.conditions.Delay.Min + joinRoutes(c.sender.route, c.receiver.route).ExtraDelay
	c.target.expectPart(c.sender, sent.encoded, partSize, delay)
	if sent.remainingSize == 0 {
		sent.encoded.hasSuccessor = c.inFlightSize+c.queuedSize > 0
		n.propagatePacket(c.sender, c.target, sent.encoded)
	}
}
