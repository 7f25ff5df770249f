package search

import (
	"encoding/json"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/byzantine"
)

func measureSchedule(t *testing.T, schedule Schedule) Measurement {
	t.Helper()
	measurement, err := Run(&schedule, nil)
	if err != nil {
		t.Fatalf("%v\nreplay: %s", err, schedule.FormatReplayCommand())
	}
	return measurement
}

func TestCommitGapCountsOnlyTimeWithAConnectedQuorum(t *testing.T) {
	schedule := Schedule{
		Size: 4, FirstByzantine: 1, ByzantineCount: 1, RejoinerCount: 1, Phases: []Phase{{DurationMs: 1000, RequestCount: 1}},
		Rules: []byzantine.Rule{{LastPhase: 1, Action: "mute-leader"}, {LastPhase: 1, Action: byzantine.ActionWithhold, Kinds: "vote"}},
	}
	if actual := measureSchedule(t, schedule); actual.CommitGap < 100*time.Millisecond || actual.RejoinTime != 0 {
		t.Errorf("a mute leader gives a commit gap of %v and a rejoin time of %v, expected a view change and 0", actual.CommitGap, actual.RejoinTime)
	}
	schedule.insertPhase(0, Phase{DurationMs: 20_000, Outage: OutageStopped, RequestCount: 1})
	if actual := measureSchedule(t, schedule); actual.CommitGap > 10*time.Second || actual.RejoinTime == 0 {
		t.Errorf("20s without a quorum give a commit gap of %v and a rejoin time of %v, expected at most 10s and a positive time", actual.CommitGap, actual.RejoinTime)
	}
}

// Batches that origins send again after the start must not look like a queue that holds the old ones.
func TestOldBlockIsNotAwaitedFromItsOriginOnAnIdleLink(t *testing.T) {
	schedule := Schedule{
		Seed: 559236, Size: 4, FirstByzantine: 2, ByzantineCount: 1, RejoinerOffset: 3, RejoinerCount: 1,
		CheckpointBlocks: 4096, StateChunkCount: 256, HasIncrementalSnapshots: true, LinkDelayMs: 10,
		Phases: []Phase{
			{DurationMs: 6430, Outage: OutagePaused, RequestCount: 5, ByzantineRequestCount: 25},
			{DurationMs: 25075, Outage: OutageStopped, Event: EventRotateKeys, ByzantineRequestCount: 50},
			{DurationMs: 4763, ByzantineRequestCount: 25},
		},
	}
	if actual := measureSchedule(t, schedule); actual.RejoinTime > 700*time.Millisecond {
		t.Errorf("the rejoin time is %v, expected at most 700ms", actual.RejoinTime)
	}
}

// The correct replicas lack a quorum of approvals, and no request waits that would end the view.
func TestEpochChangeCompletesIfTheLeaderWithholdsItsCommit(t *testing.T) {
	schedule := Schedule{
		Seed: 280615, Size: 7, FirstByzantine: 1, ByzantineCount: 2, RejoinerCount: 2,
		CheckpointBlocks: 8, StateChunkCount: 256, HasIncrementalSnapshots: true,
		Phases: []Phase{{DurationMs: 20_000, Outage: OutageStopped, Event: EventRotateKeys}, {DurationMs: 20_000}, {DurationMs: 1500, RequestCount: 10}},
		Rules: []byzantine.Rule{
			{LastPhase: 2, Action: "delay", DelayMs: 955}, {LastPhase: 2, Action: byzantine.ActionWithhold, Kinds: "suspect"},
			{LastPhase: 2, Action: "forge-epochs"}, {LastPhase: 2, Action: "withhold-epochs"},
		},
	}
	if actual := measureSchedule(t, schedule); actual.RejoinTime > 3*time.Second {
		t.Errorf("the rejoin time is %v, expected at most 3s", actual.RejoinTime)
	}
}

