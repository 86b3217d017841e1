# Example Prometheus alert rules. They expect one scrape job named "tessaline" over the nodes' HTTP ports.
# Each node also exports the requests of the proxies that follow it, so proxies need no job.
groups:
  - name: tessaline
    rules:
      - alert: TessalineKeysUnavailable
        expr: quantile(0.5, tessaline_cluster_unavailable_ratio) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of keys are unavailable. `tessaline status` names the nodes."

      - alert: TessalineClusterSilent
        expr: absent(tessaline_cluster_unavailable_ratio)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node reports the state of the cluster. All nodes are down or blank, or Prometheus reaches none.

      - alert: TessalineProblem
        expr: max by (kind, node, severity) (max_over_time(tessaline_problem{severity!="notice"}[1m]))
        for: 5m
        annotations:
          summary: "{{ $labels.kind }} {{ $labels.node }}: `tessaline status` gives the cause and what to do."

      - alert: TessalineRequestsWithoutMajority
        expr: >
          sum(rate(tessaline_client_errors_total{code=~"NOQUORUM|UNCERTAIN"}[1m])) > 0
          or sum(max_over_time(tessaline_proxied_errors_per_second{cause="quorum"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Requests fail for lack of a majority. Run `tessaline status` and restart the nodes that are down.

      - alert: TessalineNodeDown
        expr: up{job="tessaline"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Its ranges have two replicas until it is restarted or healing has replaced it."

      - alert: TessalineHealingBlocked
        expr: max by (node) (max_over_time(tessaline_problem{kind="HEALING_BLOCKED"}[1m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Healing does not replace {{ $labels.node }}, so its ranges keep two copies. `tessaline status` says why."

      - alert: TessalineTwoCopiesTooLong
        expr: quantile(0.5, tessaline_cluster_under_replicated_ratio) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of keys have had two copies for 30 minutes. `tessaline status` shows the state of healing."

      - alert: TessalineSparesUsedUp
        expr: max by (rack) (tessaline_spares) == 0 and max by (rack) (max_over_time(tessaline_spares[7d])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Rack {{ $labels.rack }} has no spare left. Start a node with --spare there."

      - alert: TessalineHealingPaused
        expr: max(tessaline_healing_paused) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: Healing has been paused for 12 hours. Run `tessaline healing resume` if the maintenance has ended.

      - alert: TessalineNodeNotReady
        expr: tessaline_ready == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /ready page names the cause."

      - alert: TessalineMoveBlocked
        expr: max_over_time(tessaline_ownership_blocked_moves[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has blocked moves. `tessaline status` names the range, peer and cause."

      - alert: TessalineLivenessFlapping
        expr: quantile(0.5, increase(tessaline_down_verdicts_total[15m])) > 10
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Nodes are repeatedly marked DOWN. Unless a rolling restart is running, check the network and the hosts.

      - alert: TessalineLatencyHigh
        expr: >
          histogram_quantile(0.99,
            sum by (le, command) (rate(tessaline_client_request_seconds_bucket{command=~"get|set|setnewer"}[5m]))) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of {{ $labels.command }} is {{ $value | humanizeDuration }}."

      - alert: TessalineLatencyHigh
        expr: avg(tessaline_proxied_p99_seconds > 0) > 0.025
        for: 10m
        labels: {severity: warning, source: proxies}
        annotations:
          summary: "The p99 latency at the proxies is {{ $value | humanizeDuration }}. `tessaline status` lists them."

      - alert: TessalineOverloaded
        expr: sum(avg_over_time(tessaline_proxied_errors_per_second{cause="overload"}[5m])) > 1
        for: 5m
        labels: {severity: warning, source: proxies}
        annotations:
          summary: Proxies shed load. `tessaline status` lists them.

      - alert: TessalineOverloaded
        expr: rate(tessaline_client_errors_total{code="OVERLOADED"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds load. Spread the clients or add nodes."

      - alert: TessalineRepairLagging
        expr: tessaline_repair_lag_seconds > 900
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with a peer for {{ $value | humanizeDuration }}."

      - alert: TessalineStorageFailing
        expr: rate(tessaline_replica_storage_failures_total[5m]) + rate(tessaline_ownership_metadata_write_failures_total[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} fails or refuses operations. Check its log and free space."

      - alert: TessalineDiskSpaceLow
        expr: tessaline_disk_free_bytes / tessaline_disk_size_bytes < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."

      - alert: TessalineCredentialReloadFailing
        expr: tessaline_credential_reload_failing > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load its changed credentials and keeps the previous ones. See its log."

      - alert: TessalinePeersRejected
        expr: rate(tessaline_peer_rejections_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejects peer traffic. A node may have the wrong cluster secret or certificate."

      - alert: TessalineClockWrong
        expr: abs(tessaline_clock_offset_seconds) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from cluster time. Check its time synchronization."

      - alert: TessalineClusterTimeUnknown
        expr: tessaline_cluster_time_established == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no two racks that agree on the time, and refuses the commands that depend on it."

      - alert: TessalineReportsRefused
        expr: sum(max_over_time(tessaline_proxied_errors_per_second{cause="event_time"}[5m])) > 0
        for: 15m
        labels: {severity: warning, source: proxies}
        annotations:
          summary: Proxies refuse reports for their event time. A sender has a wrong clock or time unit.

      - alert: TessalineReportsRefused
        expr: rate(tessaline_reports_refused_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses reports for their event time. A sender has a wrong clock or time unit."

      - alert: TessalineBackupOverdue
        expr: time() - max(tessaline_last_backup_timestamp_seconds > 0) > 36 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The last complete backup began {{ $value | humanizeDuration }} ago."

      - alert: TessalineBackupOverdue
        expr: max(tessaline_last_backup_timestamp_seconds) == 0
        for: 36h
        labels: {severity: warning, last_backup: none}
        annotations:
          summary: "No backup of this cluster has ever completed."
