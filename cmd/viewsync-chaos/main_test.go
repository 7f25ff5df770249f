package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/report"
)

// mainVariable makes the test binary act as viewsync-chaos, and so also as the replicas that it starts.
const mainVariable = "VIEWSYNC_CHAOS_TEST_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(os.Args[0], arguments...)
	command.Env = append(os.Environ(), mainVariable+"=1")
	return command
}

func runProgram(arguments ...string) (output []byte, errorOutput string, err error) {
	var buffer bytes.Buffer
	command := newCommand(arguments...)
	command.Stderr = &buffer
	output, err = command.Output()
	return output, buffer.String(), err
}

func writeFile(t *testing.T, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func getRunArguments(t *testing.T, scenarioPath, dataDirectory string) []string {
	return []string{"run", scenarioPath, "--network", "proxy", "--json", "--data-dir", dataDirectory, "--output-dir", t.TempDir()}
}

func TestProxyScenarioPassesAndItsDigestsCheck(t *testing.T) {
	dataDirectory := t.TempDir()
	output, errorOutput, err := runProgram(append(getRunArguments(t, "../../scenarios/ci-proxy.toml", dataDirectory), "--keep-data")...)
	var result report.Result
	if err != nil || json.Unmarshal(output, &result) != nil || !result.Passed || result.Check.Logs != 4 || result.Check.SavedRequests == 0 {
		t.Fatalf("run failed: %v\n%s%s", err, errorOutput, output)
	}

	runDirectories, _ := filepath.Glob(filepath.Join(dataDirectory, "*"))
	digestFile := func(arguments ...string) (path, summary string) {
		output, errorOutput, err := runProgram(append([]string{"digest"}, arguments...)...)
		if err != nil {
			t.Fatalf("digest %v: %v: %s", arguments, err, errorOutput)
		}
		return writeFile(t, "digest.json", output), errorOutput
	}
	arguments := []string{"check"}
	for id := range 4 {
		replicaPath := filepath.Join(runDirectories[0], "cluster", fmt.Sprint("replica-", id))
		path, summary := digestFile("--dir", replicaPath)
		arguments = append(arguments, path)
		if strings.Contains(summary, fmt.Sprintf("last block %d, 0 blocks missing", result.Check.Blocks)) {
			arguments = append(arguments, "--dir", replicaPath)
		}
	}
	if _, errorOutput, err := runProgram(arguments...); err == nil || !strings.Contains(errorOutput, "in no client history") {
		t.Errorf("check without the history: %v: %s, expected unrequested requests", err, errorOutput)
	}
	historyDigest, _ := digestFile(filepath.Join(runDirectories[0], "history"))
	if output, errorOutput, err := runProgram(append(arguments, historyDigest)...); err != nil || strings.TrimSpace(string(output)) != result.Check.String() {
		t.Errorf("check: %v: %s%s, expected %s", err, errorOutput, output, result.Check)
	}
}

const smallCluster = "replicas = 4\naccounts = 100\nload = { rate = 100, request_size = 1 }\n"

func TestPhaseWithoutAQuorumHasNoSavedRate(t *testing.T) {
	path := writeFile(t, "halting.toml", []byte(smallCluster+`steps = [
		{ after = "300ms", action = "partition", groups = ["0-1", "2-3"], phase = "split" },
		{ after = "300ms", action = "heal", until = "rejoined", phase = "healed" },
		{ after = "300ms", action = "pause", replicas = "0-1", phase = "paused" },
		{ after = "300ms", action = "resume", replicas = "0-1", until = "rejoined", phase = "resumed" }]`))
	output, errorOutput, err := runProgram(getRunArguments(t, path, t.TempDir())...)
	var result report.Result
	if err != nil || json.Unmarshal(output, &result) != nil || len(result.Phases) != 5 {
		t.Fatalf("run failed: %v\n%s%s", err, errorOutput, output)
	}
	for _, phase := range result.Phases {
		if actual := phase.FormatSavedRate(); (actual == "no quorum") != (phase.Name == "split" || phase.Name == "paused") {
			t.Errorf("phase %s has the saved rate %q", phase.Name, actual)
		}
	}
}

func TestViolatedExpectationFailsTheRun(t *testing.T) {
	path := writeFile(t, "failing.toml", []byte(smallCluster+`expect = { max_view_changes = 0 }
		steps = [{ action = "restart", replicas = "leader" }]`))
	output, errorOutput, err := runProgram(getRunArguments(t, path, t.TempDir())...)
	if err == nil || !strings.Contains(string(output), `"passed":false`) || !strings.Contains(errorOutput, "view changes, expected at most 0") {
		t.Fatalf("error = %v, expected a failed expectation\n%s%s", err, errorOutput, output)
	}
}

func TestInterruptLeavesNoFileOrProcess(t *testing.T) {
	dataDirectory := t.TempDir()
	path := writeFile(t, "long.toml", []byte(smallCluster+`steps = [{ after = "1h", action = "wait" }]`))
	earlierReport := writeFile(t, "long.html", []byte("PASS"))
	command := newCommand(append(getRunArguments(t, path, dataDirectory), "--output-dir", filepath.Dir(earlierReport))...)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if histories, _ := filepath.Glob(filepath.Join(dataDirectory, "*", "history")); len(histories) > 0 {
			break
		}
	}
	if count := countProcesses(dataDirectory); count != 5 {
		t.Errorf("%d processes use the data directory, expected the runner and 4 replicas", count)
	}
	if err := command.Process.Signal(syscall.SIGINT); err != nil {
		t.Fatal(err)
	}
	if err := command.Wait(); err == nil {
		t.Error("an interrupted run exited with code 0")
	}
	if _, err := os.Stat(earlierReport); err == nil {
		t.Error("the report of an earlier run remains after an interrupted run")
	}
	if entries, err := os.ReadDir(dataDirectory); err != nil || len(entries) > 0 || countProcesses(dataDirectory) > 0 {
		t.Errorf("files %v and %d processes remain, error %v", entries, countProcesses(dataDirectory), err)
	}
}

// countProcesses returns the number of processes with text in their command line.
func countProcesses(text string) (count int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if commandLine, err := os.ReadFile(path); err == nil && bytes.Contains(commandLine, []byte(text)) {
			count++
		}
	}
	return count
}
