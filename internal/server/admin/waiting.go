package admin

import (
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/support/health"
)

// NewWaitingHandler returns the handler of a process that is no member yet, and so has no status. Every path but /livez
// and /metrics gets 503 with the critical problem of registry.
func NewWaitingHandler(registry *health.Registry) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", registry.NewMetricsHandler())
	mux.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	mux.HandleFunc("GET /", func(response http.ResponseWriter, _ *http.Request) {
		http.Error(response, fmt.Sprint(health.CheckReadiness(registry.ListProblems())), http.StatusServiceUnavailable)
	})
	return mux
}
