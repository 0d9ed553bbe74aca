#!/usr/bin/env bash
# Installs what the tests of the bindings, the gateway, the alerts and the package and the linters need into target/tools.
# Needs micromamba and Debian 12.
# With the argument `phones`, it installs the compilers of build-phone-targets.sh into target/phone-tools instead.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ${1:-} == phones ]]; then
    [[ -x target/phone-tools/bin/pip ]] || micromamba create --yes --quiet --prefix "$PWD/target/phone-tools" --channel conda-forge \
        rust=1.95.0 rust-src=1.95.0 python=3.12 pip
    exec target/phone-tools/bin/pip install --quiet --root-user-action ignore ziglang==0.17.1
fi

[[ -f /usr/share/java/jna.jar ]] || { apt-get update -qq && apt-get install -y -qq libjna-java; }
[[ -x target/tools/bin/ntfy ]] || micromamba create --yes --quiet --prefix "$PWD/target/tools" --channel conda-forge \
    kotlin=2.3 ktlint=1 python=3.12 ruff mypy shellcheck ntfy
hash systemd-analyze dpkg-shlibdeps || { apt-get update -qq && apt-get install -y -qq systemd dpkg-dev; }

# conda-forge's prometheus lacks promtool, and installing Debian's would start a server.
if [[ ! -x target/tools/bin/promtool ]]; then
    cd target/tools
    apt-get update -qq && apt-get download -qq prometheus
    dpkg-deb --fsys-tarfile prometheus_*.deb | tar --extract --strip-components=2 ./usr/bin/promtool
    rm prometheus_*.deb
fi
