# One worker at a time reports `rollbook_cluster_*`. The rules drop its `instance`, so a handover resets no alert.
groups:
  - name: rollbook
    rules:
      - alert: RollbookClusterSilent
        expr: count by (job) (up{job=~"rollbook.*"}) unless count by (job) (rollbook_cluster_epoch)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No worker reports on the cluster."
          description: "Run `rollbook status`. If it answers, check that Prometheus has the token and scrapes every worker."

      - alert: RollbookControlStoreDown
        expr: avg by (job) (rollbook_control_up) < 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Most workers cannot reach the control store, so checkpoints and failovers have stopped."
          description: "Bring back the hosts that run etcd. `rollbook status` gives the error."

      - alert: RollbookShardLeaderless
        expr: max by (job) (rollbook_cluster_shards{state="leaderless"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A shard has no leader, so its rollouts' calls fail."
          description: "Bring back the hosts that `rollbook status` names. If their disks are lost, see `rollbook recover`."

      - alert: RollbookShardDegraded
        expr: max by (job) (rollbook_cluster_shards{state="degraded"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A shard lacks a copy, so it may not survive another failure."
          description: "Bring back the host that `rollbook status` names, and take no other down."

      - alert: RollbookHostDown
        expr: min by (job, host) (rollbook_cluster_keeper_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The keeper of {{ $labels.host }} does not answer."
          description: "Start `rollbook node` there. Its disk may be whole, old or empty."

      - alert: RollbookWorkersMissing
        expr: max by (job) (rollbook_cluster_workers{state="missing"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Some workers stay out of the roster."
          description: "`rollbook status` names them, and their host's log says why."

      - alert: RollbookHostQuarantined
        expr: max by (job, host, reason) (rollbook_cluster_quarantined{reason!="operator"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} is kept out as {{ $labels.reason }}."
          description: "Check its CPU, memory and network. It returns by itself once it is steady."

      - alert: RollbookEngineDown
        expr: max by (job, engine, state) (rollbook_cluster_engine_state{state=~"hung|unreachable|failing"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Model server {{ $labels.engine }} is {{ $labels.state }}."
          description: "Restart it. Its rollouts use the others meanwhile, and return by themselves."

      - alert: RollbookNoEngine
        expr: max by (job, model) (rollbook_cluster_engine_state{state=~"ok|paused|unknown"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No model server works, so every call fails or waits."
          description: "`rollbook status` says what is wrong with each."

      - alert: RollbookDiskLow
        expr: max by (job, host) (rollbook_cluster_disk_low) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.host }} is nearly full."
          description: "Delete ended rollouts and old checkpoints, or add space."

      - alert: RollbookDiskFull
        expr: max by (job, host) (rollbook_cluster_disk_full) == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.host }} is full, so its copies stand aside or new calls are refused."
          description: "Delete ended rollouts and old checkpoints, or add space."

      - alert: RollbookCheckpointRefused
        expr: max by (job, reason) (rollbook_cluster_checkpoint_refused) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The latest checkpoint was refused as {{ $labels.reason }}, and none has followed."
          description: "`rollbook checkpoint list` names it, and `rollbook checkpoint show NAME` says what to do."

      - alert: RollbookNoCheckpoint
        expr: |
          max by (job) (rollbook_cluster_checkpoint_epoch) == max by (job) (rollbook_cluster_checkpoint_epoch offset 30m)
          and sum by (job) (rate(rollbook_calls_total{outcome="taken"}[5m] offset 25m)) > 0
          and sum by (job) (rate(rollbook_calls_total{outcome="taken"}[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Calls have flowed for 30 minutes with no checkpoint committed."
          description: "Check the trainer, and `rollbook checkpoint list`."

      - alert: RollbookPauseNearLimit
        expr: max by (job) (rollbook_cluster_checkpoint_stall_seconds{step="closed"}) > 22
        labels: {severity: warning}
        annotations:
          summary: "The latest checkpoint came close to the pause limit of 28 s."
          description: "Make the sandbox snapshots quicker, or lower `drain_s`."

      - alert: RollbookRollNearLimit
        expr: |
          max by (job) (rollbook_cluster_rolling) == 1
          and max by (job) (rollbook_cluster_roll_remaining_seconds) < 60
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "A rolling checkpoint will be refused within a minute, unless it commits."
          description: "`rollbook checkpoint uncut NAME` lists whom it waits for. Take more snapshots at once, or raise `limit_s`."

      - alert: RollbookArchiveBehind
        expr: max by (job) (rollbook_cluster_checkpoints_unsaved) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Checkpoints are not reaching the archive."
          description: "Look for rollbook.archive.autosave in the log of the first host."

      - alert: RollbookSaveFailed
        expr: max by (job) (rollbook_cluster_saves_failed) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A committed checkpoint cannot be saved, and would be lost with the cluster."
          description: "`rollbook status` says why."

      - alert: RollbookNotResumed
        expr: max by (job) (rollbook_cluster_unresumed) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The cluster is new beside a used or unreadable archive, and serves no call."
          description: "Start the trainer, or run `rollbook checkpoint resume`."

      - alert: RollbookCallsInDoubt
        expr: max by (job) (rollbook_cluster_calls_in_doubt) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Calls are in doubt, and would refuse a checkpoint."
          description: "`rollbook status` lists them. Ack those that reached their clients, and abandon the rest."

      - alert: RollbookCallsFailing
        expr: |
          sum by (job, code) (rate(rollbook_call_errors_total{status=~"5.."}[2m]))
          > on (job) group_left 0.05 * sum by (job) (rate(rollbook_calls_total{outcome="taken"}[2m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than one call fails as {{ $labels.code }} for every 20 delivered."
          description: "For `upstream_*`, check the model servers. Otherwise run `rollbook status`."

      - alert: RollbookLinksUnresolved
        expr: sum by (job) (rate(rollbook_unresolved_links_total[5m])) > 0.05 * sum by (job) (rate(rollbook_calls_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of calls have no verified parent, which splits their samples."
          description: "An agent probably rewrites its history. The metric's `detail` says how."

      - alert: RollbookRecordingSlow
        expr: histogram_quantile(0.5, sum by (job, le) (rate(rollbook_reply_wait_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Most replies wait over 100 ms to be recorded."
          description: "Check the hosts' CPU, and their disks with `rollbook doctor`."

      - alert: RollbookBufferNearlyFull
        expr: rollbook_buffered_bytes / rollbook_buffer_limit_bytes > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.instance }} is close to turning calls away."
          description: "Raise `worker_buffer_mib`, or spread the rollouts over more workers."

      - alert: RollbookFilesRunningOut
        expr: process_open_fds{job=~"rollbook.*"} / process_max_fds > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.instance }} is close to its limit of open files."
          description: "Raise the hard limit (`LimitNOFILE=`), and restart the host."
