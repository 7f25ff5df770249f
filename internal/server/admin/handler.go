package admin

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/pprof"

	"mirova.example/viewsync/internal/support/health"
)

// NextKeysPath runs Config.LoadNextKeys. The results are cached, so repeated requests run no further command.
const NextKeysPath = "/v1/next-keys"

//go:embed page
var embedded embed.FS

// Config holds the parameters of NewHandler.
type Config struct {
	Monitor *Monitor
	// GetEvidence returns false while the data directory has not been read.
	GetEvidence func() (Evidence, bool)
	// LoadNextKeys loads the keys that the process needs after a rotation.
	LoadNextKeys func() error
	// Health provides the metrics.
	Health *health.Registry
	// EnableProfiling serves /debug/pprof/. It is off by default because a profile costs CPU time and
	// needs no credentials; turn it on to diagnose speed or memory. See journal/event-loop.md.
	EnableProfiling bool
}

// NewHandler returns the handler of the admin address.
func NewHandler(config Config) http.Handler {
	config.Health.Metrics.MustRegister(newStatusCollector(config.Monitor))
	page, _ := fs.Sub(embedded, "page") // fails only for an invalid path

	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.Handle("GET /metrics", config.Health.NewMetricsHandler())
	mux.HandleFunc("GET /v1/status", func(response http.ResponseWriter, _ *http.Request) {
		writeJSON(response, config.Monitor.GetStatus())
	})
	mux.HandleFunc("GET /v1/evidence", func(response http.ResponseWriter, _ *http.Request) {
		evidence, isAvailable := config.GetEvidence()
		if !isAvailable {
			http.Error(response, "the replica is starting or stopping", http.StatusServiceUnavailable)
			return
		}
		writeJSON(response, evidence)
	})
	mux.HandleFunc("GET "+NextKeysPath, func(response http.ResponseWriter, _ *http.Request) {
		if err := config.LoadNextKeys(); err != nil {
			http.Error(response, err.Error(), http.StatusFailedDependency)
			return
		}
		fmt.Fprintln(response, "ok")
	})
	mux.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) {
		config.Monitor.getRawStatus() // blocks while the event loop is stuck
		fmt.Fprintln(response, "ok")
	})
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		// The registry answers even while the event loop is stuck.
		err := health.CheckReadiness(config.Health.ListProblems())
		if err == nil {
			err = checkReadiness(config.Monitor.GetStatus())
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	})
	if config.EnableProfiling {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Cache-Control", "no-store")
		response.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		response.Header().Set("X-Content-Type-Options", "nosniff")
		mux.ServeHTTP(response, request)
	})
}

func writeJSON(response http.ResponseWriter, value any) {
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(value) // fails only if the client has gone
}

func checkReadiness(status Status) error {
	switch self := status.Replicas[status.ID]; {
	case status.State != StateActive:
		return fmt.Errorf("state is %s, expected %s", status.State, StateActive)
	case !self.isCurrent():
		return fmt.Errorf("replica is %s with a lag of %d blocks", self.Condition, self.LagBlocks)
	case status.History.ScarceBlockCount > 0:
		return fmt.Errorf("replica has yet to fetch %d blocks that fewer than %d replicas hold", status.History.ScarceBlockCount, status.Quorum)
	}
	return status.CheckQuorum()
}
