package search

import (
	"math/rand/v2"
	"testing"

	"mirova.example/viewsync/internal/testing/byzantine"
)

func TestEachBoundAppliesOnlyUnderItsPremise(t *testing.T) {
	slowLink := func(count int) []Link {
		return []Link{{LastPhase: 1, Replicas: LinksOfOthers, Count: count, LinkConditions: LinkConditions{UplinkMegabits: 20}}}
	}
	withheldVotes := []byzantine.Rule{{LastPhase: 1, Action: byzantine.ActionWithhold, Kinds: "vote"}}
	for name, test := range map[string]struct {
		outage   Outage
		links    []Link
		rules    []byzantine.Rule
		measured []Objective
	}{
		"no fault":                      {measured: []Objective{ObjectivePaymentWait, ObjectiveSingleFaultWait}},
		"Byzantine":                     {rules: withheldVotes, measured: []Objective{ObjectivePaymentWait}},
		"one slow voter":                {links: slowLink(1), measured: []Objective{ObjectivePaymentWait, ObjectiveSingleFaultWait, ObjectiveDegradedWait}},
		"needed slow voter":             {links: slowLink(2), measured: []Objective{ObjectiveDegradedWait}},
		"Byzantine beside a slow voter": {links: slowLink(1), rules: withheldVotes, measured: []Objective{ObjectiveDegradedWait}},
		"rejoin":                        {outage: OutageIsolated, measured: []Objective{ObjectivePaymentWait, ObjectiveSingleFaultWait, ObjectiveRejoinTime, ObjectiveLatencyRatio}},
		"rejoin beside both":            {outage: OutageIsolated, links: slowLink(1), rules: withheldVotes, measured: []Objective{ObjectiveDegradedWait, ObjectiveDegradedRejoinTime}},
	} {
		actual := measureSchedule(t, Schedule{
			Size: 4, FirstByzantine: 2, ByzantineCount: len(test.rules), RejoinerCount: 1, LinkDelayMs: 10, Links: test.links, Rules: test.rules,
			Phases: []Phase{{DurationMs: 1000, Outage: test.outage, PaymentCount: 10}, {DurationMs: 1000, PaymentCount: 50}},
		}).Values
		var isExpected [ObjectiveCount]bool
		for _, objective := range test.measured {
			isExpected[objective] = true
		}
		for _, objective := range []Objective{
			ObjectiveRejoinTime, ObjectiveDegradedRejoinTime, ObjectivePaymentWait, ObjectiveSingleFaultWait, ObjectiveDegradedWait, ObjectiveLatencyRatio,
		} {
			if (actual[objective] > 0) != isExpected[objective] {
				t.Errorf("%s: %s is %g, expected a measurement: %t", name, objective, actual[objective], isExpected[objective])
			}
		}
	}
}

func TestPaymentWaitSeesACensoredMemberWhileOthersAreSaved(t *testing.T) {
	actual := measureSchedule(t, Schedule{
		Size: 7, FirstByzantine: 1, ByzantineCount: 2, Phases: []Phase{{DurationMs: 3000, PaymentCount: 300}}, Rules: []byzantine.Rule{{Action: "censor"}},
	}).Values
	if actual[ObjectivePaymentWait] <= actual[ObjectiveCommitGap] {
		t.Errorf("the payment wait is %g s, expected more than the commit gap of %g s", actual[ObjectivePaymentWait], actual[ObjectiveCommitGap])
	}
}

func TestCommitGapOfACensoringLeaderIsNearItsBound(t *testing.T) {
	actual := measureSchedule(t, Schedule{
		Size: 4, FirstByzantine: 1, ByzantineCount: 1, Phases: []Phase{{DurationMs: 500, RequestCount: 1}}, Rules: []byzantine.Rule{{Action: "censor"}},
	}).Values[ObjectiveCommitGapRatio]
	if actual < 0.5 || actual > 1 {
		t.Errorf("the commit gap ratio is %g, expected 0.5 to 1", actual)
	}
}

