package api

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/testing/require"
)

func TestLongListIsDecodedOnlyOneElementBeyondItsLimit(t *testing.T) {
	for count, expected := range map[int]int{1: 1, MaxDecisions: MaxDecisions, 30 * MaxDecisions: MaxDecisions + 1} {
		var decisions Decisions
		require.NoError(t, DecodeRequest([]byte(`{"decisions":[{}`+strings.Repeat(",{}", count-1)+"]}"), &decisions))
		require.Equal(t, len(decisions.Decisions), expected)
	}
	var batch AccountBatch
	require.NoError(t, DecodeRequest([]byte(`{"accounts":[""`+strings.Repeat(`,""`, 30*MaxBatchAccounts)+"]}"), &batch))
	require.Equal(t, len(batch.Accounts), MaxBatchAccounts+1)
}

func FuzzAccountListEqualsASlice(f *testing.F) {
	for _, input := range []string{`[]`, `["a","b"]`, `["a",]`, `["a",1]`, `[null]`, `{}`, `["a"`} {
		f.Add([]byte(input))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var actual AccountList
		var expected []string
		isAccepted := json.Unmarshal(input, &actual) == nil
		require.Equal(t, isAccepted, json.Unmarshal(input, &expected) == nil && expected != nil)
		if isAccepted && len(expected) <= MaxBatchAccounts {
			require.Equal(t, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
		}
	})
}
