package replica_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

type readableCounter struct{ counter }

func (c *readableCounter) Query(caller application.Context, query []byte) ([]byte, error) {
	if len(query) > 0 {
		return nil, errors.New("query is not empty")
	}
	return fmt.Appendf(nil, "%d for member %d", c.count, caller.Member), nil
}

func TestClientReadsHistoryAnswersAndReceipts(t *testing.T) {
	c := newTestCluster(t)
	for id := range replicaCount {
		c.startReplica(id, &readableCounter{})
	}
	member, err := client.Open(config.GetReplicaPath(c.directory, 2))
	require.NoError(t, err)
	defer member.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var expected, actual []client.Entry
	for index := range byte(3) {
		result, err := member.Submit(ctx, []byte{index})
		require.NoError(t, err)
		expected = append(expected, client.Entry{Sequence: result.Sequence, Time: result.Time, Member: 2, Instruction: []byte{index}, Result: result.Results[0]})
	}
	for entry, err := range member.ReadHistory(ctx, 0, expected[2].Sequence) {
		require.NoError(t, err)
		require.Equal(t, entry.Time.IsZero(), false)
		actual = append(actual, entry)
	}
	require.Equal(t, fmt.Sprint(actual), fmt.Sprint(expected))

	require.WaitUntil(t, testTimeout, "the answer covers every instruction", func() bool {
		answer, err := member.QueryApplication(ctx, nil)
		require.NoError(t, err)
		return string(answer) == "3 for member 2"
	})
	_, err = member.QueryApplication(ctx, []byte("other"))
	require.ErrorContains(t, err, "query is not empty")

	issued, err := member.GetReceipt(ctx, expected[1])
	require.NoError(t, err)
	document, err := json.Marshal(issued)
	require.NoError(t, err)
	receipt, err := client.ReadReceipt(bytes.NewReader(document))
	require.NoError(t, err)
	offline, offlineErr := client.VerifyReceipt(c.config, receipt)
	online, onlineErr := member.VerifyReceipt(ctx, receipt)
	require.NoError(t, errors.Join(offlineErr, onlineErr))
	require.Equal(t, fmt.Sprint(offline.Entry, online.Entry), fmt.Sprint(expected[1], expected[1]))
}
