package admin

import (
	"context"
	"image/color"
	"image/png"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/support/health"
)

// renderPage lets Chromium run the page for 10 s of virtual time, and returns its DOM and its pixel count by color.
func renderPage(t *testing.T, handler http.Handler) (dom string, pixelCounts map[color.NRGBA]int) {
	t.Helper()
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	server := httptest.NewServer(handler)
	defer server.Close()
	directory := t.TempDir()
	screenshotPath := filepath.Join(directory, "page.png")
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + filepath.Join(directory, "profile"),
		"--window-size=1400,1000", "--virtual-time-budget=10000", "--dump-dom", "--screenshot=" + screenshotPath,
	}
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

	file, err := os.Open(screenshotPath)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	screenshot, err := png.Decode(file)
	if err != nil {
		t.Fatal(err)
	}
	pixelCounts = make(map[color.NRGBA]int)
	for y := range screenshot.Bounds().Dy() {
		for x := range screenshot.Bounds().Dx() {
			pixelCounts[color.NRGBAModel.Convert(screenshot.At(x, y)).(color.NRGBA)]++
		}
	}
	return string(output), pixelCounts
}

func TestPageShowsStatusAndPlots(t *testing.T) {
	var pollCount atomic.Int64
	dom, pixelCounts := renderPage(t, NewHandler(Config{Health: health.NewRegistry(slog.New(slog.DiscardHandler)), Monitor: newTestMonitor(func(s *Status) {
		s.Replicas[1].Name = "<b>bold</b>"
		s.Replicas[2].Claim = nil
		if pollCount.Add(1) > 5 { // Only a page that keeps polling shows this.
			s.Replicas[4].Claim = &Claim{Voting: true, View: 2, LastExecuted: 77}
		}
	})}))
	for _, expected := range []string{
		"Replica 0 of test", "Do not restart", "5 of 7 replicas are available", "&lt;b&gt;bold&lt;/b&gt;", "member-3 (leader)",
		">stale<", ">unreachable<", `<td class="claim">1,123</td>`, `<td class="">1,200</td>`, `role="alert" hidden`,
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

func TestPageReportsUnansweredRequests(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("/", NewHandler(Config{Health: health.NewRegistry(slog.New(slog.DiscardHandler)), Monitor: newTestMonitor(func(*Status) {})}))
	mux.HandleFunc("/v1/status", http.NotFound)
	if dom, _ := renderPage(t, mux); !strings.Contains(dom, `role="alert">The replica does not answer (HTTP status 404)`) {
		t.Fatalf("page shows no error:\n%s", dom)
	}
}
