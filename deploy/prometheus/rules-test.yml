# Each test lists every firing alert, so it also shows that no other fires.
rule_files: [rules.yml]
evaluation_interval: 1m

tests:
  - name: replicas fail one after the other
    interval: 1m
    input_series:
      - {series: 'up{job="xorcast-replicas", instance="r0"}', values: 1x5 0x30}
      - {series: 'up{job="xorcast-replicas", instance="r1"}', values: 1x15 0x20}
      - {series: 'up{job="xorcast-replicas", instance="r2"}', values: 1x25 0x10}
      - {series: 'xorcast_ready{instance="r0"}', values: 1x5 stale}
      - {series: 'xorcast_ready{instance="r1"}', values: 1x15 stale}
      - {series: 'xorcast_ready{instance="r2"}', values: 1x25 stale}
      - {series: 'xorcast_replicas{instance="r0"}', values: 3x5 stale}
      - {series: 'xorcast_replicas{instance="r1"}', values: 3x15 stale}
      - {series: 'xorcast_replicas{instance="r2"}', values: 3x25 stale}
      - {series: 'xorcast_reachable_replicas{instance="r0"}', values: 3x5 stale}
      - {series: 'xorcast_reachable_replicas{instance="r1"}', values: 3x5 2x9 stale}
      - {series: 'xorcast_reachable_replicas{instance="r2"}', values: 3x5 2x9 1x9 stale}
      - {series: xorcast_origin_holds_lease, values: 1x35}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="XorcastServerDown"}', value: 1}
          - {labels: '{alertname="XorcastProblem"}', value: 1}
      - expr: *firing
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="XorcastServerDown"}', value: 2}
          - {labels: '{alertname="XorcastProblem"}', value: 1}
          - {labels: '{alertname="XorcastNoMajority"}', value: 1}
      - expr: *firing
        eval_time: 27m
        exp_samples:
          - {labels: '{alertname="XorcastServerDown"}', value: 3}
          - {labels: '{alertname="XorcastAllReplicasDown"}', value: 1}

  - name: the jobs are missing
    interval: 1m
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="XorcastAllReplicasDown"}', value: 1}
          - {labels: '{alertname="XorcastNoOrigin"}', value: 1}

  - name: a rolling upgrade is silent, until it has lasted an hour
    interval: 1m
    input_series:
      - {series: 'up{job="xorcast-replicas", instance="r0"}', values: 1 1 0 1x70}
      - {series: 'up{job="xorcast-replicas", instance="r1"}', values: 1x73}
      - {series: 'xorcast_server_version{instance="r0", version="0.6.0"}', values: _ _ _ 1x70}
      - {series: 'xorcast_server_version{instance="r1", version="0.5.0"}', values: 1x73}
      - &origin {series: xorcast_origin_holds_lease, values: 1x300}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 60m, exp_samples: []}
      - {expr: *firing, eval_time: 65m, exp_samples: [{labels: '{alertname="XorcastUnfinishedUpgrade"}', value: 1}]}

  - name: the origins fail
    interval: 1m
    input_series:
      - &replica {series: 'up{job="xorcast-replicas"}', values: 1x300}
      - {series: xorcast_origin_holds_lease, values: 1x5 0x10}
      - {series: xorcast_lost_clips, values: 0x5 4x10}
      - {series: xorcast_problems, values: 0x5 1x10}
      - {series: 'xorcast_archive_lag_entries{origin="0"}', values: 20x5 2000x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="XorcastNoOrigin"}', value: 1}
          - {labels: '{alertname="XorcastLostClips"}', value: 1}
          - {labels: '{alertname="XorcastProblem"}', value: 1}
          - {labels: '{alertname="XorcastArchiveBehind"}', value: 1}

  - name: the fill stops early across a change of the leader, and the match begins
    interval: 1m
    input_series:
      - *origin
      - *replica
      - {series: 'xorcast_recorded_pieces{instance="r0"}', values: 0+10x100 1000x19 stale}
      - {series: 'xorcast_recorded_pieces{instance="r1"}', values: _x121 1000x59 stale}
      - {series: 'xorcast_cell_ready_ratio{instance="r0", cell="0"}', values: 0.5x120 stale}
      - {series: 'xorcast_cell_ready_ratio{instance="r1", cell="0"}', values: _x121 0.5x59 stale}
      - {series: 'xorcast_cell_ready_ratio{instance="r1", cell="1"}', values: _x121 0.95x59 stale}
      - {series: 'xorcast_phase{phase="live"}', values: 0x180 1x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 150m, exp_samples: []}
      - {expr: *firing, eval_time: 170m, exp_samples: [{labels: '{alertname="XorcastFillStalled"}', value: 1}]}
      - {expr: *firing, eval_time: 190m, exp_samples: [{labels: '{alertname="XorcastLiveWithUnreadyCells"}', value: 1}]}
    alert_rule_test:
      - alertname: XorcastLiveWithUnreadyCells
        eval_time: 190m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'The match has begun, and 1 of the cells were not ready. Expect refusals there.'}

  - name: a ready venue is silent
    interval: 1m
    input_series:
      - *origin
      - *replica
      - {series: xorcast_recorded_pieces, values: 1000x120 stale}
      - {series: 'xorcast_cell_ready_ratio{cell="0"}', values: 0.9x120 stale}
      - {series: 'xorcast_phase{phase="live"}', values: 0x120 1x60}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS[3h])', eval_time: 3h, exp_samples: []}

  - name: a burst overloads the venue
    interval: 1m
    input_series:
      - *origin
      - *replica
      - {series: 'xorcast_requests_total{event="accepted"}', values: 0+100x20}
      - {series: 'xorcast_requests_total{event="refused_overloaded"}', values: 0+10x10 120+20x9}
      - {series: 'xorcast_requests_total{event="completed_late"}', values: 0x10 1+1x9}
      - {series: xorcast_reduced_effort_rounds_total, values: 0x10 5+5x9}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="XorcastLateRequests"}', value: 1}
          - {labels: '{alertname="XorcastRefusals"}', value: 1}
          - {labels: '{alertname="XorcastPlannerShortOfCpu"}', value: 1}
