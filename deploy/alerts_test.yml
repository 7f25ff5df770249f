# Run with: promtool test rules deploy/alerts_test.yml
# Each test checks one alert before and after it is due.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 15s
    input_series:
      - {series: 'viewsync_clock_step_seconds{instance="a"}', values: '72000x4 259200x9'}
    alert_rule_test:
      - {alertname: ViewsyncClockUnconfirmed, eval_time: 60s, exp_alerts: []}
      - alertname: ViewsyncClockUnconfirmed
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a does not trust its clock. Correct it, or run viewsync clock confirm."}

  - interval: 15s
    input_series:
      - {series: 'viewsync_clock_skew_seconds{instance="a"}', values: '1x4 -72000x9'}
    alert_rule_test:
      - {alertname: ViewsyncClockSkew, eval_time: 60s, exp_alerts: []}
      - alertname: ViewsyncClockSkew
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The clock of a differs from its peers' by 72000 s."}

  - interval: 1m
    input_series:
      - {series: 'up{job="viewsync", instance="a"}', values: '1x9 0x9'}
    alert_rule_test:
      - {alertname: ViewsyncReplicaDown, eval_time: 9m, exp_alerts: []}
      - alertname: ViewsyncReplicaDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, job: viewsync, instance: a}
            exp_annotations: {summary: "Replica a does not answer."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_quorum_margin{instance="a"}', values: '0x9 -1x9'}
    alert_rule_test:
      - {alertname: ViewsyncQuorumLost, eval_time: 9m, exp_alerts: []}
      - alertname: ViewsyncQuorumLost
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "Replica a sees no quorum."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_quorum_margin{instance="a"}', values: '1x9 0x9'}
    alert_rule_test:
      - {alertname: ViewsyncQuorumMarginZero, eval_time: 11m, exp_alerts: []}
      - alertname: ViewsyncQuorumMarginZero
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "One more failure stops the cluster."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_available{instance="a"}', values: '1 0 1x7 0x9'}
    alert_rule_test:
      - {alertname: ViewsyncReplicaStale, eval_time: 1m, exp_alerts: []}
      - alertname: ViewsyncReplicaStale
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "Replica a is stale or does not vote."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_peer_condition{peer="3", condition="available"}', values: '0x20'}
      - {series: 'viewsync_peer_condition{peer="4", condition="stale"}', values: '0x20'}
    alert_rule_test:
      - {alertname: ViewsyncPeerUnavailable, eval_time: 14m, exp_alerts: []}
      - alertname: ViewsyncPeerUnavailable
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, peer: "3", condition: available}
            exp_annotations: {summary: "Peer 3 is unreachable, stale or does not vote."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_view{instance="a"}', values: '1 12x10 13+1x9'}
    alert_rule_test:
      - {alertname: ViewsyncViewChurn, eval_time: 9m, exp_alerts: []}
      - alertname: ViewsyncViewChurn
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The view changed at least 6 times in 10 minutes."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_task_duration_seconds_bucket{instance="a", queue="log", le="0.064"}', values: '0+1000x10 10900+900x15'}
      - {series: 'viewsync_task_duration_seconds_bucket{instance="a", queue="log", le="0.256"}', values: '0+1000x26'}
      - {series: 'viewsync_task_duration_seconds_bucket{instance="a", queue="log", le="+Inf"}', values: '0+1000x26'}
    alert_rule_test:
      - {alertname: ViewsyncSlowFsync, eval_time: 10m, exp_alerts: []}
      - alertname: ViewsyncSlowFsync
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, queue: log}
            exp_annotations: {summary: "The slowest 1% of log writes on a take more than 100 ms."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_disk_available_bytes{instance="a"}', values: '1500-1x200'}
    alert_rule_test:
      - {alertname: ViewsyncDiskFillingUp, eval_time: 60m, exp_alerts: []}
      - alertname: ViewsyncDiskFillingUp
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The disk of a will be full within a day."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_disk_available_bytes{instance="a"}', values: '6x9 4x9'}
      - {series: 'viewsync_disk_size_bytes{instance="a"}', values: '100x19'}
    alert_rule_test:
      - {alertname: ViewsyncDiskAlmostFull, eval_time: 9m, exp_alerts: []}
      - alertname: ViewsyncDiskAlmostFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The disk of a has less than 5% free."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_history_complete{instance="a"}', values: '0x70'}
    alert_rule_test:
      - {alertname: ViewsyncHistoryIncomplete, eval_time: 59m, exp_alerts: []}
      - alertname: ViewsyncHistoryIncomplete
        eval_time: 61m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Replica a has lacked part of its history for an hour."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_peer_equivocated{peer="3"}', values: '0x9 1x9'}
    alert_rule_test:
      - {alertname: ViewsyncEquivocation, eval_time: 9m, exp_alerts: []}
      - alertname: ViewsyncEquivocation
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, peer: "3"}
            exp_annotations: {summary: "Peer 3 signed conflicting statements."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_history_assured_copies{instance="a"}', values: '2x9 1x9'}
      - {series: 'viewsync_quorum_margin{instance="a"}', values: '0x19'}
    alert_rule_test:
      - {alertname: ViewsyncHistoryScarce, eval_time: 9m, exp_alerts: []}
      - alertname: ViewsyncHistoryScarce
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "By the count of a, one more lost disk may lose part of the history."}

  - interval: 1m
    input_series:
      - {series: 'viewsync_problem{instance="a", problem="log_stalled", severity="critical"}', values: '0x9 1x9'}
    alert_rule_test:
      - {alertname: ViewsyncProblem, eval_time: 9m, exp_alerts: []}
      - alertname: ViewsyncProblem
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, problem: log_stalled, instance: a}
            exp_annotations: {summary: "a has the problem log_stalled. Its status and log give the cause."}

  - interval: 1m
    input_series:
      - {series: 'up{job="viewsync", instance="a"}', values: '1x9 stale'}
      - {series: 'up{job="viewsync", instance="b"}', values: '1x19 stale'}
    alert_rule_test:
      - {alertname: ViewsyncTargetMissing, eval_time: 9m, exp_alerts: []}
      - alertname: ViewsyncTargetMissing
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, job: viewsync, instance: a}
            exp_annotations: {summary: "Prometheus no longer scrapes a."}
      - alertname: ViewsyncTargetMissing
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: critical, job: viewsync}
            exp_annotations: {summary: "Prometheus no longer scrapes any replica."}
