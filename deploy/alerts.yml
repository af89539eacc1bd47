# Prometheus alert rules for nodes scraped as job="cascade", gateways as job="cascade-gateway",
# and `backup --follow` as job="cascade-archiver".
# Each has an entry in docs/operations.md. With several clusters, give each one's targets a cluster label.
groups:
  - name: cascade
    rules:
      - alert: CascadeShardsUnwritable
        expr: >
          max by (cluster) (cascade_cluster_shards)
          - sum by (cluster) (cascade_primaries - cascade_primaries_unwritable) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no primary that is known to take writes"

      - alert: CascadeCopiesStale
        expr: cascade_copies_stale > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} copies on {{ $labels.instance }} refuse reads"

      - alert: CascadeReadsRefused
        expr: >
          sum by (cluster) (rate(cascade_reads_refused_total[2m]))
          > 0.05 * sum by (cluster) (rate(cascade_reads_total[2m])) + 1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "Copies refuse more than one read for every twenty that they serve"

      - alert: CascadeSyncSetShort
        expr: cascade_sync_sets_short > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards led by {{ $labels.instance }} have only two members"

      - alert: CascadeControlStoreUnusable
        expr: avg by (cluster) (cascade_control_store_usable) < 0.5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Most nodes cannot use the control store, so no failover can happen"

      - alert: CascadeControlMemberDown
        expr: max by (cluster) (cascade_control_members_unreached) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Some node cannot reach {{ $value }} of the control members"

      - alert: CascadeNodeDown
        expr: up{job="cascade"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: CascadeNoNodes
        # Service discovery drops the series of a target that is gone, so this remembers each cluster for an hour.
        expr: >
          group by (cluster) (present_over_time(up{job="cascade"}[1h])) unless on (cluster) up{job="cascade"} == 1
          or absent_over_time(up{job="cascade"}[1h])
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node answers"

      - alert: CascadeDamagedCopy
        expr: cascade_alarms_total > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has found a damaged copy since it started"

      - alert: CascadeSyncSetFlapping
        expr: >
          changes(cascade_takeovers_total[30m]) + changes(cascade_evictions_total[30m]) > 5
        labels: {severity: ticket}
        annotations:
          summary: "The sync sets of {{ $labels.instance }} keep changing"

      - alert: CascadeWritesSlow
        expr: histogram_quantile(0.99, rate(cascade_write_duration_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One write in a hundred takes over a second on {{ $labels.instance }}"

      - alert: CascadeDiskFilling
        expr: >
          cascade_disk_free_bytes - cascade_disk_reserve_bytes < 0.1 * cascade_disk_bytes
          unless cascade_disk_full == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Less than a tenth of the disk of {{ $labels.instance }} is left for writes"

      - alert: CascadeDiskFull
        expr: max_over_time(cascade_disk_full[1m]) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full"

      - alert: CascadeDiskStalled
        expr: cascade_disk_stalled_seconds > 60
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} has been behind for {{ $value }} s"

      - alert: CascadeCertificateExpiring
        expr: count by (cluster) (cascade_certificate_expiring > 0)
        labels: {severity: ticket}
        annotations:
          summary: "The certificates of {{ $value }} nodes expire within 30 days"

      - alert: CascadeNeedsAttention
        expr: count by (cluster) (cascade_other_problems > 0)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "cascade status lists a lasting problem on {{ $value }} nodes"

  - name: cascade-gateway
    rules:
      - alert: CascadeGatewayDown
        expr: >
          up{job="cascade-gateway"} == 0
          or group by (cluster) (present_over_time(up{job="cascade-gateway"}[1h])) unless on (cluster) up{job="cascade-gateway"}
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} does not answer"

      - alert: CascadeGatewayFailing
        expr: sum by (cluster, instance) (rate(cascade_gateway_failures_total{word=~"STALE|UNAVAILABLE|OVERLOADED|UNKNOWN|NOAUTH"}[1m])) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "Requests keep failing at the gateway {{ $labels.instance }}"

      - alert: CascadeGatewayFull
        expr: rate(cascade_gateway_clients_rejected_total[1m]) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "The gateway {{ $labels.instance }} turns clients away"

      - alert: CascadeGatewayCertificateExpiring
        expr: count by (cluster) (cascade_gateway_certificate_expiring > 0)
        labels: {severity: ticket}
        annotations:
          summary: "The certificates of {{ $value }} gateways expire within 30 days"

  - name: cascade-archiver
    rules:
      - alert: CascadeArchiveBehind
        expr: >
          up{job="cascade-archiver"} == 0 or cascade_archive_lag_seconds > 10
          or group by (cluster) (present_over_time(up{job="cascade-archiver"}[1h])) unless on (cluster) up{job="cascade-archiver"}
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archiver {{ $labels.instance }} is down or behind"

      - alert: CascadeArchiveGap
        expr: cascade_archive_last_gap_timestamp_seconds > 0 and time() - cascade_archive_last_gap_timestamp_seconds < 3600
        labels: {severity: ticket}
        annotations:
          summary: "The archive of {{ $labels.instance }} has a new gap, to which it cannot restore"
