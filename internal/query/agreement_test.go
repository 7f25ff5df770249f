package query_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/queryserver"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

func requireAgreedAnswer(t *testing.T, reader *query.Reader, expected string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	answer, err := reader.QueryAgreedAnswer(ctx, nil)
	require.NoError(t, err)
	require.Equal(t, string(answer), expected)
}

// newReaderWithStaleReplicas returns a reader whose replicas 0 and 1 are at genesis. The others answer "current" at block 1000.
func newReaderWithStaleReplicas(t *testing.T, chain *chaintest.Chain, staleAnswer query.StateAnswer) *query.Reader {
	reader, _ := newReader(t, chain, func(config *queryserver.HandlerConfig) {
		answer := query.StateAnswer{Sequence: 1000, Data: []byte("current")}
		if config.Identity.Self < 2 {
			answer = staleAnswer
		}
		config.GetLastExecuted = func() (protocol.Sequence, bool) { return answer.Sequence, true }
		config.QueryApplication = func(protocol.KeyID, []byte) query.StateAnswer { return answer }
	})
	return reader
}

func TestAgreedAnswerReflectsTheMinimumSequence(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	reader := newReaderWithStaleReplicas(t, chain, query.StateAnswer{Data: []byte("stale")})
	reader.RaiseMinimumSequence(1000)
	reader.RaiseMinimumSequence(0)
	for range chain.Replicas {
		requireAgreedAnswer(t, reader, "current")
	}
}

func TestReplicasThatHaveNotExecutedARotationDoNotRefuseTheNewKey(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	chain.RotateKeys()
	reader := newReaderWithStaleReplicas(t, chain, query.StateAnswer{IsError: true, Data: []byte("client key is retired or unknown")})
	for range chain.Replicas {
		requireAgreedAnswer(t, reader, "current")
	}
}

func TestReplicasAreAskedAgainAfterADisagreementWhileOneIsUnavailable(t *testing.T) {
	var answerCount atomic.Int64
	reader, _ := newReader(t, chaintest.NewStandard(t, 1), func(config *queryserver.HandlerConfig) {
		config.GetLastExecuted = func() (protocol.Sequence, bool) { return 1000, config.Identity.Self != 3 }
		config.QueryApplication = func(protocol.KeyID, []byte) query.StateAnswer {
			return query.StateAnswer{Data: fmt.Append(nil, min(answerCount.Add(1), 4))}
		}
	})
	requireAgreedAnswer(t, reader, "4")
}

func TestWaitUntilVotingOutlastsAnswersOfAReplicaThatDoesNotVote(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	var answerCount atomic.Int64
	handler := queryserver.NewHandler(queryserver.HandlerConfig{
		Identity: chain.Replicas[0], GetEpochs: func() *protocol.Epochs { return chain.Epochs },
		GetLastExecuted: func() (protocol.Sequence, bool) { return 0, true }, IsVoting: func() bool { return answerCount.Add(1) == 3 },
	})
	reader := query.NewReplicaReader(chain.Epochs, func(ctx context.Context, _ int, payload []byte) ([]byte, error) {
		return handler.HandleQuery(ctx, 0, payload)
	}, 0)
	require.NoError(t, reader.WaitUntilVoting(t.Context()))
	require.Equal(t, answerCount.Load(), 3)
}
