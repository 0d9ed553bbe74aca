# Prometheus alert rules for relays that are scraped under the job name `selkie`.
# Check with: promtool test rules deploy/alerts.test.yml
groups:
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
      - alert: SelkieReplicaDown
        expr: min(selkie_unlinked_replicas) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: No relay has a link to one of the registry's replicas. A standby replaces it after five minutes.
      - alert: SelkieNoStandby
        expr: selkie_standby_replicas == 0 and selkie_registry_leader == 1
        for: 15m
        labels: { severity: info }
        annotations:
          summary: No relay may replace a failed replica. Run `selkie roster set-standbys`.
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
