//! Answers from a lower height than the home has seen.

use selkie_client::{Clock, Membership};

use crate::network::{Home, Network};
use crate::registry::Entry;

/// Returns a home that has imported `code`, and has then found its member at another leaf.
async fn import_after_relocation(network: &Network, code: &str) -> Home {
    let home = network.import_home(code);
    let former_leaf = home.get_sending_leaf();
    network.lock_state().registry.relocate_member(network.get_time(), &home.get_commitment().unwrap());
    assert_eq!(home.refresh_membership().await.unwrap(), Membership::Active);
    assert_ne!(home.get_sending_leaf(), former_leaf);
    home
}

#[tokio::test(start_paused = true)]
async fn home_finds_its_former_leaf_after_a_restore_below_its_height() {
    let network = Network::start(0).await;
    let code = network.register_home().await.export_identity().unwrap();
    let backup = network.lock_state().registry.clone();
    let home = import_after_relocation(&network, &code).await;
    network.lock_state().registry.restore_backup(backup, network.get_time());
    assert_eq!(home.refresh_membership().await.unwrap(), Membership::Active);
    let (commitment, leaf_index) = home.get_sending_leaf().unwrap();
    assert_eq!(network.lock_state().registry.members[&commitment], Entry::Active { leaf_index });
}

#[tokio::test(start_paused = true)]
async fn former_leaf_from_a_lagging_or_revoked_chain_is_undecided() {
    for is_revoked in [false, true] {
        let network = Network::start(0).await;
        let code = network.register_home().await.export_identity().unwrap();
        let backup = network.lock_state().registry.clone();
        for _ in 0..4 {
            network.register_home().await;
        }
        let revoked = network.lock_state().registry.clone();
        network.lock_state().registry.restore_backup(backup, network.get_time());
        let lagging = network.lock_state().registry.clone();
        let home = import_after_relocation(&network, &code).await;
        network.lock_state().registry = if is_revoked { revoked } else { lagging };
        assert!(home.refresh_membership().await.unwrap_err().is_retryable());
        assert!(home.get_sending_leaf().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn registration_on_a_restored_chain_is_not_undone_by_a_lagging_answer() {
    let network = Network::start(0).await;
    let home = network.register_home().await;
    let backup = network.lock_state().registry.clone();
    network.lock_state().registry.restore_backup(backup, network.get_time());
    let lagging = network.lock_state().registry.clone();
    network.lock_state().registry.forget_members(network.get_time());
    home.register(None).await.unwrap();
    let expected_leaf = home.get_sending_leaf();
    network.lock_state().registry = lagging;
    assert!(home.refresh_membership().await.unwrap_err().is_retryable());
    assert_eq!((home.get_membership(), home.get_sending_leaf()), (Membership::Active, expected_leaf));
}

#[tokio::test(start_paused = true)]
async fn imported_height_is_reset_only_by_a_later_restore() {
    let network = Network::start(0).await;
    let earlier = network.register_home().await;
    let backup = network.lock_state().registry.clone();
    for _ in 0..4 {
        network.register_home().await;
    }
    earlier.refresh_membership().await.unwrap();
    network.lock_state().registry.restore_backup(backup, network.get_time());
    let later = network.register_home().await;
    let lagging = network.lock_state().registry.clone();
    network.register_home().await;
    later.refresh_membership().await.unwrap();
    network.lock_state().registry = lagging;
    for (original, is_reset) in [(&earlier, true), (&later, false)] {
        let home = network.import_home(&original.export_identity().unwrap());
        assert_eq!(home.refresh_membership().await.unwrap(), Membership::Active);
        assert_eq!(home.get_included_height().unwrap() < original.get_included_height().unwrap(), is_reset);
    }
}
