# Run with `promtool test rules`. Each test has a healthy job beside the failing one.
rule_files: [alerts.yml]
tests:
  - name: buffer
    interval: 1m
    input_series:
      - {series: 'fta_cluster_buffer_capacity_bytes{job="bad"}', values: 1000x60}
      - {series: 'fta_cluster_buffer_available_bytes{job="bad"}', values: 160-1x60}
      - {series: 'fta_cluster_unarchived_bytes{job="bad"}', values: 400+0.5x60}
      - {series: 'fta_cluster_pinned_bytes{job="bad"}', values: 0x60}
      - {series: 'fta_cluster_buffer_capacity_bytes{job="good"}', values: 1000x60}
      - {series: 'fta_cluster_buffer_available_bytes{job="good"}', values: 500+1x60}
    alert_rule_test:
      - eval_time: 60m
        alertname: FtaBufferFilling
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "Only 10% of the buffer is available to uploads."}
      - eval_time: 60m
        alertname: FtaBufferFullSoon
        exp_alerts:
          - exp_labels: {job: bad, severity: critical}
            exp_annotations: {summary: "At the current rate the buffer refuses uploads in 1h 40m 0s."}
      - {eval_time: 60m, alertname: FtaStatusUnavailable, exp_alerts: []}
      - eval_time: 70m
        alertname: FtaStatusUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No buffer node reports the cluster's status."}

  - name: tape
    interval: 1m
    input_series:
      - {series: 'fta_cluster_oldest_unarchived_age_seconds{job="bad"}', values: 25200x60}
      - {series: 'fta_cluster_oldest_unarchived_age_seconds{job="good"}', values: 600x60}
      - {series: 'fta_cluster_scratch_tapes{job="bad", pool="pool-0", instance="a"}', values: 3x60}
      - {series: 'fta_cluster_scratch_tapes{job="bad", pool="pool-0", instance="b"}', values: 3x60}
      - {series: 'fta_cluster_scratch_tapes{job="bad", pool="pool-1", instance="a"}', values: 50x60}
      - {series: 'fta_cluster_oldest_delete_age_seconds{job="bad"}', values: 98x60}
      - {series: 'fta_cluster_reclaim_deadline_seconds{job="bad"}', values: 100x60}
      - {series: 'fta_cluster_oldest_delete_age_seconds{job="good"}', values: 50x60}
      - {series: 'fta_cluster_reclaim_deadline_seconds{job="good"}', values: 100x60}
      - {series: 'fta_cluster_damaged_copies{job="bad"}', values: 4x60}
      - {series: 'fta_cluster_damaged_copies{job="good"}', values: 0x50 4x9}
      - {series: 'fta_cluster_lost_files{job="bad"}', values: 2x60}
      - {series: 'fta_cluster_lost_files{job="good"}', values: 0x60}
      - {series: 'fta_cluster_alarms{job="bad"}', values: 2x60}
      - {series: 'fta_cluster_alarms{job="good"}', values: 0x60}
    alert_rule_test:
      - eval_time: 60m
        alertname: FtaArchiveDelayed
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "A file has waited 7h 0m 0s for its tape copies."}
      - eval_time: 60m
        alertname: FtaScratchTapesLow
        exp_alerts:
          - exp_labels: {job: bad, pool: pool-0, severity: warning}
            exp_annotations: {summary: "Pool pool-0 has 3 scratch tapes left."}
      - eval_time: 60m
        alertname: FtaReclaimDeadlineNear
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "The oldest unreclaimed delete has used 98% of its deadline."}
      - eval_time: 60m
        alertname: FtaTapeCopiesDamaged
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "4 tape copies are damaged or lost, and not yet rewritten."}
      - eval_time: 60m
        alertname: FtaFilesLost
        exp_alerts:
          - exp_labels: {job: bad, severity: critical}
            exp_annotations: {summary: "2 files have no healthy tape copy and no replica."}
      - eval_time: 60m
        alertname: FtaAlarmRaised
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "`fta status` shows 2 alarms."}

  - name: backup
    interval: 1m
    input_series:
      - {series: 'fta_cluster_backup_age_seconds{job="bad", node="backup-0"}', values: 200000+60x60}
      - {series: 'fta_cluster_backup_max_age_seconds{job="bad", node="backup-0"}', values: 172800x60}
      - {series: 'fta_cluster_backup_age_seconds{job="good", node="backup-0"}', values: 90000+60x60}
      - {series: 'fta_cluster_backup_max_age_seconds{job="good", node="backup-0"}', values: 172800x60}
    alert_rule_test:
      - eval_time: 60m
        alertname: FtaBackupTooOld
        exp_alerts:
          - exp_labels: {job: bad, node: backup-0, severity: warning}
            exp_annotations: {summary: "Backup node backup-0 has no recent base backup of the catalog."}

  - name: outage of one cluster of two
    interval: 1m
    input_series:
      - {series: 'fta_cluster_buffer_capacity_bytes{job="bad"}', values: 1000x10}
      - {series: 'up{job="bad"}', values: 1x10 0x3000}
      - {series: 'fta_cluster_buffer_capacity_bytes{job="good"}', values: 1000x3000}
      - {series: 'up{job="good"}', values: 1x3000}
      - {series: 'fta_cluster_buffer_capacity_bytes{job="removed"}', values: 1000x10}
      - {series: 'up{job="removed"}', values: 1x10}
      - {series: 'up{job="unrelated"}', values: 0x3000}
    alert_rule_test:
      - eval_time: 20m
        alertname: FtaStatusUnavailable
        exp_alerts: &outage
          - exp_labels: {job: bad, severity: critical}
            exp_annotations: {summary: "No buffer node reports the cluster's status."}
      - {eval_time: 2d, alertname: FtaStatusUnavailable, exp_alerts: *outage}

  - name: no cluster has reported
    interval: 1m
    input_series: [{series: 'up{job="bad"}', values: 0x10}]
    alert_rule_test:
      - eval_time: 10m
        alertname: FtaStatusUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No buffer node reports the cluster's status."}

  - name: buffer that does not fill
    interval: 1m
    input_series:
      - {series: 'fta_cluster_buffer_available_bytes{job="drained node"}', values: 900x30 600x30}
      - {series: 'fta_cluster_unarchived_bytes{job="drained node"}', values: 0x60}
      - {series: 'fta_cluster_pinned_bytes{job="drained node"}', values: 0x60}
      - {series: 'fta_cluster_buffer_available_bytes{job="repeated pins"}', values: 900x60}
      - {series: 'fta_cluster_unarchived_bytes{job="repeated pins"}', values: 0x60}
      - {series: 'fta_cluster_pinned_bytes{job="repeated pins"}', values: 0+10x60}
    alert_rule_test:
      - {eval_time: 50m, alertname: FtaBufferFullSoon, exp_alerts: []}
