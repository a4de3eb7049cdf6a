# Alerts on the output of `holdfast status --prometheus`. docs/runbook.md says what to do.
# The verdict also covers coded blocks, which can be in trouble while their ranges are not.
groups:
  - name: holdfast
    rules:
      - alert: HoldfastDataLost
        expr: holdfast_ranges_lost > 0 or ignoring(verdict) holdfast_verdict{verdict="lost"} == 1
        labels: {severity: critical}
        annotations: {summary: "Some keys are lost"}
      - alert: HoldfastUnavailable
        expr: >-
          (holdfast_ranges_unavailable > 0 or ignoring(verdict) holdfast_verdict{verdict="unavailable"} == 1)
          and ignoring(verdict) holdfast_job_restoring == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Some keys cannot be read or written"}
      - alert: HoldfastNotRepaired
        expr: holdfast_ranges_missing_copies > 0 or ignoring(verdict) holdfast_verdict{verdict="degraded"} == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Copies or fragments are still missing"}
      - alert: HoldfastSnapshotsMissed
        expr: holdfast_snapshots_overdue == 1 or holdfast_snapshots_failing == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Snapshots fail, or two in a row are missing"}
      - alert: HoldfastNodeNearlyFull
        expr: holdfast_node_fullest_rank_ratio > 0.7 # Writes end Full at 0.8.
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is running out of memory for writes"}
      - alert: HoldfastNodeSlow
        expr: avg_over_time(holdfast_node_slow[5m]) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is slow"}
      - alert: HoldfastCallsFail
        expr: >
          sum without (node, processes, kind) (rate(holdfast_errors_total[5m]))
          > 0.01 * sum without (node, processes, kind) (rate(holdfast_calls_total[5m]))
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of calls end in an error"}
      - alert: HoldfastReportStale
        expr: time() - holdfast_report_timestamp_seconds > 300
        labels: {severity: warning}
        annotations: {summary: "There has been no report for 5 minutes; the job may have died"}
