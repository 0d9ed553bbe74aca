//! One schedule for each way in which a member could lose its stake or get a wrong answer.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use selkie_client::{Client, Clock, Environment, Error, Membership};
use selkie_protocol::{EPOCH_DURATION, MAX_CHECKPOINT_LAG, MESSAGE_LIMIT, Timestamp};
use selkie_registry::issuer::Policy;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::network::{Home, Network};
use crate::registry::UNBONDING_PERIOD;

pub async fn withdraw_and_unbond(home: &Home) {
    home.withdraw().await.unwrap();
    sleep(UNBONDING_PERIOD).await;
}

/// Returns a home whose `register` has spent a code, and has then found no registry.
pub async fn fail_registration(network: &Network) -> Home {
    let home = network.create_home();
    network.cut_off_registry();
    assert!(home.register(Some(&network.create_code())).await.unwrap_err().is_retryable());
    network.heal_cut(false);
    home
}

#[tokio::test(start_paused = true)]
async fn refund_on_two_devices_gives_both_one_new_identity() {
    let network = Network::start(0).await;
    let (old, new) = (network.register_home().await, network.create_home());
    let code = old.export_identity().unwrap();
    withdraw_and_unbond(&old).await;
    new.import_identity(&code).unwrap();
    for home in [&new, &old] {
        home.claim_refund().await.unwrap();
    }
    assert!(new.get_sending_leaf().is_some() && new.get_sending_leaf() == old.get_sending_leaf());
}

#[tokio::test(start_paused = true)]
async fn registration_that_a_copy_has_completed_makes_both_devices_of_one_member() {
    let network = Network::start(0).await;
    let original = fail_registration(&network).await;
    let copy = network.copy_home(&original);
    for home in [&copy, &original] {
        home.register(Some(&network.create_code())).await.unwrap();
    }
    assert!(copy.get_sending_leaf().is_some() && copy.get_sending_leaf() == original.get_sending_leaf());
}

#[tokio::test(start_paused = true)]
async fn late_answer_to_a_withdrawal_leaves_the_successor_active() {
    let network = Network::start(0).await;
    let home = network.register_home().await;
    withdraw_and_unbond(&home).await;
    network.lock_state().withdrawal_delay = Duration::from_secs(8);
    let claim = async {
        sleep(Duration::from_secs(1)).await;
        network.lock_state().withdrawal_delay = Duration::ZERO;
        home.claim_refund().await
    };
    let (membership, claim) = tokio::join!(home.withdraw(), claim);
    assert_eq!((membership.unwrap(), claim.unwrap()), (Membership::Refunded, ()));
    assert_eq!(home.refresh_membership().await.unwrap(), Membership::Active);
    assert!(matches!(home.claim_refund().await, Err(Error::Membership(Membership::Active))));
    assert_eq!(network.get_membership(&home), Membership::Active);
}

#[tokio::test(start_paused = true)]
async fn slow_answer_is_not_abandoned_and_a_lost_one_costs_one_hedge_delay() {
    for (first_delay_s, later_delay_s, expected_s) in [(8, 8, 8), (100, 0, 2)] {
        let network = Network::start(0).await;
        let home = network.register_home().await;
        network.lock_state().withdrawal_delay = Duration::from_secs(first_delay_s);
        let change_delay = sleep(Duration::from_secs(1))
            .map(|()| network.lock_state().withdrawal_delay = Duration::from_secs(later_delay_s));
        let start_time = network.get_time();
        tokio::join!(home.withdraw(), change_delay).0.unwrap();
        assert_eq!(network.get_time().duration_since(start_time).as_secs(), expected_s);
    }
}

#[tokio::test(start_paused = true)]
async fn import_keeps_a_registration_that_has_cost_a_code() {
    let network = Network::start(0).await;
    let code = network.register_home().await.export_identity().unwrap();
    let error = fail_registration(&network).await.import_identity(&code).unwrap_err();
    assert!(error.to_string().contains("unfinished registration"), "{error}");

    let refused = network.create_home();
    assert!(!refused.register(Some("mistyped")).await.unwrap_err().is_retryable());
    refused.import_identity(&code).unwrap();
}

