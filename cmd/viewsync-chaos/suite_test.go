package main

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/testing/suite"
)

func TestSuiteWritesItsTableAndPlots(t *testing.T) {
	dataDirectory, outputDirectory := t.TempDir(), t.TempDir()
	output, errorOutput, err := runProgram("suite", "--parts", "standard,single,latency,failover,rejoin", "--network", "proxy",
		"--replicas", "4", "--accounts", "1000", "--rate", "500", "--request-size", "10", "--peak", "2000", "--time-scale", "0.05",
		"--outages", "300ms", "--idle-time", "10ms", "--data-dir", dataDirectory, "--output-dir", outputDirectory)
	if err != nil {
		t.Fatalf("suite failed: %v\n%s%s", err, errorOutput, output)
	}
	readOutput := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(outputDirectory, name))
		if err != nil {
			t.Fatal(err)
		}
		return content
	}
	var result suite.Result
	if err := json.Unmarshal(readOutput("suite.json"), &result); err != nil {
		t.Fatal(err)
	}
	if standard := result.Probes[0]; standard.Offered != 380 || standard.Saved != 380 || standard.PeakMemoryMB == 0 {
		t.Errorf("the standard load offered %d and saved %d instructions in %g MB, expected 38 requests of 10", standard.Offered, standard.Saved, standard.PeakMemoryMB)
	}
	if single := result.Probes[1]; single.RequestSize != 1 || single.Saved != 375 || len(single.SentBytes) != 4 || single.SentBytes[0] == 0 {
		t.Errorf("the load %+v saved %d instructions and sent %v bytes, expected 375 requests and traffic of 4 replicas", single.ProbeLoad, single.Saved, single.SentBytes)
	}
	redrawnDirectory := filepath.Join(t.TempDir(), "plots")
	if _, errorOutput, err := runProgram("plot", filepath.Join(outputDirectory, "suite.json"), "--output-dir", redrawnDirectory); err != nil {
		t.Fatalf("plot failed: %v\n%s", err, errorOutput)
	}
	page := string(readOutput("suite.md"))
	for _, expected := range []string{string(output), "| failover: Commit gap, leader killed |", "| restart-300ms: Rejoin after a restart |"} {
		if !strings.Contains(page, expected) {
			t.Errorf("suite.md lacks %q:\n%s", expected, page)
		}
	}
	for _, name := range []string{"latency-by-load.svg", "latency-through-failover.svg", "rejoin-by-outage.svg"} {
		var image struct {
			Lines []struct {
				Points string `xml:"points,attr"`
			} `xml:"g>polyline"`
		}
		if err := xml.Unmarshal(readOutput(name), &image); err != nil || len(image.Lines) != 2 || image.Lines[0].Points == "" || !strings.Contains(page, name) {
			t.Errorf("%s has lines %v and error %v, expected two lines and a link in suite.md", name, image.Lines, err)
		}
		if redrawn, err := os.ReadFile(filepath.Join(redrawnDirectory, name)); err != nil || !bytes.Equal(redrawn, readOutput(name)) {
			t.Errorf("%s differs when drawn from suite.json, error %v", name, err)
		}
	}
	if entries, err := os.ReadDir(dataDirectory); err != nil || len(entries) > 0 {
		t.Errorf("files %v remain, error %v", entries, err)
	}
}

func TestSuiteComparesGatewaysWithABaseline(t *testing.T) {
	release := os.Getenv("VIEWSYNC_RELEASE_BINARY")
	if release == "" {
		t.Skip("VIEWSYNC_RELEASE_BINARY is not set")
	}
	outputDirectory := t.TempDir()
	output, errorOutput, err := runProgram("suite", "--parts", "gateway-cost", "--network", "proxy", "--binary", release, "--baseline-binary", release,
		"--accounts", "1000", "--rate", "1000", "--request-size", "10", "--time-scale", "0.02", "--held-ids", "100",
		"--idle-time", "10ms", "--data-dir", t.TempDir(), "--output-dir", outputDirectory)
	if err != nil {
		t.Fatalf("suite failed: %v\n%s%s", err, errorOutput, output)
	}
	encoded, err := os.ReadFile(filepath.Join(outputDirectory, "suite.json"))
	require.NoError(t, err)
	var result suite.Result
	require.NoError(t, json.Unmarshal(encoded, &result))
	for _, probes := range [][]*suite.Probe{result.Probes, result.Baseline.Probes} {
		first, repeat := probes[len(probes)-3], probes[len(probes)-2]
		require.Equal(t, [...]int64{first.Saved, first.Repeated, repeat.Saved, repeat.Repeated}, [...]int64{200, 0, 200, 200})
	}
}

func TestSuiteFailsIfReplicasCannotRun(t *testing.T) {
	output, errorOutput, err := runProgram("suite", "--parts", "standard", "--network", "proxy", "--replicas", "4", "--accounts", "1000",
		"--binary", "false", "--data-dir", t.TempDir(), "--output-dir", t.TempDir())
	if err == nil || !strings.Contains(string(output), "FAILED standard, run 1: ") {
		t.Errorf("error = %v, expected a failed part\n%s%s", err, errorOutput, output)
	}
}

func TestSuiteRejectsBadOptions(t *testing.T) {
	for flag, expected := range map[string]string{
		"--parts=speed": `part is "speed"`, "--repeat=0": "repeat count is 0", "--time-scale=NaN": "time scale is NaN",
		"--round-trips=0s": "round trips are [0s]", "--loss-percents=60": "loss_percent is 60", "--held-ids=-1": "held ID count is -1",
		"--outages=5s,1s": "ascending order", "--replicas=3": "replicas is 3", "--scenarios=absent.toml": "absent.toml",
	} {
		if _, errorOutput, err := runProgram("suite", flag); err == nil || !strings.Contains(errorOutput, expected) {
			t.Errorf("%s: error %v and output %q, expected %q", flag, err, errorOutput, expected)
		}
	}
}
