//! A `Client` that registers, checks and withdraws its membership, over TLS in memory, through relays that edit their
//! frames and the registry's answers.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use arbitrary::Unstructured;
use futures_util::{StreamExt, stream};
use selkie_client::{Client, Clock, DialFuture, Dialer, Environment, Identity, Membership, Session};
use selkie_harness::Registry;
use selkie_protocol::wire::{self, MemberState, client_frame, proxy_frame, registry_request, registry_response, reply};
use selkie_protocol::{RelayId, RequestKind, StatusStatement, Timestamp, encode_nodes, open_request};
use selkie_rln::MerkleTree;
use selkie_sim::mutator::Mutator;
use selkie_transport::{BoxedStream, Connection, Endpoint, FrameLimits, TransportError};
use selkie_voucher::{OwnerKey, Voucher};
use tokio::io::DuplexStream;
use tokio::sync::mpsc;

use crate::fixture::{FIRST_EPOCH, ISSUER, MEMBERS, TEST, create_paused_runtime, create_rng};

const MAX_STEPS: usize = 8;
const PIPE_BYTES: usize = 1 << 16;
/// The position of the client's commitment in `MEMBERS`.
const LEAF_INDEX: u32 = 1;
const REFUND_TIME: Timestamp = Timestamp(7);

static IDENTITY: LazyLock<Identity> = LazyLock::new(|| Identity {
    secret: MEMBERS[LEAF_INDEX as usize].clone(),
    owner_key: OwnerKey::from_seed(&[1; 32]),
});
static VOUCHER: LazyLock<Voucher> =
    LazyLock::new(|| ISSUER.issue_voucher(&TEST.network.id.0, &IDENTITY.owner_key).unwrap());
static UPDATE: LazyLock<wire::ChainUpdate> =
    LazyLock::new(|| Registry::new(&TEST, &*MEMBERS).make_checkpoint(&TEST, FIRST_EPOCH.start_time()).unwrap());
static TREE: LazyLock<wire::Tree> = LazyLock::new(|| {
    let leaves = MEMBERS.each_ref().map(|secret| secret.compute_commitment().into());
    wire::Tree {
        checkpoint: UPDATE.checkpoint.clone(),
        is_whole_bucket: true,
        leaves: encode_nodes(&leaves),
        upper_path: MerkleTree::from_leaves(&leaves).unwrap().get_upper_path(0).unwrap().to_bytes().into(),
        ..Default::default()
    }
});

/// Follows the paused runtime, because the client's timeouts run on its clock.
struct PausedClock(tokio::time::Instant);

impl Clock for PausedClock {
    fn get_time(&self) -> Timestamp {
        FIRST_EPOCH.start_time() + self.0.elapsed()
    }
}

/// Passes the relay's end of each connection to the script.
struct PipeDialer(mpsc::UnboundedSender<(RelayId, DuplexStream)>);

impl Dialer for PipeDialer {
    fn dial(&self, relay_id: RelayId, _: &str) -> DialFuture {
        let (client_end, relay_end) = tokio::io::duplex(PIPE_BYTES);
        _ = self.0.send((relay_id, relay_end));
        Box::pin(async { Ok(Box::new(client_end) as BoxedStream) })
    }
}

struct Script<'a>(RefCell<Mutator<'a>>);

/// Takes the steps that `input` describes.
pub fn run_script(input: &[u8]) {
    let numbers = vec![FIRST_EPOCH.start_time().0, FIRST_EPOCH.0, TEST.relay_keys[0].relay_id().0.into()];
    let script = Script(RefCell::new(Mutator { input: Unstructured::new(input), numbers }));
    let (sender, mut receiver) = mpsc::unbounded_channel();
    create_paused_runtime().block_on(async {
        let (dialer, clock) = (Arc::new(PipeDialer(sender)), Arc::new(PausedClock(tokio::time::Instant::now())));
        let client = Client::open_with(None, Environment { dialer, clock, ..Environment::new(TEST.network.clone()) });
        let client = client.unwrap();
        client.suspend();
        let serve_all = stream::poll_fn(|context| receiver.poll_recv(context))
            .for_each_concurrent(None, async |(relay_id, pipe)| _ = script.serve_connection(relay_id, pipe).await);
        tokio::select! {
            () = serve_all => unreachable!("the client holds the dialer"),
            () = script.take_steps(&client, input.is_empty()) => {}
        }
    });
}

