package main

import (
	"encoding/json"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/chaos/report"
)

func TestDiskFaultsReachTheReplicasAndTheReport(t *testing.T) {
	path := writeFile(t, "disks.toml", []byte(smallCluster+`steps = [
		{ action = "hang_disk", replicas = "followers:2", name = "hung" },
		{ after = "1s", action = "resume_disk", replicas = "hung", until = "rejoined" },
		{ action = "slow_disk", replicas = "all", delay = "40ms", phase = "slow" },
		{ after = "1s", action = "resume_disk", replicas = "all", phase = "resumed" },
	]`))
	output, errorOutput, err := runProgram(getRunArguments(t, path, t.TempDir())...)
	var result report.Result
	if err != nil || json.Unmarshal(output, &result) != nil {
		t.Fatalf("run failed: %v\n%s%s", err, errorOutput, output)
	}
	if actual := result.Phases[1].P50; actual < 40 {
		t.Errorf("p50 is %.1f ms, expected at least the delay of 40 ms", actual)
	}
	if actual := result.Phases[0].Max; actual < 500 {
		t.Errorf("the slowest request took %.1f ms, expected most of the second for which two of four disks hung", actual)
	}
	if result.Phases[0].Name == "no fault" {
		t.Error(`the phase with a hung disk is named "no fault"`)
	}
	if !slices.ContainsFunc(result.Rejoins, func(rejoin report.Rejoin) bool { return rejoin.IsComplete && rejoin.Name == "Rejoin after a hung disk" }) {
		t.Errorf("rejoins = %+v, expected one after the hung disk", result.Rejoins)
	}
	if result.StartTime.IsZero() || result.Build == "" {
		t.Errorf("start time is %v and build is %q, expected both", result.StartTime, result.Build)
	}
}
