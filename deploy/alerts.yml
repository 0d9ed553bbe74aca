# Prometheus alert rules for `selkie network monitor`, scraped under the job name `selkie-monitor`, and for single relays,
# scraped under the job name `selkie`. Check them with scripts/check-monitoring.sh.
groups:
  - name: selkie-network
    rules:
      - alert: SelkieMonitorDown
        expr: up{job="selkie-monitor"} == 0 or time() - selkie_network_poll_timestamp_seconds > 300
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The monitor does not answer or poll, so no other alert about the network can fire.
      - alert: SelkieNetworkUnreachable
        expr: selkie_network_up == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No relay of the network file answers the monitor. Its log has the error.
      - alert: SelkieReplicaDown
        expr: selkie_network_replica_up == 0
        labels: { severity: critical }
        annotations:
          summary: Replica {{ $labels.relay }} is down. Three such replicas stop the registry.
      - alert: SelkieReplicaNotRunning
        expr: max without (phase) (selkie_network_replica_info{phase!~"leader|running"}) and selkie_network_replica_up == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Replica {{ $labels.relay }} answers, but does not vote in the registry.
      - alert: SelkieNoLeader
        expr: selkie_network_has_leader == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The registry has no leader. Nobody can join, and messages stop when the lease ends.
      - alert: SelkieRegistryProblem
        expr: selkie_network_registry_problems > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The registry stalls, lags or has two chains. `selkie network status` says which.
      - alert: SelkieNoStandby
        expr: count without (relay, id) (selkie_network_replica_standbys == 0)
        for: 15m
        labels: { severity: info }
        annotations:
          summary: No standby may replace {{ $value }} replica(s). Run `selkie roster set-standbys`.
      - alert: SelkieQuorumLost
        expr: min without (index) (selkie_network_margin) < 0
        labels: { severity: critical }
        annotations:
          summary: A group of kind {{ $labels.kind }} lacks its quorum, so some messages are not accepted.
      - alert: SelkieNoMargin
        expr: min without (index) (selkie_network_margin) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A group of kind {{ $labels.kind }} loses its quorum with one more relay. Stop none.
      - alert: SelkieNetworkEpochsLost
        expr: count without (relay, id) (selkie_network_relay_lost_epochs > 0)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} relay(s) may lack accepted messages. `selkie network status` names the relays to start."
      - alert: SelkieManyRelaysAway
        expr: |
          count by (job, instance) (selkie_network_relay_info{state!="ready", roster="active"} or selkie_network_relay_info{roster="suspended"})
          > 0.2 * count by (job, instance) (selkie_network_relay_info)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Over a fifth of the relays are suspended or not ready.
      - alert: SelkieManyRelaysMarked
        expr: avg without (relay, id) (selkie_network_relay_marked) > 0.1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Phones avoid over a tenth of the relays as slow. The network may need more relays.
      - alert: SelkieRelaysLagging
        expr: count without (relay, id) (selkie_network_relay_lagging == 1)
        for: 1d
        labels: { severity: info }
        annotations:
          summary: "{{ $value }} relay(s) lack the newest protocol version."
      - alert: SelkieIssuerDown
        expr: selkie_network_issuer_up == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The issuer is down or waits for its partner, so nobody can register or get a refund.
      - alert: SelkieGatewayDown
        expr: selkie_network_gateway_up == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Gateway {{ $labels.gateway }} is down, so its phones are not woken.
      - alert: SelkieProbeFailing
        expr: selkie_network_probe_up == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The monitor's messages to itself do not arrive.
      - alert: SelkieProbeSlow
        expr: histogram_quantile(0.9, rate(selkie_network_probe_latency_seconds_bucket[10m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Over a tenth of the monitor's messages to itself take more than a second.
  - name: selkie-relay
    rules:
      - alert: SelkieRelayDown
        expr: up{job="selkie"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The relay does not answer on its metrics address.
      - alert: SelkieRelayNotReady
        expr: selkie_ready == 0 unless selkie_joining == 1 unless selkie_suspended == 1 unless selkie_departed == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The relay has no checkpoint, or refuses to vote or to store.
      - alert: SelkieRelayUndialable
        expr: selkie_undialable == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Other relays cannot dial this one, so phones cannot either. Check its firewall, port and address.
      - alert: SelkieRelayDeparted
        expr: selkie_departed == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The relay has been removed from the roster. Stop it once its handover is done, or apply again.
      - alert: SelkieRelaySuspended
        expr: selkie_suspended == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The relay is still suspended. It keeps failing, or does not reach most of the registry's replicas.
      - alert: SelkieUpgradeDue
        expr: selkie_upgrade_due == 1
        labels: { severity: critical }
        annotations:
          summary: The relay lacks a protocol version that starts within the lease. Upgrade it, or it stops then.
      - alert: SelkiePeersMissing
        expr: selkie_linked_peers < 0.75 * (selkie_roster_relays - 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The relay is linked to fewer than three quarters of the other relays.
      - alert: SelkieBackupOld
        expr: selkie_backup_age_seconds > 600
        labels: { severity: warning }
        annotations:
          summary: The replica has not updated its backup for ten minutes. It is not current, or its log names a disk error.
      - alert: SelkieChainStalled
        expr: changes(selkie_chain_height[15m]) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No checkpoint has arrived for 20 minutes. Messages stop when the roster lease ends.
      - alert: SelkieEpochsLost
        expr: selkie_lost_epochs > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Accepted messages may be missing. `selkie network status` names the relays to start.
      - alert: SelkieDiskNearBudget
        expr: selkie_disk_used_bytes > 0.9 * selkie_disk_budget_bytes
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The data directory is above 90% of disk_budget_mb.
      - alert: SelkieDiskTooSmall
        expr: selkie_disk_pressure_ratio > 0.37 or selkie_disk_shortfall_bytes > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The disk lacks room for large messages, or the file system is smaller than disk_budget_mb.
      - alert: SelkieClockSkewed
        expr: abs(selkie_clock_offset_seconds) > 2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The wall clock is more than 2 s from the network time.
      - alert: SelkieRefusingMembers
        expr: rate(selkie_rejections_total{code=~"overloaded|no_quorum|disk_failure|timeout"}[5m]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The relay refuses more than one request per second for a cause on the network's side.
      - alert: SelkieConnectionFlood
        expr: rate(selkie_shed_connections_total[5m]) > 10
        for: 10m
        labels: { severity: info }
        annotations:
          summary: Unauthenticated connections exceed their share of the relay. Members are still served.
      - alert: SelkieAcceptFailing
        expr: rate(selkie_accept_errors_total[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The relay cannot accept connections. Check its limit on open files.
