//! Homes that are offline while the issuer's key is rotated.

use selkie_client::{Error, Membership};

use crate::network::Network;
use crate::scenarios::{fail_registration, withdraw_and_unbond};

#[tokio::test(start_paused = true)]
async fn stake_of_the_former_key_is_refunded_once_to_all_devices_whenever_each_asks() {
    for (revokes, is_first_early) in [(false, false), (false, true), (true, false), (true, true)] {
        let network = Network::start(0).await;
        let first = network.register_home().await;
        let second = network.import_home(&first.export_identity().unwrap());
        withdraw_and_unbond(&first).await;
        if is_first_early {
            first.claim_refund().await.unwrap();
        }
        network.rotate_issuer_key(revokes);
        if !is_first_early {
            first.claim_refund().await.unwrap();
        }
        second.claim_refund().await.unwrap();
        assert!(first.get_sending_leaf().is_some() && first.get_sending_leaf() == second.get_sending_leaf());
    }
}

#[tokio::test(start_paused = true)]
async fn unspent_voucher_is_void_only_after_a_revocation_and_the_home_then_takes_a_new_code() {
    for revokes in [false, true] {
        let network = Network::start(0).await;
        let home = fail_registration(&network).await;
        let code = network.rotate_issuer_key(revokes);
        let result = home.register(None).await;
        assert_eq!(matches!(result, Err(Error::Issuer(_))), revokes, "{result:?}");
        home.register(Some(&code)).await.unwrap();
        assert_eq!(network.get_membership(&home), Membership::Active);
        assert_eq!(network.create_home().register(Some(&code)).await.is_ok(), !revokes);
    }
}

#[tokio::test(start_paused = true)]
async fn registration_whose_answer_was_lost_needs_no_second_code_after_a_revocation() {
    let network = Network::start(0).await;
    let home = fail_registration(&network).await;
    network.copy_home(&home).register(None).await.unwrap();
    network.rotate_issuer_key(true);
    home.register(None).await.unwrap();
    assert_eq!(network.get_membership(&home), Membership::Active);
}

#[tokio::test(start_paused = true)]
async fn code_whose_voucher_was_lost_buys_it_again_under_the_former_key() {
    let network = Network::start(0).await;
    let (home, code) = (network.create_home(), network.create_code());
    network.cut_off_registry();
    home.register(Some(&code)).await.unwrap_err();
    network.heal_cut(false);
    home.execute_sql("UPDATE member SET voucher_signature = NULL");
    network.rotate_issuer_key(false);
    home.register(Some(&code)).await.unwrap();
    assert!(network.create_home().register(Some(&code)).await.unwrap_err().to_string().contains("already used"));
}

#[tokio::test(start_paused = true)]
async fn home_with_an_unregistered_refund_spends_a_new_code_only_after_a_revocation() {
    for (revokes, is_answer_lost) in [(false, true), (true, false), (true, true)] {
        let network = Network::start(0).await;
        let home = network.register_home().await;
        let second = network.import_home(&home.export_identity().unwrap());
        withdraw_and_unbond(&home).await;
        // The issuer pays the refund, and the home stops before it registers the successor.
        home.execute_sql("CREATE TRIGGER stop BEFORE UPDATE OF refund_voucher_signature ON member BEGIN SELECT RAISE(FAIL, 'stop'); END");
        home.claim_refund().await.unwrap_err();
        home.execute_sql("DROP TRIGGER stop");
        if !is_answer_lost {
            // Any signature of the revoked key is void.
            home.execute_sql("UPDATE member SET refund_voucher_signature = voucher_signature");
        }
        let code = network.rotate_issuer_key(revokes);
        home.register(Some(&code)).await.unwrap();
        second.claim_refund().await.unwrap();
        assert!(home.get_sending_leaf().is_some() && home.get_sending_leaf() == second.get_sending_leaf());
        assert_eq!(network.create_home().register(Some(&code)).await.is_ok(), !revokes);
    }
}
