package report

import (
	_ "embed" // for pageSource
	"fmt"
	"html/template"
	"io"
)

//go:embed report.html
var pageSource string

var pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{"number": FormatNumber, "percent": formatPercent}).Parse(pageSource))

const (
	stateRowHeight = 11
	// maxTimeTickCount labels fit the width of a phone.
	maxTimeTickCount = 7
)

// formatPercent returns a position on the time axis as a share of its width, so that text is not scaled with the plot.
func formatPercent(x float64) string { return fmt.Sprintf("%.1f%%", 100*x/plotWidth) }

// stateSpan is a period in which one replica kept its state and view.
type stateSpan struct {
	X, Y, Width float64
	State       string
	View        uint64
	Title       string
}

type page struct {
	*Result
	Charts      []chart
	TimeTicks   []tick
	EventTicks  []tick
	StateSpans  []stateSpan
	StateRows   []tick
	StateHeight int
}

// WriteHTML writes the result as one page that needs no other file and no script.
func (r *Result) WriteHTML(output io.Writer) error {
	duration := r.getDuration()
	p := page{Result: r, Charts: r.buildCharts(duration), TimeTicks: getTimeTicks(duration), StateHeight: stateRowHeight * len(r.Replicas)}
	for _, event := range r.Events {
		p.EventTicks = append(p.EventTicks, tick{getX(event.Time, duration), event.Text})
	}
	for replica, points := range r.Replicas {
		p.StateRows = append(p.StateRows, tick{stateRowHeight * (float64(replica) + 0.5), fmt.Sprint(replica)})
		p.StateSpans = append(p.StateSpans, findStateSpans(replica, points, duration)...)
	}
	return pageTemplate.Execute(output, p)
}

func getTimeTicks(duration float64) []tick {
	var ticks []tick
	for _, time := range getLinearTicks(duration, maxTimeTickCount) {
		if time <= duration {
			ticks = append(ticks, tick{getX(time, duration), FormatNumber(time) + " s"})
		}
	}
	return ticks
}

func (r *Result) getDuration() float64 {
	duration := 1.0
	for _, points := range r.Replicas {
		if len(points) > 0 {
			duration = max(duration, points[len(points)-1].Time)
		}
	}
	if len(r.Latency) > 0 {
		duration = max(duration, r.Latency[len(r.Latency)-1].End)
	}
	return duration
}

func (r *Result) buildCharts(duration float64) []chart {
	getReplicaSeries := func(getValue func(ReplicaPoint) float64) []series {
		lines := make([]series, len(r.Replicas))
		for replica, points := range r.Replicas {
			lines[replica] = series{Name: fmt.Sprint("replica ", replica), Color: fmt.Sprintf("hsl(%d 65%% 42%%)", 360*replica/len(lines))}
			for _, p := range points {
				lines[replica].points = append(lines[replica].points, point{p.Time, getValue(p)})
			}
		}
		return lines
	}
	p50, p99, saved := series{Name: "p50", Color: "#1f6fb2"}, series{Name: "p99", Color: "#c2410c"}, series{Name: "saved", Color: "#1f6fb2"}
	for _, period := range r.Latency {
		saved.points = append(saved.points, point{period.Start, period.SavedPerSecond})
		if period.Max > 0 {
			p50.points = append(p50.points, point{period.Start, period.P50})
			p99.points = append(p99.points, point{period.Start, period.P99})
		}
	}
	return []chart{
		newChart("Installed view of each replica", duration, false, getReplicaSeries(func(p ReplicaPoint) float64 { return float64(p.View) })),
		newChart("Lag of each replica (blocks)", duration, true, getReplicaSeries(func(p ReplicaPoint) float64 { return float64(p.Lag) })),
		newChart("Latency by due time (ms)", duration, true, []series{p50, p99}),
		newChart("Instructions saved per second", duration, false, []series{saved}),
		newChart("Resident memory of each replica (MB)", duration, false, getReplicaSeries(func(p ReplicaPoint) float64 { return p.MemoryMB })),
	}
}

func findStateSpans(replica int, points []ReplicaPoint, duration float64) []stateSpan {
	var spans []stateSpan
	for i := 0; i < len(points); {
		first := points[i]
		for i < len(points) && points[i].State == first.State && points[i].View == first.View {
			i++
		}
		end := points[min(i, len(points)-1)].Time
		x := getX(first.Time, duration)
		spans = append(spans, stateSpan{
			X: x, Y: float64(stateRowHeight * replica), Width: max(1, getX(end, duration)-x), State: first.State, View: first.View,
			Title: fmt.Sprintf("replica %d: %s in view %d from %.2f s to %.2f s", replica, first.State, first.View, first.Time, end),
		})
	}
	return spans
}
