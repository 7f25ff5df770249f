package admin

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"mirova.example/viewsync/internal/support/health"
)

const testWindow = time.Second

// newHealthyStatus returns the status of replica 0 of 7, all in view 3 at sequence.
func newHealthyStatus(sequence uint64) Status {
	status := Status{
		State: StateActive, Voting: true, View: 3, Leader: 3, LastCommitted: sequence, LastExecuted: sequence,
		ClusterName: "test", VoterCount: 7, Quorum: 5, ProtocolVersion: 2, GatewayEmbedded: true, Problems: []health.Problem{}, MaxFaulty: 2,
	}
	for id := range 7 {
		status.Replicas = append(status.Replicas, Replica{
			ID: id, Name: fmt.Sprint("member-", id), Role: RoleVoter, Connected: true,
			Claim: &Claim{Voting: true, View: 3, LastCommitted: sequence, LastExecuted: sequence},
		})
	}
	return status
}

// newTestMonitor returns a Monitor that saw sequence 1000 a window ago and now sees 1200, after change.
func newTestMonitor(change func(*Status)) *Monitor {
	monitor := NewMonitor(func() Status { return newHealthyStatus(1000) }, testWindow)
	monitor.recordSample()
	monitor.getRawStatus = func() Status {
		status := newHealthyStatus(1200)
		change(&status)
		return status
	}
	return monitor
}

func getResponse(t *testing.T, config Config, method, path string) *httptest.ResponseRecorder {
	t.Helper()
	response := httptest.NewRecorder()
	config.Health = health.NewRegistry(slog.New(slog.DiscardHandler))
	NewHandler(config).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), method, path, nil))
	return response
}

func TestConditionsMarginAndReadiness(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*Status)
		// expectedInitials has the first letter of each replica's condition.
		expectedInitials    string
		canRestart, isReady bool
	}{
		"healthy":               {func(*Status) {}, "aaaaaaa", true, true},
		"lag within the window": {func(s *Status) { s.Replicas[1].Claim.LastExecuted = 1000 }, "aaaaaaa", true, true},
		"one stale":             {func(s *Status) { s.Replicas[1].Claim.LastExecuted = 999 }, "asaaaaa", true, true},
		"no margin": {func(s *Status) {
			s.Replicas[1].Claim.View = 2
			s.Replicas[2].Claim.Voting = false
		}, "asnaaaa", false, true},
		"no quorum": {func(s *Status) {
			s.Replicas[1].Connected = false
			s.Replicas[2].Claim = nil
			s.Replicas[3].Claim.AgeMilliseconds = 1001
		}, "auuuaaa", false, false},
		"self stale at no margin": {func(s *Status) {
			s.Replicas[0].Claim.LastExecuted = 10
			s.Replicas[1].Connected = false
		}, "suaaaaa", true, false},
		"observer and retired member": {func(s *Status) { s.Replicas[1].Role, s.Replicas[2].Role = RoleObserver, RoleRetired }, "aoraaaa", false, true},
		"lower view of a later epoch": {func(s *Status) { s.Replicas[1].Claim.Epoch, s.Replicas[1].Claim.View = 1, 2 }, "aaaaaaa", true, true},
		"scarce history to fetch":     {func(s *Status) { s.History.ScarceBlockCount = 1 }, "aaaaaaa", true, false},
		"lost links of one peer":      {func(s *Status) { s.Replicas[6].Claim.UnreachableVoters = []int{1, 2, 3} }, "aaaaaaa", true, true},
		"lost links of two peers": {func(s *Status) {
			s.Replicas[5].Claim.UnreachableVoters, s.Replicas[6].Claim.UnreachableVoters = []int{1, 2, 3, 4}, []int{1, 2, 3, 4}
		}, "aaaaaaa", false, true},
		"lost links to an unavailable peer": {func(s *Status) {
			s.Replicas[1].Connected, s.Replicas[2].Claim.UnreachableVoters = false, []int{1}
		}, "auaaaaa", true, true},
		"view change": {func(s *Status) { s.State = StateViewChange }, "aaaaaaa", true, false},
	} {
		config := Config{Monitor: newTestMonitor(test.change)}
		var status Status
		if err := json.Unmarshal(getResponse(t, config, http.MethodGet, "/v1/status").Body.Bytes(), &status); err != nil {
			t.Fatal(err)
		}
		initials := ""
		for _, replica := range status.Replicas {
			initials += replica.Condition[:1]
		}
		expectedMargin := strings.Count(test.expectedInitials, "a") - 5
		if initials != test.expectedInitials || status.QuorumMargin != expectedMargin || status.CanRestart != test.canRestart {
			t.Errorf("%s: conditions %s, margin %d, can_restart %t; expected %s, %d, %t",
				name, initials, status.QuorumMargin, status.CanRestart, test.expectedInitials, expectedMargin, test.canRestart)
		}
		if response := getResponse(t, config, http.MethodGet, "/readyz"); (response.Code == http.StatusOK) != test.isReady {
			t.Errorf("%s: /readyz returned %d %q, expected ready: %t", name, response.Code, response.Body, test.isReady)
		}
	}
}

