rule_files: [alerts.yml]
tests:
  - name: a relay that waits half an hour for its roster, and is not ready then
    interval: 1m
    input_series:
      - { series: 'selkie_ready', values: 0x40 }
      - { series: 'selkie_joining', values: 1x29 0x10 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 29m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 40m
        exp_samples: [{ labels: '{alertname="SelkieRelayNotReady"}', value: 1 }]
  - name: a departed relay that still runs
    interval: 1m
    input_series:
      - { series: 'selkie_ready', values: 1x9 0x30 }
      - { series: 'selkie_departed', values: 0x9 1x30 }
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 35m
        exp_samples: [{ labels: '{alertname="SelkieRelayDeparted"}', value: 1 }]
  - name: a suspended relay that does not return
    interval: 1m
    input_series:
      - { series: 'selkie_ready', values: 1x9 0x30 }
      - { series: 'selkie_suspended', values: 0x9 1x30 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 22m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 35m
        exp_samples: [{ labels: '{alertname="SelkieRelaySuspended"}', value: 1 }]
  - name: a relay whose requests time out
    interval: 1m
    input_series:
      - { series: 'selkie_rejections_total{code="timeout"}', values: 0+600x20 }
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="SelkieRefusingMembers"}', value: 1 }]
  - name: a relay that is healthy for ten minutes, and then has every fault at once
    interval: 1m
    input_series:
      - { series: 'up{job="selkie"}', values: 1x9 0x30 }
      - { series: 'selkie_ready', values: 1x9 0x30 }
      - { series: 'selkie_linked_peers', values: 8x9 5x30 }
      - { series: 'selkie_roster_relays', values: 9x40 }
      - { series: 'selkie_chain_height', values: 1+1x9 10x30 }
      - { series: 'selkie_unlinked_replicas', values: 0x9 1x30 }
      - { series: 'selkie_standby_replicas', values: 2x9 0x30 }
      - { series: 'selkie_registry_leader', values: 1x40 }
      - { series: 'selkie_backup_age_seconds', values: 20x9 60+60x30 }
      - { series: 'selkie_undialable', values: 0x9 1x30 }
      - { series: 'selkie_upgrade_due', values: 0x9 1x30 }
      - { series: 'selkie_lost_epochs', values: 0x9 1x30 }
      - { series: 'selkie_disk_used_bytes', values: 80x9 95x30 }
      - { series: 'selkie_disk_budget_bytes', values: 100x40 }
      - { series: 'selkie_disk_pressure_ratio', values: 0.1x9 0.4x30 }
      - { series: 'selkie_clock_offset_seconds', values: 0x9 -5x30 }
      - { series: 'selkie_rejections_total{code="no_quorum"}', values: 0x9 600+600x30 }
      - { series: 'selkie_rejections_total{code="bad_proof"}', values: 0+600x40 }
      - { series: 'selkie_shed_connections_total', values: 0x9 6000+6000x30 }
      - { series: 'selkie_accept_errors_total', values: 0x9 600+600x30 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="SelkieRelayDown"}', value: 1 }
          - { labels: '{alertname="SelkieRelayNotReady"}', value: 1 }
          - { labels: '{alertname="SelkiePeersMissing"}', value: 1 }
          - { labels: '{alertname="SelkieReplicaDown"}', value: 1 }
          - { labels: '{alertname="SelkieNoStandby"}', value: 1 }
          - { labels: '{alertname="SelkieBackupOld"}', value: 1 }
          - { labels: '{alertname="SelkieRelayUndialable"}', value: 1 }
          - { labels: '{alertname="SelkieChainStalled"}', value: 1 }
          - { labels: '{alertname="SelkieUpgradeDue"}', value: 1 }
          - { labels: '{alertname="SelkieEpochsLost"}', value: 1 }
          - { labels: '{alertname="SelkieDiskNearBudget"}', value: 1 }
          - { labels: '{alertname="SelkieDiskTooSmall"}', value: 1 }
          - { labels: '{alertname="SelkieClockSkewed"}', value: 1 }
          - { labels: '{alertname="SelkieRefusingMembers"}', value: 1 }
          - { labels: '{alertname="SelkieConnectionFlood"}', value: 1 }
          - { labels: '{alertname="SelkieAcceptFailing"}', value: 1 }
