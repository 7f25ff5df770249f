package main

import (
	"cmp"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// Values of statusRow.Source.
const (
	sourceDirect = "direct"
	sourceClaim  = "claim"
	sourceNone   = "none"
)

// stateUnknown is the state of a replica that is known only by its claim.
const stateUnknown = "unknown"

// statusRow is one element of the --json array. Its own fields take precedence over those of Status.
type statusRow struct {
	ID              int                 `json:"id"`
	Name            string              `json:"name"`
	Source          string              `json:"source"`
	State           string              `json:"state"`
	Voting          bool                `json:"voting"`
	View            uint64              `json:"view"`
	LastCommitted   uint64              `json:"last_committed"`
	LastExecuted    uint64              `json:"last_executed"`
	Condition       string              `json:"condition"`
	LagBlocks       uint64              `json:"lag_blocks"`
	Equivocated     bool                `json:"equivocated"`
	Role            string              `json:"role,omitempty"`
	Epoch           uint32              `json:"epoch"`
	Software        *handshake.Software `json:"software"`
	ConnectionError string              `json:"connection_error,omitempty"`
	// Status is nil unless the replica answered itself.
	*localcluster.Status
	// Replicas stays empty. It hides Status.Replicas, which would repeat the array in every element.
	Replicas []admin.Replica `json:"replicas,omitempty"`
}

// statusReport combines the answers of the replicas that were asked with their view of the others.
type statusReport struct {
	rows []statusRow
	// observer is the answering replica that sees the most available ones. If err is set, it is nil.
	observer *localcluster.Status
	err      error
	// isSingleReplica is true if the restart in question is the observer's, not that of any one replica.
	isSingleReplica bool
	requiredMargin  int
}

func newStatusReport(target statusTarget, samples []localcluster.Sample, requiredMargin int) *statusReport {
	report := &statusReport{isSingleReplica: len(target.ids) == 1, requiredMargin: requiredMargin}
	for _, replica := range target.cluster.Replicas {
		report.rows = append(report.rows, newStatusRow(replica.ID, replica.Name))
	}
	for index := range samples {
		if sample := &samples[index]; sample.Err == nil {
			report.rows[sample.ID].Status = &sample.Status
			if report.observer == nil || sample.AvailableCount > report.observer.AvailableCount {
				report.observer = &sample.Status
			}
		}
	}
	if report.observer == nil {
		report.err = fmt.Errorf("no replica answered; replica %d: %w", samples[0].ID, samples[0].Err)
		return report
	}
	for index, observed := range report.observer.Replicas {
		if index == len(report.rows) {
			report.rows = append(report.rows, newStatusRow(index, observed.Name))
		}
		report.rows[index].applyObservation(observed)
	}
	// A direct answer is newer than the claim from which the observer computed the lag.
	observerRow := report.rows[report.observer.ID]
	clusterSequence := observerRow.LastExecuted + observerRow.LagBlocks
	for index := range report.rows {
		if row := &report.rows[index]; row.Source == sourceDirect {
			row.LagBlocks = clusterSequence - min(clusterSequence, row.LastExecuted)
		}
	}
	return report
}

func newStatusRow(id int, name string) statusRow {
	return statusRow{ID: id, Name: name, Source: sourceNone, State: admin.ConditionUnreachable, Condition: admin.ConditionUnreachable}
}

func (r *statusRow) applyObservation(observed admin.Replica) {
	r.Condition, r.LagBlocks, r.Equivocated = observed.Condition, observed.LagBlocks, observed.Equivocated
	r.Role, r.Software, r.ConnectionError = observed.Role, observed.Software, observed.ConnectionError
	if status := r.Status; status != nil {
		r.Source, r.State, r.Epoch = sourceDirect, status.State, status.Epoch
		r.Voting, r.View, r.LastCommitted, r.LastExecuted = status.Voting, status.View, status.LastCommitted, status.LastExecuted
	} else if claim := observed.Claim; claim != nil {
		r.Source, r.Epoch, r.View, r.LastCommitted, r.LastExecuted = sourceClaim, claim.Epoch, claim.View, claim.LastCommitted, claim.LastExecuted
		if observed.Condition != admin.ConditionUnreachable {
			r.State, r.Voting = stateUnknown, claim.Voting
		}
	}
}

// checkRestart returns the reason why a restart is not safe, or nil.
func (r *statusReport) checkRestart() error {
	countWithout := (*admin.Status)(r.observer).CountAvailableWithout
	remainingCount := countWithout(r.observer.ID)
	if !r.isSingleReplica {
		for id := range r.rows {
			remainingCount = min(remainingCount, countWithout(id))
		}
	}
	if requiredCount := r.observer.Quorum + r.requiredMargin; remainingCount < requiredCount {
		return fmt.Errorf("the available replicas would be %d, expected at least %d that all reach each other", remainingCount, requiredCount)
	}
	return nil
}

// checkDiskReplacement returns the reason why losing a data directory is not safe, or nil.
func (r *statusReport) checkDiskReplacement() error {
	return cmp.Or(r.checkReplicaLoss(), r.checkOutboxRecovery())
}

// checkOutboxRecovery fails if the gateway in a replica is not known to be able to rebuild its outbox.
func (r *statusReport) checkOutboxRecovery() error {
	for _, row := range r.rows {
		if row.Status != nil && row.GatewayRecoveryRisk != "" {
			return fmt.Errorf("replica %d: %s", row.ID, row.GatewayRecoveryRisk)
		}
	}
	return nil
}

// checkReplicaLoss is checkDiskReplacement for a member that no longer needs its gateway.
func (r *statusReport) checkReplicaLoss() error {
	if err := r.checkRestart(); err != nil {
		return err
	}
	return r.checkHistoryCopies()
}

// checkRemoval returns the reason why losing a data directory and its replica's archive is not safe, or nil.
func (r *statusReport) checkRemoval() error {
	for _, row := range r.rows {
		if row.Status == nil {
			continue
		}
		// One of the claimed copies may be this replica's.
		if archived := row.History.Archived; archived.LastSequence > 0 && archived.ClaimedCopies <= r.observer.Quorum {
			return fmt.Errorf("blocks %d to %d have fewer than %d online copies outside the archive of replica %d; copy its files into the other archives first",
				archived.FirstSequence, archived.LastSequence, r.observer.Quorum, row.ID)
		}
	}
	return r.checkReplicaLoss()
}

// errArchiveUnreported means that a replica's build leaves archived blocks out of history.redundant.
var errArchiveUnreported = errors.New("its build does not report the copies of archived blocks; restart it with this build first")

func (r *statusReport) checkHistoryCopies() error {
	for _, row := range r.rows {
		if row.Status != nil && row.History.IsRedundant && !row.History.Archived.IsRedundant {
			return fmt.Errorf("replica %d: %w", row.ID, errArchiveUnreported)
		}
		if row.Status == nil || row.History.IsRedundant {
			continue
		}
		switch archived := row.History.Archived; {
		case archived.IsRedundant || archived.LastSequence == 0:
			return fmt.Errorf("fewer than %d replicas other than replica %d hold blocks %d to %d", r.observer.Quorum, row.ID, row.History.FirstSequence, row.History.LastSequence)
		case archived.ClaimedCopies == 0:
			return fmt.Errorf("no replica claims the archived blocks %d to %d", archived.FirstSequence, archived.LastSequence)
		default:
			return fmt.Errorf("the archive of replica %d is on the same disk or is not responding, and fewer than %d other replicas hold blocks %d to %d; make it readable on another disk first",
				row.ID, r.observer.Quorum, archived.FirstSequence, archived.LastSequence)
		}
	}
	return nil
}
