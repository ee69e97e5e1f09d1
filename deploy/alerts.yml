# Prometheus alert rules on /metrics/cluster, which every buffer node serves with the same values. Scrape two or three
# nodes; the aggregations remove the duplicates. docs/operations.md says what to do about each alert.
groups:
  - name: fta
    rules:
      # The jobs that have ever reported a cluster's status, for as long as Prometheus scrapes them.
      - record: job:fta_status:expected
        expr: >
          group by (job) (fta_cluster_buffer_capacity_bytes)
          or group by (job) (last_over_time(job:fta_status:expected[1d]) and on (job) up)

      - alert: FtaStatusUnavailable
        expr: (job:fta_status:expected unless on (job) fta_cluster_buffer_capacity_bytes) or absent(job:fta_status:expected)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No buffer node reports the cluster's status."}

      # Evictable files keep the disks full on purpose, so the rules watch the space that uploads can still get.
      - alert: FtaBufferFilling
        expr: min by (job) (fta_cluster_buffer_available_bytes / fta_cluster_buffer_capacity_bytes) < 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of the buffer is available to uploads."}

      # The fill rate is the lower of two. The available space also falls when a node drains or dies, and the demand, in
      # which an unarchived file has two replicas, also rises when a pinned file is pinned again.
      - record: instance:fta_buffer_demand_bytes:deriv30m
        expr: 2 * deriv(fta_cluster_unarchived_bytes[30m]) + deriv(fta_cluster_pinned_bytes[30m])

      - record: instance:fta_buffer_fill_bytes:deriv30m
        expr: >
          -deriv(fta_cluster_buffer_available_bytes[30m]) < instance:fta_buffer_demand_bytes:deriv30m
          or instance:fta_buffer_demand_bytes:deriv30m

      - record: job:fta_buffer_time_until_full:seconds
        expr: min by (job) (fta_cluster_buffer_available_bytes / (instance:fta_buffer_fill_bytes:deriv30m > 0))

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
