# Prometheus alert rules for one member's replica. They expect a scrape job named viewsync.
# docs/reference/problems.md says what to do about each.
groups:
  - name: viewsync
    rules:
      - alert: ViewsyncReplicaDown
        expr: up{job="viewsync"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Replica {{ $labels.instance }} does not answer."

      # Service discovery removes a target together with its series, so no other rule fires.
      - alert: ViewsyncTargetMissing
        expr: (max_over_time(up{job="viewsync"}[1h]) unless up{job="viewsync"}) or absent(up{job="viewsync"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus no longer scrapes {{ or $labels.instance \"any replica\" }}."

      # The severity label comes from the metric.
      - alert: ViewsyncProblem
        expr: viewsync_problem == 1
        annotations:
          summary: "{{ $labels.instance }} has the problem {{ $labels.problem }}. Its status and log give the cause."

      - alert: ViewsyncQuorumLost
        expr: viewsync_quorum_margin < 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Replica {{ $labels.instance }} sees no quorum."

      - alert: ViewsyncQuorumMarginZero
        expr: viewsync_quorum_margin == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "One more failure stops the cluster."

      - alert: ViewsyncReplicaStale
        expr: viewsync_available == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Replica {{ $labels.instance }} is stale or does not vote."

      - alert: ViewsyncPeerUnavailable
        expr: viewsync_peer_condition{condition="available"} == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Peer {{ $labels.peer }} is unreachable, stale or does not vote."

      - alert: ViewsyncClockSkew
        expr: abs(viewsync_clock_skew_seconds) > 2
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from its peers' by {{ $value }} s."

      - alert: ViewsyncClockUnconfirmed
        expr: viewsync_clock_step_seconds > 25 * 3600
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not trust its clock. Correct it, or run viewsync clock confirm."

      - alert: ViewsyncViewChurn
        expr: changes(viewsync_view[10m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "The view changed at least {{ $value }} times in 10 minutes."

      - alert: ViewsyncSlowFsync
        expr: histogram_quantile(0.99, rate(viewsync_task_duration_seconds_bucket{queue="log"}[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of log writes on {{ $labels.instance }} take more than 100 ms."

      - alert: ViewsyncDiskFillingUp
        expr: predict_linear(viewsync_disk_available_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."

      - alert: ViewsyncDiskAlmostFull
        expr: viewsync_disk_available_bytes / viewsync_disk_size_bytes < 0.05
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has less than 5% free."

      - alert: ViewsyncHistoryIncomplete
        expr: viewsync_history_complete == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.instance }} has lacked part of its history for an hour."

      - alert: ViewsyncHistoryScarce
        expr: viewsync_history_assured_copies <= 1 and viewsync_quorum_margin >= 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "By the count of {{ $labels.instance }}, one more lost disk may lose part of the history."

      - alert: ViewsyncEquivocation
        expr: viewsync_peer_equivocated == 1
        labels: {severity: critical}
        annotations:
          summary: "Peer {{ $labels.peer }} signed conflicting statements."
