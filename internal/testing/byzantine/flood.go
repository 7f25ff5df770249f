package byzantine

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// MaxFloodRate bounds the bytes per second that one rule with ActionFlood sends to one replica. Traffic that fills a link by
// itself is outside the fault model.
const MaxFloodRate = 1_250_000

// floodSource provides messages of every kind, without knowing their fields.
type floodSource struct {
	// lastSeen holds the last message of each kind that a correct replica sent.
	lastSeen  [protocol.KindCount]protocol.Message
	target    downloadTarget
	isStopped bool
}

func (f *floodSource) observeMessage(message protocol.Message) {
	f.lastSeen[message.Kind()] = message
	f.target.observeMessage(message)
}

// chooseMessage returns the most expensive request of kind if that asks for state or history. Otherwise it prefers a
// duplicate of a genuine message, which no receiver can prove invalid. It returns nil if it has no message of kind.
func (f *floodSource) chooseMessage(b *Replica, kind protocol.Kind) protocol.Message {
	candidates := []protocol.Message{f.target.newRequest(b, kind), b.lastSent[kind], f.lastSeen[kind]}
	if index := slices.IndexFunc(candidates, func(message protocol.Message) bool { return message != nil }); index >= 0 {
		return candidates[index]
	}
	return nil
}

// newSyntheticMessage returns a message of kind whose encoding has only zero bytes or, if none decodes, zero bytes around a
// message that was seen. It returns nil if neither exists.
func (f *floodSource) newSyntheticMessage(kind protocol.Kind) protocol.Message {
	const maxSize, maxPaddingSize = 1024, 16
	decodePadded := func(prefixSize int, content []byte, maxSuffixSize int) protocol.Message {
		encoded := slices.Concat([]byte{byte(kind)}, make([]byte, prefixSize), content)
		for range maxSuffixSize {
			if _, message, err := protocol.DecodeMessage(encoded); err == nil {
				return message
			}
			encoded = append(encoded, 0)
		}
		return nil
	}
	message := decodePadded(0, nil, maxSize)
	for _, inner := range f.lastSeen {
		for prefixSize := 0; message == nil && inner != nil && prefixSize < maxPaddingSize; prefixSize++ {
			message = decodePadded(prefixSize, protocol.Encode(inner), maxPaddingSize)
		}
	}
	return message
}

// StopFloods ends ActionFlood and the download behaviors for the rest of the run.
func (c *Coalition) StopFloods() { c.floods.isStopped = true }

func (c *Coalition) startFlood(rule *Rule) {
	var kinds []protocol.Kind
	for kind := range protocol.KindCount {
		if !rule.selectsKind(kind) {
			continue
		}
		if kinds = append(kinds, kind); c.floods.lastSeen[kind] == nil {
			c.floods.lastSeen[kind] = c.floods.newSyntheticMessage(kind)
		}
	}
	if len(kinds) > 0 {
		for _, b := range c.members {
			c.floodPeers(b, rule, kinds)
		}
	}
}

func (c *Coalition) floodPeers(b *Replica, rule *Rule, kinds []protocol.Kind) {
	if c.floods.isStopped || !slices.Contains(c.active, rule) {
		return
	}
	interval := rule.getDelay()
	if message := c.floods.chooseMessage(b, kinds[b.random.IntN(len(kinds))]); message != nil && rule.selectsMessage(message) {
		excluded := slices.DeleteFunc(slices.Clone(b.Committee.ListActive()), func(peer protocol.MemberID) bool { return c.selectsPeer(rule, b, peer) })
		b.Environment.Broadcast(message, excluded...)
		interval = max(interval, time.Duration(len(protocol.EncodeMessage(0, message))*len(c.members))*time.Second/MaxFloodRate)
	}
	b.After(interval, func() { c.floodPeers(b, rule, kinds) })
}
