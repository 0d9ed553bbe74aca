//! P1, P2 and P4, with relays that are killed along the way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rustix::process::Signal;
use selkie_client::{Client, Environment, Error, Invite, MemberPath, MessageUid, Session};
use selkie_protocol::{Epoch, MESSAGE_LIMIT, Network, RejectionCode, RetryClass, wire};
use selkie_rln::IdentitySecret;
use selkie_storage::Storage;
use serde_json::Value;

use crate::harness::{Workspace, poll_until, reserve_machine};

/// P1's deadline.
const REGISTRATION_DEADLINE: Duration = Duration::from_secs(10);
const RELAY_COUNT: usize = 9;

/// A registered member's keys, used without the client library's quota.
struct RawMember {
    environment: Environment,
    secret: IdentitySecret,
    leaf_index: u32,
}

impl RawMember {
    fn open(workspace: &Workspace, name: &str) -> Self {
        let client = Client::open(&workspace.join(name)).unwrap();
        let (identity, leaf_index) = client.get_identity().unwrap();
        Self { environment: client.environment().clone(), secret: identity.secret.clone(), leaf_index }
    }

    /// A path to the newest root that contains the member.
    async fn fetch_path(&self) -> MemberPath {
        poll_until(async || {
            let path =
                Session::connect_any(&self.environment).await.ok()?.fetch_path(self.leaf_index, None).await.ok()?;
            (path.leaf == self.secret.compute_commitment().into()).then_some(path)
        })
        .await
    }

    async fn prove_message(
        &self,
        session: &Session,
        path: &MemberPath,
        invite: &Invite,
        epoch: Epoch,
        message_id: u16,
    ) -> (String, wire::Publish) {
        let id = MessageUid(rand::random());
        let payload = invite.encrypt(epoch, id, b"spam").unwrap();
        let publish = session.build_publish(&self.secret, path, epoch, message_id, invite.derive_tag(epoch), payload);
        (id.to_string(), publish.await.unwrap())
    }
}

/// Repeats `request` until it succeeds, or is refused for a reason that a retry cannot change.
async fn retry_until_final(request: impl AsyncFn() -> Result<(), Error>) -> Result<(), RejectionCode> {
    poll_until(async || match request().await {
        Ok(()) => Some(Ok(())),
        Err(Error::Refused(rejection)) if rejection.code.retry_class() != RetryClass::Same => Some(Err(rejection.code)),
        Err(_) => None,
    })
    .await
}

async fn find_leader(workspace: &Workspace) -> String {
    poll_until(async || {
        Some(workspace.run_json("network status --network net/network.toml").await["leader"].as_str()?.into())
    })
    .await
}

fn get_id(json: &Value) -> String {
    json["id"].as_str().unwrap().into()
}

#[tokio::test]
async fn registrations_survive_the_leader_and_every_relay_accepts_them() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    let leader = find_leader(&workspace).await;
    workspace.register_members(&["before"]).await;
    workspace.kill_relay(&leader);
    workspace.register_members(&["during"]).await;
    let acknowledge_time = Instant::now();

    // The deadline applies to the relays, so it is checked on their checkpoints and not after 16 proofs.
    let member = RawMember::open(&workspace, "during");
    let (environment, height) = (&member.environment, member.fetch_path().await.checkpoint.height);
    let relays: Vec<_> = environment.network.genesis.relays().filter(|relay| relay.name != leader).collect();
    for relay in &relays {
        poll_until(async || {
            let view = Session::connect_to(environment, relay.id).await.ok()?.get_view();
            (view.checkpoint.height >= height).then_some(())
        })
        .await;
    }
    assert!(acknowledge_time.elapsed() < REGISTRATION_DEADLINE);
    for member in ["before", "during"].map(|name| RawMember::open(&workspace, name)) {
        let path = member.fetch_path().await;
        for relay in &relays {
            let admit = async || {
                Session::connect_to(&member.environment, relay.id).await?.admit(&member.secret, &path, 0).await
            };
            assert_eq!(retry_until_final(admit).await, Ok(()), "{}", relay.name);
        }
    }
    assert_ne!(find_leader(&workspace).await, leader);
    assert_eq!(workspace.run_json("network status --network net/network.toml").await["member_count"], 2);
    devnet.stop(Signal::INT).await;
}