#[tokio::test(start_paused = true)]
async fn refused_empty_credential_does_not_block_an_import() {
    let network = Network::start(0).await;
    let (code, home) = (network.register_home().await.export_identity().unwrap(), network.create_home());
    assert!(!home.register(Some("")).await.unwrap_err().is_retryable());
    home.import_identity(&code).unwrap();
}

/// Starts a hook that accepts the credential "right", and answers any other with status 500.
async fn start_failing_hook() -> Policy {
    start_hook(|request| std::future::ready(if request.ends_with(br#""right"}"#) { 200 } else { 500 })).await
}

/// Starts a hook that answers each request with the status that `get_status` returns for it.
async fn start_hook<F: Future<Output = u16> + Send + 'static>(
    get_status: impl Fn(&[u8]) -> F + Send + 'static,
) -> Policy {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
    tokio::spawn(async move {
        loop {
            let (mut stream, mut request) = (listener.accept().await.unwrap().0, Vec::new());
            while !request.ends_with(b"}") && stream.read_buf(&mut request).await.is_ok_and(|length| length > 0) {}
            let status = get_status(&request);
            tokio::spawn(async move {
                let status = status.await;
                let response = format!("HTTP/1.1 {status} Status\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
                _ = stream.write_all(response.as_bytes()).await;
            });
        }
    });
    Policy::Hook { url }
}

#[tokio::test(start_paused = true)]
async fn credential_on_which_the_hook_fails_is_replaced_by_the_next() {
    let network = Network::start_with_policy(0, start_failing_hook().await).await;
    let home = network.create_home();
    assert!(home.register(Some("mistyped")).await.unwrap_err().is_retryable());
    home.register(Some("right")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn repeated_registration_spends_no_second_code_wherever_the_first_ended() {
    let network = Network::start(0).await;
    let home = fail_registration(&network).await;
    home.register(None).await.unwrap();
    for duration_ms in (10..300).step_by(20) {
        let (home, codes) = (network.create_home(), [network.create_code(), network.create_code()]);
        _ = timeout(Duration::from_millis(duration_ms), home.register(Some(&codes[0]))).await;
        home.register(Some(&codes[1])).await.unwrap();
        network.create_home().register(Some(&codes[1])).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn overlapping_registrations_spend_one_credential_while_the_hook_is_slow() {
    let request_count = AtomicU32::new(0);
    // The hook takes 8 s for the first request with "first", and refuses any other with it.
    let policy = start_hook(move |request| {
        let index = request.ends_with(br#""first"}"#).then(|| request_count.fetch_add(1, Ordering::Relaxed));
        sleep(Duration::from_secs(if index == Some(0) { 8 } else { 0 }))
            .map(move |()| if index > Some(0) { 409 } else { 200 })
    });
    let network = Network::start_with_policy(0, policy.await).await;
    let home = network.create_home();
    let other_process = Client::open_with(Some(home.directory.path()), home.environment().clone()).unwrap();
    let second = sleep(Duration::from_secs(2)).then(|()| other_process.register(Some("second")));
    let (first, second) = tokio::join!(home.register(Some("first")), second);
    first.and(second).unwrap();
    network.create_home().register(Some("second")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn stopped_registration_does_not_block_another_on_its_home() {
    let network = Network::start_with_policy(0, start_failing_hook().await).await;
    let home = network.create_home();
    let other_process = Client::open_with(Some(home.directory.path()), home.environment().clone()).unwrap();
    // It is not polled again after its timeout.
    let mut stopped = pin!(home.register(Some("mistyped")));
    timeout(Duration::from_secs(5), &mut stopped).await.unwrap_err();
    other_process.register(Some("right")).await.unwrap();
}

/// Runs a callback at each reading of the time, which precedes each of a client's transactions.
struct CallbackClock<F>(Network, F);

impl<F: Fn() + Send + Sync + 'static> Clock for CallbackClock<F> {
    fn get_time(&self) -> Timestamp {
        self.1();
        self.0.get_time()
    }
}

#[tokio::test(start_paused = true)]
async fn registration_spends_no_second_code_whenever_another_process_stores_the_voucher() {
    let network = Network::start(0).await;
    for call_index in 0..8 {
        let (home, code) = (network.create_home(), network.create_code());
        network.cut_off_registry();
        home.register(Some(&code)).await.unwrap_err();
        network.heal_cut(false);
        // The other process has reserved `code`, and awaits the issuer's answer.
        home.execute_sql(&format!(
            "INSERT INTO credentials SELECT network_id, '{code}' FROM device;
             CREATE TABLE in_flight AS SELECT voucher_signature FROM member; UPDATE member SET voucher_signature = NULL"
        ));
        let (path, call_count) =
            (selkie_client::find_database(home.directory.path()).unwrap().unwrap(), AtomicU32::new(0));
        let store_voucher = move || {
            if call_count.fetch_add(1, Ordering::Relaxed) == call_index {
                let sql = "DELETE FROM credentials; UPDATE device SET key_digest = NULL;
                           UPDATE member SET voucher_signature = (SELECT voucher_signature FROM in_flight)";
                rusqlite::Connection::open(&path).unwrap().execute_batch(sql).unwrap();
            }
        };
        let clock = Arc::new(CallbackClock(network.clone(), store_voucher));
        let client =
            Client::open_with(Some(home.directory.path()), Environment { clock, ..home.environment().clone() });
        let second_code = network.create_code();
        client.unwrap().register(Some(&second_code)).await.unwrap();
        let result = network.create_home().register(Some(&second_code)).await;
        assert!(result.is_ok(), "call_index = {call_index}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn registration_stops_retrying_a_credential_that_another_call_has_replaced() {
    let network = Network::start_with_policy(0, start_failing_hook().await).await;
    let home = network.create_home();
    timeout(Duration::from_secs(1), home.register(Some("failing"))).await.unwrap_err();
    let retry = sleep(Duration::from_secs(20)).then(|()| home.register(None));
    let (replacement, retry) = tokio::join!(home.register(Some("right")), retry);
    replacement.and(retry).unwrap();
}

#[tokio::test(start_paused = true)]
async fn each_device_repeats_a_registration_that_a_restore_has_lost() {
    for is_refunded in [false, true] {
        let network = Network::start(0).await;
        let old = network.register_home().await;
        if is_refunded {
            withdraw_and_unbond(&old).await;
            old.claim_refund().await.unwrap();
        }
        let new = network.import_home(&old.export_identity().unwrap());
        network.lock_state().registry.forget_members(network.get_time());
        for home in [&new, &old] {
            assert_eq!(home.refresh_membership().await.unwrap(), Membership::Active);
            assert_eq!(network.get_membership(home), Membership::Active);
        }
        assert_eq!(new.get_sending_leaf(), old.get_sending_leaf());
    }
}

#[tokio::test(start_paused = true)]
async fn unlisted_home_registers_again_without_a_call() {
    let network = Network::start(0).await;
    let home = network.register_home().await;
    network.lock_state().registry.forget_members(network.get_time());
    home.execute_sql("UPDATE member SET state = 'unlisted'");
    let home = network.restart_home(home);
    sleep(Duration::from_secs(5)).await;
    assert_eq!([home.get_membership(), network.get_membership(&home)], [Membership::Active; 2]);
}

#[tokio::test(start_paused = true)]
async fn lost_member_that_has_withdrawn_or_lacks_its_voucher_waits_for_the_user() {
    for has_withdrawn in [true, false] {
        let (network, sql) = (Network::start(0).await, "UPDATE member SET voucher_signature = NULL");
        let (home, code) = (network.create_home(), network.create_code());
        home.register(Some(&code)).await.unwrap();
        if has_withdrawn {
            home.withdraw().await.map(drop).unwrap()
        } else {
            home.execute_sql(sql)
        }
        network.lock_state().registry.forget_members(network.get_time());
        for _ in 0..2 {
            assert_eq!(home.refresh_membership().await.unwrap(), Membership::Unlisted);
        }
        assert_eq!(network.get_membership(&home), Membership::Unlisted);
        home.register(Some(&code)).await.unwrap();
        assert_eq!(network.get_membership(&home), Membership::Active);
    }
}

#[tokio::test(start_paused = true)]
async fn every_device_reports_the_withdrawal_of_another() {
    let network = Network::start(0).await;
    let first = network.register_home().await;
    let early_code = first.export_identity().unwrap();
    let second = network.import_home(&early_code);
    let removed = second.withdraw().await.unwrap();
    assert!(matches!(removed, Membership::Removed { .. }));
    assert_eq!(first.refresh_membership().await.unwrap(), removed);
    assert_eq!(first.withdraw().await.unwrap(), removed);
    // Neither an old code nor a new one makes a home take the member for active.
    first.import_identity(&early_code).unwrap();
    let third = network.import_home(&first.export_identity().unwrap());
    assert_eq!([first.get_membership(), third.get_membership()], [removed; 2]);
    sleep(UNBONDING_PERIOD + Duration::from_secs(2)).await;
    assert_eq!([&first, &second, &third].map(Home::get_membership), [Membership::Refunded; 3]);
}

#[tokio::test(start_paused = true)]
async fn registration_after_a_restore_does_not_trust_the_stored_state() {
    let network = Network::start(0).await;
    let home = network.register_home().await;
    network.lock_state().registry.forget_members(network.get_time());
    home.register(None).await.unwrap();
    assert_eq!(network.get_membership(&home), Membership::Active);
}

#[tokio::test(start_paused = true)]
async fn device_that_is_cut_off_from_a_withdrawal_does_not_report_the_member_as_active() {
    let network = Network::start(0).await;
    let old = network.register_home().await;
    let head = network.lock_state().registry.get_head(network.get_time());
    network.import_home(&old.export_identity().unwrap()).withdraw().await.unwrap();
    network.lock_state().cut_off_head = Some(head);
    sleep(EPOCH_DURATION + MAX_CHECKPOINT_LAG).await;
    assert!(old.refresh_membership().await.unwrap_err().is_retryable());
}

#[tokio::test(start_paused = true)]
async fn state_is_unknown_while_a_failed_withdrawal_can_take_effect() {
    for is_committed in [false, true] {
        let network = Network::start(0).await;
        let home = network.register_home().await;
        network.cut_off_registry();
        assert!(timeout(Duration::from_secs(2), home.withdraw()).await.is_err());
        let home = network.restart_home(home);
        assert!(home.refresh_membership().await.unwrap_err().is_retryable());
        network.heal_cut(is_committed);
        sleep(EPOCH_DURATION).await;
        let expected = if is_committed { Membership::Refunded } else { Membership::Active };
        assert_eq!(home.refresh_membership().await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn code_from_before_a_refund_follows_the_stake_through_later_withdrawals() {
    let network = Network::start(0).await;
    let (old, new) = (network.register_home().await, network.create_home());
    let code = old.export_identity().unwrap();
    for _ in 0..2 {
        withdraw_and_unbond(&old).await;
        old.claim_refund().await.unwrap();
    }
    old.withdraw().await.unwrap();
    new.import_identity(&code).unwrap();
    assert!(matches!(new.claim_refund().await, Err(Error::Membership(Membership::Removed { .. }))));
    assert_eq!(new.get_commitment(), old.get_commitment());
    sleep(UNBONDING_PERIOD).await;
    new.claim_refund().await.unwrap();
    assert_eq!(network.get_membership(&new), Membership::Active);
}

#[tokio::test(start_paused = true)]
async fn copy_that_registers_during_the_registration_of_its_original_gets_the_same_leaf() {
    let network = Network::start(0).await;
    let (original, code) = (network.create_home(), network.create_code());
    let mut registration = pin!(original.register(Some(&code)));
    assert!(registration.as_mut().now_or_never().is_none());
    let copy = network.copy_home(&original);
    copy.register(Some(&code)).await.unwrap();
    registration.await.unwrap();
    assert!(original.get_sending_leaf() == copy.get_sending_leaf() && copy.get_sending_leaf().is_some());
}

#[tokio::test(start_paused = true)]
async fn import_renames_local_channels_that_conflict() {
    let network = Network::start(0).await;
    let first = network.register_home().await;
    let [replaced, renamed] = ["friends", "work"].map(|name| first.create_channel(name).unwrap());
    first.create_channel("friends-2").unwrap();
    let second = network.create_home();
    second.import_identity(&first.export_identity().unwrap()).unwrap();
    for name in ["friends", "work"] {
        second.leave_channel(name).unwrap();
    }
    let replacement = second.create_channel("friends").unwrap();
    second.join_channel("office", &renamed).unwrap();
    for _ in 0..2 {
        first.import_identity(&second.export_identity().unwrap()).unwrap();
        assert_eq!(first.list_channels().unwrap(), ["friends-3", "office", "friends-2", "friends-4"]);
    }
    for (name, expected) in [("friends-4", replacement), ("friends-3", replaced), ("office", renamed)] {
        assert_eq!(first.get_invite(name).unwrap().to_code(), expected.to_code(), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn flush_does_not_judge_the_quota_by_a_stale_clock_offset() {
    let network = Network::start(0).await;
    let home = network.register_home().await;
    home.suspend();
    home.create_channel("friends").unwrap();
    let used_epoch = network.get_time().epoch();
    for message_id in 0..MESSAGE_LIMIT {
        home.execute_sql(&format!(
            "INSERT INTO bindings (epoch, message_id, x) VALUES ({}, {message_id}, zeroblob(32))",
            used_epoch.0
        ));
    }
    home.send("friends", b"over the quota").unwrap();
    sleep(EPOCH_DURATION).await;
    // The offset was measured while the phone's clock was one epoch ahead.
    home.execute_sql(&format!("UPDATE device SET clock_offset_ms = -{}", EPOCH_DURATION.as_millis()));
    home.resume();
    assert_eq!(home.get_quota().unwrap().epoch, used_epoch);
    // The home has no proving key, so a wait that outlasts the first view ends at the first proof.
    let result = home.wait_until_flushed(None).await;
    assert!(matches!(result, Err(Error::ProvingKey { .. })), "result = {result:?}");
    assert_eq!(home.get_quota().unwrap().epoch, used_epoch.next());
}

#[tokio::test(start_paused = true)]
async fn refunded_home_is_active_after_a_restore_has_undone_its_withdrawal() {
    let network = Network::start(0).await;
    let home = network.register_home().await;
    let backup = network.lock_state().registry.clone();
    withdraw_and_unbond(&home).await;
    assert_eq!(home.refresh_membership().await.unwrap(), Membership::Refunded);
    network.lock_state().registry.restore_backup(backup, network.get_time());
    let membership = home.refresh_membership().await.unwrap();
    assert!(matches!(home.claim_refund().await, Err(Error::Membership(Membership::Active))));
    assert_eq!(home.get_membership(), Membership::Active);
    assert_eq!(membership, Membership::Active, "the home reports its stored state as current");
}

#[tokio::test(start_paused = true)]
async fn refunded_home_names_itself_once_per_restore_and_is_undecided_on_an_old_chain() {
    let network = Network::start(0).await;
    let home = network.register_home().await;
    withdraw_and_unbond(&home).await;
    assert_eq!(home.refresh_membership().await.unwrap(), Membership::Refunded);
    let revoked = network.lock_state().registry.clone();
    for is_restored in [false, true] {
        if is_restored {
            network.lock_state().registry.restore_backup(revoked.clone(), network.get_time());
            assert_eq!(home.refresh_membership().await.unwrap(), Membership::Refunded);
        }
        network.cut_off_registry();
        assert_eq!(home.refresh_membership().await.unwrap(), Membership::Refunded);
        assert!(network.lock_state().uncommitted.is_empty(), "is_restored = {is_restored}");
        sleep(3 * EPOCH_DURATION).await;
        assert!(home.refresh_membership().await.unwrap_err().is_retryable());
        network.heal_cut(false);
    }
    network.lock_state().registry = revoked;
    assert!(home.refresh_membership().await.is_err());
}
