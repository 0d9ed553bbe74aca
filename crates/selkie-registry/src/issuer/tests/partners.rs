//! Two issuers side by side.

use std::net::SocketAddr;
use std::time::Duration;

use selkie_voucher::IssuerSecretKey;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::*;
use crate::issuer::ledger::{ClaimLedger, Pairing};
use crate::issuer::partner::Partner;
use crate::issuer::{NetworkCheck, TakeoverRequests, Topology};
use crate::state::Registry;
use crate::testing::START_EPOCH;
use crate::{RequestKeys, verify_request};

thread_local! {
    /// That of the test which runs on this thread.
    static REGISTRY: std::cell::RefCell<Registry> = create_registry().into();
}

fn create_registry() -> Registry {
    let mut registry = Registry::new(make_network(5).network);
    let order = registry.make_checkpoint_order(START_EPOCH.start_time(), 0, 0);
    registry.apply_unattested_order(order).map(|()| registry).unwrap()
}

/// Returns false for `VoucherSpent` and `CommitmentUsed`.
fn apply_request(network: &Network, request: &wire::RegistryRequest) -> bool {
    let request = verify_request(network, &RequestKeys::new(network, &network.keys), request).unwrap();
    let result = REGISTRY.with_borrow_mut(|registry| registry.apply_request(&request));
    let expected_codes = [wire::RejectionCode::VoucherSpent, wire::RejectionCode::CommitmentUsed];
    result.inspect_err(|rejection| assert!(expected_codes.contains(&rejection.code), "{rejection:?}")).is_ok()
}

/// Asks [`REGISTRY`], but takes the result of the check for members from the test.
struct TestCheck {
    network: Arc<Network>,
    allows_lost_claims: bool,
    member_check: tokio::sync::Mutex<oneshot::Receiver<std::io::Result<()>>>,
}

impl NetworkCheck for TestCheck {
    fn allows_lost_claims(&self) -> bool {
        self.allows_lost_claims
    }

    async fn check_no_members(&self) -> std::io::Result<()> {
        (&mut *self.member_check.lock().await).await.unwrap()
    }

    async fn register_takeover(&self, requests: TakeoverRequests) -> std::io::Result<bool> {
        Ok(apply_request(&self.network, &requests.registration))
    }

    fn withdraw_takeover(&self, requests: TakeoverRequests) {
        assert!(apply_request(&self.network, &requests.withdrawal));
    }
}

/// One issuer's address and disks, which outlast its process.
struct Host {
    address: SocketAddr,
    disks: [Arc<MemoryDisk>; 2],
    /// Keeps the port while no issuer runs.
    listener: std::net::TcpListener,
    task: Option<JoinHandle<std::io::Result<()>>>,
    policy: Policy,
    network: Arc<Network>,
    key: IssuerSecretKey,
    allows_lost_claims: bool,
}

impl Host {
    fn new() -> Self {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let (address, policy) = (listener.local_addr().unwrap(), Policy::Invitations);
        let (network, key) = (make_network(5).network, ISSUER_KEY.clone());
        Self {
            address,
            disks: Default::default(),
            listener,
            task: None,
            policy,
            network,
            key,
            allows_lost_claims: false,
        }
    }

    fn to_partner(&self) -> Topology {
        Topology::Partner(format!("http://{}", self.address).parse().unwrap())
    }

    async fn stop(&mut self) {
        if let Some(task) = self.task.take() {
            task.abort();
            _ = task.await;
        }
    }

    async fn open(&mut self, topology: Topology) -> Result<Issuer, OpenError> {
        self.stop().await;
        let (storage, options) = (open_copies(self.disks.each_ref()), IssuerOptions { topology, ..Default::default() });
        Issuer::open_with(self.network.clone(), self.key.clone(), storage, self.policy.clone(), options)
    }

    fn clone_listener(&self) -> TcpListener {
        TcpListener::from_std(self.listener.try_clone().unwrap()).unwrap()
    }

    async fn restart(&mut self, topology: Topology) -> Result<(), OpenError> {
        let mut issuer = self.open(topology).await?;
        let register = async |requests: &TakeoverRequests| Ok(apply_request(&self.network, &requests.registration));
        for requests in issuer.complete_takeover::<OpenError>(register).await? {
            assert!(apply_request(&self.network, &requests.withdrawal));
        }
        self.task = Some(tokio::spawn(issuer.serve(self.clone_listener(), std::future::pending())));
        Ok(())
    }

