//! Shows that each target still reaches the code that it is for.

use crate::{chats, decoders, keys, membership, phone, relay, replica};

#[test]
fn every_seed_is_valid() {
    assert_eq!(decoders::list_invalid_seeds(), [""; 0]);
}

#[test]
fn every_seed_of_chats_changes_the_home() {
    chats::check_seeds();
}

#[test]
fn unpatched_keys_are_read_to_their_last_point() {
    keys::check_unpatched_keys();
}

/// Each target asserts that its network works before it takes the first step.
#[test]
fn scripts_start_on_a_working_network() {
    selkie_registry::exit_on_task_panic();
    for run_script in [membership::run_script, phone::run_script, relay::run_script, replica::run_script] {
        run_script(&[]);
    }
}
