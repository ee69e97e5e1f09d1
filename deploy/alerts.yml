# Prometheus alert rules on /metrics/cluster, which every buffer node serves with the same values. Scrape two or three
# nodes; the aggregations remove the duplicates. docs/operations.md says what to do about each alert.
groups:
  - name: fta
    rules:
      - alert: FtaStatusUnavailable
        expr: absent(fta_cluster_buffer_capacity_bytes)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No buffer node reports the cluster's status."}

      # Evictable files keep the disks full on purpose, so the rules watch the space that uploads can still get.
      - alert: FtaBufferFilling
        expr: min by (job) (fta_cluster_buffer_available_bytes / fta_cluster_buffer_capacity_bytes) < 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of the buffer is available to uploads."}

      - record: job:fta_buffer_time_until_full:seconds
        expr: min by (job) (fta_cluster_buffer_available_bytes / (-deriv(fta_cluster_buffer_available_bytes[30m]) > 0))

      - alert: FtaBufferFullSoon
        expr: job:fta_buffer_time_until_full:seconds < 8 * 3600
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "At the current rate the buffer refuses uploads in {{ $value | humanizeDuration }}."}

      - alert: FtaArchiveDelayed
        expr: max by (job) (fta_cluster_oldest_unarchived_age_seconds) > 6 * 3600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A file has waited {{ $value | humanizeDuration }} for its tape copies."}

      - alert: FtaScratchTapesLow
        expr: min by (job, pool) (fta_cluster_scratch_tapes) < 10
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Pool {{ $labels.pool }} has {{ $value }} scratch tapes left."}

      - alert: FtaReclaimDeadlineNear
        expr: max by (job) (fta_cluster_oldest_delete_age_seconds / fta_cluster_reclaim_deadline_seconds) > 0.95
        labels: {severity: warning}
        annotations: {summary: "The oldest unreclaimed delete has used {{ $value | humanizePercentage }} of its deadline."}

      - alert: FtaTapeCopiesDamaged
        expr: max by (job) (fta_cluster_damaged_copies) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} tape copies are damaged or lost, and not yet rewritten."}

      - alert: FtaFilesLost
        expr: max by (job) (fta_cluster_lost_files) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} files have no healthy tape copy and no replica."}

      # The age is infinite until the first base backup has completed.
      - alert: FtaBackupTooOld
        expr: max by (job, node) (fta_cluster_backup_age_seconds > fta_cluster_backup_max_age_seconds)
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Backup node {{ $labels.node }} has no recent base backup of the catalog."}

      - alert: FtaAlarmRaised
        expr: max by (job) (fta_cluster_alarms) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "`fta status` shows {{ $value }} alarms."}
