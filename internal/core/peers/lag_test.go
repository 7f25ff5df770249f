package peers

import (
	"math"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/knownbug"
)

// lagModel is a cluster that certifies share blocks in each millisecond, seen by replica 0.
type lagModel struct {
	clock     *manualClock
	table     *Table
	certified float64
	// shares delays the effect of a share by the time that admitted requests spend in queues.
	shares         []float64
	protectedShare float64
}

func newLagModel(voterCount int) *lagModel {
	const queuedTickCount = 10
	clock := &manualClock{now: time.Second}
	table := NewTable(environment.Runtime{Environment: clock}, 0, fixture.NewCommittee(voterCount))
	return &lagModel{clock: clock, table: table, shares: make([]float64, queuedTickCount)}
}

func (m *lagModel) getTickMs() float64 { return float64(m.table.timing.TickInterval().Milliseconds()) }

// runTick returns the load share.
func (m *lagModel) runTick(isLoadHeavy bool) float64 {
	m.clock.now += m.table.timing.TickInterval()
	m.certified += m.shares[0] * m.getTickMs()
	m.table.Tick(0, protocol.Sequence(m.certified))
	share := m.table.UpdateLoadShare(isLoadHeavy, m.protectedShare)
	m.shares = append(m.shares[1:], share)
	return share
}

// reportProgress delivers a status of voter, if one is due.
func (m *lagModel) reportProgress(voter protocol.MemberID, executed float64) {
	if m.clock.now%m.table.timing.StatusInterval() != 0 {
		return
	}
	status := &protocol.Status{Voting: true, LastExecuted: protocol.Sequence(executed)}
	status.Certified = protocol.Sequence(m.certified)
	m.table.RecordMessage(voter)
	m.table.RecordStatus(voter, status, 0)
}

// checkSlowVoter requires that a voter at speed, as a part of the unlimited rate, stays busy until duration, and lags by at
// most one second from settlingTime on.
func checkSlowVoter(t testing.TB, speed, protectedShare float64, settlingTime, duration time.Duration) {
	for _, slowVoter := range []protocol.MemberID{0, 1} {
		model := newLagModel(4)
		model.protectedShare = protectedShare
		var executed, longestLagMs float64
		for startedAt := model.clock.now; model.clock.now-startedAt < duration; {
			model.runTick(true)
			executed = min(executed+speed*model.getTickMs(), model.certified)
			if model.clock.now-startedAt > settlingTime {
				longestLagMs = max(longestLagMs, (model.certified-executed)/speed)
			}
			if slowVoter == 0 {
				model.table.RecordOwnProgress(protocol.Sequence(executed), true)
			} else {
				model.reportProgress(slowVoter, executed)
			}
		}
		if rate := executed / float64(duration.Milliseconds()); rate < 0.98*speed || longestLagMs > 1000 {
			t.Errorf("voter %d at speed %.2f executed at %.2f with a lag of %.0f ms, expected its speed and at most 1000 ms",
				slowVoter, speed, rate, longestLagMs)
		}
	}
}

// reserveOutlastingTime exceeds the time for which the reserves pay for any of the tested speeds.
const reserveOutlastingTime = 10 * time.Minute

func TestClusterSettlesAtTheRateOfItsSlowestVoter(t *testing.T) {
	for _, speed := range []float64{0.66, 0.7, 0.85, 0.95, 1} {
		checkSlowVoter(t, speed, 0, 0, reserveOutlastingTime)
	}
}

// The load starts at once, so the lag overshoots in the first seconds.
func TestVoterAtHalfSpeedFollowsABurst(t *testing.T) {
	checkSlowVoter(t, 0.5, 0, 3*time.Second, 30*time.Second)
}

func TestVoterAtHalfSpeedFollowsASustainedPeak(t *testing.T) {
	knownbug.ExpectFailure(t, "R2049", func(t testing.TB) { checkSlowVoter(t, 0.5, 0, 3*time.Second, reserveOutlastingTime) })
}

func TestSlowVoterFollowsTheInstantLoad(t *testing.T) {
	knownbug.ExpectFailure(t, "R2049", func(t testing.TB) { checkSlowVoter(t, 0.85, 1.6, 0, time.Minute) })
}

