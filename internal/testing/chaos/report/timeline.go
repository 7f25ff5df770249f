package report

import (
	"cmp"
	_ "embed" // for timelineSource
	"html/template"
	"io"
	"slices"
)

//go:embed timeline.svg
var timelineSource string

var timelineTemplate = template.Must(template.New("timeline").Parse(timelineSource))

// WriteTimelineSVG writes the state and view of each replica over time as an SVG document.
// The rows are sorted by the replicas' views, so that the groups of a partition are adjacent.
func (r *Result) WriteTimelineSVG(output io.Writer) error {
	duration := r.getDuration()
	rows := slices.Clone(r.Replicas)
	slices.SortStableFunc(rows, func(a, b []ReplicaPoint) int { return cmp.Compare(getMeanView(a), getMeanView(b)) })
	var spans []stateSpan
	for row, points := range rows {
		spans = append(spans, findStateSpans(row, points, duration)...)
	}
	height := stateRowHeight * len(rows)
	return timelineTemplate.Execute(output, map[string]any{
		"Result": r, "Spans": spans, "Ticks": getTimeTicks(duration), "Height": height, "ImageHeight": height + timelineMargins,
	})
}

// timelineMargins is the height of the title, the legend and the time axis of timeline.svg.
const timelineMargins = 90

func getMeanView(points []ReplicaPoint) float64 {
	var sum float64
	for _, point := range points {
		sum += float64(point.View)
	}
	return sum / float64(max(1, len(points)))
}
