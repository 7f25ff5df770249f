package chain

import "mirova.example/viewsync/internal/protocol"

// FindEpochProof returns the proof that the current epoch has ended, or nil.
func (c *Chain) FindEpochProof() *protocol.EpochProof {
	if c.certified == nil {
		return nil
	}
	certified := c.GetHeader(c.certified.Block.Hash)
	if certified == nil {
		return nil
	}
	closing := c.committee.GetClosing(certified)
	if closing == (protocol.Hash{}) || c.GetHeader(closing) == nil {
		return nil
	}
	proof := &protocol.EpochProof{Last: c.GetHeader(closing), Certificate: c.certified}
	if closing != certified.Hash {
		c.runtime.Mark("epoch_proved_by_descendant")
		proof.Descendant = certified
	}
	return proof
}

// EnterEpoch makes the base of committee the only decided block. Whatever certificates of earlier epochs
// had decided counts from now on only if the hash chain from the base leads to it.
func (c *Chain) EnterEpoch(committee *protocol.Committee) {
	previous := c.decided
	c.committee, c.certified, c.decided, c.unlinked = committee, nil, map[protocol.Sequence]decision{}, nil
	c.decidedBytes = 0
	c.AddHeader(committee.Base)
	c.decideCertified()
	for sequence, earlier := range previous {
		if c.decided[sequence].hash == earlier.hash {
			c.decided[sequence] = earlier
		}
	}
}
