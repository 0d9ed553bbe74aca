#!/usr/bin/env bash
# Runs a fuzz target for some seconds (300), with debug assertions and without a sanitizer. Needs cargo-fuzz.
# Further arguments go to libFuzzer: scripts/fuzz.sh relay 600 -fork=4
set -euo pipefail
cd "$(dirname "$0")/.."

target=${1:?expected a target: chats, decoders, keys, membership, phone, relay or replica}
# Instrumented code gains little from more optimization, and takes several times as long to build.
export CARGO_PROFILE_RELEASE_OPT_LEVEL=1 CARGO_PROFILE_RELEASE_LTO=off
export CARGO_PROFILE_RELEASE_DEBUG_ASSERTIONS=true CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS=true
lengths=(-max_len=1024 -len_control=0)
[[ $target != decoders ]] || lengths=(-max_len=16384)
cargo fuzz run --sanitizer none --release --codegen-units 16 --target-dir target/fuzz "$target" -- \
    -max_total_time="${2:-300}" -timeout=60 "${lengths[@]}" "${@:3}"
