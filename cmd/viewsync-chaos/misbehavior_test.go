package main

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/chaos/report"
)

// The Byzantine replica never leads and serves no snapshot, so mute-leader and the second counter cannot be satisfied.
const misbehaviorScenario = `
replicas = 4
accounts = 1000
steps = [
  { after = "200ms", action = "activate", phase = "storm" },
  { after = "1s", action = "wait" },
]
load = { rate = 200, request_size = 10 }
liars = [{ replicas = "0", behaviors = ["sync-storm", "mute-leader"] }]
clients = [{ members = "0", behaviors = ["unknown-key", "bad-signature", "foreign-key", "oversized-frame", "replay", "foreign-debtor"] }]
counters = [
  { name = "suspects", series = ['viewsync_received_messages_total{kind="suspect"}'], phase = "storm", min_total = 100 },
  { name = "transfers", series = ["viewsync_state_transfers_total"], phase = "storm", min_total = 1 },
]
`

func TestRunFailsForExactlyWhatWasNotExercised(t *testing.T) {
	path := writeFile(t, "misbehavior.toml", []byte(misbehaviorScenario))
	output, errorOutput, runErr := runProgram(getRunArguments(t, path, t.TempDir())...)
	var result report.Result
	if err := json.Unmarshal(output, &result); err != nil || runErr == nil {
		t.Fatalf("run ended with %v, expected a failure and a result: %v\n%s", runErr, err, errorOutput)
	}
	var messages []string
	for _, violation := range result.Violations {
		messages = append(messages, violation.Message)
	}
	if expected := []string{"0 transfers, expected at least 1", "no Byzantine replica exercised the behavior mute-leader"}; !slices.Equal(messages, expected) {
		t.Errorf("violations = %q, expected %q", messages, expected)
	}
}

func TestRunPassesBesideNoOpsAndAnnouncements(t *testing.T) {
	path := writeFile(t, "announcements.toml", []byte(smallCluster+`
		steps = [{ after = "1s", action = "wait" }]
		clients = [{ members = "3", behaviors = ["flood-no-ops", "announce-addresses"] }]`))
	if output, errorOutput, err := runProgram(getRunArguments(t, path, t.TempDir())...); err != nil {
		t.Errorf("run failed: %v\n%s%s", err, errorOutput, output)
	}
}

func TestClientProcessReportsEachFailedBehavior(t *testing.T) {
	t.Setenv(mainVariable, "1")
	flags := machineFlags{executable: os.Args[0]}
	err := flags.runClientProcess(t.Context(), t.TempDir(), []string{"replay", "flood"})
	if err == nil || !strings.Contains(err.Error(), "replay: ") || !strings.Contains(err.Error(), "flood: ") {
		t.Errorf("error = %v, expected both behaviors to fail in a directory without a cluster file", err)
	}
}