func TestOnlyMoreThanMaxFaultyClaimsMoveClusterPosition(t *testing.T) {
	for claimantCount, expectedAvailable := range map[int]int{2: 7, 3: 3} {
		monitor := newTestMonitor(func(s *Status) {
			for id := 1; id <= claimantCount; id++ {
				s.Replicas[id].Claim = &Claim{Voting: true, View: 1<<64 - 1, LastCommitted: 1<<64 - 1, LastExecuted: 1<<64 - 1}
			}
		})
		for range samplesPerWindow + 1 {
			monitor.recordSample()
		}
		if actual := monitor.GetStatus().AvailableCount; actual != expectedAvailable {
			t.Errorf("%d high claims leave %d replicas available, expected %d", claimantCount, actual, expectedAvailable)
		}
	}
}

func TestRoutes(t *testing.T) {
	monitor := newTestMonitor(func(*Status) {})
	for _, test := range []struct {
		method, path    string
		enableProfiling bool
		expected        int
	}{
		{http.MethodGet, "/", false, http.StatusOK},
		{http.MethodGet, "/livez", false, http.StatusOK},
		{http.MethodPost, "/v1/status", false, http.StatusMethodNotAllowed},
		{http.MethodGet, "/debug/pprof/heap", false, http.StatusNotFound},
		{http.MethodGet, "/debug/pprof/heap", true, http.StatusOK},
	} {
		if actual := getResponse(t, Config{Monitor: monitor, EnableProfiling: test.enableProfiling}, test.method, test.path).Code; actual != test.expected {
			t.Errorf("%+v returned %d", test, actual)
		}
	}
}

func TestMetricsReportStatusAndFollowConventions(t *testing.T) {
	monitor := newTestMonitor(func(s *Status) { s.Replicas[4].Claim.LastExecuted = 900 })
	body := getResponse(t, Config{Monitor: monitor}, http.MethodGet, "/metrics").Body.String()
	for _, expected := range []string{
		"viewsync_quorum_margin 1\n", `viewsync_state{state="active"} 1`, `viewsync_peer_claimed_lag_blocks{peer="4"} 300`,
		`viewsync_peer_condition{condition="stale",peer="4"} 1`, "process_resident_memory_bytes",
	} {
		if !strings.Contains(body, expected) {
			t.Errorf("metrics lack %q", expected)
		}
	}
	if problems, err := promlint.New(strings.NewReader(body)).Lint(); err != nil || len(problems) > 0 {
		t.Fatalf("lint returned %v, %v", problems, err)
	}
}

func TestClaimsExpireAfterTheCurrentWindow(t *testing.T) {
	monitor := newTestMonitor(func(s *Status) { s.Replicas[1].Claim.AgeMilliseconds = 2 * testWindow.Milliseconds() })
	for window, expected := range map[time.Duration]string{3 * testWindow: ConditionAvailable, testWindow: ConditionUnreachable} {
		monitor.SetWindow(window)
		if actual := monitor.GetStatus().Replicas[1].Condition; actual != expected {
			t.Errorf("condition with a window of %v is %s, expected %s", window, actual, expected)
		}
	}
}