func TestFalseLagsOfTenVotersLeaveSixtyPercent(t *testing.T) {
	const byzantineCount, turnTime, duration = 10, 5 * time.Second, 20 * time.Minute
	// The initial reserves are used up by then.
	const measuredFrom = 10 * time.Minute
	for name, test := range map[string]struct {
		isLoadHeavy, takesTurns bool
		expectedShare           float64
	}{
		"light load":            {expectedShare: 1},
		"always behind":         {isLoadHeavy: true, expectedShare: MinSustainedShare},
		"returning in rotation": {isLoadHeavy: true, takesTurns: true, expectedShare: 0.62},
	} {
		model := newLagModel(31)
		for byzantineID := range protocol.MemberID(byzantineCount) {
			model.reportProgress(byzantineID+1, 0)
		}
		var shareSum, tickCount float64
		for model.clock.now < duration {
			if share := model.runTick(test.isLoadHeavy); model.clock.now > measuredFrom {
				shareSum += share
				tickCount++
			}
			for byzantineID := range protocol.MemberID(byzantineCount) {
				// A turn overlaps the next one by the time in which a lag becomes long.
				isTurn := (model.clock.now+time.Duration(byzantineID)*turnTime)%(byzantineCount*turnTime) < turnTime+1500*time.Millisecond
				if isTurn || !test.takesTurns {
					model.reportProgress(byzantineID+1, 0)
				}
			}
		}
		if actual := shareSum / tickCount; math.Abs(actual-test.expectedShare) > 0.01 {
			t.Errorf("%s: the mean share is %.3f, expected %.2f", name, actual, test.expectedShare)
		}
	}
}

func TestOnlyAReturningVoterKeepsTheShareAtZero(t *testing.T) {
	for absence, expectedZeroTime := range map[time.Duration]time.Duration{0: 0, 3 * time.Second: maxRejoinTime - 1500*time.Millisecond} {
		model := newLagModel(4)
		model.table.UpdateLoadShare(false, 0)
		model.reportProgress(1, 0)
		var zeroTime time.Duration
		for returnAt := model.clock.now + absence; model.clock.now < time.Minute; {
			if model.runTick(true) == 0 {
				zeroTime += model.table.timing.TickInterval()
			}
			if model.clock.now >= returnAt {
				model.reportProgress(1, 0)
			}
		}
		if (zeroTime - expectedZeroTime).Abs() > 200*time.Millisecond {
			t.Errorf("after an absence of %s the share was 0 for %s, expected %s", absence, zeroTime, expectedZeroTime)
		}
	}
}

func TestTenVotersThatWereNotAbsentShareOneReserve(t *testing.T) {
	const byzantineCount, turnTime, claimedLag = 10, 20 * time.Second, 1400 * time.Millisecond
	model := newLagModel(31)
	model.table.UpdateLoadShare(false, 0)
	var spentSeconds float64
	for byzantineID := range protocol.MemberID(byzantineCount) {
		model.reportProgress(byzantineID+1, 0)
	}
	// certifiedHistory has one value for each tick.
	certifiedHistory := make([]float64, claimedLag/model.table.timing.TickInterval())
	for model.clock.now < byzantineCount*turnTime {
		share := model.runTick(true)
		spentSeconds += max(1-share/MinSustainedShare, 0) * model.table.timing.TickInterval().Seconds()
		certifiedHistory = append(certifiedHistory[1:], model.certified)
		for byzantineID := range protocol.MemberID(byzantineCount) {
			executed := model.certified
			if model.clock.now/turnTime == time.Duration(byzantineID) {
				executed = certifiedHistory[0]
			}
			model.reportProgress(byzantineID+1, executed)
		}
	}
	if spentSeconds < 8 || spentSeconds > 9 {
		t.Errorf("the lags cost %.1f s below the sustained share, expected 8 to 9 s", spentSeconds)
	}
}

func TestOnlyAReturningVoterLowersTheShareBelowTheProtectedOne(t *testing.T) {
	for _, test := range []struct {
		absence, expectedLimitedTime time.Duration
		protectedShare, lowestShare  float64
	}{
		{protectedShare: 1.6, lowestShare: 1},
		{protectedShare: 0.5, lowestShare: 0.5, expectedLimitedTime: 59 * time.Second},
		{absence: 3 * time.Second, protectedShare: 1.6, lowestShare: 0, expectedLimitedTime: maxRejoinTime},
	} {
		model := newLagModel(4)
		model.protectedShare = test.protectedShare
		model.table.UpdateLoadShare(false, 0)
		model.reportProgress(1, 0)
		lowestShare, limitedTime := 1.0, time.Duration(0)
		for returnAt := model.clock.now + test.absence; model.clock.now < time.Minute; {
			if share := model.runTick(true); share < 1 {
				lowestShare = min(lowestShare, share)
				limitedTime += model.table.timing.TickInterval()
			}
			if model.clock.now >= returnAt {
				model.reportProgress(1, 0)
			}
		}
		if lowestShare != test.lowestShare || (limitedTime-test.expectedLimitedTime).Abs() > time.Second {
			t.Errorf("%+v: the share was below 1 for %s, and fell to %.2f", test, limitedTime, lowestShare)
		}
	}
}
