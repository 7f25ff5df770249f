package admin

import (
	"context"
	"fmt"
	"image/color"
	"image/png"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

// renderPage lets Chromium run the page for 10 s of virtual time, and returns its DOM.
func renderPage(t *testing.T, handler http.Handler, arguments ...string) string {
	t.Helper()
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	server := httptest.NewServer(handler)
	defer server.Close()
	arguments = slices.Insert(arguments, 0,
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir="+filepath.Join(t.TempDir(), "profile"),
		"--window-size=1400,1000", "--virtual-time-budget=10000", "--dump-dom",
	)
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var stderr strings.Builder
	command := exec.CommandContext(ctx, chromium, append(arguments, server.URL)...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("chromium: %v\n%s", err, &stderr)
	}
	return string(output)
}

func countPixelsByColor(t *testing.T, screenshotPath string) map[color.NRGBA]int {
	file, err := os.Open(screenshotPath)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	screenshot, err := png.Decode(file)
	if err != nil {
		t.Fatal(err)
	}
	pixelCounts := make(map[color.NRGBA]int)
	for y := range screenshot.Bounds().Dy() {
		for x := range screenshot.Bounds().Dx() {
			pixelCounts[color.NRGBAModel.Convert(screenshot.At(x, y)).(color.NRGBA)]++
		}
	}
	return pixelCounts
}

func TestPageShowsStatusAndPlots(t *testing.T) {
	var pollCount atomic.Int64
	screenshotPath := filepath.Join(t.TempDir(), "page.png")
	dom := renderPage(t, newPageHandler(func(s *Status) {
		s.Replicas[1].Name = "<b>bold</b>"
		s.Replicas[2].Claim = nil
		if pollCount.Add(1) > 2*(samplesPerWindow+2)+5 { // Only a page that keeps polling shows this.
			s.Replicas[4].Claim = &Claim{Voting: true, View: 2, LastExecuted: 77}
		}
	}), "--screenshot="+screenshotPath)
	pixelCounts := countPixelsByColor(t, screenshotPath)
	for _, expected := range []string{
		"replica 0 of test", "A restart would halt settlement", "member-2: unreachable\nmember-4: stale", "5 of 7 replicas are available", "&lt;b&gt;bold&lt;/b&gt;", "member-3 (leader)",
		">stale<", ">unreachable<", `<td class="claim" data-label="Lag">1,123</td>`, `<td class="" data-label="Executed">1,200</td>`, `role="alert" hidden`,
	} {
		if !strings.Contains(dom, expected) {
			t.Errorf("page lacks %q", expected)
		}
	}
	for name, expected := range map[string]color.NRGBA{
		"view 2": {0x93, 0xd0, 0xa0, 0xff}, "view 3": {0xd9, 0xa3, 0xdc, 0xff}, "lag of the stale replica": {0xc9, 0x3a, 0x28, 0xff},
	} {
		if pixelCounts[expected] < 10 {
			t.Errorf("plots have %d pixels for %s, expected at least 10", pixelCounts[expected], name)
		}
	}
}

// newPageHandler serves a status in which change has held for more than a window.
func newPageHandler(change func(*Status)) http.Handler {
	return newPageHandlerWithOrdering(query.OrderingUnknown, change)
}

func newPageHandlerWithOrdering(ordering query.Ordering, change func(*Status)) http.Handler {
	monitor := newTestMonitor(change)
	monitor.SetClientOrdering(ordering)
	for range samplesPerWindow + 2 {
		monitor.recordSample()
		monitor.recordProgress(new(monitor.GetStatus()))
	}
	return NewHandler(Config{Health: health.NewRegistry(slog.New(slog.DiscardHandler)), Monitor: monitor})
}

// newFormingPageHandler serves a status in which the fifth voter has just connected, and does not vote yet.
func newFormingPageHandler() http.Handler {
	firstMissingID := 4
	handler := newPageHandler(func(s *Status) {
		s.Replicas[4].Claim.Voting = false
		disconnectFrom(s, firstMissingID, true)
	})
	firstMissingID = 5
	return handler
}

// newFailingPageHandler serves a healthy status three times, and then lets fail answer.
func newFailingPageHandler(fail http.HandlerFunc) http.Handler {
	var pollCount atomic.Int64
	healthy := newPageHandler(func(*Status) {})
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/status" && pollCount.Add(1) > 3 {
			fail(response, request)
		} else {
			healthy.ServeHTTP(response, request)
		}
	})
}

func disconnectFrom(s *Status, firstID int, isDown bool) {
	for id := firstID; id < len(s.Replicas); id++ {
		s.Replicas[id].Claim, s.Replicas[id].Down = nil, isDown
	}
}

