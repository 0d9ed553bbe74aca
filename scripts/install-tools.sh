#!/usr/bin/env bash
# Installs what the bindings' and the gateway's tests and the linters need into target/tools. Needs micromamba, and Debian's JNA.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -f /usr/share/java/jna.jar ]] || { apt-get update -qq && apt-get install -y -qq libjna-java; }
[[ -x target/tools/bin/ntfy ]] || micromamba create --yes --quiet --prefix "$PWD/target/tools" --channel conda-forge \
    kotlin=2.3 ktlint=1 python=3.12 ruff mypy shellcheck ntfy