impl Script<'_> {
    async fn take_steps(&self, client: &Client, is_intact: bool) {
        for step in 0..MAX_STEPS {
            let result = match step % 4 {
                0 => client.register_with(IDENTITY.clone(), VOUCHER.clone()).await,
                1 => fetch_reports(client.environment()).await,
                2 => client.refresh_membership().await.map(drop),
                _ => client.withdraw().await.map(drop),
            };
            assert!(result.is_ok() || !is_intact, "step {step} fails without an edit: {result:?}");
            check_state(client);
        }
    }

    async fn serve_connection(&self, relay_id: RelayId, pipe: DuplexStream) -> Result<(), TransportError> {
        let (stream, _) = Endpoint::new(TEST.get_keys(relay_id).expose_seed()).accept(pipe).await?;
        let mut connection = Connection::new(stream, FrameLimits::PHONE);
        while let Some(wire::ClientFrame { request_id, body }) = connection.receive_frame().await? {
            let body = match body.unwrap() {
                client_frame::Body::GetView(_) => proxy_frame::Body::View(build_view()),
                client_frame::Body::GetStatistics(_) => proxy_frame::Body::Statistics(Default::default()),
                client_frame::Body::Forward(forward) => proxy_frame::Body::Reply(self.answer_forward(&forward)),
                _ => continue,
            };
            connection.sender().send_frame(&self.edit_message(wire::ProxyFrame { request_id, body: Some(body) }))?;
        }
        Ok(())
    }

    fn answer_forward(&self, forward: &wire::Forward) -> wire::SealedReply {
        let (keys, kind, rng) = (TEST.get_keys(RelayId(forward.relay_id)), forward.kind(), &mut create_rng());
        let (body, mut sealer) = if kind == RequestKind::Tree {
            (
                reply::Body::Tree(TREE.clone()),
                open_request::<wire::GetTree>(keys, kind, &forward.sealed, rng).unwrap().1,
            )
        } else {
            let (request, sealer) = open_request(keys, kind, &forward.sealed, rng).unwrap();
            (reply::Body::Registry(wire::RegistryResponse { body: Some(answer_registry_request(request)) }), sealer)
        };
        let edited = self.edit_message(wire::Reply { body: Some(body.clone()) });
        wire::SealedReply {
            ciphertext: sealer.seal_reply(edited.body.unwrap_or(body)),
            is_last: true,
            ..Default::default()
        }
    }

    /// Once the input is used up, every message passes unchanged.
    fn edit_message<T: prost::Message + Default>(&self, message: T) -> T {
        self.0.borrow_mut().mutate_message(&message).unwrap_or(message)
    }
}

async fn fetch_reports(environment: &Environment) -> selkie_client::Result<()> {
    let session = Session::connect_any(environment).await?;
    session.fetch_statistics().await?;
    session.fetch_registry_status().await.map(drop)
}

/// No edit may give the client another leaf, or a final state that the replicas have not signed.
fn check_state(client: &Client) {
    let membership = client.get_status().unwrap().membership;
    let unsigned_states = [Membership::Unregistered, Membership::Active, Membership::Leaving, Membership::Unlisted];
    assert!(unsigned_states.contains(&membership) || membership == Membership::Removed { refund_time: REFUND_TIME });
    assert!(client.get_identity().ok().is_none_or(|(_, leaf_index)| leaf_index == LEAF_INDEX));
}

fn build_view() -> wire::View {
    let wire::ChainUpdate { checkpoint, directory, .. } = UPDATE.clone();
    wire::View { time_ms: FIRST_EPOCH.start_time().0, checkpoint, directory, ..Default::default() }
}

fn answer_registry_request(request: wire::RegistryRequest) -> registry_response::Body {
    match request.body.unwrap() {
        registry_request::Body::Register(_) => {
            let wire::Tree { checkpoint, leaves, upper_path, .. } = TREE.clone();
            registry_response::Body::Registered(wire::Registered {
                leaf_index: LEAF_INDEX,
                checkpoint,
                leaves,
                upper_path,
            })
        }
        registry_request::Body::Withdraw(_) | registry_request::Body::Locate(_) => {
            let (state, refund_time_ms) = (MemberState::Removed, REFUND_TIME.0);
            let owner_key = IDENTITY.owner_key.get_public_key();
            let certificate = TEST.certify_status(StatusStatement { state, refund_time_ms }, owner_key.as_bytes(), 3);
            let status = wire::MemberStatus { state: state.into(), refund_time_ms, certificate: certificate.into() };
            registry_response::Body::MemberStatus(status)
        }
        _ => registry_response::Body::Status(Default::default()),
    }
}
