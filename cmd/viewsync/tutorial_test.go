package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

// stepSeparator is printed after each step, to divide the output of the shell that runs them all.
const stepSeparator = "--- end of step ---\n"

// tutorialStepPattern matches a block of commands, and the block with their output if one follows.
var tutorialStepPattern = regexp.MustCompile("```sh\n([^`]*)```\n(?:\n```text\n([^`]*)```)?")

type tutorialStep struct {
	commands string
	// expectedOutput may contain "...", which matches any text within a line.
	expectedOutput string
}

func (step tutorialStep) matchesOutput(output string) bool {
	pattern := strings.ReplaceAll(regexp.QuoteMeta(step.expectedOutput), `\.\.\.`, ".+")
	return regexp.MustCompile("^" + pattern + "$").MatchString(output)
}

func readTutorialSteps(t *testing.T) []tutorialStep {
	page, err := os.ReadFile("../../docs/tutorial.md")
	require.NoError(t, err)
	var steps []tutorialStep
	for _, match := range tutorialStepPattern.FindAllStringSubmatch(string(page), -1) {
		steps = append(steps, tutorialStep{commands: match[1], expectedOutput: match[2]})
	}
	blockCount := strings.Count(string(page), "```") / 2
	stepCount := strings.Count(string(page), "```sh\n")
	outputCount := strings.Count(string(page), "```\n\n```text\n")
	if len(steps) < 2 || len(steps) != stepCount || stepCount+outputCount != blockCount {
		t.Fatalf("parsed %d steps and %d outputs from the tutorial's %d code blocks", len(steps), outputCount, blockCount)
	}
	return steps
}

// startLocalCommand starts local, a "viewsync local" command, and waits until its cluster is ready.
func startLocalCommand(t *testing.T, local *exec.Cmd) (stop func()) {
	output, err := local.StdoutPipe()
	require.NoError(t, err)
	local.Stderr = local.Stdout
	require.NoError(t, local.Start())
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "ready"); {
		if !lines.Scan() {
			t.Fatal("viewsync local ended before the cluster was ready")
		}
	}
	return func() { require.NoError(t, errors.Join(local.Process.Signal(os.Interrupt), local.Wait())) }
}

// moveGatewayPorts replaces the default gateway addresses in commands with those of a cluster at basePort.
func moveGatewayPorts(commands string, basePort int) string {
	var replacements []string
	for _, offset := range []int{3, 7} {
		replacements = append(replacements, fmt.Sprintf(":%d", config.DefaultBasePort+offset), fmt.Sprintf(":%d", basePort+offset))
	}
	return strings.NewReplacer(replacements...).Replace(commands)
}

// The test binary and a temporary directory stand in for the first two commands, which build the program and create its directory.
func TestTutorial(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("the tutorial needs jq:", err)
	}
	steps := readTutorialSteps(t)
	directory := t.TempDir()
	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(executable, filepath.Join(directory, "viewsync")))
	runScript := func(script string) string {
		return runProgram(t, "bash", "-euo", "pipefail", "-c", "cd \"$0\"\n"+script, directory)
	}

	setupCommands := strings.Split(strings.TrimSpace(steps[0].commands), "\n")
	require.Equal(t, len(setupCommands), 4)
	runScript(setupCommands[2])
	basePort := reserveBasePort(t, 4)
	// The statement must cover all steps, so the business day must not close during the test.
	closeTime := time.Now().UTC().Add(12*time.Hour).Format("15") + ":30"
	arguments := strings.Fields(setupCommands[3])[1:]
	arguments = append(arguments, "--base-port", strconv.Itoa(basePort), "--close-time", closeTime)
	local := newViewsyncCommand(t, arguments...)
	local.Dir = directory
	stopCluster := startLocalCommand(t, local)
	defer stopCluster()

	var script strings.Builder
	for _, step := range steps[1:] {
		fmt.Fprintf(&script, "%sprintf %%s '%s'\n", step.commands, stepSeparator)
	}
	outputs := strings.Split(runScript(moveGatewayPorts(script.String(), basePort)), stepSeparator)
	for index, step := range steps[1:] {
		if !step.matchesOutput(outputs[index]) {
			t.Errorf("the commands\n%sprinted\n%sexpected\n%s", step.commands, outputs[index], step.expectedOutput)
		}
	}
}
