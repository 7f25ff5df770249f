package server

import (
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wallclock"
)

const loopStallDelay = 3 * time.Second

// taskConditions hold while one task of a serial queue has run for longer than timeout. Snapshots and
// background tasks are paced, so they may take long. The node watches the log's queue itself.
var taskConditions = []struct {
	name     string
	severity health.Severity
	queue    environment.Queue
	timeout  time.Duration
}{
	{"execution_stalled", health.Critical, environment.QueueExecute, 10 * time.Second},
	{"snapshot_stalled", health.Warning, environment.QueueSnapshot, time.Minute},
	{"background_stalled", health.Warning, environment.QueueBackground, time.Minute},
}

// statusConditions are the ways of being stuck that follow from the status. The deterministic core
// cannot use package health, so it reports facts, which are evaluated here. docs/reference/problems.md lists them.
var statusConditions = []struct {
	name     string
	severity health.Severity
	delay    time.Duration
	check    func(*admin.Status) error
}{
	{"not_active", health.Critical, 5 * time.Second, checkActive},
	{"execution_diverged", health.Critical, 0, checkDivergence},
	{"log_stalled", health.Critical, 0, checkLog},
	{"quorum_unavailable", health.Critical, 3 * time.Second, checkQuorum},
	{"requests_refused", health.Warning, time.Second, checkAdmission},
	{"history_scarce", health.Warning, 10 * time.Second, checkHistoryCopies},
	{"archive_incomplete", health.Warning, 5 * time.Second, checkArchive},
	{"clock_stepped", health.Warning, 0, checkClockStep},
	{"clock_unconfirmed", health.Warning, time.Second, checkClockLead},
	{"clock_skew", health.Warning, 3 * time.Second, checkClockSkew},
}

func (s *server) reportStatusConditions(status *admin.Status) {
	s.reportApplicationFailures()
	s.Health.Register("file_limit_low", health.Warning, 0).Report(listener.CheckFileLimit(s.epochs.Load()))
	s.Health.Register("bbr_unavailable", health.Warning, 0).Report(s.transport.CheckCongestionControl())
	s.Health.Register("client_outdated", health.Warning, 0).Report(s.checkOwnClients())
	for _, condition := range statusConditions {
		s.Health.Register(condition.name, condition.severity, condition.delay).Report(condition.check(status))
	}
	if status.State == admin.StateStarting {
		return // Loading a large state is one long task, which not_active reports.
	}
	for _, condition := range taskConditions {
		s.Health.Register(condition.name, condition.severity, time.Second).Report(s.loop.queues[condition.queue].checkProgress(condition.timeout))
	}
}

func checkLog(status *admin.Status) error {
	if status.LogStallMs > 0 {
		return fmt.Errorf("a write to the log has taken %d ms, so this replica's votes do not arrive; check its disk", status.LogStallMs)
	}
	return nil
}

func checkClockStep(status *admin.Status) error {
	if status.ClockStepMs != 0 && status.ClockStepMs <= wallclock.MaxLead.Milliseconds() {
		return fmt.Errorf(`the machine's clock is %s the time that the replica signs; the replica adopts it once that has lasted for %v, or after "viewsync clock confirm"`,
			describeClockOffset(status.ClockStepMs), wallclock.AdoptionDelay)
	}
	return nil
}

func checkClockLead(status *admin.Status) error {
	if status.ClockStepMs > wallclock.MaxLead.Milliseconds() {
		return fmt.Errorf(`the machine's clock is %s the time that the replica signs; correct the clock or, if it is right, run "viewsync clock confirm"`,
			describeClockOffset(status.ClockStepMs))
	}
	return nil
}

func checkClockSkew(status *admin.Status) error {
	if max(status.ClockSkewMs, -status.ClockSkewMs) > wallclock.Tolerance.Milliseconds() {
		return fmt.Errorf("the machine's clock is %s those of at least %d other voters, expected at most %v; check NTP",
			describeClockOffset(status.ClockSkewMs), status.MaxFaulty+1, wallclock.Tolerance)
	}
	return nil
}

func describeClockOffset(milliseconds int64) string {
	magnitude := (time.Duration(milliseconds) * time.Millisecond).Abs().Round(100 * time.Millisecond)
	if milliseconds < 0 {
		return fmt.Sprint(magnitude, " behind")
	}
	return fmt.Sprint(magnitude, " ahead of")
}

func checkActive(status *admin.Status) error {
	if status.State != admin.StateActive && status.State != admin.StateDiverged {
		return errors.New(status.State + ": " + status.Reason)
	}
	return nil
}

// checkAdmission reports the one refusal that no other condition covers.
func checkAdmission(status *admin.Status) error {
	if status.RefusalReason == node.RefusalDegraded {
		return errors.New("the replica sends its clients to other replicas, because " + status.RefusalReason)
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
	if status.ProtocolVersion == 0 {
		return nil
	}
	return status.CheckQuorum()
}

// checkHistoryCopies leaves a lost quorum, in which most copies are merely unreachable, to checkQuorum.
func checkHistoryCopies(status *admin.Status) error {
	if history := status.History; history.ClaimedCopies < status.Quorum && status.QuorumMargin >= 0 {
		return fmt.Errorf("%d replicas claim blocks %d to %d, expected at least %d", history.ClaimedCopies, history.FirstSequence, history.LastSequence, status.Quorum)
	}
	return nil
}
