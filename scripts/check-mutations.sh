#!/usr/bin/env bash
# Runs crates/selkie-dst/tests/mutations.rs. With --workspace, it shares the dependencies that the other tests have built.
set -euo pipefail
cd "$(dirname "$0")/.."
cargo test --workspace --locked --features selkie-dst/mutations --test mutations -- --nocapture
