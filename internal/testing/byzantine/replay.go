package byzantine

import (
	"crypto/sha256"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// maxRecordedMessages bounds the messages of one kind that a coalition keeps for replay.
const maxRecordedMessages = 4096

// messageLog holds distinct messages in the order in which they were first seen.
type messageLog struct {
	messages []protocol.Message
	digests  map[protocol.Hash]bool
}

func (c *Coalition) recordMessage(message protocol.Message) {
	log := &c.recorded[message.Kind()]
	isReplayed := func(rule Rule) bool { return rule.Action == ActionReplay && rule.selectsMessage(message) }
	if len(log.messages) == maxRecordedMessages || !slices.ContainsFunc(c.rules, isReplayed) {
		return
	}
	if log.digests == nil {
		log.digests = map[protocol.Hash]bool{}
	}
	if digest := sha256.Sum256(protocol.Encode(message)); !log.digests[digest] {
		log.messages, log.digests[digest] = append(log.messages, message), true
	}
}

// collectCertificates keeps asking correct replicas for the certificates that they send only on request.
func (c *Coalition) collectCertificates() {
	b := c.recorder
	b.Environment.Send(b.correctReplicas[b.random.IntN(len(b.correctReplicas))], &protocol.CertificateRequest{})
	b.After(b.config.Timeout/4, c.collectCertificates)
}

func (c *Coalition) startReplay(rule *Rule) {
	for kind := range protocol.KindCount {
		if log := &c.recorded[kind]; rule.selectsKind(kind) {
			c.replayMessages(rule, log, len(log.messages)*max(rule.Percent, 0)/100)
		}
	}
}

func (c *Coalition) replayMessages(rule *Rule, log *messageLog, index int) {
	b := c.recorder
	if !slices.Contains(c.active, rule) {
		return
	}
	if len(log.messages) > 0 {
		for _, peer := range b.correctReplicas {
			if c.selectsPeer(rule, b, peer) {
				b.Environment.Send(peer, log.messages[index%len(log.messages)])
			}
		}
		index++
	}
	b.After(rule.getDelay(), func() { c.replayMessages(rule, log, index) })
}
