package query

import (
	"context"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

// ApplicationError is an application's refusal of a query.
type ApplicationError struct {
	Message string
}

func (e *ApplicationError) Error() string {
	return fmt.Sprintf("the application refused the query: %.300q", e.Message)
}

func (a *StateAnswer) getData() ([]byte, error) {
	if a.IsError {
		return nil, &ApplicationError{string(a.Data)}
	}
	return a.Data, nil
}

// QueryApplication returns the answer of one replica that claims to have caught up, and the block after which
// it applies. Neither is verified.
func (r *Reader) QueryApplication(ctx context.Context, payload []byte) ([]byte, protocol.Sequence, error) {
	answer, err := r.fetchStateAnswer(ctx, Request{Kind: KindApplication, Payload: payload})
	if err != nil {
		return nil, 0, err
	}
	data, err := answer.getData()
	return data, answer.Sequence, err
}

// CollectApplicationAnswers is QueryApplication for f+1 replicas, whose answers may differ. It omits refusals, and
// fails if all of them refuse.
func (r *Reader) CollectApplicationAnswers(ctx context.Context, payload []byte) ([][]byte, error) {
	answers, _, err := r.collectAnswers(ctx, Request{Kind: KindApplication, Payload: payload}, nil)
	return answers, err
}

// CollectConclusiveAnswers is CollectApplicationAnswers for replicas that obey RaiseMinimumSequence. If isConclusive refuses
// the answers of the first agreementCount replicas, which is f+1, or one has refused, it returns those of 2f+1.
// With a nil isConclusive, f+1 always suffice.
func (r *Reader) CollectConclusiveAnswers(ctx context.Context, payload []byte, isConclusive func([][]byte) bool) (answers [][]byte, agreementCount int, _ error) {
	request := Request{Kind: KindApplication, Payload: payload, First: protocol.Sequence(r.minimumSequence.Load())}
	return r.collectAnswers(ctx, request, isConclusive)
}

// collectAnswers asks only f+1 replicas if isConclusive is nil.
func (r *Reader) collectAnswers(ctx context.Context, request Request, isConclusive func([][]byte) bool) (answers [][]byte, agreementCount int, _ error) {
	var refusal error
	err := r.retryAcrossEpochs(func(committee *protocol.Committee) error {
		answers = nil
		agreementCount = r.getAgreementCount(committee)
		expectedCount, receivedCount := agreementCount, 0
		return gatherAnswers(ctx, r.ranking, committee, expectedCount, r.newStateQuery(committee, request), func(answer StateAnswer) int {
			if data, err := answer.getData(); err == nil {
				answers = append(answers, data)
			} else {
				refusal = err
			}
			receivedCount++
			if receivedCount == agreementCount && isConclusive != nil && (len(answers) < agreementCount || !isConclusive(answers)) {
				expectedCount = 2*agreementCount - 1
			}
			return expectedCount - receivedCount
		})
	})
	if err == nil && len(answers) == 0 {
		err = refusal
	}
	return answers, agreementCount, err
}

// newStateQuery returns a function that sends request to one replica.
func (r *Reader) newStateQuery(committee *protocol.Committee, request Request) func(context.Context, protocol.MemberID) (StateAnswer, error) {
	return func(ctx context.Context, replica protocol.MemberID) (answer StateAnswer, _ error) {
		encoded, err := r.sendQuery(ctx, committee, replica, request)
		if err == nil {
			err = protocol.Decode(encoded, &answer)
		}
		return answer, err
	}
}

// CheckBlockVisibility returns nil once f+1 voters have executed block sequence, so that it can be read, or once so many
// have not that the others are no quorum. Fewer of those may be cut off from a cluster that continues. With isStrict,
// f of those do not count, since they may lie. payload is any query of the application, of whose answers and refusals only the block counts.
func (r *Reader) CheckBlockVisibility(ctx context.Context, sequence protocol.Sequence, payload []byte, isStrict bool) error {
	return r.retryAcrossEpochs(func(committee *protocol.Committee) error {
		agreementCount := r.getAgreementCount(committee)
		blockingCount := committee.VoterCount() - committee.Quorum() + 1
		if isStrict {
			blockingCount += committee.MaxFaulty()
		}
		hasExecuted := map[protocol.MemberID]bool{}
		attempt := r.newStateQuery(committee, Request{Kind: KindApplication, Payload: payload})
		return gatherRepeatedAnswers(ctx, r.ranking, committee, agreementCount, attempt, func(replica protocol.MemberID, answer StateAnswer) (missingCount int, asksAgain bool) {
			hasExecuted[replica] = answer.Sequence >= sequence
			counts := map[bool]int{}
			for _, isExecuted := range hasExecuted {
				counts[isExecuted]++
			}
			// A replica may execute the block just after its answer.
			return min(agreementCount-counts[true], blockingCount-counts[false]), len(counts) > 1
		})
	})
}

// QueryAgreedAnswer returns an answer of the application on which f+1 replicas agree, so that a correct replica
// that had caught up gave it. It asks again while the answer changes faster than replicas can agree. The answer
// may be stale; see RaiseMinimumSequence.
func (r *Reader) QueryAgreedAnswer(ctx context.Context, payload []byte) ([]byte, error) {
	encoded, err := r.fetchStableAnswer(ctx, Request{Kind: KindApplicationData, Payload: payload})
	var answer StateAnswer
	if err == nil {
		err = protocol.Decode(encoded, &answer)
	}
	if err != nil {
		return nil, err
	}
	return answer.getData()
}

// QueryGovernance returns the answer to an encoded governance.Query on which f+1 replicas agree.
func (r *Reader) QueryGovernance(ctx context.Context, payload []byte) ([]byte, error) {
	return r.fetchStableAnswer(ctx, Request{Kind: KindGovernance, Payload: payload})
}

func (r *Reader) fetchStableAnswer(ctx context.Context, request Request) ([]byte, error) {
	request.First = max(request.First, protocol.Sequence(r.minimumSequence.Load()))
	for {
		encoded, err := r.fetchAgreedAnswer(ctx, request, r.getAgreementCount)
		if !errors.Is(err, errDisagreement) || wait.Sleep(ctx, retryInterval) != nil {
			return encoded, err
		}
	}
}
