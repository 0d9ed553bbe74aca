#!/usr/bin/env bash
# Checks the Prometheus configuration, the alerts and the syntax of the dashboard's queries. Needs promtool and python3.
set -euo pipefail
cd "$(dirname "$0")/../deploy"

promtool check config prometheus.yml
promtool test rules alerts.test.yml
promtool check rules <(python3 -c '
import json
panels = json.load(open("dashboard.json"))["panels"]
queries = [target["expr"] for panel in panels for target in panel["targets"]]
rules = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(queries)]
print(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
')
