//! The example's program. This test also makes `cargo test` build it for `scripts/test-bindings.sh`.

use std::process::Command;

#[test]
fn missing_argument_prints_the_usage() {
    let output = Command::new(env!("CARGO_BIN_EXE_selkie-mls-example")).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("usage: selkie-mls-example NETWORK_FILE"), "{output:?}");
}
