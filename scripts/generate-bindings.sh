#!/usr/bin/env bash
# Builds the client library for this machine and writes it, with its Kotlin, Swift and Python sources, to
# target/bindings. The argument is a cargo profile; the default is release.
set -euo pipefail
cd "$(dirname "$0")/.."

profile=${1:-release}
build_directory=target/${profile/#dev/debug}
cargo build --locked --profile "$profile" --package selkie-ffi --features bindgen
library=$(find "$build_directory" -maxdepth 1 -name libselkie_ffi.so -o -maxdepth 1 -name libselkie_ffi.dylib)
rm -rf target/bindings
for language in kotlin swift python; do
    "$build_directory/uniffi-bindgen" generate "$library" --language "$language" --out-dir "target/bindings/$language" --no-format
    cp "$library" "target/bindings/$language"
done

wrappers=crates/selkie-ffi/bindings
cp "$wrappers/Client.kt" target/bindings/kotlin/selkie
cp "$wrappers/Client.swift" target/bindings/swift
cp "$wrappers/selkie.py" target/bindings/python

# Both fail if a new uniffi has changed the code that they replace.
patch --batch --forward --fuzz=0 --no-backup-if-mismatch target/bindings/swift/Selkie.swift "$wrappers/cancellation.patch"
PYTHONPATH=target/bindings/python python3 -B -c 'import selkie'