func TestUnansweredBackfillDoesNotDelayWithheldBatches(t *testing.T) {
	schedule := Schedule{
		Seed: 342286, Size: 4, FirstByzantine: 1, ByzantineCount: 1, RejoinerCount: 1, CheckpointBlocks: 32, StateChunkCount: 256, LinkDelayMs: 10,
		Phases: []Phase{
			{DurationMs: 15162, Outage: "only-liars", RequestCount: 100},
			{DurationMs: 9433, Outage: OutageIsolated, ByzantineRequestCount: 100},
			{DurationMs: 18590, Event: EventPrune, RequestCount: 200, ByzantineRequestCount: 200},
		},
		Rules: []byzantine.Rule{
			{LastPhase: 2, Action: byzantine.ActionWithhold, Kinds: "batch"},
			{LastPhase: 2, Action: byzantine.ActionWithhold, Kinds: "history_response"},
			{LastPhase: 2, Action: "delay", Kinds: "response", Peers: "followers", DelayMs: 173},
			{LastPhase: 2, Action: "flood-batches"},
			{FirstPhase: 1, LastPhase: 2, Action: "delay", Kinds: "response", DelayMs: 30},
			{LastPhase: 2, Action: byzantine.ActionWithhold, Kinds: "checkpoint_vote", Peers: "others"},
		},
	}
	if actual := measureSchedule(t, schedule); actual.RejoinTime > 2*time.Second {
		t.Errorf("the rejoin time is %v, expected at most 2s", actual.RejoinTime)
	}
}

func TestFetchesOfHalfSentBatchesDoNotRenewTheWaitForOrigins(t *testing.T) {
	var schedule Schedule
	if err := json.Unmarshal([]byte(`{"seed":723311,"size":4,"first_liar":1,"liar_count":1,"rejoiner_offset":1,"rejoiner_count":1,
		"checkpoint_blocks":4096,"state_chunk_count":256,"link_delay_ms":10,"relays":true,"phases":[
		{"duration_ms":34156,"outage":"isolated","request_count":2,"liar_request_count":10},{"duration_ms":2250,"outage":"paused","request_count":100},
		{"duration_ms":837,"request_count":25,"liar_request_count":25},{"duration_ms":25129,"request_count":100,"liar_request_count":400}],"rules":[
		{"last_phase":3,"action":"half-send-batches"},{"last_phase":3,"action":"adapt-delay","delay_ms":261,"percent":3},
		{"action":"delay","delay_ms":103},{"first_phase":3,"last_phase":3,"action":"withhold","kinds":"vote"},
		{"last_phase":3,"action":"replay","kinds":"certificate_request","delay_ms":134,"percent":52}]}`), &schedule); err != nil {
		t.Fatal(err)
	}
	if actual := measureSchedule(t, schedule); actual.RejoinTime > 3*time.Second {
		t.Errorf("the rejoin time is %v, expected at most 3s", actual.RejoinTime)
	}
}

// The heal resets an extended timeout between a voter's decision to prepare and its vote.
func TestTimeCheckUsesTheTimeoutUnderWhichABlockWasPrepared(t *testing.T) {
	measureSchedule(t, Schedule{
		Seed: 176273, Size: 4, FirstByzantine: 2, ByzantineCount: 1, RejoinerOffset: 3, RejoinerCount: 1, CheckpointBlocks: 32, StateChunkCount: 256,
		Phases: []Phase{
			{DurationMs: 335, Outage: OutageOnlyByzantine, Event: EventRotateKeys, RequestCount: 1},
			{DurationMs: 32178, Outage: OutageOnlyByzantine},
			{DurationMs: 492},
		},
		Rules: []byzantine.Rule{
			{LastPhase: 2, Action: byzantine.ActionWithhold, Kinds: "ping"},
			{LastPhase: 2, Action: byzantine.ActionWithhold, Kinds: "certificate", Peers: "rejoiners"},
			{LastPhase: 1, Action: byzantine.ActionWithhold, Kinds: "vote"},
			{LastPhase: 1, Action: byzantine.ActionWithhold, Kinds: "response"},
			{FirstPhase: 2, LastPhase: 2, Action: byzantine.ActionWithhold, Peers: "rejoiners"},
		},
	})
}
