#!/usr/bin/env bash
# Sends and receives from Python, Kotlin and, if it is installed, Swift on a local network, and runs the MLS example there.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-tools.sh
export CONDA_PREFIX=$PWD/target/tools PATH=$PWD/target/tools/bin:$PATH
scripts/generate-bindings.sh dev
# This builds target/debug/selkie with the features that the other tests use, so after them it is free.
cargo test --locked --workspace --no-run

scratch=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$scratch"' EXIT
classpath=/usr/share/java/jna.jar:target/tools/libexec/kotlin/lib/kotlinx-coroutines-core-jvm.jar
kotlinc -nowarn -classpath "$classpath" -include-runtime -d "$scratch/exchange.jar" \
    target/bindings/kotlin crates/selkie-ffi/tests/Exchange.kt

mkfifo "$scratch/output"
target/debug/selkie devnet --dir "$scratch/network" >"$scratch/output" &
read -r line <"$scratch/output"
[[ $line == ready ]]

network_file=$scratch/network/network.toml
timeout 180 target/debug/selkie-mls-example "$network_file" &
mls_id=$!
PYTHONPATH=target/bindings/python timeout 180 python crates/selkie-ffi/tests/exchange.py "$network_file" "$scratch/python"
timeout 180 java --enable-native-access=ALL-UNNAMED -classpath "$classpath:$scratch/exchange.jar" \
    -Djna.library.path=target/bindings/kotlin ExchangeKt "$network_file" "$scratch/kotlin"
wait "$mls_id"
if command -v swiftc >/dev/null || [[ -d target/swift ]]; then
    timeout 300 scripts/test-swift.sh "$network_file"
    echo "bindings: 3 passed, 0 failed"
else
    echo "bindings: 2 passed, 0 failed; Swift is not tested, because swiftc is missing (see install-swift.sh)"
fi
