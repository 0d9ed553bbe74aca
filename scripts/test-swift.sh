#!/usr/bin/env bash
# Usage: test-swift.sh NETWORK_FILE SCRATCH_DIRECTORY
# Compiles target/bindings/swift in Swift 6 mode, and sends and receives on a running network.
set -euo pipefail
network_file=$(realpath "$1")
mkdir -p "$2"
scratch=$(realpath "$2")
cd "$(dirname "$0")/.."

bindings=$PWD/target/bindings/swift
test_source=$PWD/crates/selkie-ffi/tests/Exchange.swift
options=(-swift-version 6 -parse-as-library -Xcc "-fmodule-map-file=$bindings/SelkieFFI.modulemap")
cd "$scratch"
swiftc "${options[@]}" -module-name Selkie -emit-module -emit-library -static "$bindings"/*.swift
swiftc "${options[@]}" -I . -L . -L "$bindings" -lSelkie -lselkie_ffi -Xlinker -rpath -Xlinker "$bindings" "$test_source" -o exchange
./exchange "$network_file" "$scratch"
