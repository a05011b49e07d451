# Run with: promtool test rules rules_test.yaml
rule_files: [rules.yaml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster with a draining backlog fires nothing
    interval: 1m
    input_series:
      - {series: 'sketchmon_answer_available{instance="a"}', values: 1x20}
      - {series: 'sketchmon_answer_partial{instance="a"}', values: 1x5 0x14}
      - {series: sketchmon_alert_errors, values: 0x20}
      - {series: 'sketchmon_ingest_backlog_summaries{instance="a"}', values: 9000-100x20}
      - {series: 'sketchmon_ingest_summaries_total{outcome="duplicate"}', values: 0+5x20}
      - {series: sketchmon_coordinator_certificate_expiry_timestamp_seconds, values: 6000000x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 20m, exp_samples: []}

  - name: one coordinator without a quorum is not an outage, and all of them are
    interval: 1m
    input_series:
      - {series: 'sketchmon_answer_available{instance="a"}', values: 0x20}
      - {series: 'sketchmon_answer_available{instance="b"}', values: 1x10 0x9}
      - {series: sketchmon_alert_errors, values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SketchmonCoordinatorDown"}', value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="SketchmonUnavailable"})
        eval_time: 13m
        exp_samples: [{labels: "{}", value: 1}]

  - name: a machine that is down has one alert, and a single coordinator its own
    interval: 1m
    input_series:
      - {series: sketchmon_answer_available, values: 1x10}
      - {series: sketchmon_alert_errors, values: 0x10}
      - {series: 'up{job="sketchmon-coordinator", instance="a:7700", machine="a"}', values: 0x10}
      - {series: 'up{job="sketchmon-coordinator", instance="a:7703", machine="a"}', values: 0x10}
      - {series: 'up{job="sketchmon-coordinator", instance="b:7700", machine="b"}', values: 1x10}
      - {series: 'up{job="sketchmon-coordinator", instance="b:7703", machine="b"}', values: 0x10}
      - {series: 'up{job="sketchmon-coordinator", instance="unlabelled:7700"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, machine, instance) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="SketchmonMachineDown", machine="a"}', value: 1}
          - {labels: '{alertname="SketchmonCoordinatorDown", machine="b", instance="b:7703"}', value: 1}
          - {labels: '{alertname="SketchmonCoordinatorDown", instance="unlabelled:7700"}', value: 1}

  - name: only a preferred leader that does not return has an alert
    interval: 1m
    input_series:
      - {series: sketchmon_answer_available, values: 1x20}
      - {series: sketchmon_alert_errors, values: 0x20}
      - {series: 'sketchmon_coordinator_preferred_leader{instance="displaced"}', values: 1x20}
      - {series: 'sketchmon_coordinator_leader{instance="displaced"}', values: 0x20}
      - {series: 'sketchmon_coordinator_preferred_leader{instance="returned"}', values: 1x20}
      - {series: 'sketchmon_coordinator_leader{instance="returned"}', values: 0x8 1x11}
      - {series: 'sketchmon_coordinator_preferred_leader{instance="follower"}', values: 0x20}
      - {series: 'sketchmon_coordinator_leader{instance="follower"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="SketchmonLeadersUnbalanced", instance="displaced"}', value: 1}]

  - name: partial egress has its own alert only while ingress is complete
    interval: 1m
    input_series:
      - {series: sketchmon_answer_available, values: 1x30}
      - {series: sketchmon_alert_errors, values: 0x30}
      - {series: sketchmon_answer_partial, values: 0x14 1x15}
      - {series: sketchmon_egress_answer_partial, values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="SketchmonEgressAnswersPartial"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="SketchmonAnswersPartial"}', value: 1}]

  - name: each kind of host that is not enrolled has an alert
    interval: 1m
    input_series:
      - {series: sketchmon_answer_available, values: 1x10}
      - {series: sketchmon_alert_errors, values: 0x10}
      - {series: sketchmon_coordinator_refused_hosts, values: 2x10}
      - {series: sketchmon_coordinator_pending_joins, values: 1x10}
      - {series: sketchmon_coordinator_ignored_hosts, values: 3x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="SketchmonHostsRefused"}', value: 1}
          - {labels: '{alertname="SketchmonJoinsPending"}', value: 1}
          - {labels: '{alertname="SketchmonHostsIgnored"}', value: 1}

  - name: only a leader reports disconnected relays
    interval: 1m
    input_series:
      - {series: 'sketchmon_ingest_disconnected_relays{instance="a"}', values: 1x10}
      - {series: 'sketchmon_ingest_disconnected_relays{instance="b"}', values: 1x10}
      - {series: 'sketchmon_coordinator_leader{instance="a"}', values: 1x10}
      - {series: 'sketchmon_coordinator_leader{instance="b"}', values: 0x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="SketchmonRelaysDisconnected"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: every other symptom fires its alert
    interval: 1m
    input_series:
      - {series: sketchmon_answer_available, values: 1x20}
      - {series: sketchmon_alert_errors, values: 0x20}
      - {series: sketchmon_answer_partial, values: 1x20}
      - {series: sketchmon_answer_covered_edges, values: 3700x20}
      - {series: sketchmon_answer_expected_edges, values: 4000x20}
      - {series: sketchmon_plan_unmet_targets, values: 2x20}
      - {series: sketchmon_plan_data_age_seconds, values: 90x20}
      - {series: sketchmon_ingest_backlog_summaries, values: 100+10x20}
      - {series: 'sketchmon_ingest_summaries_total{outcome="conflict"}', values: 0+1x20}
      - {series: sketchmon_coordinator_clock_offset_seconds, values: -0.3x20}
      - {series: sketchmon_coordinator_certificate_expiry_timestamp_seconds, values: 5000000x20}
      - {series: sketchmon_alert_errors, values: 1x20}
      - {series: sketchmon_edge_lost_packets_total, values: 0x20}
      - {series: sketchmon_edge_lost_samples_total, values: 0+1x20}
      - {series: sketchmon_edge_dropped_summaries_total, values: 0+1x20}
      - {series: sketchmon_edge_spool_errors_total, values: 0x20}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 11}]

  - name: an outage of the first shard is critical, although other shards answer
    interval: 1m
    input_series:
      - {series: sketchmon_answer_available, values: 1x10}
      - {series: sketchmon_alert_errors, values: 0x4 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="SketchmonUnavailable"}', value: 1}]

  - name: a shard's backup is old if its only scheduler is down, absent or has a wrong clock, and not if another succeeds
    interval: 1m
    input_series:
      - {series: 'sketchmon_coordinator_backup_timestamp_seconds{shard="0", machine="a"}', values: 0x40}
      - {series: 'sketchmon_coordinator_backup_timestamp_seconds{shard="0", machine="b"}', values: 0+60x40}
      - {series: 'sketchmon_coordinator_backup_timestamp_seconds{shard="1", machine="a"}', values: 0+60x5 stale}
      - {series: 'sketchmon_coordinator_backup_interval_seconds{shard="0", machine="a"}', values: 300x40}
      - {series: 'sketchmon_coordinator_backup_interval_seconds{shard="1", machine="a"}', values: 300x5 stale}
      - {series: 'sketchmon_coordinator_backup_timestamp_seconds{shard="2", machine="a"}', values: 0x40}
      - {series: 'sketchmon_coordinator_backup_interval_seconds{shard="2", machine="a"}', values: 0x40}
      - {series: 'sketchmon_coordinator_backup_timestamp_seconds{shard="3", machine="a"}', values: 86400x40}
      - {series: 'sketchmon_coordinator_backup_interval_seconds{shard="3", machine="a"}', values: 300x40}
    promql_expr_test:
      - expr: count by (shard) (ALERTS{alertstate="firing", alertname="SketchmonBackupOld"})
        eval_time: 40m
        exp_samples: [{labels: '{shard="1"}', value: 1}, {labels: '{shard="2"}', value: 1}, {labels: '{shard="3"}', value: 1}]

  - name: a daily backup becomes old two days after its only scheduler went down
    interval: 1h
    input_series:
      - {series: 'sketchmon_coordinator_backup_timestamp_seconds{shard="0", machine="a"}', values: 60 stale}
      - {series: 'sketchmon_coordinator_backup_interval_seconds{shard="0", machine="a"}', values: 86400 stale}
      - {series: 'sketchmon_coordinator_backup_interval_seconds{shard="0", machine="b"}', values: 0x50}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="SketchmonBackupOld"}', eval_time: 47h, exp_samples: []}
      - expr: count(ALERTS{alertstate="firing", alertname="SketchmonBackupOld"})
        eval_time: 49h
        exp_samples: [{labels: '{}', value: 1}]

  - name: no backup is old in a cluster that schedules none
    interval: 1m
    input_series:
      - {series: 'sketchmon_coordinator_backup_timestamp_seconds{shard="0", machine="a"}', values: 0x40}
      - {series: 'sketchmon_coordinator_backup_interval_seconds{shard="0", machine="a"}', values: 0x40}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="SketchmonBackupOld"}', eval_time: 40m, exp_samples: []}

  - name: dead egress edges are critical, and edges that count no egress are not
    interval: 1m
    input_series:
      - {series: sketchmon_answer_expected_edges, values: 10x10}
      - {series: sketchmon_answer_covered_edges, values: 10x10}
      - {series: 'sketchmon_egress_answer_gap_edges{reason="direction_not_counted"}', values: 8x10}
      - {series: 'sketchmon_egress_answer_gap_edges{reason="no_summary"}', values: 0x4 2x5}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="SketchmonEgressCoverageLow"}', eval_time: 4m, exp_samples: []}
      - expr: count(ALERTS{alertstate="firing", alertname="SketchmonEgressCoverageLow"})
        eval_time: 9m
        exp_samples: [{labels: "{}", value: 1}]

  - name: a complete layer does not hide a partial one
    interval: 1m
    input_series:
      - {series: 'sketchmon_answer_partial{job="default"}', values: 0x20}
      - {series: 'sketchmon_answer_covered_edges{job="default"}', values: 4x20}
      - {series: 'sketchmon_answer_expected_edges{job="default"}', values: 4x20}
      - {series: 'sketchmon_answer_partial{job="routers"}', values: 1x20}
      - {series: 'sketchmon_egress_answer_partial{job="routers"}', values: 1x20}
      - {series: 'sketchmon_answer_covered_edges{job="routers"}', values: 3x20}
      - {series: 'sketchmon_answer_expected_edges{job="routers"}', values: 4x20}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", job!=""})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SketchmonAnswersPartial", job="routers"}', value: 1}
          - {labels: '{alertname="SketchmonCoverageLow", job="routers"}', value: 1}
