package server

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/network/transport"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server/admin"
)

// counters holds the metrics that the server itself increments.
type counters struct {
	events           *prometheus.CounterVec
	messagesByKind   *prometheus.CounterVec
	receivedMessages [protocol.KindCount]prometheus.Counter
	durationsByStage *prometheus.HistogramVec
	stageDurations   [environment.StageCount]prometheus.Observer
}

func newCounters() *counters {
	m := &counters{
		events: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "viewsync_events_total", Help: "Uncommon protocol events by name.",
		}, []string{"event"}),
		messagesByKind: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "viewsync_received_messages_total", Help: "Decoded messages from peers by kind.",
		}, []string{"kind"}),
		durationsByStage: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "viewsync_stage_duration_seconds", Help: "Durations of the stages of blocks and of this replica's batches.",
			Buckets: prometheus.ExponentialBuckets(0.002, 2, 10),
		}, []string{"stage"}),
	}
	for stage := range environment.StageCount {
		m.stageDurations[stage] = m.durationsByStage.WithLabelValues(stage.String())
	}
	for kind := range protocol.KindCount {
		m.receivedMessages[kind] = m.messagesByKind.WithLabelValues(kind.String())
	}
	return m
}

func (m *counters) countEvent(name string) { m.events.WithLabelValues(name).Inc() }

func (m *counters) observeStage(stage environment.Stage, duration time.Duration) {
	m.stageDurations[stage].Observe(duration.Seconds())
}

func (s *server) listCollectors() []prometheus.Collector {
	collectors := []prometheus.Collector{
		s.counters.events, s.counters.messagesByKind, s.counters.durationsByStage,
		admin.Collector(s.emitLoop), admin.Collector(s.emitTransport), admin.Collector(s.emitFrontend), admin.Collector(s.emitDisk),
	}
	for _, q := range s.loop.queues {
		collectors = append(collectors, q.durations)
	}
	return collectors
}

func (s *server) emitLoop(e admin.Emitter) {
	e.EmitCounter("loop_busy_seconds", "Time spent in the event loop.", time.Duration(s.loop.busyTime.Load()).Seconds())
	for name, q := range s.loop.queues {
		e.EmitGauge("queue_tasks", "Tasks that wait or run, by queue.", float64(q.length.Load()), "queue", queueNames[name])
	}
}

// emitTransport labels traffic by class and faults by peer, which keeps a large cluster's series few.
func (s *server) emitTransport(e admin.Emitter) {
	var byClass [protocol.ClassCount]transport.Statistics
	for id := range protocol.MemberID(s.epochs.Load().Latest().MemberCount()) {
		if id == s.identity.Self {
			continue
		}
		var total transport.Statistics
		for class := range protocol.ClassCount {
			statistics := s.transport.GetStatistics(id, class)
			total.Add(statistics)
			byClass[class].Add(statistics)
		}
		label := strconv.Itoa(int(id))
		e.EmitCounter("peer_connections", "Connections established with the peer; a complete set is three.", float64(total.ConnectCount), "peer", label)
		e.EmitCounter("peer_invalid_frames", "Undecodable or oversized frames from the peer.", float64(total.InvalidCount), "peer", label)
		e.EmitCounter("peer_handling_seconds", "Time spent on the frames of the peer.", total.HandlingTime.Seconds(), "peer", label)
		e.EmitCounter("peer_throttled_seconds", "Time for which reading from the peer was suspended.", total.ThrottledTime.Seconds(), "peer", label)
	}
	e.EmitGauge("transport_bulk_limit_bytes_per_second", "Rate to which responses to peers are paced.", s.transport.GetBulkRate())
	for class, total := range byClass {
		label := transport.ClassNames[class]
		e.EmitCounter("transport_sent_frames", "Frames queued for peers.", float64(total.SentCount), "class", label)
		e.EmitCounter("transport_sent_bytes", "Payload bytes queued for peers.", float64(total.SentBytes), "class", label)
		e.EmitCounter("transport_received_frames", "Frames received from peers.", float64(total.ReceivedCount), "class", label)
		e.EmitCounter("transport_received_bytes", "Payload bytes received from peers.", float64(total.ReceivedBytes), "class", label)
		e.EmitCounter("transport_dropped_frames", "Frames dropped for a full queue or a missing connection.", float64(total.DroppedCount), "class", label)
		e.EmitGauge("transport_queued_bytes", "Bytes in the send queues; a broadcast counts once per peer.", float64(total.QueuedBytes), "class", label)
	}
}

func (s *server) emitFrontend(e admin.Emitter) {
	const refusalsHelp = "Client requests refused with a retryable error."
	clients := &s.frontend.Counters
	e.EmitGauge("client_connections", "Open client connections.", float64(clients.Connections.Load()))
	e.EmitCounter("client_rejected_connections", "Failed client handshakes and connections over a member's limit.", float64(clients.RejectedConnections.Load()))
	e.EmitCounter("client_invalid_inputs", "Client connections closed for a malformed frame or a bad signature.", float64(clients.InvalidInputs.Load()))
	e.EmitCounter("client_slow_readers", "Client connections closed for unread output.", float64(clients.SlowReaders.Load()))
	e.EmitCounter("client_accepted_requests", "Client requests accepted for ordering.", float64(clients.AcceptedRequests.Load()))
	e.EmitCounter("client_refused_requests", refusalsHelp, float64(clients.OverloadRefusals.Load()), "reason", "overloaded")
	e.EmitCounter("client_refused_requests", refusalsHelp, float64(clients.UnavailableRefusals.Load()), "reason", "unavailable")
	e.EmitCounter("client_sent_replies", "Replies sent to clients.", float64(clients.SentReplies.Load()))
	e.EmitCounter("client_dropped_replies", "Replies dropped because routing was behind.", float64(clients.DroppedReplies.Load()))
}

// emitDisk emits nothing while the store's directory does not exist.
func (s *server) emitDisk(e admin.Emitter) {
	var usage unix.Statfs_t
	if unix.Statfs(s.directory.GetStorePath(), &usage) == nil {
		e.EmitGauge("disk_available_bytes", "Free space on the file system of the store.", float64(usage.Bavail)*float64(usage.Frsize))
		e.EmitGauge("disk_size_bytes", "Size of the file system of the store.", float64(usage.Blocks)*float64(usage.Frsize))
	}
}
