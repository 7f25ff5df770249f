package httpserver

import (
	"cmp"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mirova.example/viewsync/internal/payments/api"
)

// callMetrics describe the calls of the HTTP API. docs/operating/gateway.md lists them.
type callMetrics struct {
	calls     *prometheus.CounterVec
	durations *prometheus.HistogramVec
	outcomes  *prometheus.CounterVec
}

func newCallMetrics(registry prometheus.Registerer) *callMetrics {
	factory := promauto.With(registry)
	return &callMetrics{
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "viewsync_gateway_calls_total", Help: "Answered HTTP calls, by route and status code.",
		}, []string{"route", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "viewsync_gateway_call_duration_seconds", Help: "Time from the header of an HTTP call to the end of its answer.",
			Buckets: prometheus.ExponentialBuckets(0.002, 2, 15),
		}, []string{"route"}),
		outcomes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "viewsync_gateway_payments_total", Help: "Reported outcomes: settled, repeated, or the reason of any other.",
		}, []string{"outcome"}),
	}
}

// newCallRecorder returns a function that counts an answered call of the route with pattern.
func (m *callMetrics) newCallRecorder(pattern string) func(status int, duration time.Duration) {
	getDurations := sync.OnceValue(func() prometheus.Observer { return m.durations.WithLabelValues(pattern) })
	getSuccesses := sync.OnceValue(func() prometheus.Counter { return m.calls.WithLabelValues(pattern, strconv.Itoa(http.StatusOK)) })
	return func(status int, duration time.Duration) {
		if getDurations().Observe(duration.Seconds()); status == http.StatusOK {
			getSuccesses().Inc()
		} else {
			m.calls.WithLabelValues(pattern, strconv.Itoa(status)).Inc()
		}
	}
}

func (m *callMetrics) countOutcomes(outcomes []api.Outcome) {
	counts := make(map[string]int)
	for index := range outcomes {
		counts[classifyOutcome(&outcomes[index])]++
	}
	for name, count := range counts {
		m.outcomes.WithLabelValues(name).Add(float64(count))
	}
}

func (m *callMetrics) countOutcome(outcome *api.Outcome) {
	m.outcomes.WithLabelValues(classifyOutcome(outcome)).Inc()
}

func classifyOutcome(outcome *api.Outcome) string {
	if outcome.Repeated {
		return "repeated"
	}
	return cmp.Or(outcome.Reason, outcome.Status)
}
