# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a healthy node beside one with every fault, a halted one and two without a leader
    interval: 1m
    input_series:
      - {series: 'up{node_id="good", job="ledgersync-store", instance="a"}', values: '1x76 0x2 1x10'}
      - {series: 'up{node_id="good", job="other", instance="a"}', values: '0x90'}
      - {series: 'ledgersync_node_watermark_ledger{node_id="good"}', values: '1000+12x90'}
      - {series: 'ledgersync_node_target_ledger{node_id="good"}', values: '1001+12x90'}
      - {series: 'ledgersync_node_committed_ledgers{node_id="good"}', values: '1000+12x90'}
      - {series: 'ledgersync_node_state{node_id="good", state="halted"}', values: '0x90'}
      - {series: 'ledgersync_node_state{node_id="good", state="synced"}', values: '1x90'}
      - {series: 'ledgersync_node_unavailable_ledgers{node_id="good"}', values: '0x90'}
      - {series: 'ledgersync_node_tip_age_seconds{node_id="good"}', values: '5x90'}
      - {series: 'ledgersync_node_following{node_id="good"}', values: '1x90'}
      - {series: 'ledgersync_node_workers{node_id="good", activity="idle"}', values: '0x90'}
      - {series: 'ledgersync_node_workers{node_id="good", activity="running"}', values: '1x90'}
      - {series: 'ledgersync_node_store_connected{node_id="good", store="a"}', values: '1x90'}
      - {series: 'ledgersync_node_under_replicated_segments{node_id="good"}', values: '0x90'}
      - {series: 'ledgersync_node_survives_zone_loss{node_id="good", zone="a"}', values: '0x90'}
      - {series: 'ledgersync_node_store_disk_full{node_id="good", store="a"}', values: '0x90'}
      - {series: 'ledgersync_node_store_free_bytes{node_id="good", store="a"}', values: '9000-1x90'}
      - {series: 'ledgersync_node_mirror_rejected_files_total{node_id="good", mirror="a"}', values: '0+1x90'}
      - {series: 'ledgersync_node_mirror_transient_errors_total{node_id="good", mirror="a"}', values: '0+1x90'}
      - {series: 'ledgersync_node_mirror_verified_files_total{node_id="good", mirror="a"}', values: '0+9x90'}
      - {series: 'ledgersync_node_errors{node_id="good", party="replay"}', values: '0x90'}
      - {series: 'ledgersync_node_errors{node_id="good", party="mirror"}', values: '1x90'}
      - {series: 'ledgersync_store_query_duration_seconds_count{node_id="good", code="503", route="GET /readyz"}', values: '0+9x90'}
      - {series: 'ledgersync_store_query_duration_seconds_count{node_id="good", code="200", route="POST /rpc"}', values: '0+9x90'}
      - {series: 'ledgersync_store_access_file_invalid{node_id="good", setting="token_file"}', values: '0x90'}
      - {series: 'ledgersync_store_access_log_lost_lines_total{node_id="good"}', values: '0 5x89'}
      - {series: 'ledgersync_node_watermark_ledger{node_id="bad"}', values: '1000x90'}
      - {series: 'ledgersync_node_target_ledger{node_id="bad"}', values: '1001+12x90'}
      - {series: 'ledgersync_node_committed_ledgers{node_id="bad"}', values: '1000x90'}
      - {series: 'ledgersync_node_state{node_id="bad", state="halted"}', values: '0x90'}
      - {series: 'ledgersync_node_state{node_id="bad", state="synced"}', values: '1 0x89'}
      - {series: 'ledgersync_node_unavailable_ledgers{node_id="bad"}', values: '256x90'}
      - {series: 'ledgersync_node_tip_age_seconds{node_id="bad"}', values: '5+60x90'}
      - {series: 'ledgersync_node_following{node_id="bad"}', values: '1x90'}
      - {series: 'ledgersync_node_workers{node_id="bad", activity="idle"}', values: '0x90'}
      - {series: 'ledgersync_node_workers{node_id="bad", activity="running"}', values: '0x90'}
      - {series: 'ledgersync_node_store_connected{node_id="bad", store="a"}', values: '0x90'}
      - {series: 'ledgersync_node_under_replicated_segments{node_id="bad"}', values: '1x90'}
      - {series: 'ledgersync_node_survives_zone_loss{node_id="bad", zone="a"}', values: '0x90'}
      - {series: 'ledgersync_node_survives_zone_loss{node_id="bad", zone="b"}', values: '1x90'}
      - {series: 'ledgersync_node_survives_zone_loss{node_id="bad", zone="c"}', values: '1x90'}
      - {series: 'ledgersync_node_store_disk_full{node_id="bad", store="a"}', values: '1x90'}
      - {series: 'ledgersync_node_store_free_bytes{node_id="bad", store="a"}', values: '9000-90x90'}
      - {series: 'ledgersync_node_mirror_rejected_files_total{node_id="bad", mirror="a"}', values: '0+1x90'}
      - {series: 'ledgersync_node_mirror_transient_errors_total{node_id="bad", mirror="a"}', values: '0+9x90'}
      - {series: 'ledgersync_node_mirror_verified_files_total{node_id="bad", mirror="a"}', values: '0x90'}
      - {series: 'ledgersync_node_errors{node_id="bad", party="replay"}', values: '1x90'}
      - {series: 'ledgersync_node_errors{node_id="bad", party="mirror"}', values: '1x90'}
      - {series: 'ledgersync_store_query_duration_seconds_count{node_id="bad", code="503", route="GET /readyz"}', values: '0+9x90'}
      - {series: 'ledgersync_store_query_duration_seconds_count{node_id="bad", code="200", route="POST /rpc"}', values: '0+9x90'}
      - {series: 'ledgersync_store_query_duration_seconds_count{node_id="bad", code="503", route="POST /rpc"}', values: '0+9x90'}
      - {series: 'ledgersync_store_access_file_invalid{node_id="bad", setting="token_file"}', values: '1x90'}
      - {series: 'ledgersync_store_access_log_lost_lines_total{node_id="bad"}', values: '0+1x90'}
      - {series: 'ledgersync_node_state{node_id="halted", state="halted"}', values: '1x90'}
      - {series: 'up{node_id="leaderless", job="ledgersync-store", instance="a"}', values: '1x90'}
      - {series: 'ledgersync_query_has_quorum{node_id="only-query-port", job="other"}', values: '0x90'}
    promql_expr_test:
      - expr: count by (alertname, node_id) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="LedgersyncLedgersUnavailable", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncStalled", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncBehindTip", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncNoWorkers", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncStoreDisconnected", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncUnderReplicated", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncZoneAtRisk", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncDiskFull", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncDiskFilling", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncMirrorFailing", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncErrors", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncQueriesUnavailable", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncAccessFileInvalid", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncAccessLogIncomplete", node_id="bad"}', value: 1}
          - {labels: '{alertname="LedgersyncHalted", node_id="halted"}', value: 1}
          - {labels: '{alertname="LedgersyncNoLeader", node_id="leaderless"}', value: 1}
          - {labels: '{alertname="LedgersyncNoLeader", node_id="only-query-port"}', value: 1}
  - name: an old backup beside one that has been repeated
    interval: 1m
    input_series:
      - {series: 'ledgersync_node_watermark_ledger', values: '1000x90'}
      - {series: 'ledgersync_backup_completion_timestamp_seconds{location="old"}', values: '-170000x90'}
      - {series: 'ledgersync_backup_completion_timestamp_seconds{location="new"}', values: '-170000x30 1800x59'}
    promql_expr_test:
      - expr: count by (alertname, location) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="LedgersyncBackupOld", location="old"}', value: 1}
  - name: a halt is not a stall
    interval: 1m
    input_series:
      - {series: 'ledgersync_node_watermark_ledger', values: '1000x90'}
      - {series: 'ledgersync_node_target_ledger', values: '2000x90'}
      - {series: 'ledgersync_node_committed_ledgers', values: '1000x90'}
      - {series: 'ledgersync_node_state{state="halted"}', values: '1x90'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="LedgersyncHalted"}', value: 1}
  - name: a lost quorum
    interval: 1m
    input_series:
      - {series: 'ledgersync_node_watermark_ledger', values: '1000x10'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="LedgersyncNoLeader"}', value: 1}
  - name: a dead process of each role
    interval: 1m
    input_series:
      - {series: 'ledgersync_node_watermark_ledger', values: '1000+12x90'}
      - {series: 'up{job="ledgersync-coordinator", instance="a"}', values: '1x10 0x80'}
      - {series: 'up{job="ledgersync-store", instance="b"}', values: '1x10 0x80'}
      - {series: 'up{job="ledgersync-worker", instance="c"}', values: '1x10 0x80'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LedgersyncProcessDown"}', value: 3}
  - name: a dead coordinator that service discovery no longer lists
    interval: 1m
    input_series:
      - {series: 'ledgersync_node_watermark_ledger', values: '1000+12x90'}
      - {series: 'ledgersync_node_errors{party="cluster"}', values: '0x10 1x80'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LedgersyncErrors"}', value: 1}