    /// Starts a takeover that stops at registration number `request_count`, and returns that registration unapplied.
    async fn interrupt_takeover(&mut self, request_count: usize) -> wire::RegistryRequest {
        let (mut issuer, sent) = (self.open(Topology::TakeOver).await.unwrap(), std::cell::RefCell::new(Vec::new()));
        let register = async |requests: &TakeoverRequests| {
            sent.borrow_mut().push(requests.registration.clone());
            let is_answered = sent.borrow().len() < request_count;
            is_answered.then(|| apply_request(&self.network, &requests.registration)).ok_or(OpenError::WrongKey)
        };
        assert!(matches!(issuer.complete_takeover(register).await, Err(OpenError::WrongKey)));
        sent.into_inner().pop().unwrap()
    }

    /// Starts an issuer whose check of an empty ledger waits for a result from the returned sender.
    async fn restart_with_check(&mut self, topology: Topology) -> oneshot::Sender<std::io::Result<()>> {
        let (issuer, (sender, receiver)) = (self.open(topology).await.unwrap(), oneshot::channel());
        let (network, allows_lost_claims) = (self.network.clone(), self.allows_lost_claims);
        let (check, listener) =
            (TestCheck { network, allows_lost_claims, member_check: receiver.into() }, self.clone_listener());
        self.task =
            Some(tokio::spawn(async move { issuer.serve_with_check(listener, std::future::pending(), &check).await }));
        sender
    }

    fn create_client(&self) -> IssuerClient {
        let (network, url) = (make_network(5).network, format!("http://{}", self.address));
        IssuerClient::new(&url, &network.file.issuer.public_key, &network.id.0).unwrap()
    }

    async fn request_voucher(&self, seed: u8, code: &str) -> u16 {
        get_status(self.create_client().request_voucher(&make_key(seed), Some(code)).await)
    }

    async fn fetch_health(&self) -> u16 {
        let client = selkie_voucher::configure_http_client().build().unwrap();
        client.get(format!("http://{}/health", self.address)).send().await.unwrap().status().as_u16()
    }

