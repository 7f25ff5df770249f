package ledger

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// An agent's term is sometimes longer than the index, and keys repeat both within the index and after their eviction.
func TestFindRecordEqualsAMapOfTheLatestHeldRecords(t *testing.T) {
	random, index, latest := rand.New(rand.NewPCG(1, 1)), &liquidityIndex{}, map[shortHash]*liquidityRecord{}
	drawKey := func() (key shortHash) {
		binary.LittleEndian.PutUint32(key[:], random.Uint32N(8*MaxLiquidityRecords))
		return key
	}
	addedCount, foundCount := uint64(0), 0
	for term, recordCount := range []int{1, 3, MaxLiquidityRecords - 1, MaxLiquidityRecords, 1, 2 * MaxLiquidityRecords, 100, MaxLiquidityRecords + 1} {
		for range recordCount {
			record := &liquidityRecord{Keys: [...]shortHash{drawKey(), drawKey()}, Execution: payment.Execution{Sequence: addedCount}}
			if random.IntN(2) == 0 {
				record.Keys[1] = record.Keys[0]
			}
			for record.Agent = range 3 {
				var expected *liquidityRecord
				for _, key := range record.Keys {
					if held := latest[key]; expected == nil && held != nil && held.Execution.Sequence+MaxLiquidityRecords >= addedCount && held.Agent != record.Agent {
						expected = held
						foundCount++
					}
				}
				if actual := index.findRecord(record, 0); (actual == nil) != (expected == nil) || actual != nil && *actual != *expected {
					t.Fatalf("record %d of agent %d finds %+v, expected %+v", addedCount, record.Agent, actual, expected)
				}
			}
			record.Agent = uint16(term % 2)
			latest[record.Keys[0]], latest[record.Keys[1]] = record, record
			index.addRecord(record)
			index.evictRecords(&calendar{}, false)
			addedCount++
		}
	}
	require.Equal(t, foundCount > MaxLiquidityRecords, true)
}

func TestLiquidityRecordCopiesNoField(t *testing.T) {
	encoded, err := payment.AppendTransfer(nil, payment.Transfer{
		Purpose: payment.PurposeFunding, ID: "funding-1", UETR: "8a562c67-ca16-48ba-b074-65581be6f011", Creditor: "DE89370400440532013000", Amount: 1,
	})
	require.NoError(t, err)
	var instruction payment.Instruction
	require.NoError(t, instruction.Decode(encoded))
	var content shortHash
	require.Equal(t, testing.AllocsPerRun(10, func() { content = newLiquidityRecord(0, &instruction).Content }) <= 1, true)
	require.Equal(t, content, computeShortHash("", encoded))
}
