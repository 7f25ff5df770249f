package nodescript

import (
	"cmp"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

const genesisName = "genesis"

// blockTable names the blocks of a script.
type blockTable struct {
	byName map[string]*protocol.Block
	names  map[protocol.Hash]string
	// batches holds every batch that a peer has signed, by digest.
	batches map[protocol.Hash]*protocol.Batch
	// recoveryRequests holds the latest request of each member, the node included.
	recoveryRequests map[protocol.MemberID]*protocol.RecoveryRequest
}

func newBlockTable(genesis *protocol.Block) blockTable {
	return blockTable{
		byName:           map[string]*protocol.Block{genesisName: genesis},
		names:            map[protocol.Hash]string{genesis.Hash: genesisName},
		batches:          map[protocol.Hash]*protocol.Batch{},
		recoveryRequests: map[protocol.MemberID]*protocol.RecoveryRequest{},
	}
}

// addBlock names block, unless it has a name.
func (t *blockTable) addBlock(name string, block *protocol.Block) {
	if t.names[block.Hash] == "" {
		t.byName[name] = block
		t.names[block.Hash] = name
	}
}

// findBlock returns the block with hash, or nil.
func (t *blockTable) findBlock(hash protocol.Hash) *protocol.Block { return t.byName[t.names[hash]] }

// getBlock returns the block with name, or genesis if name is empty.
func (t *blockTable) getBlock(c command, name string) *protocol.Block {
	block := t.byName[cmp.Or(name, genesisName)]
	if block == nil {
		c.Fatalf(c.t, "unknown block %q", name)
	}
	return block
}

// defineBlock adds a block without batches.
func (s *script) defineBlock(c command) {
	parent := s.blocks.getBlock(c, c.getText("parent"))
	content := protocol.BlockContent{View: c.getView()}
	for _, member := range c.listMembers("recovers") {
		request := s.blocks.recoveryRequests[member]
		if request == nil {
			c.Fatalf(c.t, "member %d has sent no recovery request", member)
		}
		content.RecoveryRequests = append(content.RecoveryRequests, *request)
	}
	// The second block with one view and parent needs another hash. The flag has no other effect on an empty block.
	content.DefersCheckpoint = s.blocks.findBlock(s.getCommittee().NewChild(parent, content).Hash) != nil
	s.blocks.addBlock(c.getOperand(0), s.getCommittee().NewChild(parent, content))
}

// defineHistory adds the blocks H1, H2 and so on, with one request each, and the snapshots that follow some of them.
func (s *script) defineHistory(c command) {
	var snapshotSequences []int
	c.MaybeScanArgs(c.t, "snapshots", &snapshotSequences)
	for sequence := 2; sequence <= c.getNumber("length", 1); sequence++ {
		s.history.AppendBlock(s.history.NewRequest(0, 1))
		if slices.Contains(snapshotSequences, sequence) {
			s.history.TakeSnapshot(c.t)
		}
	}
	for _, step := range s.history.Steps {
		s.blocks.addBlock(fmt.Sprintf("H%d", step.Block.Block.Sequence), step.Block.Block)
		for _, batch := range step.Block.Batches {
			s.blocks.batches[batch.Digest] = batch
		}
	}
}

// findManifest returns the manifest of the history with root, or nil.
func (s *script) findManifest(root protocol.Hash) *protocol.Manifest {
	for _, step := range s.history.Steps {
		if step.Manifest != nil && step.Manifest.Checkpoint().Root == root {
			return step.Manifest
		}
	}
	return nil
}