// Invalid votes lead to a quarantine, and repeated statuses do not.
func TestLatencyIsComparedBesideFloodsThatAreNoDownloads(t *testing.T) {
	for kinds, hasQuarantine := range map[string]bool{"vote": true, "status": false} {
		actual := measureSchedule(t, Schedule{
			Size: 4, FirstByzantine: 3, ByzantineCount: 1, LinkDelayMs: 10, Phases: []Phase{{DurationMs: 1000, PaymentCount: 50}},
			Rules: []byzantine.Rule{{Action: byzantine.ActionFlood, Kinds: kinds, DelayMs: 1}},
		})
		if ratio, count := actual.Values[ObjectiveLatencyRatio], actual.Marks["peer_quarantined"]; ratio == 0 || ratio > 1.5 || count > 0 != hasQuarantine {
			t.Errorf("a %s flood gives a p99 ratio of %g and %d quarantines, expected above 0 up to 1.5, and any: %t", kinds, ratio, count, hasQuarantine)
		}
	}
}

func TestRejoinTimeExcludesTheTransferOfTheMissingBytes(t *testing.T) {
	const stateSeconds = 256 * 1024 * 8 / 1e6
	actual := measureSchedule(t, Schedule{
		Size: 4, RejoinerCount: 1, CheckpointBlocks: 8, StateChunkCount: 256, StateChunkSize: 1024,
		Phases: []Phase{{DurationMs: 2000, Outage: OutageIsolated, RequestCount: 100}, {DurationMs: 10, Event: EventPrune}},
		Links:  []Link{{LastPhase: 1, Replicas: LinksOfRejoiners, LinkConditions: LinkConditions{DownlinkMegabits: 1}}},
	})
	if total, counted := actual.RejoinTime.Seconds(), actual.Values[ObjectiveRejoinTime]; total < stateSeconds/2 || counted > max(total-stateSeconds, 0) {
		t.Errorf("%g s of a rejoin of %g s count, expected a transfer of up to %g s that does not", counted, total, stateSeconds)
	}
}

// measureScript runs a cluster of four with links, and calls injectFault, of which the monitor knows nothing, once a second.
func measureScript(t *testing.T, links []Link, secondCount int, injectFault func(*runner)) Values {
	t.Helper()
	r := newRunner(&Schedule{Size: 4, Phases: []Phase{{DurationMs: 1000, PaymentCount: 1}}, Links: links})
	if err := r.runSimulation(nil, func() {
		phase := &r.schedule.Phases[0]
		for range secondCount {
			injectFault(r)
			for step := range phase.countSteps() {
				r.runStep(phase, step)
			}
		}
	}); err != nil {
		t.Fatal(err)
	}
	return r.monitor.Values
}

func TestViewChangesCountOnlyBesideANeededSlowVoter(t *testing.T) {
	for slowCount, expected := range map[int]float64{1: 0, 2: 3} {
		links := []Link{{Replicas: LinksOfOthers, Count: slowCount, LinkConditions: LinkConditions{UplinkMegabits: 50}}}
		actual := measureScript(t, links, 3, func(r *runner) {
			leader := r.GetLeader()
			r.Kill(leader)
			r.Start(leader)
		})[ObjectiveViewChanges]
		if actual != expected {
			t.Errorf("%g view changes count beside %d slow voters, expected %g", actual, slowCount, expected)
		}
	}
}

func TestRefusalsOfAHealthyReplicaExceedTheBound(t *testing.T) {
	actual := measureScript(t, nil, 11, func(r *runner) { r.GetNode(3).BeginShutdown() })[ObjectiveRefusalTime]
	if new(Bounds).CheckValue(ObjectiveRefusalTime, actual) == nil {
		t.Errorf("a refusal time of %g s is within the bound, expected about 11 s and an error", actual)
	}
}

func TestGeneratedSchedulesAreValidAndUseEachPermittedFamily(t *testing.T) {
	for _, expected := range append(AllFaults.listFamilies(), AllFaults) {
		g := &generator{Space{Size: 7, MaxByzantineCount: 2, Faults: expected}, rand.New(rand.NewPCG(1, 1))}
		var actual Faults
		for range 100 {
			schedule, secondParent := g.drawSchedule(), g.drawSchedule()
			for range 20 {
				if err := schedule.validate(); err != nil {
					t.Fatalf("%v\nreplay: %s", err, schedule.FormatReplayCommand())
				}
				actual |= schedule.GetFaults()
				schedule = g.mutateSchedule(&schedule, &secondParent)
			}
		}
		if actual != expected {
			t.Errorf("the schedules have %s, expected %s", actual, expected)
		}
	}
}
