package audit_test

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

// epochProofsOffset is inside the frame that follows the header of a file.
const epochProofsOffset = 60

func TestAuditFailsOnADamagedFileUnlessOthersCoverIt(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for name, test := range map[string]struct {
		isInProofs   bool
		replacements [][2]int
		isCovered    bool
	}{
		"epoch proofs":           {isInProofs: true},
		"partial replacement":    {isInProofs: true, replacements: [][2]int{{1, 10}}},
		"shorter replacements":   {replacements: [][2]int{{1, 10}, {11, 30}}, isCovered: true},
		"one longer replacement": {replacements: [][2]int{{1, 35}}, isCovered: true},
	} {
		t.Run(name, func(t *testing.T) {
			replica := chain.NewReplica(0)
			damaged := chain.PutFile(t, replica.Archive, 2, chain.Steps[:30])
			chain.PutFile(t, replica.Archive, 2, chain.Steps[30:])
			require.NoError(t, replica.ArchiveDisk.EditFile(damaged.GetFileName(), func(data []byte) {
				if test.isInProofs {
					data[epochProofsOffset] ^= 1
				} else {
					data[len(data)/2] ^= 1
				}
			}))
			for _, file := range test.replacements {
				chain.PutFile(t, replica.Archive, 2, chain.Steps[file[0]-1:file[1]])
			}
			report, err := replica.ToAudit().VerifyArchive(t.Context(), &chaintest.Application{})
			if !test.isCovered {
				require.ErrorContains(t, err, damaged.GetFileName())
				return
			}
			require.NoError(t, err)
			require.Equal(t, report.ExecutedBlockCount, 50)
		})
	}
}

func TestArchiveAuditSkipsAGapOnlyIfItIsDeclaredOffline(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.NewReplica(0)
	chain.PutFile(t, replica.Archive, 2, chain.Steps[:10])
	chain.PutFile(t, replica.Archive, 2, chain.Steps[30:])
	for _, offlineThrough := range []protocol.Sequence{0, 10, 29, 30, 40, 1000} {
		replica.OfflineThrough = offlineThrough
		report, err := replica.ToAudit().VerifyArchive(t.Context(), &chaintest.Application{})
		if offlineThrough < 30 {
			require.ErrorContains(t, err, "is in no archive file")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, report.FirstSequence, 31)
		require.Equal(t, report.LastSequence, 50)
	}
	chain.PutFile(t, replica.Archive, 2, chain.Steps[10:30])
	report, err := replica.ToAudit().VerifyArchive(t.Context(), &chaintest.Application{})
	require.NoError(t, err)
	require.Equal(t, report.ExecutedBlockCount, 50)
}
