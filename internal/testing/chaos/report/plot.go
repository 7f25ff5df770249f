package report

import (
	_ "embed" // for plotSource
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"
)

//go:embed plot.svg
var plotSource string

var plotTemplate = template.Must(template.New("plot").Parse(plotSource))

// The plot area of a Plot, in SVG user units. plot.svg adds the margins.
const (
	standaloneWidth  = 640
	standaloneHeight = 240
	legendRowHeight  = 18
	// maxMarkedPointCount is the length of the longest line whose points get markers.
	maxMarkedPointCount = 20
)

var lineColors = []string{"#1f6fb2", "#c2410c", "#15803d", "#7e22ce"}

// Plot is a line chart that is written as a file of its own.
type Plot struct {
	Title  string `json:"title"`
	XLabel string `json:"x_label"`
	YLabel string `json:"y_label"`
	// IsLogarithmic applies to the y axis.
	IsLogarithmic bool   `json:"logarithmic"`
	Lines         []Line `json:"lines"`
}

// Line is a series of (x, y) points in order of x. Lines with equal names share a color.
type Line struct {
	Name   string       `json:"name"`
	Points [][2]float64 `json:"points"`
}

type drawnLine struct {
	Color, Path string
	Markers     [][2]float64
}

type legendRow struct {
	Name, Color string
	Y           int
}

// WriteSVG writes the plot as an SVG document.
func (p *Plot) WriteSVG(output io.Writer) error {
	var maxX, maxY float64
	for _, line := range p.Lines {
		for _, point := range line.Points {
			maxX, maxY = max(maxX, point[0]), max(maxY, point[1])
		}
	}
	xTicks, getX := newAxis(maxX, 8, false, 0, standaloneWidth)
	yTicks, getY := newAxis(maxY, 5, p.IsLogarithmic, standaloneHeight, 0)

	var legend []legendRow
	var lines []drawnLine
	for _, line := range p.Lines {
		index := slices.IndexFunc(legend, func(row legendRow) bool { return row.Name == line.Name })
		if index < 0 {
			index = len(legend)
			legend = append(legend, legendRow{line.Name, lineColors[index%len(lineColors)], legendRowHeight * index})
		}
		drawn := drawnLine{Color: legend[index].Color}
		var coordinates []string
		for _, point := range line.Points {
			x, y := getX(point[0]), getY(point[1])
			coordinates = append(coordinates, fmt.Sprint(x, y))
			if len(line.Points) <= maxMarkedPointCount {
				drawn.Markers = append(drawn.Markers, [2]float64{x, y})
			}
		}
		drawn.Path = strings.Join(coordinates, " ")
		lines = append(lines, drawn)
	}
	return plotTemplate.Execute(output, map[string]any{"Plot": p, "XTicks": xTicks, "YTicks": yTicks, "Lines": lines, "Legend": legend})
}
