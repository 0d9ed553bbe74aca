#!/usr/bin/env bash
# Usage: test-swift.sh NETWORK_FILE
# Compiles target/bindings/swift in Swift 6 mode, and sends and receives on a running network. Without swiftc in PATH, it
# runs in the chroot of install-swift.sh.
set -euo pipefail
network_file=$(realpath "$1")
cd "$(dirname "$0")/.."

root='' runner=(env)
if ! command -v swiftc >/dev/null; then
    root=$(realpath target/swift)
    runner=(unshare --mount-proc="$root/proc" chroot "$root" env --unset=TMPDIR)
fi
scratch=$(mktemp -d "$root/tmp/selkie-swift.XXXXXX")
trap 'rm -r "$scratch"' EXIT
cp target/bindings/swift/* crates/selkie-ffi/tests/Exchange.swift "$(dirname "$network_file")/proving.key" "$scratch"
cp "$network_file" "$scratch/network.toml"

"${runner[@]}" bash -eus "${scratch#"$root"}" <<'COMMANDS'
cd "$1"
options=(-swift-version 6 -parse-as-library -Xcc "-fmodule-map-file=$PWD/SelkieFFI.modulemap")
swiftc "${options[@]}" -module-name Selkie -emit-module -emit-library -static Selkie.swift Client.swift
swiftc "${options[@]}" -I . -L . -lSelkie -lselkie_ffi -Xlinker -rpath -Xlinker "$PWD" Exchange.swift -o exchange
./exchange network.toml "$PWD"
COMMANDS
