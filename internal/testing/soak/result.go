package soak

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/checker"
)

// Result is what a run showed.
type Result struct {
	DurationSeconds float64 `json:"duration_s"`
	Rate            int     `json:"rate"`
	// DayCount is the number of business days by which block time advanced.
	DayCount int `json:"business_days"`
	// Failure is the error that ended the run early.
	Failure    string             `json:"failure,omitempty"`
	Counts     CheckCounts        `json:"counts"`
	Violations checker.Violations `json:"violations"`
	Trends     []Trend            `json:"trends"`
}

// Err returns nil if the run was complete, broke no promise, and no measure became worse.
func (r *Result) Err() (err error) {
	if r.Failure != "" {
		err = errors.New(r.Failure)
	}
	for _, violation := range r.Violations {
		err = errors.Join(err, errors.New(violation.String()))
	}
	for _, trend := range r.Trends {
		if trend.Verdict == VerdictWorse {
			err = errors.Join(err, fmt.Errorf("%s is worse in the last tenth than in tenth %d", trend.Plot.Title, trend.BaselineIndex+1))
		}
	}
	return err
}

// FormatMarkdown returns the counts, a table of the trends and the verdict.
func (r *Result) FormatMarkdown() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.0f s at %d payments/s, through %d business days.\n", r.DurationSeconds, r.Rate, r.DayCount)
	fmt.Fprintf(&text, "%d payments executed, %d matched with answers. Retries: %d repeated, %d duplicate_id, %d expired_date. %d violations.\n\n",
		r.Counts.Executed, r.Counts.Matched, r.Counts.Repeated, r.Counts.DuplicateID, r.Counts.Expired, len(r.Violations))
	text.WriteString("| Measure | Each tenth, with the baseline in bold | Verdict |\n|---|---|---|\n")
	for _, trend := range r.Trends {
		var cells [tenthCount]string
		for index, value := range trend.Tenths {
			if cells[index] = "-"; value != nil {
				cells[index] = report.FormatNumber(*value)
			}
		}
		cells[trend.BaselineIndex] = "**" + cells[trend.BaselineIndex] + "**"
		fmt.Fprintf(&text, "| %s, %s | %s | %s |\n", trend.Plot.Title, trend.Plot.YLabel, strings.Join(cells[:], " "), trend.Verdict)
	}
	if err := r.Err(); err != nil {
		return text.String() + "\nFAIL: " + err.Error() + "\n"
	}
	return text.String() + "\nPASS\n"
}

// writeFiles writes result.md, result.json and one SVG plot for each measure.
func (r *Result) writeFiles(outputDirectory string) error {
	encoded, err := json.Marshal(r)
	files := map[string][]byte{"result.md": []byte(r.FormatMarkdown()), "result.json": encoded}
	for _, trend := range r.Trends {
		if len(trend.Plot.Lines) > 0 {
			var plot bytes.Buffer
			err = errors.Join(err, trend.Plot.WriteSVG(&plot))
			files[trend.Plot.Title+".svg"] = plot.Bytes()
		}
	}
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(outputDirectory, name), content, 0o644))
	}
	return err
}
