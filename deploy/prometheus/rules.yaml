# Alerts about sketchmon itself, for one cluster. For alerts about traffic, see docs/alerts.md.
# Each layer is scraped in a job of its own, so the rules about answers keep the label job.
groups:
  - name: sketchmon-cluster
    rules:
      - alert: SketchmonUnavailable
        # Only the first shard has the state of the traffic alerts.
        expr: absent(sketchmon_answer_available == 1) or absent(sketchmon_alert_errors)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator of the first shard can answer. Its edges are spooling, and traffic alerts are not evaluated. Run sketchmon status.
      # This needs the label "machine", which the prometheus-targets.yaml of sketchmon init gives.
      - alert: SketchmonMachineDown
        expr: max by (machine) (up{job="sketchmon-coordinator", machine!=""}) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No coordinator of machine {{ $labels.machine }} replies. Another failure or restart in its group stops its shards.
      - alert: SketchmonCoordinatorDown
        expr: >-
          (up{job="sketchmon-coordinator"} == 0 or sketchmon_answer_available == 0)
          unless on (machine) max by (machine) (up{job="sketchmon-coordinator", machine!=""}) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot answer. Another failure or restart in its shard stops that shard."
      - alert: SketchmonLeadersUnbalanced
        expr: sketchmon_coordinator_preferred_leader == 1 and sketchmon_coordinator_leader == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but does not lead its shard, so another machine has its load. Check it for restarts, a slow disk or a bad link."
      - alert: SketchmonAnswersPartial
        expr: min by (job) (sketchmon_answer_partial) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Answers are partial, so counts may be short and some traffic alerts cannot fire or clear. sketchmon top names the edges.
      - alert: SketchmonEgressAnswersPartial
        expr: min by (job) (sketchmon_egress_answer_partial) == 1 and min by (job) (sketchmon_answer_partial) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Egress answers are partial, although ingress answers are complete. sketchmon top --direction egress names the edges.
      - alert: SketchmonCoverageLow
        expr: max by (job) (sketchmon_answer_covered_edges / sketchmon_answer_expected_edges) < 0.95
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Answers cover only {{ $value | humanizePercentage }} of the edges. Run sketchmon fleet load.
      # An edge that counts no egress is a gap of its own kind, which does not count here.
      - alert: SketchmonEgressCoverageLow
        expr: >-
          max by (job) (sum without (reason) (sketchmon_egress_answer_gap_edges{reason!~"direction_not_counted|counted_loss"}) / sketchmon_answer_expected_edges) > 0.05
          unless max by (job) (sketchmon_answer_covered_edges / sketchmon_answer_expected_edges) < 0.95
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Egress answers lack {{ $value | humanizePercentage }} of the edges. Run sketchmon top --direction egress.
      - alert: SketchmonHostsRefused
        expr: max(sketchmon_coordinator_refused_hosts) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} hosts cannot join, so their traffic is not counted. sketchmon status gives the cause."
      - alert: SketchmonRelaysDisconnected
        expr: sketchmon_ingest_disconnected_relays > 0 and sketchmon_coordinator_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} site relays do not reach {{ $labels.instance }}, so their regions may have no spare. Run sketchmon fleet relay list."
      - alert: SketchmonJoinsPending
        expr: max(sketchmon_coordinator_pending_joins) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts wait for the first shard to enroll them, so their traffic is not counted."
      - alert: SketchmonHostsIgnored
        expr: max(sketchmon_coordinator_ignored_hosts) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts have a false or leaked join token or the credential of a removed or unknown edge, and answers do not expect them. sketchmon status names them."
      - alert: SketchmonTargetsUnmet
        expr: max(sketchmon_plan_unmet_targets) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} accuracy targets are unmet. sketchmon status names each limit, such as a budget or an exporter's sampling rate."
      - alert: SketchmonPlanStale
        expr: min by (job) (sketchmon_plan_data_age_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Sampling rates are planned from load reports that are {{ $value | humanizeDuration }} old on average. A busy edge has stopped reporting, or the planner is stalled.
      - alert: SketchmonBacklogNotDraining
        expr: sum(sketchmon_ingest_backlog_summaries) > 0 and sum(sketchmon_ingest_backlog_summaries) >= sum(sketchmon_ingest_backlog_summaries offset 5m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Edges hold {{ $value }} late summaries, and that number is not falling. They expire after a day.
      - alert: SketchmonSummariesRefused
        expr: sum by (outcome) (increase(sketchmon_ingest_summaries_total{outcome=~"conflict|invalid|expired"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Summaries were refused with the outcome {{ $labels.outcome }}. The leader's log names the edges.
      - alert: SketchmonClockOffset
        expr: abs(sketchmon_coordinator_clock_offset_seconds) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from its shard's median.
      - alert: SketchmonBackupOld
        # The last values of 15 days, the default retention, stand for a coordinator that is down. A shard without the setting counts once another has it.
        expr: >-
          abs(time() - max by (shard) (last_over_time(sketchmon_coordinator_backup_timestamp_seconds[15d])))
          > 2 * min by (shard) (last_over_time(sketchmon_coordinator_backup_interval_seconds[15d]) > 0)
          or max by (shard) (last_over_time(sketchmon_coordinator_backup_interval_seconds[15d])) == 0
          and on () max(sketchmon_coordinator_backup_interval_seconds) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} has no recent backup. The log of the coordinator that takes them has the cause, unless none has the key backups, as after a reissue.
      - alert: SketchmonCertificateExpiring
        expr: sketchmon_coordinator_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: The last certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Run sketchmon init --reissue.
      - alert: SketchmonTrafficAlertsFailing
        expr: max(sketchmon_alert_errors) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A traffic alert cannot be evaluated or delivered. Run sketchmon alerts list.

  # These rules apply only where edges are scraped too.
  - name: sketchmon-edge
    rules:
      - alert: SketchmonEdgeLosingPackets
        expr: >-
          increase(sketchmon_edge_lost_packets_total[5m]) + increase(sketchmon_edge_lost_samples_total[5m]) > 0
          or sum without (cause) (increase(sketchmon_sflow_loss_epochs_total[5m])) > 0
          or sum without (cause) (increase(sketchmon_netflow_loss_epochs_total[5m])) > 0
          or increase(sketchmon_edge_excess_packets_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops packets or samples, which widens bounds and makes answers partial."
      - alert: SketchmonEdgeSpoolFailing
        expr: increase(sketchmon_edge_dropped_summaries_total[10m]) + increase(sketchmon_edge_spool_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The spool of {{ $labels.instance }} is full or cannot be written, so its epochs are being lost.
