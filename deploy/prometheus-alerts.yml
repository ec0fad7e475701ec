# Prometheus alerting rules. They expect a scrape job named "twinsite"; see docs/monitoring.md.
# An unknown figure is NaN, which would make a sum NaN; the comparison inside each sum drops it.
groups:
  - name: twinsite
    rules:
      - alert: TwinsiteNodeUnreachable
        expr: up{job="twinsite"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbook.md#node_unreachable

      - alert: TwinsiteNodeUnhealthy
        expr: avg_over_time(twinsite_node_unhealthy[2m]) > 0.5
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has handed over its leaderships: {{ $labels.reason }}."
          runbook: docs/runbook.md#node_unhealthy

      - alert: TwinsitePeerUnreachable
        expr: twinsite_disconnected_peers > on (site) group_left min by (site) (twinsite_disconnected_peers)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} cannot reach nodes that others of its site can."
          runbook: docs/runbook.md#peer_unreachable

      - alert: TwinsiteDiskStalled
        expr: twinsite_disk_stall_seconds >= 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.node }} does not complete a sync."
          runbook: docs/runbook.md#disk_stalled

      - alert: TwinsiteSiteUnreachable
        expr: absent(twinsite_replicas{site="east"}) or absent(twinsite_replicas{site="west"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node at {{ $labels.site }} answers."
          runbook: docs/runbook.md#site_unreachable

      - alert: TwinsitePartitionBlocked
        expr: max by (site) (twinsite_leaderless_replicas) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Replicas at {{ $labels.site }} know no leader."
          runbook: docs/runbook.md#partition_blocked

      - alert: TwinsitePartitionWaiting
        expr: max by (site) (twinsite_waiting_replicas) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Partitions at {{ $labels.site }} started empty and wait for the other site."
          runbook: docs/runbook.md#partition_waiting

      - alert: TwinsiteReplicaRecovering
        expr: twinsite_recovering_replicas > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has not caught up."
          runbook: docs/runbook.md#replica_recovering

      - alert: TwinsiteLinkStalled
        expr: sum by (site) (twinsite_replication_stalled_streams > 0) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Replication from {{ $labels.site }} is stalled."
          runbook: docs/runbook.md#link_stalled

      - alert: TwinsiteReplicationPaused
        expr: sum by (site) (twinsite_replication_paused_streams > 0) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Replication from {{ $labels.site }} is paused."
          runbook: docs/runbook.md#replication_paused

      - alert: TwinsiteReplicationThrottled
        expr: max by (site) (twinsite_replication_throttled) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The bandwidth limit delays replication from {{ $labels.site }}."
          runbook: docs/runbook.md#replication_throttled

      - alert: TwinsiteReplicationLagging
        expr: max by (site) (twinsite_replication_lag_seconds) > 10
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Replication from {{ $labels.site }} is {{ $value | humanizeDuration }} behind."
          runbook: docs/runbook.md#replication_lagging

      - alert: TwinsiteSitesMerging
        expr: sum by (site) (twinsite_replication_merging_partitions > 0) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} partitions at {{ $labels.site }} are merging their full state with the other site."
          runbook: docs/runbook.md#sites_merging

      - alert: TwinsiteClockSkew
        expr: abs(twinsite_node_clock_skew_seconds) > 5 or abs(twinsite_site_clock_skew_seconds) > 5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} measures a clock skew of {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#clock_skew

      - alert: TwinsiteClockStep
        expr: max by (site) (abs(twinsite_clock_step_seconds)) > 5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.site }} ignores a step of its clocks by {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#clock_step

      # Only NaN differs from itself.
      - alert: TwinsiteClocksDisagree
        expr: count by (site) (twinsite_clock_step_seconds != twinsite_clock_step_seconds) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "No majority of the clocks at {{ $labels.site }} agrees."
          runbook: docs/runbook.md#clocks_disagree

      - alert: TwinsiteFutureVersions
        expr: sum by (site) (twinsite_future_versions > 0) > 0
        for: 1m
        labels: { severity: info }
        annotations:
          summary: "{{ $value }} documents at {{ $labels.site }} have versions in the future."
          runbook: docs/runbook.md#future_versions

      - alert: TwinsiteFutureTimestamps
        expr: sum by (site) (increase(twinsite_store_future_timestamps_total[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} received writes with timestamps in the future."
          runbook: docs/runbook.md#clock_skew

      - alert: TwinsiteBacklogBudget
        expr: predict_linear(twinsite_replication_backlog_disk_bytes[5m], 3600) > twinsite_replication_backlog_budget_bytes
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The backlog of {{ $labels.node }} will exceed its disk budget within an hour."
          runbook: docs/runbook.md#backlog_budget

      - alert: TwinsiteDiskLow
        expr: twinsite_disk_free_bytes / twinsite_disk_size_bytes < 0.05
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.node }} is {{ $value | humanizePercentage }} free."
          runbook: docs/runbook.md#disk_low

      - alert: TwinsiteDiskFilling
        expr: twinsite_disk_time_until_full_seconds > 0 and twinsite_disk_time_until_full_seconds < 86400
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.node }} will be full in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#disk_low

      - alert: TwinsiteDiskFull
        expr: twinsite_disk_time_until_full_seconds == 0
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.node }} is full."
          runbook: docs/runbook.md#disk_full

      - alert: TwinsiteDataDamaged
        expr: twinsite_damaged_records > twinsite_lost_records or twinsite_damaged_replicas > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has damaged data that is not yet repaired."
          runbook: docs/runbook.md#data_damaged

      - alert: TwinsiteDataRepaired
        expr: increase(twinsite_repaired_records_total[1h]) > 0 or increase(twinsite_repaired_replicas_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has repaired damaged data; its disk may be failing."
          runbook: docs/runbook.md#data_damaged

      - alert: TwinsiteDataQuarantined
        expr: twinsite_quarantined_data > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has set a corrupt engine aside; its disk may be failing."
          runbook: docs/runbook.md#data_damaged

      - alert: TwinsiteWritesSalvaged
        expr: twinsite_salvaged_files > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has saved writes that a recovery may have dropped."
          runbook: docs/runbook.md#writes_salvaged

      - alert: TwinsiteDataLost
        expr: max by (site) (twinsite_lost_records) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Documents at {{ $labels.site }} have no reachable intact copy."
          runbook: docs/runbook.md#data_lost

      - alert: TwinsiteScrubOverdue
        expr: >-
          twinsite_scrub_segments_unverified_seconds > 604800
          or twinsite_scrub_rocksdb_unverified_seconds > 604800
          or twinsite_scrub_wal_unverified_seconds > 604800
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has not completed a scrub for {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#scrub_overdue

      - alert: TwinsiteOverloaded
        expr: rate(twinsite_store_overload_refusals_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} refuses requests because of overload."
          runbook: docs/runbook.md#overloaded
