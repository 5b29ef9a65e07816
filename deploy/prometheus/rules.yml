# Alerts for one venue, with the jobs of prometheus.yml. `promtool test rules rules-test.yml` tests them.
groups:
  - name: xorcast-servers
    rules:
      # An expired viewer token, or a missing job, looks the same.
      - alert: XorcastAllReplicasDown
        expr: absent(up{job="xorcast-replicas"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No replica answers, so new requests are refused. Start the replicas, or renew the viewer token.
      - alert: XorcastNoMajority
        expr: >
          2 * (count(xorcast_ready == 1 and 2 * xorcast_reachable_replicas > xorcast_replicas) or vector(0))
          <= max(xorcast_replicas)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No majority of the replicas is ready, so new requests are refused. Run `xorcast status`.
      - alert: XorcastServerDown
        expr: up{job=~"xorcast-replicas|xorcast-origins"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it."
      - alert: XorcastNoOrigin
        expr: absent(xorcast_origin_holds_lease == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No origin can send, so requests are refused or late. Run `xorcast status`.
      - alert: XorcastProblem
        expr: max(xorcast_problems) > 0 or min(xorcast_reachable_replicas) < max(xorcast_replicas)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A fault needs an operator. `xorcast status` names it and its remedy.
      - alert: XorcastArchiveBehind
        expr: max by (origin) (xorcast_archive_lag_entries) > 1000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The log archive of origin {{ $labels.origin }} is behind. Check its disk and its network."
      - alert: XorcastLostClips
        expr: max(xorcast_lost_clips) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No running origin has {{ $value }} of the clips. Start the origins, or publish those files again."
      - alert: XorcastUnfinishedUpgrade
        expr: count(count by (version) (xorcast_server_version)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The servers run different versions. Finish the upgrade.

  - name: xorcast-readiness
    rules:
      # Only the leader reports these, and only in the phase placement.
      - record: xorcast:cell_ready_ratio
        expr: min by (cell) (xorcast_cell_ready_ratio)
      - record: xorcast:recorded_pieces
        expr: max(xorcast_recorded_pieces)
      - alert: XorcastFillStalled
        expr: >
          count(xorcast:cell_ready_ratio < 0.9)
          and xorcast:recorded_pieces <= xorcast:recorded_pieces offset 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the cells are not ready, and no phone has filled for an hour. Run `xorcast readiness`."
      - alert: XorcastLiveWithUnreadyCells
        expr: count(last_over_time(xorcast:cell_ready_ratio[30m]) < 0.9) and max(xorcast_phase{phase="live"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "The match has begun, and {{ $value }} of the cells were not ready. Expect refusals there."

  - name: xorcast-requests
    rules:
      - alert: XorcastLateRequests
        expr: sum(increase(xorcast_requests_total{event="completed_late"}[2m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Accepted requests have missed their deadline. The dashboard names the cells.
      - alert: XorcastRefusals
        expr: >
          sum(rate(xorcast_requests_total{event="refused_overloaded"}[2m]))
          > 0.1 * sum(rate(xorcast_requests_total{event=~"accepted|refused_.*"}[2m]))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Over 10% of the requests are refused as overloaded. The dashboard names the cells and the clips.
      - alert: XorcastPlannerShortOfCpu
        expr: sum(rate(xorcast_reduced_effort_rounds_total[2m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A replica lacks CPU time, and searches fewer XORs. Give it more cores.
