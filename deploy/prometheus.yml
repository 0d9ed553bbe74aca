# A Prometheus configuration for a host that runs the monitor. A relay's host needs only the job `selkie`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: selkie-monitor
    static_configs: [{ targets: ["127.0.0.1:9760"] }]
  # - job_name: selkie
  #   static_configs: [{ targets: ["127.0.0.1:9740"] }]
alerting:
  alertmanagers: [{ static_configs: [{ targets: ["127.0.0.1:9093"] }] }]
