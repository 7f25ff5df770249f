package main

import (
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"
)

func runCommand(t *testing.T, arguments string) (string, error) {
	t.Helper()
	var output strings.Builder
	command := newCommand()
	command.SetOut(&output)
	command.SetArgs(strings.Fields(arguments))
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestDigestDependsOnTheRangeAndNotOnTheWorkers(t *testing.T) {
	summary := regexp.MustCompile(`(?m)^6 seeds from \d+ in \S+, 0 failed, trace digest (\w+)$`)
	var digests []string
	for _, arguments := range []string{"--workers 1", "--workers 3", "--first-seed 2"} {
		output, err := runCommand(t, "--seed-count 6 --size 4 "+arguments)
		match := summary.FindStringSubmatch(output)
		if err != nil || match == nil {
			t.Fatalf("%s: error %v, output:\n%s", arguments, err, output)
		}
		digests = append(digests, match[1])
	}
	if digests[0] != digests[1] || digests[0] == digests[2] {
		t.Errorf("digests are %v, expected only the first two to be equal", digests)
	}
}

func TestTracePrintsMessages(t *testing.T) {
	output, err := runCommand(t, "--seed-count 1 --size 4 --trace")
	if err != nil || !strings.Contains(output, " new_view v") {
		t.Errorf("error %v and %d bytes of output, expected a trace with a NEW-VIEW", err, len(output))
	}
}

func TestInvalidFlagsAreNamed(t *testing.T) {
	for _, arguments := range []string{"--size 3", "--liars some", "--workers 0", "--trace", "--first-seed 18446744073709551615"} {
		flag := strings.Fields(arguments)[0]
		if _, err := runCommand(t, arguments); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("%s: error is %v, expected one that names %s", arguments, err, flag)
		}
	}
}

func TestSearchFailsAboveItsBoundAndPrintsAReplayableSchedule(t *testing.T) {
	output, err := runCommand(t, "search --workers 1 --run-count 8 --faults outages --max-rejoin-time 1ms")
	match := regexp.MustCompile(`rejoin time of (\S+) when.*\n.* replay '(.*)'`).FindStringSubmatch(output)
	if err == nil || !strings.Contains(err.Error(), "expected at most 1ms") || match == nil {
		t.Fatalf("error %v, expected an exceeded bound; output:\n%s", err, output)
	}
	if output, err = runCommand(t, "replay "+match[2]); err != nil || !strings.HasPrefix(output, "rejoin time "+match[1]+",") {
		t.Errorf("the replay has error %v and output %q, expected a rejoin time of %s", err, output, match[1])
	}
}

func TestInvalidScheduleIsRefused(t *testing.T) {
	for schedule, expected := range map[string]string{
		`{"size":3}`: "size is 3",
		`{"size":4,"phases":[{"duration_ms":1}],"links":[{"replicas":"all","loss_percent":100}]}`: "link 0: ",
		`{"size":4,"liar_count":2}`:                                          "liar_count",
		`{"size":4,"phases":[{"duration_ms":1,"outage":"paused"}]}`:          "no outage",
		`{"size":4,"phases":[{"duration_ms":1}],"rules":[{"action":"lie"}]}`: `rule 0: action is "lie"`,
	} {
		if _, err := runCommand(t, "replay "+schedule); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected one with %q", schedule, err, expected)
		}
	}
}

func TestReportCountsSeedsAndFindsTheSlowest(t *testing.T) {
	total := newReport()
	for seed := range uint64(100) {
		finished := outcome{seed: seed}
		finished.result.ConvergenceTime = time.Duration((seed+30)%100+1) * time.Millisecond
		finished.result.TransferCount = int(seed % 4)
		if seed == 7 {
			finished.err = errors.New("violation")
		}
		total.add(finished)
	}
	text := total.format(0, time.Second)
	for _, expected := range []string{"100 seeds from 0 in 1s, 1 failed", "p50 50ms, p99 99ms, maximum 100ms (seed 69)", " 75  a snapshot transfer"} {
		if !strings.Contains(text, expected) {
			t.Errorf("report lacks %q:\n%s", expected, text)
		}
	}
}
