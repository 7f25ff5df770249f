package admin

import (
	"cmp"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"mirova.example/viewsync/internal/network/handshake"
)

// Emitter writes samples during a scrape. Labels alternate between names and values.
type Emitter struct {
	samples chan<- prometheus.Metric
}

// EmitGauge writes one sample of the gauge viewsync_NAME.
func (e Emitter) EmitGauge(name, help string, value float64, labels ...string) {
	e.emitSample(prometheus.GaugeValue, name, help, value, labels)
}

// EmitCounter writes one sample of the counter viewsync_NAME_total.
func (e Emitter) EmitCounter(name, help string, value float64, labels ...string) {
	e.emitSample(prometheus.CounterValue, name+"_total", help, value, labels)
}

func (e Emitter) emitSample(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	var labelNames, labelValues []string
	for index := 0; index < len(labels); index += 2 {
		labelNames, labelValues = append(labelNames, labels[index]), append(labelValues, labels[index+1])
	}
	e.samples <- prometheus.MustNewConstMetric(prometheus.NewDesc("viewsync_"+name, help, labelNames, nil), valueType, value, labelValues...)
}

// Collector is a prometheus.Collector that computes its samples at each scrape.
type Collector func(Emitter)

// Describe implements prometheus.Collector. It describes nothing, which makes the collector unchecked.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c Collector) Collect(samples chan<- prometheus.Metric) { c(Emitter{samples}) }

func newStatusCollector(monitor *Monitor) Collector {
	return func(e Emitter) {
		status := monitor.GetStatus()
		e.EmitGauge("info", "Identity of this replica.", 1,
			"replica", strconv.Itoa(status.ID), "cluster_name", status.ClusterName, "fingerprint", status.Fingerprint)
		for _, state := range states {
			e.EmitGauge("state", "1 for the current state.", toFloat(state == status.State), "state", state)
		}
		self := status.Replicas[status.ID]
		e.EmitGauge("voting", "1 if this replica votes.", toFloat(status.Voting))
		e.EmitGauge("available", "1 if this replica is not stale and, unless it is an observer, votes.", toFloat(self.isCurrent()))
		e.EmitGauge("epoch", "Current epoch.", float64(status.Epoch))
		e.EmitGauge("protocol_version", "Protocol version of the current epoch.", float64(status.ProtocolVersion))
		e.EmitGauge("lag_blocks", "Blocks by which this replica's execution trails the cluster.", float64(self.LagBlocks))
		e.EmitGauge("view", "Installed view.", float64(status.View))
		e.EmitGauge("leader", "ID of the leader of the installed view.", float64(status.Leader))
		e.EmitGauge("last_committed_sequence", "Sequence of the last committed block.", float64(status.LastCommitted))
		e.EmitGauge("last_executed_sequence", "Sequence of the last executed block.", float64(status.LastExecuted))
		e.EmitGauge("executed_instructions", "Instructions executed since genesis, including those that a snapshot covers.", float64(status.ExecutedInstructions))
		e.EmitGauge("history_complete", "1 if no block is waiting for backfill or missing from the archive.", toFloat(status.HistoryComplete))
		e.EmitGauge("history_claimed_copies", "Fewest copies of any range that this replica has not archived or pruned, by peers' claims.", float64(status.History.ClaimedCopies))
		e.EmitGauge("history_assured_copies", "Copies of that range that remain if f claims are false.", float64(status.History.AssuredCopies))
		e.EmitGauge("history_archived_copies", "Claimed copies of the rarest range in this replica's archive. A shared archive is one.", float64(status.History.Archived.ClaimedCopies))
		e.EmitGauge("history_missing_blocks", "Pruned blocks that are in no readable archive file and not declared offline.", float64(status.History.Missing.BlockCount))
		e.EmitGauge("history_redundant", "1 if a quorum of the other replicas claims every range.", toFloat(status.History.IsRedundant))
		e.EmitCounter("fetched_bytes", "Blocks, state and history received on request.", float64(status.Sync.ReceivedBytes))
		e.EmitCounter("fetched_duplicate_bytes", "Fetched bytes that were no longer needed when they arrived.", float64(status.Sync.DuplicateBytes))
		e.EmitGauge("sync_remaining_bytes", "State and committed blocks that are known to be missing.", float64(status.Sync.RemainingBytes))
		e.EmitCounter("state_transfers", "Snapshot transfers begun.", float64(status.StateTransfers))
		e.EmitGauge("checkpoint_sequence", "Sequence of the newest certified checkpoint.", float64(status.Checkpoint))
		e.EmitGauge("view_timeout_seconds", "Current view timeout.", status.TimeoutMs/1000)
		e.EmitGauge("round_trip_seconds", "Round-trip time within which a quorum answers.", status.RoundTripMs/1000)
		e.EmitGauge("clock_step_seconds", "Step of the machine's clock that this replica is ignoring.", float64(status.ClockStepMs)/1000)
		e.EmitGauge("clock_skew_seconds", "Lead of the machine's clock over those of f+1 voters; negative if it is behind.", float64(status.ClockSkewMs)/1000)
		e.EmitGauge("quorum_margin", "Further failures that a quorum survives, by peers' claims.", float64(status.QuorumMargin))
		for _, replica := range status.Replicas {
			software := cmp.Or(replica.Software, &handshake.Software{})
			e.EmitGauge("member_info", "Name and role of each member, with the build and highest protocol version that its replica claims.", 1,
				"member", strconv.Itoa(replica.ID), "name", replica.Name, "role", replica.Role,
				"build", software.Build, "max_protocol_version", strconv.Itoa(int(software.MaxProtocolVersion)))
			if replica.ID != status.ID && replica.Role != RoleRetired {
				emitPeer(e, replica)
			}
		}
	}
}

func emitPeer(e Emitter, replica Replica) {
	peer := strconv.Itoa(replica.ID)
	for _, condition := range conditions {
		if condition == ConditionAvailable && replica.Role != RoleVoter {
			continue // An observer never raises the alert for an unavailable peer.
		}
		e.EmitGauge("peer_condition", "1 for the current condition of the peer, by its claims.", toFloat(condition == replica.Condition), "peer", peer, "condition", condition)
	}
	e.EmitGauge("peer_equivocated", "1 if this replica holds signed evidence that the peer equivocated.", toFloat(replica.Equivocated), "peer", peer)
	if replica.Claim != nil {
		e.EmitGauge("peer_claimed_clock_offset_seconds", "Lead of the time that the peer claims over this replica's.", float64(replica.Claim.ClockOffsetMs)/1000, "peer", peer)
		e.EmitGauge("peer_claimed_view", "View that the peer last claimed.", float64(replica.Claim.View), "peer", peer)
		e.EmitGauge("peer_claimed_lag_blocks", "Blocks by which the peer's last claim trails the cluster.", float64(replica.LagBlocks), "peer", peer)
	}
}

func toFloat(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
