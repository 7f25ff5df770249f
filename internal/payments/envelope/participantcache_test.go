package envelope

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

// participantLedger is a ParticipantReader whose replicas have executed exactly the required block.
type participantLedger struct {
	epochs       *protocol.Epochs
	participants *protocol.Participants
	sequence     protocol.Sequence
	// omitsCount makes the replicas answer as those of v0.5.0.
	omitsCount     bool
	groupReadCount atomic.Int64
}

func newParticipantLedger(groupCount int) *participantLedger {
	var participants *protocol.Participants
	return &participantLedger{
		epochs: protocol.NewEpochs(fixture.NewCommittee(4)), participants: participants.WithApplicants(make([]protocol.Applicant, groupCount*groupSize)), sequence: 1,
	}
}

func (l *participantLedger) GetEpochs() *protocol.Epochs            { return l.epochs }
func (l *participantLedger) GetRequiredSequence() protocol.Sequence { return l.sequence }

func (l *participantLedger) ReadParticipants(_ context.Context, first, count int) (*query.ParticipantPage, error) {
	entries := l.participants.ListEntries()
	page := &query.ParticipantPage{Entries: entries[min(first, len(entries)):min(first+count, len(entries))]}
	if !l.omitsCount {
		page.GenerationCount = l.participants.CountGenerations()
	}
	return page, nil
}

func (l *participantLedger) ReadParticipantRange(ctx context.Context, first, count int) (*query.ParticipantPage, error) {
	l.groupReadCount.Add(1)
	return l.ReadParticipants(ctx, first, count)
}

func (l *participantLedger) rotateKeys(index int) {
	entry := *l.participants.ListEntries()[index]
	entry.Generations = append(slices.Clip(entry.Generations), protocol.ParticipantKeys{})
	l.participants = l.participants.WithEntry(index, &entry)
	l.sequence++
}

func TestConfirmationFindsTheLatestKeysOfParticipants(t *testing.T) {
	for _, omitsCount := range []bool{false, true} {
		t.Run(fmt.Sprint("replicas omit the count: ", omitsCount), func(t *testing.T) {
			const usedIndex, idleIndex = 0, groupSize
			ledger := newParticipantLedger(2)
			ledger.omitsCount = omitsCount
			cache := NewParticipantCache(ledger)
			requireGeneration := func(index, expected int, expectedReadCount int64) {
				t.Helper()
				ledger.groupReadCount.Store(0)
				number, _, err := cache.NewDirectory().FindGatewayKey(ledger.epochs.Latest().GetFirstParticipant() + protocol.MemberID(index))
				require.NoError(t, err)
				require.Equal(t, number, getGatewayKeyNumber(index, expected))
				require.Equal(t, ledger.groupReadCount.Load(), expectedReadCount)
			}
			requireGeneration(idleIndex, 0, 1)
			require.NoError(t, cache.ConfirmKeys(t.Context()))
			requireGeneration(usedIndex, 0, 1)
			ledger.rotateKeys(usedIndex)
			ledger.rotateKeys(idleIndex)
			require.NoError(t, cache.ConfirmKeys(t.Context()))
			requireGeneration(usedIndex, 1, 0)
			requireGeneration(idleIndex, 1, 1)

			ledger.sequence++
			ledger.groupReadCount.Store(0)
			require.NoError(t, cache.ConfirmKeys(t.Context()))
			require.Equal(t, ledger.groupReadCount.Load() > 0, omitsCount)
		})
	}
}

func TestKeysThatDoNotExistCostNoRepeatedReads(t *testing.T) {
	const groupCount = 8
	ledger := newParticipantLedger(groupCount)
	directory := NewParticipantCache(ledger).NewDirectory()
	requireKey := func(index int, expected bool) {
		t.Helper()
		_, exists, err := directory.FindKey(getGatewayKeyNumber(index, 1))
		require.NoError(t, err)
		require.Equal(t, exists, expected)
	}
	for range 3 {
		ledger.sequence++
		for group := range groupCount {
			requireKey(group*groupSize, false)
		}
	}
	require.Equal(t, ledger.groupReadCount.Load(), groupCount)
	ledger.rotateKeys(0)
	requireKey(0, true)
}