    async fn wait_for_health(&self, expected_status: u16) {
        for _ in 0..600 {
            if self.fetch_health().await == expected_status {
                return;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        panic!("/health does not answer with status {expected_status}")
    }

    /// Repeats the request while the issuer is unavailable, as a phone does.
    async fn wait_for_answer(&self, seed: u8, code: &str) -> u16 {
        for _ in 0..600 {
            match self.request_voucher(seed, code).await {
                503 => tokio::time::sleep(Duration::from_millis(50)).await,
                status => return status,
            }
        }
        panic!("the issuers do not merge their ledgers")
    }
}

fn generate_code() -> String {
    InvitationKey::new(&ISSUER_KEY).generate_code(&mut rand::rng())
}

async fn pair_hosts(first: &mut Host, second: &mut Host) {
    first.restart(second.to_partner()).await.unwrap();
    second.restart(first.to_partner()).await.unwrap();
    assert_eq!(first.wait_for_answer(1, &generate_code()).await, 200);
}

#[tokio::test]
async fn code_that_two_members_send_to_both_issuers_at_once_buys_one_voucher() {
    let (mut first, mut second) = (Host::new(), Host::new());
    pair_hosts(&mut first, &mut second).await;
    for _ in 0..10 {
        let code = generate_code();
        let statuses = tokio::join!(first.wait_for_answer(1, &code), second.wait_for_answer(2, &code));
        assert!([(200, 409), (409, 200)].contains(&statuses), "{statuses:?}");
        // The winner's retry can reach the other issuer.
        assert_eq!((second.request_voucher(1, &code).await, first.request_voucher(2, &code).await), statuses);
    }
}

#[tokio::test]
async fn takeover_stops_the_former_partner_and_keeps_every_spent_code_in_both_directions() {
    let (mut first, mut second, codes) = (Host::new(), Host::new(), [(); 4].map(|()| generate_code()));
    first.restart(Topology::Single).await.unwrap();
    assert_eq!(first.request_voucher(1, &codes[0]).await, 200);
    second.restart(first.to_partner()).await.unwrap();
    assert_eq!(second.request_voucher(2, &codes[0]).await, 503);
    assert_eq!((first.fetch_health().await, second.fetch_health().await), (200, 503));
    assert!(matches!(second.restart(Topology::TakeOver).await, Err(OpenError::UnmergedLedger)));
    pair_hosts(&mut first, &mut second).await;
    assert_eq!((first.request_voucher(1, &codes[1]).await, first.fetch_health().await), (200, 200));

    // The first keeps running, as behind a partition that heals.
    assert!(matches!(second.restart(Topology::Single).await, Err(OpenError::MissingPartner)));
    second.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(second.request_voucher(1, &codes[2]).await, 200);
    assert_eq!(second.request_voucher(1, &codes[3]).await, 200);
    assert_eq!(first.request_voucher(2, &codes[3]).await, 503);
    let error = first.create_client().request_voucher(&make_key(2), Some(&codes[3])).await.err().unwrap();
    assert!(error.to_string().contains("until the issuer's partner answers"), "{error}");
    for code in &codes {
        assert_eq!(second.request_voucher(2, code).await, 409);
    }

    second.restart(first.to_partner()).await.unwrap();
    assert_eq!(second.wait_for_answer(1, &generate_code()).await, 200);
    first.restart(Topology::TakeOver).await.unwrap();
    for code in &codes {
        assert_eq!(first.request_voucher(2, code).await, 409);
    }
    assert_eq!(first.request_voucher(1, &codes[2]).await, 200);
}

#[tokio::test]
async fn issuer_that_is_its_own_partner_issues_nothing() {
    let mut host = Host::new();
    host.restart(host.to_partner()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(host.request_voucher(1, &generate_code()).await, 503);
    let request =
        selkie_voucher::configure_http_client().build().unwrap().post(format!("http://{}/v1/partner", host.address));
    assert_eq!(request.body(vec![0; 80]).send().await.unwrap().status(), 403);
}

/// Returns a partner that answers every request with status 404.
async fn start_unreachable_partner() -> Topology {
    let (listener, url) = bind_loopback().await;
    tokio::spawn(axum::serve(listener, Router::new()).into_future());
    Topology::Partner(url.parse().unwrap())
}

#[tokio::test]
async fn request_that_one_full_disk_refuses_leaves_the_code_unspent() {
    let mut hosts = [Host::new(), Host::new()];
    let [first, second] = &mut hosts;
    pair_hosts(first, second).await;
    let mut codes = Vec::new();
    for disk in hosts.iter().flat_map(|host| &host.disks) {
        disk.set_fault(Some(DiskFault::Full));
        for host in &hosts {
            codes.push(generate_code());
            assert_eq!(host.request_voucher(1, codes.last().unwrap()).await, 503);
        }
        disk.set_fault(None);
    }
    let [first, second] = &mut hosts;
    pair_hosts(first, second).await;
    for code in &codes {
        assert_eq!((first.request_voucher(2, code).await, second.request_voucher(1, code).await), (200, 409));
    }
}

#[tokio::test]
async fn request_that_is_refused_without_the_partner_leaves_the_code_unspent() {
    // The run ids are random, and the outcome must not depend on their order.
    for _ in 0..8 {
        REGISTRY.set(create_registry());
        let (mut first, mut second, code) = (Host::new(), Host::new(), generate_code());
        pair_hosts(&mut first, &mut second).await;
        second.restart(Topology::TakeOver).await.unwrap();
        assert_eq!(first.request_voucher(1, &code).await, 503);
        pair_hosts(&mut first, &mut second).await;
        assert_eq!(first.request_voucher(2, &code).await, 200);
    }
}

#[tokio::test]
async fn merge_that_a_full_disk_has_failed_is_written_before_a_takeover() {
    let (mut first, mut second, code) = (Host::new(), Host::new(), generate_code());
    first.restart(Topology::Single).await.unwrap();
    assert_eq!(first.request_voucher(1, &code).await, 200);
    second.restart(first.to_partner()).await.unwrap();
    second.disks.iter().for_each(|disk| disk.set_fault(Some(DiskFault::Full)));
    first.restart(second.to_partner()).await.unwrap();
    // Several merges fail meanwhile.
    tokio::time::sleep(Duration::from_secs(2)).await;
    second.disks.iter().for_each(|disk| disk.set_fault(None));
    second.wait_for_health(200).await;
    second.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(second.request_voucher(2, &code).await, 409);
}

#[tokio::test]
async fn issuer_that_has_taken_over_may_do_so_again_before_a_merge() {
    let (mut first, mut second, code) = (Host::new(), Host::new(), generate_code());
    pair_hosts(&mut first, &mut second).await;
    first.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(first.request_voucher(1, &code).await, 200);
    first.restart(start_unreachable_partner().await).await.unwrap();
    first.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(first.request_voucher(2, &code).await, 409);
}

#[tokio::test]
async fn issuer_that_has_seen_a_takeover_may_take_over_only_after_a_merge() {
    let (mut first, mut second, code) = (Host::new(), Host::new(), generate_code());
    pair_hosts(&mut first, &mut second).await;
    second.wait_for_health(200).await;
    first.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(first.request_voucher(1, &code).await, 200);
    second.wait_for_health(503).await;
    assert!(matches!(second.restart(Topology::TakeOver).await, Err(OpenError::UnmergedLedger)));
    pair_hosts(&mut first, &mut second).await;
    second.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(second.request_voucher(2, &code).await, 409);
}

/// Returns two stopped issuers, of which the first has taken over unseen by the second, and a code that it has spent since.
async fn take_over_without_partner() -> (Host, Host, String) {
    let (mut first, mut second, code) = (Host::new(), Host::new(), generate_code());
    pair_hosts(&mut first, &mut second).await;
    second.stop().await;
    first.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(first.request_voucher(1, &code).await, 200);
    first.stop().await;
    (first, second, code)
}

#[tokio::test]
async fn issuer_that_was_down_during_a_takeover_may_take_over_only_after_a_merge() {
    let (mut first, mut second, code) = take_over_without_partner().await;
    assert!(matches!(second.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
    assert!(matches!(second.restart(Topology::Single).await, Err(OpenError::MissingPartner)));
    pair_hosts(&mut first, &mut second).await;
    first.stop().await;
    second.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(second.request_voucher(2, &code).await, 409);
    assert!(matches!(first.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
    assert_eq!(REGISTRY.with_borrow(Registry::get_member_count), 0);
}

#[tokio::test]
async fn missed_takeover_counts_after_a_key_rotation_and_a_merge_with_an_empty_ledger() {
    let ((_, mut second, _), mut third) = (take_over_without_partner().await, Host::new());
    pair_hosts(&mut second, &mut third).await;
    let test = make_network(5);
    let network = Arc::new(test.network.replace_keys(Some(&rotate_issuer_key(&test, false))).unwrap());
    for host in [&mut second, &mut third] {
        host.stop().await;
    }
    for host in [&mut second, &mut third] {
        (host.network, host.key) = (network.clone(), NEXT_ISSUER_KEY.clone());
        assert!(matches!(host.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
    }
}

#[tokio::test]
async fn forced_takeover_serves_with_an_outdated_ledger_and_excludes_the_partner() {
    let (mut first, mut second, _) = take_over_without_partner().await;
    second.restart(Topology::ForceTakeOver).await.unwrap();
    assert_eq!(second.request_voucher(1, &generate_code()).await, 200);
    first.restart(start_unreachable_partner().await).await.unwrap();
    assert!(matches!(first.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
}

#[tokio::test]
async fn takeover_whose_answer_was_lost_serves_nothing_and_can_be_repeated() {
    let (mut first, mut second) = (Host::new(), Host::new());
    pair_hosts(&mut first, &mut second).await;
    second.stop().await;
    let mut issuer = first.open(Topology::TakeOver).await.unwrap();
    let lose_answer = async |requests: &TakeoverRequests| {
        assert!(apply_request(&first.network, &requests.registration));
        Err(OpenError::WrongKey)
    };
    assert!(issuer.complete_takeover(lose_answer).await.is_err());
    assert!(issuer.serve(first.clone_listener(), async {}).await.is_err());
    assert!(matches!(second.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
    first.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(first.request_voucher(1, &generate_code()).await, 200);
}

/// Returns two stopped issuers, and the unapplied registration of the second one's interrupted takeover.
async fn create_interrupted_pair() -> (Host, Host, wire::RegistryRequest) {
    let (mut first, mut second) = (Host::new(), Host::new());
    pair_hosts(&mut first, &mut second).await;
    first.stop().await;
    let registration = second.interrupt_takeover(1).await;
    (first, second, registration)
}

/// Merges the ledgers, and checks that `first` may then take over, and `second` may not follow it.
async fn assert_takeover_after_merge(first: &mut Host, second: &mut Host) {
    pair_hosts(first, second).await;
    second.stop().await;
    first.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(first.request_voucher(1, &generate_code()).await, 200);
    assert!(matches!(second.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
    assert_eq!(REGISTRY.with_borrow(Registry::get_member_count), 0);
}

#[tokio::test]
async fn interrupted_takeover_does_not_block_the_partner_after_a_merge() {
    for is_applied in [true, false] {
        REGISTRY.set(create_registry());
        let (mut first, mut second, registration) = create_interrupted_pair().await;
        assert!(!is_applied || apply_request(&first.network, &registration));
        assert_takeover_after_merge(&mut first, &mut second).await;
    }
}

#[tokio::test]
async fn interrupted_takeovers_of_both_issuers_block_neither_after_a_merge() {
    for applied_index in 0..2 {
        REGISTRY.set(create_registry());
        let (mut first, mut second, registration) = create_interrupted_pair().await;
        let registrations = [registration, first.interrupt_takeover(1).await];
        assert!(apply_request(&first.network, &registrations[applied_index]));
        assert_takeover_after_merge(&mut first, &mut second).await;
    }
}

#[tokio::test]
async fn takeover_that_is_interrupted_twice_does_not_block_the_partner_after_a_merge() {
    let (mut first, mut second, _) = create_interrupted_pair().await;
    let registration = second.interrupt_takeover(2).await;
    assert!(apply_request(&first.network, &registration));
    assert_takeover_after_merge(&mut first, &mut second).await;
}

#[tokio::test]
async fn interrupted_takeover_is_refused_after_a_forced_takeover_of_the_partner() {
    let ((mut first, mut second, registration), code) = (create_interrupted_pair().await, generate_code());
    assert!(apply_request(&first.network, &registration));
    first.restart(Topology::ForceTakeOver).await.unwrap();
    assert_eq!(first.request_voucher(1, &code).await, 200);
    first.stop().await;
    for _ in 0..2 {
        assert!(matches!(second.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
    }
    pair_hosts(&mut first, &mut second).await;
    second.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(second.request_voucher(2, &code).await, 409);
}

#[tokio::test]
async fn partners_with_empty_ledgers_issue_only_after_the_check() {
    let (mut first, mut second, code) = (Host::new(), Host::new(), generate_code());
    let first_check = first.restart_with_check(second.to_partner()).await;
    second.restart(first.to_partner()).await.unwrap();
    second.wait_for_health(200).await;
    assert_eq!((first.request_voucher(1, &code).await, first.fetch_health().await), (503, 503));
    first_check.send(Err(std::io::Error::other("the network has members"))).unwrap();
    assert!(first.task.take().unwrap().await.unwrap().is_err());

    first.restart_with_check(second.to_partner()).await.send(Ok(())).unwrap();
    assert_eq!(first.wait_for_answer(1, &code).await, 200);

    // The partner completes a lost ledger, which then needs no check.
    first.disks = Default::default();
    let _pending_check = first.restart_with_check(second.to_partner()).await;
    assert_eq!(first.wait_for_answer(2, &code).await, 409);
}

#[tokio::test]
async fn credential_is_not_reported_as_unspent_while_the_partner_asks_the_hook() {
    let (sender, mut hook_requests) = tokio::sync::mpsc::unbounded_channel();
    let forward_request = move || {
        let (reply, status) = tokio::sync::oneshot::channel::<StatusCode>();
        let is_forwarded = sender.send(reply).is_ok();
        async move { if is_forwarded { status.await.unwrap() } else { StatusCode::CONFLICT } }
    };
    let (listener, url) = bind_loopback().await;
    tokio::spawn(axum::serve(listener, Router::new().route("/", axum::routing::post(forward_request))).into_future());
    let [mut first, mut second] =
        [(); 2].map(|()| Host { policy: Policy::Hook { url: url.parse().unwrap() }, ..Host::new() });
    first.restart(second.to_partner()).await.unwrap();
    second.restart(first.to_partner()).await.unwrap();
    tokio::join!(first.wait_for_health(200), second.wait_for_health(200));
    let repeat_request = async {
        let reply = hook_requests.recv().await.unwrap();
        // The hook refuses every later request at once.
        hook_requests.close();
        assert_eq!((second.request_voucher(1, "paid").await, second.request_voucher(2, "other").await), (429, 403));
        reply.send(StatusCode::OK).unwrap();
    };
    assert_eq!(tokio::join!(first.request_voucher(1, "paid"), repeat_request).0, 200);
    assert_eq!(second.request_voucher(1, "paid").await, 200);
}

/// Merges the ledger of `source` into that of the stopped `host` as release 0.4.0 does, which copies only the pages.
async fn merge_as_earlier_release(host: &Host, source: &mut Host) {
    source.restart(host.to_partner()).await.unwrap();
    let ledger = Arc::new(ClaimLedger::open(open_copies(host.disks.each_ref())).unwrap());
    let (url, client) = (format!("http://{}", source.address), selkie_voucher::configure_http_client().build());
    let partner = Arc::new(Partner::new(&url.parse().unwrap(), client.unwrap(), &host.key, ledger));
    let server = partner.clone();
    let answer_request = move |body: bytes::Bytes| async move {
        server.answer_request(&body, &Default::default()).await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
    };
    let router = Router::new().route("/v1/partner", axum::routing::post(answer_request));
    let merge = async {
        while partner.merge_pages().await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        never = crate::serve_http(host.clone_listener(), router, 8) => match never {},
        result = tokio::time::timeout(Duration::from_secs(60), merge) => result.unwrap(),
    }
    source.stop().await;
}

#[tokio::test]
async fn issuer_that_has_merged_before_its_upgrade_may_take_over_and_then_excludes_the_partner() {
    let (mut first, mut second, code) = take_over_without_partner().await;
    merge_as_earlier_release(&second, &mut first).await;
    second.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(second.request_voucher(2, &code).await, 409);
    assert!(matches!(first.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
}

#[tokio::test]
async fn issuer_that_has_merged_before_its_upgrade_and_a_key_rotation_cannot_follow_a_takeover() {
    let (mut first, mut second, mut third) = (Host::new(), Host::new(), Host::new());
    first.restart(third.to_partner()).await.unwrap();
    third.restart(first.to_partner()).await.unwrap();
    first.wait_for_health(200).await;
    third.stop().await;
    merge_as_earlier_release(&second, &mut first).await;
    let test = make_network(5);
    let network = Arc::new(test.network.replace_keys(Some(&rotate_issuer_key(&test, false))).unwrap());
    for host in [&mut first, &mut second] {
        (host.network, host.key) = (network.clone(), NEXT_ISSUER_KEY.clone());
    }
    let mut issuer = first.open(Topology::TakeOver).await.unwrap();
    let owner_keys = std::cell::RefCell::new(std::collections::BTreeSet::new());
    // A registry accepts each owner key once.
    let register = async |requests: &TakeoverRequests| {
        let Some(wire::registry_request::Body::Register(request)) = &requests.registration.body else { unreachable!() };
        Ok::<_, OpenError>(owner_keys.borrow_mut().insert(request.voucher.clone().unwrap().owner_key))
    };
    issuer.complete_takeover(&register).await.unwrap();
    let mut issuer = second.open(Topology::TakeOver).await.unwrap();
    assert!(issuer.relies_on_empty_ledger());
    assert!(matches!(issuer.complete_takeover(&register).await, Err(OpenError::OutdatedLedger)));
}

#[tokio::test]
async fn takeover_of_an_earlier_release_is_recorded_after_the_upgrade() {
    for topology in [Topology::TakeOver, Topology::Single] {
        REGISTRY.set(create_registry());
        let (mut first, mut second) = (Host::new(), Host::new());
        pair_hosts(&mut first, &mut second).await;
        tokio::join!(first.stop(), second.stop());
        ClaimLedger::open(open_copies(first.disks.each_ref())).unwrap().write_pairing(Pairing::Single).unwrap();
        first.restart(topology.clone()).await.unwrap();
        assert!(matches!(second.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
        assert!(first.open(topology).await.unwrap().pending_takeover.is_none());
    }
}

#[tokio::test]
async fn empty_ledger_is_filled_from_an_outdated_one_only_if_lost_claims_are_allowed() {
    let (mut first, mut second, code) = take_over_without_partner().await;
    first.disks = Default::default();
    second.restart(first.to_partner()).await.unwrap();
    for _ in 0..2 {
        let _member_check = first.restart_with_check(second.to_partner()).await;
        let result = tokio::time::timeout(Duration::from_secs(30), first.task.take().unwrap()).await;
        let error = result.expect("the issuer serves").unwrap().unwrap_err();
        assert!(error.to_string().contains("--allow-empty-ledger"), "{error}");
    }
    first.allows_lost_claims = true;
    let _member_check = first.restart_with_check(second.to_partner()).await;
    assert_eq!(second.wait_for_answer(2, &code).await, 200);
    first.stop().await;
    second.restart(Topology::TakeOver).await.unwrap();
}

#[tokio::test]
async fn either_issuer_may_take_over_after_an_empty_ledger_is_filled_from_a_current_one() {
    for survivor_index in 0..2 {
        REGISTRY.set(create_registry());
        let (mut hosts, code) = ([Host::new(), Host::new()], generate_code());
        let [first, second] = &mut hosts;
        pair_hosts(first, second).await;
        first.disks = Default::default();
        let _member_check = first.restart_with_check(second.to_partner()).await;
        assert_eq!(second.wait_for_answer(1, &code).await, 200);
        tokio::join!(first.stop(), second.stop());
        hosts[survivor_index].restart(Topology::TakeOver).await.unwrap();
        assert_eq!(hosts[survivor_index].request_voucher(2, &code).await, 409);
        assert!(matches!(hosts[1 - survivor_index].restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
        assert_eq!(REGISTRY.with_borrow(Registry::get_member_count), 0);
    }
}

#[tokio::test]
async fn takeover_that_a_relay_has_falsely_refused_can_be_repeated() {
    let (mut first, mut second) = (Host::new(), Host::new());
    pair_hosts(&mut first, &mut second).await;
    second.stop().await;
    let mut issuer = first.open(Topology::TakeOver).await.unwrap();
    let deny_success = async |requests: &TakeoverRequests| Ok(!apply_request(&first.network, &requests.registration));
    assert!(matches!(issuer.complete_takeover(deny_success).await, Err(OpenError::OutdatedLedger)));
    first.restart(Topology::TakeOver).await.unwrap();
    for _ in 0..5 {
        assert!(matches!(second.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
    }
    assert_eq!(second.open(Topology::TakeOver).await.unwrap().ledger.read_attempts().unwrap().len(), 2);
}

#[tokio::test]
async fn replaced_issuer_that_returns_gets_no_right_to_take_over() {
    let ((mut first, mut second, _), mut third) = (take_over_without_partner().await, Host::new());
    pair_hosts(&mut first, &mut third).await;
    second.restart(first.to_partner()).await.unwrap();
    // Several merges are refused meanwhile.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(second.fetch_health().await, 503);
    first.stop().await;
    assert!(matches!(second.restart(Topology::TakeOver).await, Err(OpenError::OutdatedLedger)));
    third.restart(Topology::TakeOver).await.unwrap();
}

#[tokio::test]
async fn empty_issuer_that_its_partner_cannot_reach_blocks_no_takeover() {
    let ((mut first, _, _), mut third) = (take_over_without_partner().await, Host::new());
    first.restart(start_unreachable_partner().await).await.unwrap();
    let _member_check = third.restart_with_check(first.to_partner()).await;
    // Several merges are refused meanwhile.
    tokio::time::sleep(Duration::from_secs(2)).await;
    first.restart(Topology::TakeOver).await.unwrap();
}

#[tokio::test]
async fn ledger_without_a_generation_needs_the_override_after_a_key_rotation() {
    let (mut host, test) = (Host::new(), make_network(5));
    ClaimLedger::open(open_copies(host.disks.each_ref())).unwrap().write_pairing(Pairing::Paired).unwrap();
    assert!(host.open(Topology::TakeOver).await.is_ok());
    host.network = Arc::new(test.network.replace_keys(Some(&rotate_issuer_key(&test, false))).unwrap());
    host.key = NEXT_ISSUER_KEY.clone();
    assert!(matches!(host.open(Topology::TakeOver).await, Err(OpenError::UnknownGeneration)));
    assert!(host.open(Topology::ForceTakeOver).await.is_ok());
}
