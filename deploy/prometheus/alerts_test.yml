# promtool test rules deploy/prometheus/alerts_test.yml
#
# Each alert has a cluster that fires it, and one that comes close.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: RollbookClusterSilent fires
    interval: 1m
    input_series:
      - {series: 'up{job="rollbook", instance="a"}', values: 0x60}
      - {series: 'rollbook_cluster_epoch{job="rollbook", instance="a"}', values: 1x5 stale}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookClusterSilent", alertstate="firing", job="rollbook", severity="critical"}'}]}
  - name: RollbookClusterSilent stays quiet
    interval: 1m
    input_series:
      - {series: 'up{job="rollbook", instance="a"}', values: 1x60}
      - {series: 'rollbook_cluster_epoch{job="rollbook", instance="a"}', values: 1x38 stale}
      - {series: 'rollbook_cluster_epoch{job="rollbook", instance="b"}', values: _x38 1x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookControlStoreDown fires
    interval: 1m
    input_series:
      - {series: 'rollbook_control_up{job="rollbook", instance="a"}', values: 0x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookControlStoreDown", alertstate="firing", job="rollbook", severity="critical"}'}]}
  - name: RollbookControlStoreDown stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_control_up{job="rollbook", instance="a"}', values: 0x60}
      - {series: 'rollbook_control_up{job="rollbook", instance="b"}', values: 1x60}
      - {series: 'rollbook_control_up{job="rollbook", instance="c"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookShardLeaderless fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_shards{job="rollbook", instance="a", state="leaderless"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookShardLeaderless", alertstate="firing", job="rollbook", severity="critical"}'}]}
  - name: RollbookShardLeaderless stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_shards{job="rollbook", instance="a", state="leaderless"}', values: 0x39 1 0x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookShardDegraded fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_shards{job="rollbook", instance="a", state="degraded"}', values: 2x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookShardDegraded", alertstate="firing", job="rollbook", severity="warning"}'}]}
  - name: RollbookShardDegraded stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_shards{job="rollbook", instance="a", state="degraded"}', values: 0x37 2x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookHostDown fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_keeper_up{job="rollbook", instance="a", host="h1"}', values: 0x60}
      - {series: 'rollbook_cluster_keeper_up{job="rollbook", instance="a", host="h0"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookHostDown", alertstate="firing", job="rollbook", severity="warning", host="h1"}'}]}
  - name: RollbookHostDown stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_keeper_up{job="rollbook", instance="a", host="h1"}', values: 1x39 0 1x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookWorkersMissing fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_workers{job="rollbook", instance="a", state="missing"}', values: 4x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookWorkersMissing", alertstate="firing", job="rollbook", severity="warning"}'}]}
  - name: RollbookWorkersMissing stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_workers{job="rollbook", instance="a", state="missing"}', values: 0x39 1 0x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookHostQuarantined fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_quarantined{job="rollbook", host="h1", reason="slow"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookHostQuarantined", alertstate="firing", job="rollbook", host="h1", reason="slow", severity="warning"}'}]}
  - name: RollbookHostQuarantined stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_quarantined{job="rollbook", host="h1", reason="operator"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookEngineDown fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_engine_state{job="rollbook", engine="a", state="hung"}', values: 1x60}
      - {series: 'rollbook_cluster_engine_state{job="rollbook", engine="b", state="ok"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookEngineDown", alertstate="firing", job="rollbook", engine="a", severity="warning", state="hung"}'}]}
  - name: RollbookEngineDown stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_engine_state{job="rollbook", engine="a", state="paused"}', values: 1x60}
      - {series: 'rollbook_cluster_engine_state{job="rollbook", engine="b", state="hung"}', values: 0x39 1x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookNoEngine fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_engine_state{job="rollbook", engine="a", state="ok"}', values: 0x60}
      - {series: 'rollbook_cluster_engine_state{job="rollbook", engine="a", state="paused"}', values: 0x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookNoEngine", alertstate="firing", job="rollbook", severity="critical"}'}]}
  - name: RollbookNoEngine stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_engine_state{job="rollbook", engine="a", state="ok"}', values: 0x60}
      - {series: 'rollbook_cluster_engine_state{job="rollbook", engine="a", state="paused"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookDiskLow fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_disk_low{job="rollbook", instance="a", host="h1"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookDiskLow", alertstate="firing", job="rollbook", severity="warning", host="h1"}'}]}
  - name: RollbookDiskLow stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_disk_low{job="rollbook", instance="a", host="h1"}', values: 0x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookDiskFull fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_disk_full{job="rollbook", instance="a", host="h1"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookDiskFull", alertstate="firing", job="rollbook", severity="critical", host="h1"}'}]}
  - name: RollbookDiskFull stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_disk_full{job="rollbook", instance="a", host="h1"}', values: 0x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookCheckpointRefused fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_checkpoint_refused{job="rollbook", instance="a", reason="in_doubt"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookCheckpointRefused", alertstate="firing", job="rollbook", severity="warning", reason="in_doubt"}'}]}
  - name: RollbookCheckpointRefused stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_checkpoint_refused{job="rollbook", instance="a", reason="in_doubt"}', values: 0x39 1 0x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookNoCheckpoint fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_checkpoint_epoch{job="rollbook", instance="a"}', values: 3x20 stale}
      - {series: 'rollbook_cluster_checkpoint_epoch{job="rollbook", instance="b"}', values: _x20 3x40}
      - {series: 'rollbook_calls_total{job="rollbook", instance="a", outcome="taken"}', values: 0+100x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookNoCheckpoint", alertstate="firing", job="rollbook", severity="critical"}'}]}
  - name: RollbookNoCheckpoint stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_checkpoint_epoch{job="rollbook", instance="a"}', values: 3x25 4x35}
      - {series: 'rollbook_calls_total{job="rollbook", instance="a", outcome="taken"}', values: 0+100x60}
      - {series: 'rollbook_cluster_checkpoint_epoch{job="rollbook-idle", instance="a"}', values: 3x60}
      - {series: 'rollbook_calls_total{job="rollbook-idle", instance="a", outcome="taken"}', values: 9x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookPauseNearLimit fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_checkpoint_stall_seconds{job="rollbook", instance="a", step="closed"}', values: 25x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookPauseNearLimit", alertstate="firing", job="rollbook", severity="warning"}'}]}
  - name: RollbookPauseNearLimit stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_checkpoint_stall_seconds{job="rollbook", instance="a", step="closed"}', values: 7x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookRollNearLimit fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_rolling{job="rollbook", instance="a"}', values: 1x60}
      - {series: 'rollbook_cluster_roll_remaining_seconds{job="rollbook", instance="a"}', values: 2450-60x40}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookRollNearLimit", alertstate="firing", job="rollbook", severity="warning"}'}]}
  - name: RollbookRollNearLimit stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_rolling{job="rollbook", instance="a"}', values: 1x38 0x21}
      - {series: 'rollbook_cluster_roll_remaining_seconds{job="rollbook", instance="a"}', values: 2450-60x38 0x21}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookArchiveBehind fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_checkpoints_unsaved{job="rollbook", instance="a"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookArchiveBehind", alertstate="firing", job="rollbook", severity="warning"}'}]}
  - name: RollbookArchiveBehind stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_checkpoints_unsaved{job="rollbook", instance="a"}', values: 1x29 0 1x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookSaveFailed fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_saves_failed{job="rollbook", instance="a"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookSaveFailed", alertstate="firing", job="rollbook", severity="critical"}'}]}
  - name: RollbookSaveFailed stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_saves_failed{job="rollbook", instance="a"}', values: 0x39 1 0x19}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookNotResumed fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_unresumed{job="rollbook", instance="a"}', values: 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookNotResumed", alertstate="firing", job="rollbook", severity="critical"}'}]}
  - name: RollbookNotResumed stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_unresumed{job="rollbook", instance="a"}', values: 0x39 1 0x19}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookCallsInDoubt fires
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_calls_in_doubt{job="rollbook", instance="a"}', values: 3x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookCallsInDoubt", alertstate="firing", job="rollbook", severity="warning"}'}]}
  - name: RollbookCallsInDoubt stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_cluster_calls_in_doubt{job="rollbook", instance="a"}', values: 0x39 3 0x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookCallsFailing fires
    interval: 1m
    input_series:
      - {series: 'rollbook_call_errors_total{job="rollbook", instance="a", status="503", code="upstream_unavailable"}', values: 0+10x60}
      - {series: 'rollbook_calls_total{job="rollbook", instance="a", outcome="taken"}', values: 5x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookCallsFailing", alertstate="firing", job="rollbook", severity="critical", code="upstream_unavailable"}'}]}
  - name: RollbookCallsFailing stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_call_errors_total{job="rollbook", instance="a", status="503", code="upstream_unavailable"}', values: 0+1x60}
      - {series: 'rollbook_call_errors_total{job="rollbook", instance="a", status="400", code="invalid_request"}', values: 0+90x60}
      - {series: 'rollbook_calls_total{job="rollbook", instance="a", outcome="taken"}', values: 0+100x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookLinksUnresolved fires
    interval: 1m
    input_series:
      - {series: 'rollbook_unresolved_links_total{job="rollbook", instance="a"}', values: 0+20x60}
      - {series: 'rollbook_calls_total{job="rollbook", instance="a", outcome="taken"}', values: 0+100x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookLinksUnresolved", alertstate="firing", job="rollbook", severity="warning"}'}]}
  - name: RollbookLinksUnresolved stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_unresolved_links_total{job="rollbook", instance="a"}', values: 0+1x60}
      - {series: 'rollbook_calls_total{job="rollbook", instance="a", outcome="taken"}', values: 0+100x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookRecordingSlow fires
    interval: 1m
    input_series:
      - {series: 'rollbook_reply_wait_seconds_bucket{job="rollbook", instance="a", le="0.1"}', values: 0+10x60}
      - {series: 'rollbook_reply_wait_seconds_bucket{job="rollbook", instance="a", le="1.0"}', values: 0+100x60}
      - {series: 'rollbook_reply_wait_seconds_bucket{job="rollbook", instance="a", le="+Inf"}', values: 0+100x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookRecordingSlow", alertstate="firing", job="rollbook", severity="warning"}'}]}
  - name: RollbookRecordingSlow stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_reply_wait_seconds_bucket{job="rollbook", instance="a", le="0.1"}', values: 0+90x60}
      - {series: 'rollbook_reply_wait_seconds_bucket{job="rollbook", instance="a", le="1.0"}', values: 0+90x60}
      - {series: 'rollbook_reply_wait_seconds_bucket{job="rollbook", instance="a", le="+Inf"}', values: 0+100x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookBufferNearlyFull fires
    interval: 1m
    input_series:
      - {series: 'rollbook_buffered_bytes{job="rollbook", instance="a"}', values: 90x60}
      - {series: 'rollbook_buffer_limit_bytes{job="rollbook", instance="a"}', values: 100x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookBufferNearlyFull", alertstate="firing", job="rollbook", severity="warning", instance="a"}'}]}
  - name: RollbookBufferNearlyFull stays quiet
    interval: 1m
    input_series:
      - {series: 'rollbook_buffered_bytes{job="rollbook", instance="a"}', values: 50x60}
      - {series: 'rollbook_buffer_limit_bytes{job="rollbook", instance="a"}', values: 100x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}

  - name: RollbookFilesRunningOut fires
    interval: 1m
    input_series:
      - {series: 'process_open_fds{job="rollbook", instance="a"}', values: 900x60}
      - {series: 'process_max_fds{job="rollbook", instance="a"}', values: 1024x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: [{value: 1, labels: 'ALERTS{alertname="RollbookFilesRunningOut", alertstate="firing", job="rollbook", severity="warning", instance="a"}'}]}
  - name: RollbookFilesRunningOut stays quiet
    interval: 1m
    input_series:
      - {series: 'process_open_fds{job="rollbook", instance="a"}', values: 100x60}
      - {series: 'process_max_fds{job="rollbook", instance="a"}', values: 1024x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m15s, exp_samples: []}
