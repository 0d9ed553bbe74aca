#!/usr/bin/env bash
# Installs Debian 13 with its Swift compiler into target/swift, for test-swift.sh on a Linux without swiftc. Needs root, and 4 GB.
set -euo pipefail
cd "$(dirname "$0")/.."

command -v debootstrap >/dev/null || { apt-get update -qq && apt-get install -y -qq debootstrap; }
mkdir -p target/swift
root=$(realpath target/swift)
[[ -x $root/usr/bin/apt-get ]] || debootstrap --variant=minbase trixie "$root"
chroot "$root" apt-get install -y -qq --no-install-recommends swiftlang swiftlang-dev libc6-dev libstdc++-14-dev
