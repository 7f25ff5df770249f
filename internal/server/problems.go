package server

import (
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/support/health"
)

// statusConditions are the ways of being stuck that follow from the status. The deterministic core
// cannot use package health, so it reports facts, which are judged here. docs/monitoring.md lists them.
var statusConditions = []struct {
	name     string
	severity health.Severity
	delay    time.Duration
	check    func(*admin.Status) error
}{
	{"not_active", health.Critical, 5 * time.Second, checkActive},
	{"execution_diverged", health.Critical, 0, checkDivergence},
	{"quorum_unavailable", health.Critical, 3 * time.Second, checkQuorum},
	{"history_scarce", health.Warning, 10 * time.Second, checkHistoryCopies},
}

func (s *server) reportStatusConditions(status *admin.Status) {
	s.reportApplicationFailures()
	for _, condition := range statusConditions {
		s.Health.Register(condition.name, condition.severity, condition.delay).Report(condition.check(status))
	}
}

func checkActive(status *admin.Status) error {
	if status.State != admin.StateActive && status.State != admin.StateDiverged {
		return errors.New(status.State + ": " + status.Reason)
	}
	return nil
}

func checkDivergence(status *admin.Status) error {
	if status.State == admin.StateDiverged {
		return errors.New(status.Reason)
	}
	return nil
}

func checkQuorum(status *admin.Status) error {
	if status.QuorumMargin < 0 {
		return fmt.Errorf("%d replicas are available, expected a quorum of %d", status.AvailableCount, status.Quorum)
	}
	return nil
}

// checkHistoryCopies leaves a lost quorum, in which most copies are merely unreachable, to checkQuorum.
func checkHistoryCopies(status *admin.Status) error {
	if history := status.History; history.ClaimedCopies < status.Quorum && status.QuorumMargin >= 0 {
		return fmt.Errorf("%d replicas claim blocks %d to %d, expected at least %d", history.ClaimedCopies, history.FirstSequence, history.LastSequence, status.Quorum)
	}
	return nil
}
