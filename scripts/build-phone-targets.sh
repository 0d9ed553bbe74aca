#!/usr/bin/env bash
# Compiles the client library and its C code into unoptimized static libraries for Android and iOS, without their SDKs.
# The C code gets Zig's musl or macOS headers, so this proves that everything compiles, and the results must not be shipped.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-tools.sh phones
tools=$PWD/target/phone-tools output=$PWD/target/phones
export PATH=$tools/bin:$PATH
zig=$(python -c 'import ziglang; print(ziglang.__path__[0])')
mkdir -p "$output/iPhoneOS.sdk" "$output/include/sys"
# aws-lc includes this header of Android's, but uses nothing from it.
[[ -f $output/include/sys/system_properties.h ]] || touch "$output/include/sys/system_properties.h"
export SDKROOT=$output/iPhoneOS.sdk IPHONEOS_DEPLOYMENT_TARGET=15.0
archiver=$(rustc --print sysroot)/lib/rustlib/$(rustc --print host-tuple)/bin/llvm-ar

# build_target RUST_TARGET CLANG_TARGET ZIG_HEADER_DIRECTORY...
build_target() {
    local compiler=$output/$1-clang headers=("${@:3}")
    printf '#!/bin/sh\nexec %s clang --target=%s -D_DEFAULT_SOURCE -nostdinc -isystem %s -isystem %s %s "$@"\n' \
        "$zig/zig" "$2" "$output/include" "$zig/lib/include" "${headers[*]/#/-isystem $zig/lib/libc/include/}" >"$compiler"
    chmod +x "$compiler"
    # conda-forge has no standard library for these targets, so cargo builds it.
    env RUSTC_BOOTSTRAP=1 "CC_${1//-/_}=$compiler" "AR_${1//-/_}=$archiver" \
        cargo rustc --locked --quiet -Zbuild-std --target "$1" --target-dir "$output" --package selkie-ffi --lib \
        --crate-type staticlib --release --config profile.release.opt-level=0 --config 'profile.release.lto="off"'
    ls -l "$output/$1/release/libselkie_ffi.a"
}

build_target aarch64-linux-android aarch64-linux-android24 aarch64-linux-musl generic-musl aarch64-linux-any any-linux-any
build_target armv7-linux-androideabi armv7a-linux-androideabi24 arm-linux-musl generic-musl arm-linux-any any-linux-any
build_target aarch64-apple-ios arm64-apple-ios15.0 any-darwin-any
