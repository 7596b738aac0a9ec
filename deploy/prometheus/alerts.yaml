# Alert rules for any number of nodes, which the target label node_id tells apart. One node needs no label.
# docs/monitoring.md says what to do about each.
groups:
  - name: ledgersync
    rules:
      - alert: LedgersyncNoLeader
        expr: >-
          count by (node_id) (up{job=~"ledgersync.*"} or ledgersync_query_has_quorum)
          unless count by (node_id) (ledgersync_node_watermark_ledger)
          or absent(ledgersync_node_watermark_ledger) unless on () up{job=~"ledgersync.*"} unless on () ledgersync_query_has_quorum
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads with a quorum of the voters. The reply to a status request names the absent members.
      - alert: LedgersyncProcessDown
        expr: up{job=~"ledgersync.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The process {{ $labels.instance }} of {{ $labels.job }} does not answer.
      - alert: LedgersyncHalted
        expr: max by (node_id) (ledgersync_node_state{state="halted"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The sync is halted. The status page gives the cause and the remedy.
      - alert: LedgersyncLedgersUnavailable
        expr: max by (node_id) (ledgersync_node_unavailable_ledgers) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Stitched ledgers have no copy on a connected store.
      - alert: LedgersyncStalled
        expr: >-
          max by (node_id) (changes(ledgersync_node_committed_ledgers[30m])) == 0
          and max by (node_id) (ledgersync_node_target_ledger - ledgersync_node_watermark_ledger) > 0
          and max by (node_id) (ledgersync_node_state{state="halted"}) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Ledgers remain, and none was committed for an hour.
      - alert: LedgersyncBehindTip
        expr: >-
          max by (node_id) (ledgersync_node_tip_age_seconds) > 600
          and max by (node_id) (ledgersync_node_following) == 1
          and max by (node_id) (max_over_time(ledgersync_node_state{state="synced"}[1d])) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A node that was synced has not reached a new tip for over 10 minutes.
      - alert: LedgersyncNoWorkers
        expr: sum by (node_id) (max by (node_id, activity) (ledgersync_node_workers)) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No worker is connected, so the node cannot sync, follow or replay a lost segment.
      - alert: LedgersyncStoreDisconnected
        expr: max by (node_id, store) (ledgersync_node_store_connected) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Store {{ $labels.store }} is disconnected.
      - alert: LedgersyncUnderReplicated
        expr: max by (node_id) (ledgersync_node_under_replicated_segments) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Segments have had fewer copies than replicas for 30 minutes.
      - alert: LedgersyncZoneAtRisk
        expr: >-
          max by (node_id, zone) (ledgersync_node_survives_zone_loss) == 0
          and on (node_id) count by (node_id) (count by (node_id, zone) (ledgersync_node_survives_zone_loss)) >= 3
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The node would not survive the loss of zone {{ $labels.zone }}.
      - alert: LedgersyncDiskFull
        expr: max by (node_id, store) (ledgersync_node_store_disk_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Store {{ $labels.store }} refuses uploads because its disk is full.
      - alert: LedgersyncDiskFilling
        expr: max by (node_id, store) (predict_linear(ledgersync_node_store_free_bytes[30m], 4 * 3600)) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: At the present rate, the disk of store {{ $labels.store }} is full within 4 hours.
      - alert: LedgersyncMirrorFailing
        expr: >-
          max by (node_id, mirror) (rate(ledgersync_node_mirror_rejected_files_total[15m]) + rate(ledgersync_node_mirror_transient_errors_total[15m]))
          > 0.02 + max by (node_id, mirror) (rate(ledgersync_node_mirror_verified_files_total[15m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Most requests to mirror {{ $labels.mirror }} fail or return a bad file.
      - alert: LedgersyncErrors
        expr: max by (node_id, party) (ledgersync_node_errors{party=~"cluster|local_disk|replay|trust_source"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The status lists errors of party {{ $labels.party }}.
      - alert: LedgersyncQueriesUnavailable
        expr: >-
          sum by (node_id) (rate(ledgersync_store_query_duration_seconds_count{code="503", route!="GET /readyz"}[5m]))
          > 0.05 * sum by (node_id) (rate(ledgersync_store_query_duration_seconds_count{route!="GET /readyz"}[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of queries are answered with 503.
      - alert: LedgersyncAccessFileInvalid
        expr: max by (node_id, instance, setting) (ledgersync_store_access_file_invalid) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.setting }} of {{ $labels.instance }} is invalid, and its previous content applies. The store would not restart.
      - alert: LedgersyncAccessLogIncomplete
        expr: max by (node_id, instance) (increase(ledgersync_store_access_log_lost_lines_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: The store {{ $labels.instance }} could not write requests to its access log.
      - alert: LedgersyncBackupOld
        expr: time() - max by (location) (ledgersync_backup_completion_timestamp_seconds) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: No backup to {{ $labels.location }} has completed for two days.
