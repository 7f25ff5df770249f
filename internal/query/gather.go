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
	"mirova.example/viewsync/internal/support/recovery"
)

const (
	// After hedgeDelay without progress, another replica is asked too, and the slow one is asked
	// last for demotionPeriod.
	hedgeDelay     = 400 * time.Millisecond
	demotionPeriod = 30 * time.Second
	// A replica whose progress has deferred a hedge in vain is asked last for distrustPeriod, and defers none meanwhile.
	// One whose page was too small for its time is only asked last, because the bytes may have answered another query.
	distrustPeriod = 10 * time.Minute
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
	isExclusive     bool
	rotation        int
	demotedUntil    map[protocol.MemberID]time.Time
	distrustedUntil map[protocol.MemberID]time.Time
	// queues is nil unless the member is a participant.
	queues *queueMeter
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
	getDemotion := func(replica protocol.MemberID) time.Duration {
		return max(0, r.demotedUntil[replica].Sub(now), r.distrustedUntil[replica].Sub(now))
	}
	slices.SortStableFunc(replicas, func(a, b protocol.MemberID) int { return cmp.Compare(getDemotion(a), getDemotion(b)) })
	return replicas
}

func (r *replicaRanking) demoteReplica(replica protocol.MemberID, period time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.demotedUntil[replica] = time.Now().Add(max(period, time.Until(r.demotedUntil[replica])))
}

func (r *replicaRanking) distrustReplica(replica protocol.MemberID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.distrustedUntil[replica] = time.Now().Add(distrustPeriod)
}

// mayDeferHedge is false for the member's own replica, whose answers usually cross no thin link.
func (r *replicaRanking) mayDeferHedge(replica protocol.MemberID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return replica != r.preferred && time.Until(r.distrustedUntil[replica]) <= 0
}

var errDisagreement = errors.New("too few replicas give the same answer")

// candidate is the state of one replica in gatherAnswers.
type candidate struct {
	replica               protocol.MemberID
	isRunning, isAnswered bool
	startTime, retryTime  time.Time
	retryDelay            time.Duration

	// The remaining fields describe the latest attempt. From isSlow on, it no longer keeps another replica from being asked.
	progress *attemptProgress
	isSlow   bool
	// hasDeferredHedge means that only progress has kept the attempt from being slow after hedgeDelay.
	hasDeferredHedge bool
}

// updateSlowness sets isSlow of a running attempt. copyCount is the number of slow attempts that may still receive their answers.
func (c *candidate) updateSlowness(ranking *replicaRanking, now time.Time, copyCount int) {
	isStalled, age := c.progress.isStalled(now), now.Sub(c.startTime)
	if c.isSlow || age < ranking.queues.getHedgeDelay() {
		return
	}
	isStalled = isStalled || !c.progress.isPage.Load() || !ranking.mayDeferHedge(c.replica)
	c.isSlow = isStalled || age >= progressHedgeDelay<<copyCount
	// Faulty replicas can delay the verification, so the sender of the answer is not blamed for it.
	if c.progress.hasAnswer.Load() {
		return
	}
	c.hasDeferredHedge = c.hasDeferredHedge || !c.isSlow
	if isStalled {
		ranking.demoteReplica(c.replica, demotionPeriod)
	}
}

// distrustOvertakenReplicas takes the candidate whose answer has completed a query.
func distrustOvertakenReplicas(ranking *replicaRanking, candidates []*candidate, last *candidate) {
	for _, current := range candidates {
		if current.isRunning && current.hasDeferredHedge && current.startTime.Before(last.startTime) {
			ranking.distrustReplica(current.replica)
		}
	}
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
			progressContext := context.WithValue(ctx, progressKey{}, selected.progress)
			go func() {
				attemptContext, cancelAttempt := context.WithTimeout(progressContext, attemptTimeout)
				defer cancelAttempt()
				completed := completion{candidate: selected}
				completed.err = recovery.CallIfEnabled(ctx, func() (err error) {
					completed.answer, err = attempt(attemptContext, selected.replica)
					return err
				})
				completions <- completed
			}()
		}
		if slices.ContainsFunc(candidates, func(current *candidate) bool { return current.isRunning && current.hasDeferredHedge }) {
			reportDownload(ctx)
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
				if current.hasDeferredHedge && current.progress.isAnswerSlow.Load() {
					ranking.demoteReplica(current.replica, distrustPeriod)
				}
				if !current.isAnswered {
					current.isAnswered = true
					unansweredCount--
				}
				missingCount, asksAgain = accept(current.replica, completed.answer)
				if missingCount == 0 {
					distrustOvertakenReplicas(ranking, candidates, current)
				}
			} else if ctx.Err() == nil {
				if current.hasDeferredHedge {
					ranking.distrustReplica(current.replica)
				}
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
	copyCount := 0
	for _, current := range candidates {
		if current.isRunning && current.isSlow && current.hasDeferredHedge && !current.progress.hasAnswer.Load() {
			copyCount++
		}
	}
	var eligible []*candidate
	for _, current := range candidates {
		if current.isRunning {
			current.updateSlowness(ranking, now, min(copyCount, maxDoublingCount))
		}
		switch {
		case current.isRunning && !current.isSlow:
			missingCount--
		case !current.isRunning && (includesAnswered || !current.isAnswered) && !now.Before(current.retryTime):
			eligible = append(eligible, current)
		}
	}
	slices.SortStableFunc(eligible, func(a, b *candidate) int { return a.retryTime.Compare(b.retryTime) })
	eligible = eligible[:max(0, min(missingCount, len(eligible)))]
	for _, current := range eligible {
		current.isRunning, current.startTime = true, now
		current.progress = &attemptProgress{progressTime: now}
		current.isSlow = false
		current.hasDeferredHedge = false
	}
	return eligible
}
