package audit_test

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

// newRotatedChain returns 56 blocks, in which blocks 51 and 54 replace every replica key.
func newRotatedChain(t *testing.T) *chaintest.Chain {
	chain := chaintest.NewStandard(t, 1)
	for range 2 {
		chain.RotateKeys()
		chain.AppendBlock(chain.NewRequest(0, 1))
		chain.TakeSnapshot(t)
		chain.AppendBlock(chain.NewRequest(1, 1))
	}
	return chain
}

func TestAuditFollowsEpochs(t *testing.T) {
	for name, edit := range map[string]func(*chaintest.Chain){
		"with proofs":                func(*chaintest.Chain) {},
		"from headers alone":         func(c *chaintest.Chain) { c.GetStep(51).Proof, c.GetStep(54).Proof = nil, nil },
		"ending with an epoch proof": func(c *chaintest.Chain) { c.Steps = c.Steps[:54] },
	} {
		t.Run(name, func(t *testing.T) {
			chain := newRotatedChain(t)
			edit(chain)
			replica := chain.StartReplica(t, chain.Steps)
			report, err := replica.StopAndVerify(t)
			require.NoError(t, err)
			require.Equal(t, report.ExecutedBlockCount, uint64(len(chain.Steps)))
			require.Equal(t, report.SnapshotCount, 2)
		})
	}
}

func TestOneFileOfALaterEpochVerifiesFromGenesis(t *testing.T) {
	chain := newRotatedChain(t)
	replica := chain.StartReplica(t, chain.Steps)
	older, err := replica.Export(t, 52)
	require.NoError(t, err)
	replica.ExportAll(t)
	for _, file := range older {
		require.NoError(t, replica.ArchiveDisk.Remove(file.GetFileName()))
	}
	report, err := replica.ToAudit().VerifyArchive(t.Context(), &chaintest.Application{})
	require.NoError(t, err)
	require.Equal(t, [2]protocol.Sequence{report.FirstSequence, report.LastSequence}, [2]protocol.Sequence{53, 56})
}

func TestAuditRejectsForgedEpochs(t *testing.T) {
	for expected, forge := range map[string]func(*chaintest.Chain){
		"block 51 contradicts the end of epoch 0": func(c *chaintest.Chain) {
			c.AppendBlock(c.NewRequest(0, 1))
			c.GetStep(51).Proof = newRotatedChain(t).GetStep(51).Proof
		},
		"header of block 51: epoch 1 has 0 approvals": func(c *chaintest.Chain) {
			c.AppendContent(protocol.BlockContent{Change: &protocol.EpochChange{Next: newRotatedChain(t).Epochs.GetCommittee(1).Configuration}})
		},
		"header of block 51: clock readings": func(c *chaintest.Chain) {
			c.AppendContent(protocol.BlockContent{ClockReadings: []protocol.ClockReading{{Time: 1}}})
		},
		"sequence 52: invalid signature": func(c *chaintest.Chain) {
			retired := c.Replicas
			c.RotateKeys()
			for member, identity := range c.Replicas {
				identity.Signer = retired[member].Signer
			}
			c.AppendBlock()
		},
	} {
		t.Run(expected, func(t *testing.T) {
			chain := chaintest.NewStandard(t, 1)
			forge(chain)
			_, err := chain.StartReplica(t, chain.Steps).StopAndVerify(t)
			require.ErrorContains(t, err, expected)
		})
	}
}
