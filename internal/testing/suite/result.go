package suite

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/testing/chaos/report"
)

// Result is what the suite measured.
type Result struct {
	Setup string `json:"setup"`
	Rows  []*Row `json:"rows"`
	// Plots are keyed by the base name of their file.
	Plots map[string]report.Plot `json:"plots"`
	// Probes holds the details of every measurement without faults.
	Probes []*Probe `json:"probes"`
	// Failures are wrong answers, violated promises and measurements that could not be made.
	Failures []string `json:"failures"`
	// Baseline holds the same measurements of Options.Baseline.
	Baseline *Result `json:"baseline,omitempty"`
}

// Row is one measure, with one value per run.
type Row struct {
	Name string `json:"name"`
	Unit string `json:"unit"`
	// Target is nil for a row that is only informative.
	Target *Target   `json:"target"`
	Values []float64 `json:"values"`
}

// Target is a bound that every value of a row should meet.
type Target struct {
	Bound     float64 `json:"bound"`
	IsMinimum bool    `json:"is_minimum"`
}

func requireAtMost(bound float64) *Target  { return &Target{Bound: bound} }
func requireAtLeast(bound float64) *Target { return &Target{Bound: bound, IsMinimum: true} }

func (r *Result) addValue(name string, value float64, unit string, target *Target) {
	row := r.findRow(name)
	if row == nil {
		row = &Row{Name: name, Unit: unit, Target: target}
		r.Rows = append(r.Rows, row)
	}
	row.Values = append(row.Values, value)
}

func (r *Result) findRow(name string) *Row {
	index := slices.IndexFunc(r.Rows, func(row *Row) bool { return row.Name == name })
	if index < 0 {
		return nil
	}
	return r.Rows[index]
}

// addPlot adds the lines of plot to those of earlier runs.
func (r *Result) addPlot(name string, plot report.Plot) {
	if r.Plots == nil {
		r.Plots = map[string]report.Plot{}
	}
	plot.Lines = append(r.Plots[name].Lines, plot.Lines...)
	r.Plots[name] = plot
}

// describeTarget returns the target, and whether the worst run meets it.
func (r *Row) describeTarget() (target, outcome string) {
	if r.Target == nil {
		return "", ""
	}
	relation, isMet := "at most ", slices.Max(r.Values) <= r.Target.Bound
	if r.Target.IsMinimum {
		relation, isMet = "at least ", slices.Min(r.Values) >= r.Target.Bound
	}
	if outcome = "MISSED"; isMet {
		outcome = "met"
	}
	return relation + report.FormatNumber(r.Target.Bound), outcome
}

func (r *Row) formatValues() string {
	values := make([]string, len(r.Values))
	for index, value := range r.Values {
		values[index] = report.FormatNumber(value)
	}
	return strings.Join(values, "; ")
}

func (r *Row) getMedian() float64 {
	sorted := slices.Sorted(slices.Values(r.Values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// compareRow returns the baseline's values of row, and the ratio of the median of row to theirs.
func (r *Result) compareRow(row *Row) (values, ratio string) {
	baseline := r.Baseline.findRow(row.Name)
	if baseline == nil {
		return "", ""
	}
	if baseline.getMedian() == 0 {
		return baseline.formatValues(), ""
	}
	return baseline.formatValues(), fmt.Sprintf("%.2f", row.getMedian()/baseline.getMedian())
}

// FormatTable returns the rows and the failures as Markdown.
func (r *Result) FormatTable() string {
	columns := []string{"Measure", "Runs", "Unit", "Target", "Worst run"}
	if r.Baseline != nil {
		columns = append(columns, "Baseline runs", "Ratio of medians")
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s.\n\n| %s |\n%s|\n", r.Setup, strings.Join(columns, " | "), strings.Repeat("|---", len(columns)))
	for _, row := range r.Rows {
		target, outcome := row.describeTarget()
		cells := []string{escapeMarkdown(row.Name), row.formatValues(), row.Unit, target, outcome}
		if r.Baseline != nil {
			values, ratio := r.compareRow(row)
			cells = append(cells, values, ratio)
		}
		fmt.Fprintf(&text, "| %s |\n", strings.Join(cells, " | "))
	}
	for _, failure := range r.Failures {
		fmt.Fprintf(&text, "\nFAILED %s\n", escapeMarkdown(failure))
	}
	if r.Baseline != nil {
		for _, failure := range r.Baseline.Failures {
			fmt.Fprintf(&text, "\nThe baseline failed %s\n", escapeMarkdown(failure))
		}
	}
	return text.String()
}

// escapeMarkdown keeps the names in scenario files from ending a cell or starting markup.
var escapeMarkdown = strings.NewReplacer(`\`, `\\`, "|", `\|`, "<", `\<`, "[", `\[`, "\n", " ").Replace

// WriteFiles writes suite.md, suite.json and the plots into an existing directory.
func (r *Result) WriteFiles(directory string) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	page := r.FormatTable()
	for _, name := range slices.Sorted(maps.Keys(r.Plots)) {
		page += fmt.Sprintf("\n![%s](%s.svg)\n", r.Plots[name].Title, name)
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "suite.json"), append(encoded, '\n'), 0o644),
		os.WriteFile(filepath.Join(directory, "suite.md"), []byte(page), 0o644),
		r.WritePlots(directory))
}

// WritePlots writes one SVG file per plot into an existing directory. No plot name can lead outside it.
func (r *Result) WritePlots(directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, plot := range r.Plots {
		var image bytes.Buffer
		if err := plot.WriteSVG(&image); err != nil {
			return err
		}
		if err := root.WriteFile(name+".svg", image.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// ReadResult reads a suite.json that holds at least one plot.
func ReadResult(path string) (*Result, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var result Result
	if err := json.Unmarshal(encoded, &result); err != nil {
		return nil, fmt.Errorf("%s is not a suite result: %w", path, err)
	}
	if len(result.Plots) == 0 {
		return nil, fmt.Errorf("%s has no plot; the latency, failover and rejoin parts add one each", path)
	}
	return &result, nil
}
