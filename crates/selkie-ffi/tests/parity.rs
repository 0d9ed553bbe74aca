//! Fails when the bindings lack a method of the Rust client, or have a wait that Swift cannot cancel.

use std::collections::BTreeSet;
use std::fs;

/// The wrappers in `bindings/` have these, or the bindings give them another name.
const RENAMED: &str =
    "create open open_home open_suspended receive claim_message suspend resume handle_push mark_unshown";
/// These take Rust values, or serve the program and the simulator.
const RUST_ONLY: &str =
    "open_with open_suspended_with environment run_suspended export_read_only_home export_read_only_home_with
    is_home_read_only has_unsent_copies has_unsent_wakes
    register_with get_identity get_included_height count_tree_bytes link_devices add_push_addresses
    adopt_contacts adopt_identity adopt_inbox adopt_push_registration";

/// Returns the signatures of the public methods in `directory`, in the blocks that start with `header`.
fn list_signatures(directory: &str, header: &str) -> Vec<String> {
    let entries = fs::read_dir(format!("{}/{directory}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let source = String::from_iter(entries.filter_map(|entry| fs::read_to_string(entry.unwrap().path()).ok()));
    let blocks = source.split(header).skip(1).map(|rest| rest.split_once("\n}\n").unwrap().0);
    let methods = blocks.flat_map(|block| block.split("\n    pub ").skip(1));
    methods.map(|method| method.split_once(" {\n").unwrap().0.into()).collect()
}

fn list_client_methods(directory: &str) -> BTreeSet<String> {
    let parse_name = |signature: &String| signature.split_once("fn ")?.1.split(['(', '<']).next().map(String::from);
    list_signatures(directory, "\nimpl Client {").iter().filter_map(parse_name).collect()
}

#[test]
fn bindings_have_every_method_of_the_client() {
    let missing = &list_client_methods("../selkie-client/src/client") - &list_client_methods("src");
    let expected =
        BTreeSet::from_iter([RENAMED, RUST_ONLY].iter().flat_map(|names| names.split_whitespace()).map(String::from));
    assert_eq!(Vec::from_iter(&missing ^ &expected), [""; 0], "add these methods to the bindings, or update the lists");
}

/// The generated Swift ends the process if a call that cannot throw is cancelled.
#[test]
fn every_asynchronous_call_can_throw() {
    let mut signatures = list_signatures("src", "\nimpl ");
    signatures.retain(|signature| signature.starts_with("async "));
    assert!(signatures.len() > 20, "found only {signatures:?}");
    signatures.retain(|signature| !signature.contains("-> Result<"));
    assert_eq!(signatures, [""; 0]);
}
