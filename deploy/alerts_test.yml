# promtool test rules deploy/alerts_test.yml
# Each test lists all that fires, so it also shows that the other alerts stay quiet.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a failover is quiet, and a shard left without a primary pages
    interval: 15s
    input_series:
      - {series: 'up{job="cascade",instance="a"}', values: 1x40}
      - {series: 'cascade_cluster_shards{instance="a"}', values: 16x40}
      - {series: 'cascade_primaries{instance="a"}', values: 16x3 0 16x14 12x20}
      - {series: 'cascade_primaries_unwritable{instance="a"}', values: 0x40}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[4m])', eval_time: 4m, exp_samples: []}
    alert_rule_test:
      - alertname: CascadeShardsUnwritable
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 4 shards have no primary that is known to take writes}

  - name: a node that is cut off
    interval: 1m
    input_series:
      - {series: 'up{job="cascade",instance="a"}', values: 1x20}
      - {series: 'cascade_copies_stale{instance="a"}', values: 0 86 0 0 0 86x15}
      - {series: 'cascade_reads_total{instance="a"}', values: 0+60000x20}
      - {series: 'cascade_reads_refused_total{instance="a"}', values: 0+600x5 9000+6000x14}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="CascadeCopiesStale"}', value: 1}
          - {labels: '{alertname="CascadeReadsRefused"}', value: 1}

  - name: a member dies with nobody to recruit, and then the rest
    interval: 1m
    input_series:
      - {series: 'up{job="cascade",instance="a"}', values: 1x10 0x10}
      - {series: 'up{job="cascade",instance="b"}', values: 1 0x20}
      - {series: 'cascade_sync_sets_short{instance="a"}', values: 0 16x9 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CascadeSyncSetShort"}', value: 1}
          - {labels: '{alertname="CascadeNodeDown"}', value: 1}
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="CascadeNoNodes"}', value: 1}
          - {labels: '{alertname="CascadeNodeDown"}', value: 1}

  - name: a cluster that is lost beside a live one pages, whether its targets fail or vanish
    interval: 1m
    input_series:
      - {series: 'up{job="cascade",cluster="live",instance="a"}', values: 1x20}
      - {series: 'up{job="cascade-gateway",cluster="live",instance="replaced"}', values: 1x4 stale}
      - {series: 'up{job="cascade-gateway",cluster="live",instance="new"}', values: _x5 1x15}
      - {series: 'up{job="cascade-archiver",cluster="live",instance="a"}', values: 1x20}
      - {series: 'up{job="cascade",cluster="failed",instance="b"}', values: 1x4 0x15}
      - {series: 'up{job="cascade",cluster="gone",instance="c"}', values: 1x4 stale}
      - {series: 'up{job="cascade-gateway",cluster="gone",instance="c"}', values: 1x4 stale}
      - {series: 'up{job="cascade-archiver",cluster="gone",instance="c"}', values: 1x4 stale}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CascadeNoNodes",cluster="failed"}', value: 1}
          - {labels: '{alertname="CascadeNoNodes",cluster="gone"}', value: 1}
          - {labels: '{alertname="CascadeGatewayDown",cluster="gone"}', value: 1}
          - {labels: '{alertname="CascadeArchiveBehind",cluster="gone"}', value: 1}

  - name: one failover of many shards is quiet, and a failing disk is not
    interval: 1m
    input_series:
      - {series: 'up{job="cascade",instance="a"}', values: 1x40}
      - {series: 'cascade_takeovers_total{instance="a"}', values: 0 86x39}
      - {series: 'cascade_evictions_total{instance="a"}', values: 0x10 86+86x29}
      - {series: 'cascade_alarms_total{instance="a"}', values: 0x20 1x19}
      - {series: 'cascade_write_duration_seconds_bucket{instance="a",le="1.048576"}', values: 0+1000x10 10900+900x29}
      - {series: 'cascade_write_duration_seconds_bucket{instance="a",le="+Inf"}', values: 0+1000x40}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="CascadeSyncSetFlapping"}', value: 1}
          - {labels: '{alertname="CascadeDamagedCopy"}', value: 1}
          - {labels: '{alertname="CascadeWritesSlow"}', value: 1}

  - name: a control member restarts, then stays down, and then so does the next
    interval: 1m
    input_series:
      - {series: 'up{job="cascade",instance="a"}', values: 1x30}
      - {series: 'cascade_control_members_unreached{instance="a"}', values: 0 1 0 0 0 1x15 2x10}
      - {series: 'cascade_control_store_usable{instance="a"}', values: 1x20 0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 12m, exp_samples: []}
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="CascadeControlMemberDown"}', value: 1}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="CascadeControlMemberDown"}', value: 1}
          - {labels: '{alertname="CascadeControlStoreUnusable"}', value: 1}

  - name: a disk fills up, is full on and off, and deletes make room
    interval: 30s
    input_series:
      - {series: 'up{job="cascade",instance="a"}', values: 1x80}
      - {series: 'cascade_disk_bytes{instance="a"}', values: 1000x80}
      - {series: 'cascade_disk_reserve_bytes{instance="a"}', values: 20x80}
      - {series: 'cascade_disk_free_bytes{instance="a"}', values: 500x9 100x29 15x19 500x20}
      - {series: 'cascade_disk_full{instance="a"}', values: 0x39 1 0 1 0 1 0 1x13 0x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - {expr: *firing, eval_time: 18m, exp_samples: [{labels: '{alertname="CascadeDiskFilling"}', value: 1}]}
      - {expr: *firing, eval_time: 35m, exp_samples: []}
    alert_rule_test:
      - alertname: CascadeDiskFull
        eval_time: 23m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: The disk of a is full}

  - name: a disk that is behind for a moment is quiet, and one that stays so is not
    interval: 1m
    input_series:
      - {series: 'up{job="cascade",instance="a"}', values: 1x10}
      - {series: 'cascade_disk_stalled_seconds{instance="a"}', values: 0 5 0 0 10+60x6}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="CascadeDiskStalled"}', value: 1}]}

  - name: a passing problem is quiet, and a lasting one or an old certificate is not
    interval: 1m
    input_series:
      - {series: 'up{job="cascade",instance="a"}', values: 1x30}
      - {series: 'cascade_other_problems{instance="a"}', values: 0 1 1 0 0 2x25}
      - {series: 'cascade_certificate_expiring{instance="a"}', values: 0x20 1x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 12m, exp_samples: []}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="CascadeNeedsAttention"}', value: 1}
          - {labels: '{alertname="CascadeCertificateExpiring"}', value: 1}

  - name: a gateway is quiet through a failover, and not while its trouble lasts
    interval: 15s
    input_series:
      - {series: 'up{job="cascade-gateway",instance="g"}', values: 1x20 0x20}
      - {series: 'cascade_gateway_failures_total{instance="h",word="UNKNOWN"}', values: 0x3 500x16 501+1x20}
      - {series: 'cascade_gateway_clients_rejected_total{instance="h"}', values: 0x20 1+1x20}
      - {series: 'cascade_gateway_certificate_expiring{instance="h"}', values: 0x20 1x20}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing",alertname=~"CascadeGateway.*"}[5m])', eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"CascadeGateway.*"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="CascadeGatewayDown"}', value: 1}
          - {labels: '{alertname="CascadeGatewayFailing"}', value: 1}
          - {labels: '{alertname="CascadeGatewayFull"}', value: 1}
          - {labels: '{alertname="CascadeGatewayCertificateExpiring"}', value: 1}

  - name: an archiver restarts quietly, and then stays away for too long
    interval: 15s
    input_series:
      - {series: 'up{job="cascade-archiver",instance="a"}', values: 1x5 0 1x13 0x19 1x400}
      - {series: 'cascade_archive_lag_seconds{instance="a"}', values: 4x5 stale 20 4x12 stale _x19 4x400}
      - {series: 'cascade_archive_last_gap_timestamp_seconds{instance="a"}', values: 0x40 615x400}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing",alertname=~"CascadeArchive.*"}[5m])', eval_time: 5m, exp_samples: []}
      - expr: &archive 'count by (alertname) (ALERTS{alertstate="firing",alertname=~"CascadeArchive.*"})'
        eval_time: 8m
        exp_samples: [{labels: '{alertname="CascadeArchiveBehind"}', value: 1}]
      - {expr: *archive, eval_time: 12m, exp_samples: [{labels: '{alertname="CascadeArchiveGap"}', value: 1}]}
      - {expr: *archive, eval_time: 80m, exp_samples: []}