#[tokio::test]
async fn a_member_gets_20_messages_delivered_in_an_epoch_and_is_slashed_for_more() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob", "mallory"]).await;
    let invite: Invite = workspace.share_channel(&["alice", "bob"]).await.parse().unwrap();
    let mut listener = workspace.spawn("--home bob listen chat --json");

    let mallory = RawMember::open(&workspace, "mallory");
    let (session, path) = (Session::connect_any(&mallory.environment).await.unwrap(), mallory.fetch_path().await);
    // Proving comes first, so that a slow machine does not outlast the epoch.
    let epoch = (session.get_time() + Duration::from_secs(30)).epoch();
    let mut messages = Vec::new();
    for message_id in (0..MESSAGE_LIMIT).chain(0..5) {
        messages.push(mallory.prove_message(&session, &path, &invite, epoch, message_id).await);
    }
    tokio::time::sleep(epoch.start_time().duration_since(session.get_time())).await;
    let session = Session::connect_any(&mallory.environment).await.unwrap();
    session.admit(&mallory.secret, &path, 0).await.unwrap();
    let (allowed, excess) = messages.split_at(MESSAGE_LIMIT.into());
    for (_, publish) in allowed {
        assert_eq!(retry_until_final(async || session.publish(publish, None).await).await, Ok(()));
    }
    let verdicts = join_all(excess.iter().map(|(_, publish)| session.publish(publish, None))).await;
    assert!(verdicts.iter().all(Result::is_err));

    poll_until(async || (workspace.run_json("--home mallory status").await["membership"] == "slashed").then_some(()))
        .await;
    for relay in mallory.environment.network.genesis.relays() {
        let admit =
            async || Session::connect_to(&mallory.environment, relay.id).await?.admit(&mallory.secret, &path, 1).await;
        assert_eq!(retry_until_final(admit).await, Err(RejectionCode::Slashed));
    }
    let mut expected_ids: BTreeSet<_> = allowed.iter().map(|(id, _)| id.clone()).collect();
    expected_ids.insert(get_id(&workspace.run_json("--home alice send chat honest").await));
    while !expected_ids.is_empty() {
        assert!(expected_ids.remove(&get_id(&listener.read_json().await)));
    }
    assert_eq!(workspace.run_json("--home alice status").await["membership"], "active");
    devnet.stop(Signal::TERM).await;
    let stored_ids = count_stored_copies(&workspace, &invite);
    assert!(excess.iter().all(|(id, _)| !stored_ids.contains_key(id)));
}

#[tokio::test]
async fn accepted_messages_survive_a_store_and_reach_each_subscriber_once() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "online", "offline"]).await;
    let invite: Invite = workspace.share_channel(&["alice", "online", "offline"]).await.parse().unwrap();
    let mut listener = workspace.spawn("--home online listen chat --json");
    let send_messages = async |numbers: std::ops::Range<u32>| {
        join_all(numbers.map(async |number| workspace.run_json(&format!("--home alice send chat {number}")).await))
            .await
    };

    let mut receipts = send_messages(0..3).await;
    let (network, epoch) =
        (Network::load(&workspace.join("net/network.toml")).unwrap(), Epoch(receipts[2]["epoch"].as_u64().unwrap()));
    let directory = network.plan_first_directory();
    let stores = directory.get_roster(epoch).unwrap().get_stores(invite.derive_tag(epoch).prefix());
    let kill_store = async { workspace.kill_relay(&stores.get_member(0).unwrap().name) };
    receipts.extend(tokio::join!(send_messages(3..6), kill_store).0);
    receipts.extend(send_messages(6..9).await);
    let expected: BTreeMap<_, _> =
        receipts.iter().enumerate().map(|(number, receipt)| (get_id(receipt), number.to_string())).collect();

    let mut received = BTreeMap::new();
    while received.len() < expected.len() {
        let message = listener.read_json().await;
        assert!(received.insert(get_id(&message), message["text"].as_str().unwrap().to_owned()).is_none());
    }
    assert_eq!(received, expected);
    drop(listener);
    devnet.stop(Signal::TERM).await;
    let copy_counts = count_stored_copies(&workspace, &invite);
    assert!(expected.keys().all(|id| copy_counts[id] >= 3), "{copy_counts:?}");

    let devnet = workspace.start_devnet().await;
    let lines = workspace.run("--home offline listen chat --json --count 9").await;
    let received: BTreeSet<_> = lines.lines().map(|line| get_id(&serde_json::from_str(line).unwrap())).collect();
    assert!(received.iter().eq(expected.keys()));
    workspace.run("--home alice send chat last").await;
    assert_eq!(workspace.run("--home offline listen chat --count 1").await, "last");
    devnet.stop(Signal::TERM).await;
}

/// On how many stopped relays' disks each message of the channel is, by id.
fn count_stored_copies(workspace: &Workspace, invite: &Invite) -> BTreeMap<String, usize> {
    let mut copy_counts = BTreeMap::new();
    for index in 0..RELAY_COUNT {
        let (storage, mut ids) =
            (Storage::open(&workspace.join(format!("net/relay-{index}/data"))).unwrap(), BTreeSet::new());
        selkie_relay::scan_stored_messages(&storage, |envelope| {
            ids.extend(invite.decrypt(envelope.epoch(), envelope.payload()).map(|(id, _)| id.to_string()));
        })
        .unwrap();
        ids.into_iter().for_each(|id| *copy_counts.entry(id).or_default() += 1);
    }
    copy_counts
}
