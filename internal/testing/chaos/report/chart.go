package report

import (
	"fmt"
	"math"
	"strings"
)

// The plot area of every chart, in SVG user units. report.html stretches it to the width of the page.
const (
	plotWidth  = 1000
	plotHeight = 150
)

type point struct{ time, value float64 }

type series struct {
	Name   string
	Color  string
	Path   string
	points []point
}

type tick struct {
	Position float64
	Label    string
}

type chart struct {
	Title  string
	Series []series
	Ticks  []tick
}

// getLinearTicks returns multiples of 1, 2 or 5 times a power of ten, from 0 to at least maximum.
func getLinearTicks(maximum float64, maxCount int) []float64 {
	step := 1.0
	for index := 0; step*float64(maxCount) < maximum; index++ {
		step *= [...]float64{2, 2.5, 2}[index%3]
	}
	ticks := []float64{0}
	for len(ticks) < 2 || ticks[len(ticks)-1] < maximum {
		ticks = append(ticks, step*float64(len(ticks)))
	}
	return ticks
}

// getLogarithmicTicks returns the powers of ten from 1 to at least maximum.
func getLogarithmicTicks(maximum float64) []float64 {
	ticks := []float64{1, 10}
	for ticks[len(ticks)-1] < maximum {
		ticks = append(ticks, 10*ticks[len(ticks)-1])
	}
	return ticks
}

// newAxis returns the ticks of an axis that runs from position start to position end, and the function
// that maps a value to its position. A logarithmic axis draws values below 1 as 1.
func newAxis(maximum float64, maxTickCount int, isLogarithmic bool, start, end float64) ([]tick, func(float64) float64) {
	values, transform := getLinearTicks(maximum, maxTickCount), func(value float64) float64 { return value }
	if isLogarithmic {
		values, transform = getLogarithmicTicks(maximum), func(value float64) float64 { return math.Log10(max(value, 1)) }
	}
	getPosition := func(value float64) float64 {
		return math.Round(start + (end-start)*transform(value)/transform(values[len(values)-1]))
	}
	ticks := make([]tick, len(values))
	for i, value := range values {
		ticks[i] = tick{getPosition(value), FormatNumber(value)}
	}
	return ticks, getPosition
}

// newChart scales the series to the plot area.
func newChart(title string, duration float64, isLogarithmic bool, lines []series) chart {
	maximum := 0.0
	for _, line := range lines {
		for _, p := range line.points {
			maximum = max(maximum, p.value)
		}
	}
	ticks, getY := newAxis(maximum, 5, isLogarithmic, plotHeight, 0)
	result := chart{Title: title, Series: lines, Ticks: ticks}
	for i := range lines {
		lines[i].Path = drawSteps(lines[i].points, duration, getY)
	}
	return result
}

func getX(time, duration float64) float64 { return math.Round(plotWidth * time / duration) }

// drawSteps returns an SVG path with at most one step per unit of width, at the highest value there,
// so that the size of the report does not depend on the length of the run.
func drawSteps(points []point, duration float64, getY func(float64) float64) string {
	var path strings.Builder
	previousY := math.NaN()
	for i := 0; i < len(points); {
		x, value := getX(points[i].time, duration), points[i].value
		for ; i < len(points) && getX(points[i].time, duration) == x; i++ {
			value = max(value, points[i].value)
		}
		switch y := getY(value); {
		case path.Len() == 0:
			fmt.Fprintf(&path, "M%g %g", x, y)
			previousY = y
		case y != previousY || i == len(points):
			fmt.Fprintf(&path, "H%gV%g", x, y)
			previousY = y
		}
	}
	return path.String()
}
