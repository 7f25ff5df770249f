package report

import (
	"regexp"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/testing/require"
)

func TestHTMLEscapesTextAndStaysSmall(t *testing.T) {
	result := Result{Scenario: "<script>", Violations: checker.Violations{{Kind: checker.Lost, Message: "<b>"}}, Replicas: make([][]ReplicaPoint, 1)}
	for index := range 100_000 {
		result.Replicas[0] = append(result.Replicas[0], ReplicaPoint{Time: float64(index) / 10, State: "active", Lag: uint64(index % 1000)})
	}
	var page strings.Builder
	if err := result.WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	for _, unexpected := range []string{"<script>", "<b>", "NaN", "ZgotmplZ"} {
		if strings.Contains(page.String(), unexpected) {
			t.Errorf("the page contains %q", unexpected)
		}
	}
	if !strings.Contains(page.String(), "lost: &lt;b&gt;") || page.Len() > 50_000 {
		t.Errorf("the page has %d bytes, expected the violation in at most 50000", page.Len())
	}
}

func TestTimelineEscapesTextAndSortsRowsByView(t *testing.T) {
	result := Result{Description: "<script>", Replicas: [][]ReplicaPoint{
		{{Time: 0, State: "active", View: 3}, {Time: 10, State: "active", View: 3}},
		{{Time: 0, State: StateCutOff, View: 1}, {Time: 5, State: "active", View: 3}, {Time: 10, State: "active", View: 3}},
		nil,
	}}
	var image strings.Builder
	require.NoError(t, result.WriteTimelineSVG(&image))
	for _, expected := range []string{
		"&lt;script&gt;", `class="cut_off" x="0" y="11" width="500"`, `class="active" x="500" y="11" width="500"`, `class="active" x="0" y="22" width="1000"`,
	} {
		if !strings.Contains(image.String(), expected) {
			t.Errorf("the timeline lacks %s:\n%s", expected, &image)
		}
	}
}

func TestPathKeepsPeaks(t *testing.T) {
	points := []point{{0, 0}, {500, 0}, {500.1, 10}, {500.2, 0}, {600, 0}, {1000, 0}}
	actual := newChart("", 1000, false, []series{{points: points}}).Series[0].Path
	if expected := "M0 150H500V0H600V150H1000V150"; actual != expected {
		t.Errorf("path = %s, expected %s", actual, expected)
	}
}

func TestTextMarksMissedTargets(t *testing.T) {
	result := Result{Passed: true, Measurements: []Measurement{{Name: "Rejoin", Value: 1.25, Target: 1, Unit: "s"}}}
	var text strings.Builder
	if err := result.WriteText(&text); err != nil || !strings.Contains(text.String(), "1.25 s  1 s     MISSED") || !strings.Contains(text.String(), "PASS") {
		t.Errorf("text = %s, error = %v, expected a missed target in a passed run", &text, err)
	}
}

func TestEveryChartHasALegendAndUnscaledText(t *testing.T) {
	var page strings.Builder
	require.NoError(t, (&Result{Replicas: [][]ReplicaPoint{{{Time: 1, State: "active"}}}}).WriteHTML(&page))
	require.Equal(t, strings.Count(page.String(), `class="legend"`), strings.Count(page.String(), `role="img"`))
	for _, scaled := range regexp.MustCompile(`(?s)<svg viewBox.*?</svg>`).FindAllString(page.String(), -1) {
		require.Equal(t, strings.Contains(scaled, "<text"), false)
	}
}
