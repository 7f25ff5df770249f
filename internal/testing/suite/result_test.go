package suite

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTableEvaluatesTheWorstRun(t *testing.T) {
	var result Result
	for _, value := range []float64{90, 110} {
		result.addValue("upper", value, "ms", requireAtMost(100))
		result.addValue("lower", value, "", requireAtLeast(100))
		result.addValue("a|<b>", value, "", requireAtLeast(90))
	}
	for _, expected := range []string{
		"| upper | 90; 110 | ms | at most 100 | MISSED |",
		"| lower | 90; 110 |  | at least 100 | MISSED |",
		`| a\|\<b> | 90; 110 |  | at least 90 | met |`,
	} {
		if table := result.FormatTable(); !strings.Contains(table, expected) {
			t.Errorf("the table lacks %q:\n%s", expected, table)
		}
	}
}

func TestBadSavedResultsAreRejected(t *testing.T) {
	for content, expected := range map[string]string{
		`{"plots": [`: "not a suite result", `{"rows": []}`: "has no plot", `{"plots": {"../outside": {}}}`: "escapes",
	} {
		directory := t.TempDir()
		path := filepath.Join(directory, "suite.json")
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
		result, err := ReadResult(path)
		if err == nil {
			err = result.WritePlots(directory)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", content, err, expected)
		}
	}
}

func TestMemoryGrowthIgnoresTheInitialRise(t *testing.T) {
	for _, test := range []struct {
		samples  []float64
		expected float64
		ok       bool
	}{
		{[]float64{100, 200}, 0, false},
		{[]float64{100, 300, 400, 380, 400, 390}, 0, true},
		{[]float64{100, 200, 300, 400, 500, 600}, 50, true},
	} {
		if actual, ok := computeMemoryGrowth(test.samples); actual != test.expected || ok != test.ok {
			t.Errorf("growth of %v = %g, %t, expected %g, %t", test.samples, actual, ok, test.expected, test.ok)
		}
	}
}

func TestTableComparesMediansWithTheBaseline(t *testing.T) {
	result := Result{Baseline: &Result{Failures: []string{"peak"}}}
	for _, values := range [][2]float64{{10, 50}, {90, 40}, {20, 30}} {
		result.addValue("p99", values[0], "ms", nil)
		result.Baseline.addValue("p99", values[1], "ms", nil)
	}
	result.addValue("peak", 7, "/s", nil)
	for _, expected := range []string{"| p99 | 10; 90; 20 | ms |  |  | 50; 40; 30 | 0.50 |", "| peak | 7 | /s |  |  |  |  |", "The baseline failed peak"} {
		if actual := result.FormatTable(); !strings.Contains(actual, expected) {
			t.Errorf("the table lacks %q:\n%s", expected, actual)
		}
	}
}
