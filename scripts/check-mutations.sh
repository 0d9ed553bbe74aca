#!/usr/bin/env bash
# Removes one safety mechanism at a time from a copy of the workspace, and expects the simulation to notice.
set -euo pipefail
cd "$(dirname "$0")/.."

seed_count=${1:-200}
copy=$PWD/target/mutations
mkdir -p "$copy"
git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents -t "$copy"
survivor_count=0

# check_mutation NAME FILE ORIGINAL REPLACEMENT EXPECTED_VIOLATION
check_mutation() {
    local name=$1 file=crates/$2 original=$3 replacement=$4 expected=$5 source output
    source=$(<"$file")
    [[ $source == *"$original"* ]] || { echo "$name: $file no longer contains '$original'" >&2; exit 2; }
    printf '%s\n' "${source//"$original"/"$replacement"}" >"$copy/$file"
    RUSTFLAGS=--cap-lints=allow cargo build --quiet --manifest-path "$copy/Cargo.toml" --package selkie-dst
    cp "$file" "$copy/$file"
    output=$("$copy/target/debug/selkie-dst" --count "$seed_count" 2>/dev/null) || true
    if grep --quiet "$expected" <<<"$output"; then
        echo "$name: caught by $(grep --count "$expected" <<<"$output") of $seed_count seeds"
    else
        echo "$name: NOT CAUGHT"
        survivor_count=$((survivor_count + 1))
    fi
}

check_mutation "vote quorum" selkie-protocol/src/placement.rs \
    "self.size.div_ceil(2) + 1" "self.size / 2 - 1" "two certificates"
check_mutation "fsync" selkie-storage/src/storage.rs \
    ".and_then(|()| disk.sync(&name))" "" "power loss would remove"
check_mutation "slashed-nullifier check" selkie-relay/src/validator/intake.rs \
    "chain.is_blocked(epoch, &nullifier)" "false" "after its removal"
check_mutation "deduplication" selkie-client/src/store/schema.sql \
    "UNIQUE (channel_id, digest)" "UNIQUE (sequence)" "twice"
check_mutation "merge after a restart" selkie-relay/src/validator/peer_messages.rs \
    "for record in merged {" "for record in merged.into_iter().take(0) {" "two certificates"
check_mutation "crash vectors" selkie-protocol/src/certificate.rs \
    "!is_outdated_by(vote, other)" "true" "two certificates"
check_mutation "share handoff" selkie-relay/src/validator/handoff.rs \
    "self.send_pages(context, chain);" "" "is not removed"
check_mutation "second verifier" selkie-relay/src/validator/intake.rs \
    "id == self.coordinator || " "" "invalid proof got a vote"

echo "$((8 - survivor_count)) passed, $survivor_count failed"
[[ $survivor_count -eq 0 ]]
