# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a healthy node
    interval: 1m
    input_series:
      - {series: 'up{job="ledgersync-store", instance="a"}', values: '1x76 0x2 1x10'}
      - {series: 'up{job="other", instance="a"}', values: '0x90'}
      - {series: 'ledgersync_node_watermark_ledger', values: '1000+12x90'}
      - {series: 'ledgersync_node_target_ledger', values: '1001+12x90'}
      - {series: 'ledgersync_node_committed_ledgers', values: '1000+12x90'}
      - {series: 'ledgersync_node_state{state="halted"}', values: '0x90'}
      - {series: 'ledgersync_node_state{state="synced"}', values: '1x90'}
      - {series: 'ledgersync_node_unavailable_ledgers', values: '0x90'}
      - {series: 'ledgersync_node_tip_age_seconds', values: '5x90'}
      - {series: 'ledgersync_node_following', values: '1x90'}
      - {series: 'ledgersync_node_workers{activity="idle"}', values: '0x90'}
      - {series: 'ledgersync_node_workers{activity="running"}', values: '1x90'}
      - {series: 'ledgersync_node_store_connected{store="a"}', values: '1x90'}
      - {series: 'ledgersync_node_under_replicated_segments', values: '0x90'}
      - {series: 'ledgersync_node_survives_zone_loss{zone="a"}', values: '0x90'}
      - {series: 'ledgersync_node_store_disk_full{store="a"}', values: '0x90'}
      - {series: 'ledgersync_node_store_free_bytes{store="a"}', values: '9000-1x90'}
      - {series: 'ledgersync_node_mirror_rejected_files_total{mirror="a"}', values: '0+1x90'}
      - {series: 'ledgersync_node_mirror_transient_errors_total{mirror="a"}', values: '0+1x90'}
      - {series: 'ledgersync_node_mirror_verified_files_total{mirror="a"}', values: '0+9x90'}
      - {series: 'ledgersync_node_errors{party="replay"}', values: '0x90'}
      - {series: 'ledgersync_node_errors{party="mirror"}', values: '1x90'}
      - {series: 'ledgersync_store_query_duration_seconds_count{code="503", route="GET /readyz"}', values: '0+9x90'}
      - {series: 'ledgersync_store_query_duration_seconds_count{code="200", route="POST /rpc"}', values: '0+9x90'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: []
  - name: a node with every fault
    interval: 1m
    input_series:
      - {series: 'ledgersync_node_watermark_ledger', values: '1000x90'}
      - {series: 'ledgersync_node_target_ledger', values: '1001+12x90'}
      - {series: 'ledgersync_node_committed_ledgers', values: '1000x90'}
      - {series: 'ledgersync_node_state{state="halted"}', values: '0x90'}
      - {series: 'ledgersync_node_state{state="synced"}', values: '1 0x89'}
      - {series: 'ledgersync_node_unavailable_ledgers', values: '256x90'}
      - {series: 'ledgersync_node_tip_age_seconds', values: '5+60x90'}
      - {series: 'ledgersync_node_following', values: '1x90'}
      - {series: 'ledgersync_node_workers{activity="idle"}', values: '0x90'}
      - {series: 'ledgersync_node_workers{activity="running"}', values: '0x90'}
      - {series: 'ledgersync_node_store_connected{store="a"}', values: '0x90'}
      - {series: 'ledgersync_node_under_replicated_segments', values: '1x90'}
      - {series: 'ledgersync_node_survives_zone_loss{zone="a"}', values: '0x90'}
      - {series: 'ledgersync_node_survives_zone_loss{zone="b"}', values: '1x90'}
      - {series: 'ledgersync_node_survives_zone_loss{zone="c"}', values: '1x90'}
      - {series: 'ledgersync_node_store_disk_full{store="a"}', values: '1x90'}
      - {series: 'ledgersync_node_store_free_bytes{store="a"}', values: '9000-90x90'}
      - {series: 'ledgersync_node_mirror_rejected_files_total{mirror="a"}', values: '0+1x90'}
      - {series: 'ledgersync_node_mirror_transient_errors_total{mirror="a"}', values: '0+9x90'}
      - {series: 'ledgersync_node_mirror_verified_files_total{mirror="a"}', values: '0x90'}
      - {series: 'ledgersync_node_errors{party="replay"}', values: '1x90'}
      - {series: 'ledgersync_node_errors{party="mirror"}', values: '1x90'}
      - {series: 'ledgersync_store_query_duration_seconds_count{code="503", route="GET /readyz"}', values: '0+9x90'}
      - {series: 'ledgersync_store_query_duration_seconds_count{code="200", route="POST /rpc"}', values: '0+9x90'}
      - {series: 'ledgersync_store_query_duration_seconds_count{code="503", route="POST /rpc"}', values: '0+9x90'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="LedgersyncLedgersUnavailable"}', value: 1}
          - {labels: '{alertname="LedgersyncStalled"}', value: 1}
          - {labels: '{alertname="LedgersyncBehindTip"}', value: 1}
          - {labels: '{alertname="LedgersyncNoWorkers"}', value: 1}
          - {labels: '{alertname="LedgersyncStoreDisconnected"}', value: 1}
          - {labels: '{alertname="LedgersyncUnderReplicated"}', value: 1}
          - {labels: '{alertname="LedgersyncZoneAtRisk"}', value: 1}
          - {labels: '{alertname="LedgersyncDiskFull"}', value: 1}
          - {labels: '{alertname="LedgersyncDiskFilling"}', value: 1}
          - {labels: '{alertname="LedgersyncMirrorFailing"}', value: 1}
          - {labels: '{alertname="LedgersyncErrors"}', value: 1}
          - {labels: '{alertname="LedgersyncQueriesUnavailable"}', value: 1}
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
