#!/usr/bin/env bash
# Builds the programs, records all scenarios of fault_check/ in the new directory $1, and checks the record.
# Further arguments go to the recorder. It needs root, iproute2, nftables, e2fsprogs, and loop and TUN devices.
set -euo pipefail
output_directory=$(realpath --canonicalize-missing "${1:?usage: fault-check.sh OUTPUT_DIRECTORY [OPTION...]}")
repository=$(realpath "$(dirname "$0")/..")

"$repository/scripts/generate-bindings.sh"
(cd "$repository" && cargo build --release --locked --package selkie-cli --bin selkie --example raw_member)
export PYTHONPATH=$repository:$repository/target/bindings/python PYTHONDONTWRITEBYTECODE=1
python3 -m fault_check.recorder "$output_directory" --selkie "$repository/target/release/selkie" \
    --raw-member "$repository/target/release/examples/raw_member" "${@:2}"
python3 -m fault_check.checker "$output_directory"
