// Package health makes each way in which a process can be stuck visible. A Condition that holds for
// its delay becomes a Problem, which appears in the status, the readiness check, the metric
// viewsync_problem and one log line.
package health

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Severity says whether a problem fails the readiness check.
type Severity string

// Severities.
const (
	// Critical means that the process cannot do its job. It fails the readiness check.
	Critical Severity = "critical"
	// Warning needs an operator's attention, but the process stays ready.
	Warning Severity = "warning"
)

// Problem is a condition that holds now.
type Problem struct {
	Name     string    `json:"name"`
	Severity Severity  `json:"severity"`
	Cause    string    `json:"cause"`
	Since    time.Time `json:"since"`
}

// Registry holds the conditions and metrics of one process. It is safe for concurrent use.
type Registry struct {
	// Metrics is what NewMetricsHandler serves. Any component may add collectors.
	Metrics *prometheus.Registry
	logger  *slog.Logger

	mutex      sync.Mutex
	conditions []*Condition
}

// NewRegistry returns a Registry with the metrics of the Go runtime and the process.
func NewRegistry(logger *slog.Logger) *Registry {
	r := &Registry{Metrics: prometheus.NewRegistry(), logger: logger}
	r.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return r
}

// Register returns the condition with name, which it creates on the first call. The condition becomes
// a problem once it has held for delay without interruption.
func (r *Registry) Register(name string, severity Severity, delay time.Duration) *Condition {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, condition := range r.conditions {
		if condition.name == name {
			return condition
		}
	}
	condition := &Condition{name: name, severity: severity, delay: delay, logger: r.logger}
	condition.gauge = prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "viewsync_problem", Help: "1 while the named problem holds. The status and the log give its cause.",
		ConstLabels: prometheus.Labels{"problem": name, "severity": string(severity)},
	})
	r.Metrics.MustRegister(condition.gauge)
	r.conditions = append(r.conditions, condition)
	return condition
}

// ListProblems returns the current problems in the order of registration. The result is never nil.
func (r *Registry) ListProblems() []Problem {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	problems := []Problem{}
	for _, condition := range r.conditions {
		if problem := condition.problem.Load(); problem != nil {
			problems = append(problems, *problem)
		}
	}
	return problems
}

// Close cancels every pending delay, so that nothing is logged after the process's components have stopped.
func (r *Registry) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, condition := range r.conditions {
		condition.mutex.Lock()
		condition.isClosed = true
		condition.mutex.Unlock()
	}
}

// CheckReadiness returns an error that names each critical problem and its cause, or nil.
func CheckReadiness(problems []Problem) error {
	var failures []error
	for _, problem := range problems {
		if problem.Severity == Critical {
			failures = append(failures, fmt.Errorf("%s: %s", problem.Name, problem.Cause))
		}
	}
	return errors.Join(failures...)
}

// NewMetricsHandler returns the handler of GET /metrics.
func (r *Registry) NewMetricsHandler() http.Handler {
	return promhttp.HandlerFor(r.Metrics, promhttp.HandlerOpts{})
}
