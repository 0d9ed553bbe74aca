//! Answers from a lower height than the home has seen.

use selkie_client::{Clock, Membership};

use crate::network::Network;
use crate::registry::Entry;

#[tokio::test(start_paused = true)]
async fn home_takes_over_again_after_a_restore_below_its_height() {
    let network = Network::start(0).await;
    let code = network.register_home().await.export_identity().unwrap();
    let backup = network.lock_state().registry.clone();
    let home = network.import_home(&code).await;
    network.lock_state().registry.restore_backup(backup, network.get_time());
    assert_eq!(home.refresh_membership().await.unwrap(), Membership::Moved);
    home.take_over().await.unwrap();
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
        let home = network.import_home(&code).await;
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
    network.lock_state().registry.restore_backup(backup, network.get_time());
    let later = network.register_home().await;
    // This prevents the takeover, which would store a new height.
    network.cut_off_registry();
    for (original, expected_height) in [(&earlier, Some(0)), (&later, later.get_included_height().unwrap())] {
        let home = network.create_home();
        home.import_identity(&original.export_identity().unwrap()).unwrap();
        assert_eq!(home.refresh_membership().await.unwrap(), Membership::Active);
        assert_eq!(home.get_included_height().unwrap(), expected_height);
    }
}