func TestPageAnswersOnlyWhatItKnows(t *testing.T) {
	answerPattern := regexp.MustCompile(`<strong role="status">(.*?)</strong>`)
	for name, test := range map[string]struct {
		handler                       http.Handler
		expectedAnswers, expectedText string
	}{
		"halted":            {newPageHandlerWithOrdering(query.OrderingHalted, func(s *Status) { disconnectFrom(s, 4, false) }), "No: settlement has halted|No|3 members|", "member-4: unreachable\nmember-5"},
		"all others refuse": {newPageHandler(func(s *Status) { disconnectFrom(s, 1, true) }), "Unknown|Unknown|Your own operators|", "1 of 7 replicas are reachable"},
		"no leader":         {newPageHandler(func(s *Status) { s.State = StateViewChange }), "No: settlement has halted|Yes|Unknown|", "waiting for a new leader"},
		"cut off":           {newPageHandler(func(s *Status) { disconnectFrom(s, 1, false) }), "Unknown|Unknown|Your own operators|", "It may be cut off"},
		"no margin":         {newPageHandler(func(s *Status) { disconnectFrom(s, 5, true) }), "Yes, with no margin|No|2 members|", `id="settlement" class="warning"`},
		"partly cut off": {newPageHandlerWithOrdering(query.OrderingRunning, func(s *Status) {
			disconnectFrom(s, 4, false)
		}), "Yes, through other replicas|Unknown|Your own operators|", ">ready<"},
		"restarted without a quorum": {newPageHandler(func(s *Status) {
			s.State, s.Problems = StateStarting, []health.Problem{{Name: "not_active", Severity: health.Critical}}
			for _, replica := range s.Replicas {
				replica.Claim.Voting = false
			}
			disconnectFrom(s, 4, false)
		}), "No: settlement has halted|No|3 members|", "Only 4 of 7 replicas are reachable; a quorum is 5. At least 1 more must connect."},
		"starting": {newPageHandler(func(s *Status) {
			s.State, s.Reason, s.ProtocolVersion = StateStarting, "reading the data directory", 0
			disconnectFrom(s, 1, false)
		}), "Unknown|Unknown|Unknown|", "This replica is starting: reading the data directory"},
		"two of seven":   {newPageHandler(func(s *Status) { disconnectFrom(s, 2, true) }), "Unknown|Unknown|5 members|", "At least 3 more must connect."},
		"quorum forming": {newFormingPageHandler(), "Unknown|Unknown|Unknown|", "The replicas have just connected"},
		"gateway stuck": {newPageHandler(func(s *Status) {
			s.Problems = []health.Problem{{Name: "gateway_outbox_failed", Severity: health.Critical, Cause: "no space left"}}
		}), "Not ours|Yes|Your own operators|", "no space left"},
		"outdated":     {newFailingPageHandler(http.NotFound), "Unknown|Unknown|Unknown|", "The replica does not answer (HTTP status 404). Its last answer was at"},
		"script error": {newFailingPageHandler(func(response http.ResponseWriter, _ *http.Request) { writeJSON(response, struct{}{}) }), "Unknown|Unknown|Unknown|", "The replica answers, but"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dom := renderPage(t, test.handler)
			var answers strings.Builder
			for _, match := range answerPattern.FindAllStringSubmatch(dom, -1) {
				answers.WriteString(match[1] + "|")
			}
			require.Equal(t, answers.String(), test.expectedAnswers)
			if !strings.Contains(dom, test.expectedText) {
				t.Errorf("page lacks %q", test.expectedText)
			}
		})
	}
}

// interruptionScript scrolls, replaces fetch with its operand, and records the page 1.6 s later and after fetch is restored.
const interruptionScript = `
const sleep = (delay) => new Promise((resolve) => setTimeout(resolve, delay));
const getAnswer = () => document.querySelector("#settlement strong").textContent;
await sleep(2000);
const cell = document.querySelector("tbody tr:last-child td:nth-child(4)");
cell.scrollIntoView();
const [top, workingFetch] = [cell.getBoundingClientRect().top, fetch];
window.fetch = %s;
await sleep(1600);
const interruptedAnswer = getAnswer();
window.fetch = workingFetch;
await sleep(4000);
const hasKeptPosition = scrollY > 0 && Math.abs(cell.getBoundingClientRect().top - top) < 2;
document.body.dataset.result = [interruptedAnswer, getAnswer(), hasKeptPosition, getComputedStyle(cell, "::before").content.includes("Lag")];`

func TestNarrowPageKeepsLabelsAndPositionThroughAnInterruption(t *testing.T) {
	for name, fetch := range map[string]string{
		"frozen replica": `(_, { signal }) => new Promise((_, reject) => (signal.onabort = () => reject(signal.reason)))`,
		"lost network":   `() => Promise.reject(new Error("offline"))`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			index, err := embedded.ReadFile("page/index.html")
			require.NoError(t, err)
			mux := http.NewServeMux()
			mux.Handle("/", newPageHandler(func(*Status) {}))
			mux.HandleFunc("/{$}", func(response http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(response, `%s<script type="module">`+interruptionScript+`</script>`, index, fetch)
			})
			dom := renderPage(t, mux, "--window-size=500,700")
			require.Equal(t, regexp.MustCompile(`data-result=".*?"`).FindString(dom), `data-result="Unknown,Yes,true,true"`)
		})
	}
}
