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
  - name: a dead replica fires in the evaluation that first sees it
    interval: 1m
    input_series:
      - { series: 'selkie_network_replica_up{relay="a"}', values: 1 1 0 0 0 0 0 0 0 1 }
      - { series: 'selkie_network_replica_up{relay="b"}', values: 1x9 }
      - { series: 'selkie_network_replica_info{relay="a", phase="unreachable"}', values: _ _ 1x6 stale }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="SelkieReplicaDown"}', value: 1 }
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: [] }
    alert_rule_test:
      - alertname: SelkieReplicaDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: { relay: a, severity: critical }
            exp_annotations: { summary: Replica a is down. Three such replicas stop the registry. }
  - name: a group that loses one relay after another
    interval: 1m
    input_series:
      - { series: 'selkie_network_margin{kind="stores", index="0"}', values: 3x9 }
      - { series: 'selkie_network_margin{kind="stores", index="1"}', values: 3 2 1 1 0 0 -1 3 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 4m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SelkieNoMargin"}', value: 1 }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="SelkieQuorumLost"}', value: 1 }
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 7m, exp_samples: [] }
  - name: a monitor that answers, but has stopped polling
    interval: 1m
    input_series:
      - { series: 'up{job="selkie-monitor"}', values: 1x20 }
      - { series: 'selkie_network_poll_timestamp_seconds', values: 0+60x9 540x10 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 14m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="SelkieMonitorDown"}', value: 1 }
  - name: relays that lag during an upgrade, and still a day later
    interval: 5m
    input_series:
      - { series: 'selkie_network_relay_lagging{relay="a"}', values: 1x300 }
      - { series: 'selkie_network_relay_lagging{relay="b"}', values: 1x300 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 23h, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 25h
        exp_samples:
          - { labels: '{alertname="SelkieRelaysLagging"}', value: 1 }
  - name: a network that is healthy for ten minutes, and then has every other fault at once
    interval: 1m
    input_series:
      - { series: 'up{job="selkie-monitor"}', values: 1x9 0x30 }
      - { series: 'selkie_network_up', values: 1x9 0x30 }
      - { series: 'selkie_network_replica_up{relay="a"}', values: 1x40 }
      - { series: 'selkie_network_replica_info{relay="a", phase="running"}', values: 1x9 stale }
      - { series: 'selkie_network_replica_info{relay="a", phase="recovering"}', values: _x10 1x30 }
      - { series: 'selkie_network_replica_standbys{relay="a"}', values: 2x9 0x30 }
      - { series: 'selkie_network_has_leader', values: 1x9 0x30 }
      - { series: 'selkie_network_registry_problems', values: 0x9 1x30 }
      - { series: 'selkie_network_relay_lost_epochs{relay="a"}', values: 0x9 1x30 }
      - { series: 'selkie_network_relay_marked{relay="a"}', values: 0x9 1x30 }
      - { series: 'selkie_network_relay_info{relay="a", state="ready", roster="active"}', values: 1x9 stale }
      - { series: 'selkie_network_relay_info{relay="a", state="ready", roster="suspended"}', values: _x10 1x30 }
      - { series: 'selkie_network_relay_info{relay="b", state="ready", roster="active"}', values: 1x40 }
      - { series: 'selkie_network_issuer_up', values: 1x9 0x30 }
      - { series: 'selkie_network_gateway_up{gateway="acme"}', values: 1x9 0x30 }
      - { series: 'selkie_network_probe_up', values: 1x9 0x30 }
      - { series: 'selkie_network_probe_latency_seconds_bucket{le="1.0"}', values: 0+4x9 36x30 }
      - { series: 'selkie_network_probe_latency_seconds_bucket{le="2.0"}', values: 0+4x40 }
      - { series: 'selkie_network_probe_latency_seconds_bucket{le="+Inf"}', values: 0+4x40 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="SelkieMonitorDown"}', value: 1 }
          - { labels: '{alertname="SelkieNetworkUnreachable"}', value: 1 }
          - { labels: '{alertname="SelkieReplicaNotRunning"}', value: 1 }
          - { labels: '{alertname="SelkieNoStandby"}', value: 1 }
          - { labels: '{alertname="SelkieNoLeader"}', value: 1 }
          - { labels: '{alertname="SelkieRegistryProblem"}', value: 1 }
          - { labels: '{alertname="SelkieNetworkEpochsLost"}', value: 1 }
          - { labels: '{alertname="SelkieManyRelaysMarked"}', value: 1 }
          - { labels: '{alertname="SelkieManyRelaysAway"}', value: 1 }
          - { labels: '{alertname="SelkieIssuerDown"}', value: 1 }
          - { labels: '{alertname="SelkieGatewayDown"}', value: 1 }
          - { labels: '{alertname="SelkieProbeFailing"}', value: 1 }
          - { labels: '{alertname="SelkieProbeSlow"}', value: 1 }
