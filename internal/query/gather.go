package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// After hedgeDelay without an answer, another replica is asked too, and the slow one is asked
	// last for demotionPeriod.
	hedgeDelay     = 400 * time.Millisecond
	demotionPeriod = 30 * time.Second
	attemptTimeout = 15 * time.Second
	// retryInterval is the first delay before a replica that failed is asked again. The delay doubles
	// up to retryInterval times the cluster size, except for the preferred replica.
	retryInterval = 25 * time.Millisecond
)

// replicaRanking orders the voters for a query: the preferred one, then the others in rotation, so that
// load spreads and no faulty replica is always first, then those that were recently slow.
type replicaRanking struct {
	mutex     sync.Mutex
	preferred protocol.MemberID
	// isExclusive means that no other replica is asked.
	isExclusive  bool
	rotation     int
	demotedUntil map[protocol.MemberID]time.Time
}

func (r *replicaRanking) listReplicas(committee *protocol.Committee) []protocol.MemberID {
	if r.isExclusive {
		return []protocol.MemberID{r.preferred}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(committee.ListVoters()), func(voter protocol.MemberID) bool { return voter == r.preferred })
	r.rotation = (r.rotation + 1) % max(1, len(others))
	replicas := slices.Concat(others[r.rotation:], others[:r.rotation])
	if committee.IsVoter(r.preferred) {
		replicas = slices.Insert(replicas, 0, r.preferred)
	}
	now := time.Now()
	getDemotion := func(replica protocol.MemberID) time.Duration { return max(0, r.demotedUntil[replica].Sub(now)) }
	slices.SortStableFunc(replicas, func(a, b protocol.MemberID) int { return cmp.Compare(getDemotion(a), getDemotion(b)) })
	return replicas
}

func (r *replicaRanking) demoteReplica(replica protocol.MemberID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.demotedUntil[replica] = time.Now().Add(demotionPeriod)
}

var errDisagreement = errors.New("too few replicas give the same answer")

// candidate is the state of one replica in gatherAnswers.
type candidate struct {
	replica               protocol.MemberID
	isRunning, isAnswered bool
	isSlow                bool
	startTime, retryTime  time.Time
	retryDelay            time.Duration
}

// gatherAnswers runs attempt on as few replicas as it can, concurrently, and passes each replica's
// first successful answer to accept, which returns the number of answers still missing. It retries
// failed attempts until no answer is missing or ctx ends.
func gatherAnswers[T any](
	ctx context.Context, ranking *replicaRanking, committee *protocol.Committee, missingCount int,
	attempt func(context.Context, protocol.MemberID) (T, error), accept func(T) (missingCount int),
) error {
	return gatherRepeatedAnswers(ctx, ranking, committee, missingCount, attempt, func(_ protocol.MemberID, answer T) (int, bool) { return accept(answer), false })
}

// gatherRepeatedAnswers is gatherAnswers that also retries the replicas that have answered, while the latest call of
// accept has returned asksAgain.
func gatherRepeatedAnswers[T any](
	ctx context.Context, ranking *replicaRanking, committee *protocol.Committee, missingCount int,
	attempt func(context.Context, protocol.MemberID) (T, error), accept func(protocol.MemberID, T) (missingCount int, asksAgain bool),
) error {
	type completion struct {
		candidate *candidate
		answer    T
		err       error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var candidates []*candidate
	for _, replica := range ranking.listReplicas(committee) {
		candidates = append(candidates, &candidate{replica: replica})
	}
	completions := make(chan completion, len(candidates))
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	lastFailure, asksAgain := errors.New("no replica answered"), false
	for unansweredCount := len(candidates); missingCount > 0; {
		if missingCount > unansweredCount {
			return errDisagreement
		}
		for _, selected := range selectCandidates(ranking, candidates, missingCount, asksAgain) {
			go func() {
				attemptContext, cancelAttempt := context.WithTimeout(ctx, attemptTimeout)
				defer cancelAttempt()
				answer, err := attempt(attemptContext, selected.replica)
				completions <- completion{selected, answer, err}
			}()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w with %d answers missing; last failure: %w", context.Cause(ctx), missingCount, lastFailure)
		case <-ticker.C:
		case completed := <-completions:
			if errors.Is(completed.err, errNewEpoch) {
				return errNewEpoch
			}
			current := completed.candidate
			current.isRunning = false
			if completed.err == nil {
				if !current.isAnswered {
					current.isAnswered = true
					unansweredCount--
				}
				missingCount, asksAgain = accept(current.replica, completed.answer)
			} else if ctx.Err() == nil {
				lastFailure = fmt.Errorf("replica %d: %w", current.replica, completed.err)
			}
			current.retryDelay = min(max(retryInterval, 2*current.retryDelay), retryInterval*time.Duration(len(candidates)))
			if current.replica == ranking.preferred {
				current.retryDelay = retryInterval
			}
			current.retryTime = time.Now().Add(current.retryDelay)
		}
	}
	return nil
}

// selectCandidates marks as running, and returns, enough candidates for missingCount attempts that
// are not slow. Those that have waited longest go first, so retries cannot starve an untried replica.
func selectCandidates(ranking *replicaRanking, candidates []*candidate, missingCount int, includesAnswered bool) []*candidate {
	now := time.Now()
	var eligible []*candidate
	for _, current := range candidates {
		switch {
		case current.isRunning && now.Sub(current.startTime) < hedgeDelay:
			missingCount--
		case current.isRunning && !current.isSlow:
			current.isSlow = true
			ranking.demoteReplica(current.replica)
		case !current.isRunning && (includesAnswered || !current.isAnswered) && !now.Before(current.retryTime):
			eligible = append(eligible, current)
		}
	}
	slices.SortStableFunc(eligible, func(a, b *candidate) int { return a.retryTime.Compare(b.retryTime) })
	eligible = eligible[:max(0, min(missingCount, len(eligible)))]
	for _, current := range eligible {
		current.isRunning, current.startTime = true, now
	}
	return eligible
}
