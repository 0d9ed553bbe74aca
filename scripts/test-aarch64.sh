#!/bin/sh
# Runs the prover's tests on aarch64 under qemu-user. Arguments go to `cargo test`.
#
# Needs Debian's gcc-aarch64-linux-gnu, libc6-dev-arm64-cross and qemu-user, and a Rust toolchain with the
# aarch64-unknown-linux-gnu standard library, from `rustup target add` or, as tested, from conda-forge:
#
#   micromamba create -y -p /tmp/rust -c conda-forge rust=1.94 rust-std-aarch64-unknown-linux-gnu=1.94
#   PATH=/tmp/rust/bin:$PATH scripts/test-aarch64.sh --ignore-rust-version
set -eu
cd "$(dirname "$0")/.."

export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="qemu-aarch64 -L /usr/aarch64-linux-gnu"
exec cargo test --locked --target aarch64-unknown-linux-gnu --package selkie-rln "$@"
