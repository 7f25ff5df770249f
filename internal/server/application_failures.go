package server

import (
	"fmt"
	"time"

	"mirova.example/viewsync/internal/support/health"
)

// failureReportPeriod is how long a failure of the application stays a problem, and the shortest
// interval between two log lines about such failures.
const failureReportPeriod = time.Minute

// failureReport is the latest failure of the application that was logged.
type failureReport struct {
	count    uint64
	loggedAt time.Time
}

// reportApplicationFailures writes the cause only to the log, since it may hold application data.
func (s *server) reportApplicationFailures() {
	n, report := s.node.Load(), &s.failureReport
	if n == nil {
		return
	}
	failure := n.Executor().GetFailure()
	if failure.Count > report.count && time.Since(report.loggedAt) >= failureReportPeriod {
		*report = failureReport{count: failure.Count, loggedAt: time.Now()}
		s.Logger.Error("the application violated its contract", "failure_count", failure.Count, "error", failure.Err)
	}
	var problem error
	if time.Since(report.loggedAt) < failureReportPeriod {
		problem = fmt.Errorf("the application has failed %d times since the start; the log has the cause", failure.Count)
	}
	s.Health.Register("application_failure", health.Warning, 0).Report(problem)
}
