//! One connection to one proxy, without storage, retries or quota.

mod link;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::push::Tokens;
use selkie_protocol::wire::{client_frame, proxy_frame, registry_request, registry_response, reply};
use selkie_protocol::{
    Directory, Envelope, Epoch, MESSAGE_LIMIT, Rejection, RelayId, RelayInfo, RequestKind, Tag, Timestamp,
    require_field, seal_request, wire,
};
use selkie_rln::{Bucket, IdentitySecret, Nullifier, Signal};
use selkie_transport::apply_dial_timeout;
use tokio::task::JoinSet;
use tokio::time::Instant;

pub use self::link::Replies;
use self::link::{Link, REQUEST_TIMEOUT};
use crate::draw::draw_relay;
use crate::error::reject_unexpected_reply;
use crate::progress::Downloads;
use crate::proof::{Claim, build_admit, prepare_proof};
use crate::redial::{RedialBudget, RedialPolicy};
use crate::tree::BucketVersion;
use crate::view::ClockOffset;
use crate::{Environment, Error, MemberPath, NetworkView, Result};

/// [`Session::connect_any`] tries another relay after this long for each attempt in progress. Overloaded relays are all
/// slow, and a short delay would multiply their handshakes.
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// Unreachable relays never answer, and without this bound eight of them would take 14 s.
const MAX_CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(800);
/// How long a relay that reaches the registry is sought once another that is not isolated has answered. On the smaller side
/// of a partition there is none, and each attempt would run into its timeout.
const REGISTRY_SEARCH_DURATION: Duration = Duration::from_secs(3);
const MAX_CONNECT_ATTEMPTS: usize = 16;

/// A low-level connection for operator tools, tests and load generators.
///
/// It does exactly what it is told: publishing two messages under one `message_id` gets the member slashed. An app
/// uses [`Client`](crate::Client), which cannot do that.
pub struct Session {
    environment: Environment,
    proxy: Arc<RelayInfo>,
    link: Arc<Link>,
    view: Mutex<(NetworkView, ClockOffset)>,
    /// Dropping it ends the connection.
    _reader: JoinSet<()>,
}

impl Session {
    /// Connects to `relay` and fetches its view.
    pub async fn connect(environment: &Environment, relay: Arc<RelayInfo>) -> Result<Self> {
        Self::connect_with_directory(environment, relay, &environment.network.genesis).await
    }

    /// Like [`Self::connect`], but downloads no directory if the relay's is `held_directory`. It refuses a relay whose replicas
    /// `held_directory` has revoked.
    pub async fn connect_with_directory(
        environment: &Environment,
        relay: Arc<RelayInfo>,
        held_directory: &Arc<Directory>,
    ) -> Result<Self> {
        Self::connect_with(environment, relay, held_directory, Downloads::default()).await
    }

    async fn connect_with(
        environment: &Environment,
        relay: Arc<RelayInfo>,
        held_directory: &Arc<Directory>,
        downloads: Downloads,
    ) -> Result<Self> {
        let (link, reader) = Self::open_link(environment, &relay, downloads).await?;
        let view = Mutex::new(link.fetch_view(environment, held_directory).await?);
        Ok(Self { environment: environment.clone(), proxy: relay, link, view, _reader: reader })
    }

    async fn open_link(
        environment: &Environment,
        relay: &RelayInfo,
        downloads: Downloads,
    ) -> Result<(Arc<Link>, JoinSet<()>)> {
        let (budget, timeout) = (RedialBudget::default(), REQUEST_TIMEOUT + environment.dialer.get_max_delay());
        let dial = apply_dial_timeout(
            &relay.address,
            timeout,
            environment.connect(relay, None, RedialPolicy::ARRIVAL, &budget),
        );
        let connection = dial.await.ok_or(Error::Timeout(timeout))??;
        Ok(Link::start(connection, downloads))
    }

    /// Returns the unsigned statistics of `relay`. Unlike a view, they need no network time there.
    pub async fn fetch_relay_statistics(environment: &Environment, relay: &RelayInfo) -> Result<wire::Statistics> {
        let (link, _reader) = Self::open_link(environment, relay, Downloads::default()).await?;
        Self::request_statistics(&link, false).await
    }

    /// As [`Self::fetch_relay_statistics`], once `relay` has read back its shards that await an audit.
    pub async fn verify_relay_shards(environment: &Environment, relay: &RelayInfo) -> Result<wire::Statistics> {
        let (link, _reader) = Self::open_link(environment, relay, Downloads::default()).await?;
        Self::request_statistics(&link, true).await
    }

    /// Connects to a relay of the network file.
    pub async fn connect_to(environment: &Environment, relay_id: RelayId) -> Result<Self> {
        let relay = require_field("the relay's directory entry", environment.network.genesis.get_relay(relay_id))?;
        Self::connect(environment, relay.clone()).await
    }

    /// Connects to whichever relay of the network file answers, trying those of the environment's region first.
    ///
    /// It tries all, because most relays of an old file can have left.
    pub async fn connect_any(environment: &Environment) -> Result<Self> {
        Self::try_relays(environment, &environment.network.genesis, &Downloads::default(), &[], usize::MAX).await
    }

    /// Like [`Self::try_relays`], for a caller that retries.
    pub(crate) async fn connect_among(
        environment: &Environment,
        directory: &Directory,
        downloads: &Downloads,
        avoided_ids: &[RelayId],
    ) -> Result<Self> {
        Self::try_relays(environment, directory, downloads, avoided_ids, MAX_CONNECT_ATTEMPTS).await
    }

    /// Tries the relays of `avoided_ids` last, and takes one that cannot reach the registry only if no other answers.
    ///
    /// A region's relays fail together, so after two attempts in the environment's region the order is round-robin.
    async fn try_relays(
        environment: &Environment,
        directory: &Directory,
        downloads: &Downloads,
        avoided_ids: &[RelayId],
        max_attempt_count: usize,
    ) -> Result<Self> {
        let epoch = environment.clock.get_time().epoch();
        let (mut attempts, mut tried) = (JoinSet::new(), Vec::<Arc<RelayInfo>>::new());
        let (mut last_error, mut fallbacks) = (Error::Timeout(REQUEST_TIMEOUT), Vec::<Self>::new());
        let mut search_end_time = None;
        while search_end_time.is_none_or(|time| Instant::now() < time) {
            let rank = |relay: &RelayInfo| {
                let max_count = if fallbacks.is_empty() { max_attempt_count } else { MAX_CONNECT_ATTEMPTS };
                let is_allowed = tried.len() < max_count && tried.iter().all(|other| other.id != relay.id);
                let is_home = environment.region.as_ref() == Some(&relay.region);
                let attempt_count = tried.iter().filter(|other| other.region == relay.region).count();
                let round = attempt_count.saturating_sub(is_home.into());
                is_allowed.then(|| (avoided_ids.contains(&relay.id), round, !is_home))
            };
            if let Some(relay) = draw_relay(directory, epoch, &mut rand::rng(), rank) {
                tried.push(relay.clone());
                let (environment, downloads) = (environment.clone(), downloads.clone());
                attempts.spawn(async move {
                    Self::connect_with(&environment, relay, &environment.network.genesis, downloads).await
                });
            }
            let hedge_delay = MAX_CONNECT_HEDGE_DELAY.min(CONNECT_HEDGE_DELAY * attempts.len() as u32);
            match downloads.apply_timeout(hedge_delay, attempts.join_next()).await {
                // The runtime is shutting down, and is about to drop this task too.
                Ok(Some(Err(error))) if error.is_cancelled() => std::future::pending().await,
                Ok(Some(attempt)) => match attempt.expect("a connection attempt does not panic") {
                    Ok(session) if !session.get_view().can_reach_registry() => {
                        if !session.get_view().is_isolated() {
                            search_end_time.get_or_insert(Instant::now() + REGISTRY_SEARCH_DURATION);
                        }
                        fallbacks.push(session);
                    }
                    Ok(session) => return Ok(session),
                    // A relay's refusal says more than another's closed port.
                    Err(_) if matches!(last_error, Error::Refused(_)) && last_error.is_retryable() => {}
                    Err(error) => last_error = error,
                },
                Ok(None) => break,
                Err(_) => {}
            }
        }
        fallbacks.into_iter().min_by_key(|session| session.get_view().unreachable_member_count).ok_or(last_error)
    }

    /// The relay at the other end.
    pub fn proxy(&self) -> &RelayInfo {
        &self.proxy
    }

    /// Returns the view that the proxy last sent.
    pub fn get_view(&self) -> NetworkView {
        self.lock_view().0.clone()
    }

    /// Fetches the proxy's current view.
    pub async fn refresh_view(&self) -> Result<NetworkView> {
        let fetched = self.link.fetch_view(&self.environment, &self.get_view().directory).await?;
        *self.lock_view() = fetched;
        Ok(self.get_view())
    }

    /// Fetches what the proxy says about itself. Nothing in it is verified.
    pub async fn fetch_statistics(&self) -> Result<wire::Statistics> {
        Self::request_statistics(&self.link, false).await
    }

    async fn request_statistics(link: &Arc<Link>, verifies_shards: bool) -> Result<wire::Statistics> {
        let request = client_frame::Body::GetStatistics(wire::GetStatistics { verifies_shards });
        match link.apply_timeout(link.start_request(request)?.receive_body()).await? {
            proxy_frame::Body::Statistics(statistics) => Ok(statistics),
            _ => Err(reject_unexpected_reply().into()),
        }
    }

    /// Returns the network time.
    pub fn get_time(&self) -> Timestamp {
        self.get_clock_offset().to_network_time(self.environment.clock.get_time())
    }

    fn get_clock_offset(&self) -> ClockOffset {
        self.lock_view().1
    }

    /// Fetches the path of `leaf_index` to the root of `epoch`, or to the newest root.
    pub async fn fetch_path(&self, leaf_index: u32, epoch: Option<Epoch>) -> Result<MemberPath> {
        Ok(Arc::unwrap_or_clone(self.fetch_version(leaf_index, epoch).await?.0.path))
    }

    /// Fetches the bucket that holds `leaf_index` under the newest root, and returns it with that root's height.
    pub async fn fetch_bucket(&self, leaf_index: u32) -> Result<(Bucket, u64)> {
        let (version, _) = self.fetch_version(leaf_index, None).await?;
        Ok((version.bucket, version.path.checkpoint.height))
    }

    pub(crate) async fn fetch_version(
        &self,
        leaf_index: u32,
        epoch: Option<Epoch>,
    ) -> Result<(BucketVersion, wire::Tree)> {
        let request = BucketVersion::build_request(leaf_index, None, epoch);
        let reply::Body::Tree(tree) = self.call(self.draw_gateway(), RequestKind::Tree, &request).await? else {
            return Err(reject_unexpected_reply().into());
        };
        Ok((BucketVersion::verify(&self.environment, &self.get_view().directory, leaf_index, None, &tree)?, tree))
    }

    /// Makes this a member connection. `slot` is 0 or 1, and each holds one connection; a `Client` takes slot 0.
    pub async fn admit(&self, secret: &IdentitySecret, path: &MemberPath, slot: u16) -> Result<()> {
        let hour = self.get_time().hour();
        let scope = self.environment.network.id.derive_admission_scope(self.proxy.id, hour);
        let admit =
            build_admit(hour, self.prove(secret, path, Claim::for_admission(path, &scope, slot), scope.x).await?);
        match self.link.apply_timeout(self.link.start_request(client_frame::Body::Admit(admit))?.receive_body()).await?
        {
            proxy_frame::Body::Admitted(_) => Ok(()),
            _ => Err(reject_unexpected_reply().into()),
        }
    }

    /// Proves a message under `message_id`. The length of `payload` must be a size class.
    pub async fn build_publish(
        &self,
        secret: &IdentitySecret,
        path: &MemberPath,
        epoch: Epoch,
        message_id: u16,
        tag: Tag,
        payload: Bytes,
    ) -> Result<wire::Publish> {
        self.build_publish_with_tokens(secret, path, epoch, message_id, (tag, payload, Tokens::default())).await
    }

    /// Like [`Self::build_publish`], for a message that wakes devices.
    pub async fn build_publish_with_tokens(
        &self,
        secret: &IdentitySecret,
        path: &MemberPath,
        epoch: Epoch,
        message_id: u16,
        (tag, payload, tokens): (Tag, Bytes, Tokens),
    ) -> Result<wire::Publish> {
        let external_nullifier = self.environment.network.id.derive_external_nullifier(epoch);
        let claim = Claim { root: path.root, external_nullifier, message_id, limit: MESSAGE_LIMIT };
        let (nullifier, proof) = self
            .prove(secret, path, claim, Envelope::compute_signal_with_tokens(epoch, &tag, &payload, &tokens))
            .await?;
        let envelope = Envelope::with_tokens(epoch, tag, payload, tokens, nullifier)?;
        Ok(wire::Publish { envelope: Some(envelope.to_wire()), proof: Some(proof), ..Default::default() })
    }

    /// Sends `publish` to `coordinator`, or to the first reachable one of its group, and checks the receipts.
    pub async fn publish(&self, publish: &wire::Publish, coordinator: Option<RelayId>) -> Result<()> {
        let (view, envelope) = (self.get_view(), Envelope::from_wire(publish.envelope.clone())?);
        let coordinator = coordinator.or_else(|| {
            let roster = view.directory.get_roster(envelope.epoch())?;
            let candidates = roster.list_coordinators(&envelope.ballot().nullifier).map(|relay| relay.id);
            candidates.min_by_key(|&relay_id| (!view.is_reachable(relay_id), relay_id == self.proxy.id))
        });
        match self.call(require_field("the epoch's roster", coordinator)?, RequestKind::Publish, publish).await? {
            reply::Body::Accepted(accepted) => Ok(accepted.verify_receipts(
                &envelope,
                view.get_roster(envelope.epoch())?,
                &self.environment.cache.signatures,
            )?),
            reply::Body::PartlyStored(partial) => {
                let detail = format!("only {} stores have signed for the message", partial.receipts.len());
                Err(Rejection::new(wire::RejectionCode::Timeout, detail).into())
            }
            _ => Err(reject_unexpected_reply().into()),
        }
    }

    /// Sends `request` to the registry through a nearby relay. The registry's refusal is an error too.
    pub async fn call_registry(&self, request: wire::RegistryRequest) -> Result<wire::RegistryResponse> {
        match self.call(self.draw_gateway(), RequestKind::Registry, &request).await? {
            reply::Body::Registry(wire::RegistryResponse { body: Some(registry_response::Body::Refusal(refusal)) }) => {
                Err(Rejection::from(refusal).into())
            }
            reply::Body::Registry(response) => Ok(response),
            _ => Err(reject_unexpected_reply().into()),
        }
    }

    /// Fetches the registry's status. Nothing in it is verified.
    pub async fn fetch_registry_status(&self) -> Result<wire::RegistryStatus> {
        let request = wire::RegistryRequest { body: Some(registry_request::Body::GetStatus(wire::GetStatus {})) };
        match self.call_registry(request).await?.body {
            Some(registry_response::Body::Status(status)) => Ok(status),
            _ => Err(reject_unexpected_reply().into()),
        }
    }

    /// Seals `plaintext` to `target` and sends it through the proxy.
    pub fn request(&self, target: RelayId, kind: RequestKind, plaintext: &impl prost::Message) -> Result<Replies> {
        let directory = self.get_view().directory;
        let relay = require_field("the target's directory entry", directory.get_relay(target))?;
        let (sealed, opener) = seal_request(&relay.sealing_key, kind, plaintext, &mut rand::rng())?;
        let forward = wire::Forward { relay_id: target.0, kind: kind.into(), sealed, ..Default::default() };
        self.link.start_forward(forward, opener)
    }

    async fn call(&self, target: RelayId, kind: RequestKind, plaintext: &impl prost::Message) -> Result<reply::Body> {
        let reply = self.link.apply_timeout(self.request(target, kind, plaintext)?.next()).await?;
        Ok(require_field("reply", reply.and_then(|reply| reply.body))?)
    }

    pub(crate) async fn prove(
        &self,
        secret: &IdentitySecret,
        path: &MemberPath,
        claim: Claim,
        x: Signal,
    ) -> Result<(Nullifier, wire::MembershipProof)> {
        let prepared = prepare_proof(self.environment.proofs.clone(), claim.to_witness(secret, path)).await?;
        Ok(claim.finish_proof(secret, prepared, x))
    }

    /// Draws a nearby relay other than the proxy, which knows the phone's address. It is a joining one only if the proxy
    /// reaches no relay of the roster, as after a restore on new replicas.
    fn draw_gateway(&self) -> RelayId {
        let view = self.get_view();
        let rank = |relay: &RelayInfo| {
            view.is_reachable(relay.id)
                .then(|| (relay.id == self.proxy.id, view.get_distance(&self.proxy.region, relay)))
        };
        draw_relay(&view.directory, self.get_time().epoch(), &mut rand::rng(), rank)
            .map_or(self.proxy.id, |relay| relay.id)
    }

    fn lock_view(&self) -> MutexGuard<'_, (NetworkView, ClockOffset)> {
        self.view.lock().expect("no panic occurs while the view is locked")
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use selkie_protocol::testing::TestNetwork;
    use selkie_transport::{BoxedStream, Connection, Endpoint, FrameLimits};

    use super::*;
    use crate::environment::{DialFuture, Dialer};

    #[derive(Default)]
    struct RefusingDialer(Mutex<Vec<RelayId>>);

    impl Dialer for RefusingDialer {
        fn dial(&self, relay_id: RelayId, _: &str) -> DialFuture {
            self.0.lock().unwrap().push(relay_id);
            Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) })
        }
    }

    /// Serves one view on each connection.
    struct ViewDialer {
        test: Arc<TestNetwork>,
        /// The unreachable relays in the view of each relay. A dial of any other never completes.
        views: Vec<(RelayId, Vec<RelayId>)>,
    }

    impl ViewDialer {
        fn create_environment(self) -> Environment {
            let environment = Environment::new(self.test.network.clone());
            Environment { dialer: Arc::new(self), ..environment }
        }
    }

    impl Dialer for ViewDialer {
        fn dial(&self, relay_id: RelayId, _: &str) -> DialFuture {
            let Some((_, unreachable_ids)) = self.views.iter().find(|(id, _)| *id == relay_id) else {
                return Box::pin(std::future::pending());
            };
            let Some(wire::peer_frame::Body::Chain(wire::ChainMessage {
                body: Some(wire::chain_message::Body::Snapshot(wire::ChainSnapshot { checkpoint, directory, .. })),
            })) = self.test.make_snapshot(&self.test.directory).body
            else {
                unreachable!("make_snapshot returns a snapshot")
            };
            let unreachable_relays = unreachable_ids.iter().map(|id| id.0).collect();
            let body = Some(proxy_frame::Body::View(wire::View {
                checkpoint,
                directory,
                unreachable_relays,
                ..Default::default()
            }));
            let endpoint = Endpoint::new(self.test.get_keys(relay_id).expose_seed());
            let (client_end, relay_end) = tokio::io::duplex(1 << 16);
            tokio::spawn(async move {
                let mut connection = Connection::new(endpoint.accept(relay_end).await?.0, FrameLimits::PHONE);
                while let Some(wire::ClientFrame { request_id, .. }) = connection.receive_frame().await? {
                    connection.sender().send_frame(&wire::ProxyFrame { request_id, body: body.clone() })?;
                }
                Ok::<_, selkie_transport::TransportError>(())
            });
            Box::pin(async { Ok(Box::new(client_end) as BoxedStream) })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn relay_that_reaches_the_registry_is_preferred_to_those_tried_first() {
        let test = Arc::new(TestNetwork::new(9));
        let relay_ids = Vec::from_iter(test.list_relay_ids());
        let (minority, majority) = relay_ids.split_at(2);
        let list_lost = |id| if minority.contains(&id) { majority.to_vec() } else { minority.to_vec() };
        let views = relay_ids.iter().map(|&id| (id, list_lost(id))).collect();
        let environment = ViewDialer { test: test.clone(), views }.create_environment();
        let session =
            Session::connect_among(&environment, &test.network.genesis, &Downloads::default(), majority).await;
        assert!(majority.contains(&session.unwrap().proxy().id));
    }

    #[tokio::test(start_paused = true)]
    async fn only_reachable_relay_of_nine_is_found_within_seven_seconds() {
        let test = Arc::new(TestNetwork::new(9));
        let (relay_id, start_time) = (test.list_relay_ids().next().unwrap(), Instant::now());
        let environment = ViewDialer { test: test.clone(), views: vec![(relay_id, Vec::new())] }.create_environment();
        Session::connect_among(&environment, &test.network.genesis, &Downloads::default(), &[relay_id]).await.unwrap();
        assert!(start_time.elapsed() < Duration::from_secs(7), "{:?}", start_time.elapsed());
    }

    /// A worker can still be polling a task when its runtime starts to cancel every new one.
    #[test]
    fn shutdown_of_the_runtime_during_connect_any_causes_no_panic() {
        let environment = Environment::new(TestNetwork::new(5).network);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let handle = runtime.handle().clone();
        drop(runtime);
        let _context = handle.enter();
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert!(std::pin::pin!(Session::connect_any(&environment)).poll(&mut context).is_pending());
    }

    #[tokio::test]
    async fn connection_attempts_leave_a_large_region_that_is_down() {
        let (test, dialer) = (TestNetwork::new(3 * (MAX_CONNECT_ATTEMPTS + 1)), Arc::new(RefusingDialer::default()));
        let environment = Environment {
            dialer: dialer.clone(),
            region: Some("region-1".into()),
            ..Environment::new(test.network.clone())
        };
        assert!(Session::connect_any(&environment).await.is_err());

        let mut dialed_ids = dialer.0.lock().unwrap().clone();
        dialed_ids.dedup();
        let is_dialed = |relay_id| dialed_ids.contains(&relay_id);
        assert!(test.list_relay_ids().all(is_dialed), "connect_any has given up before it has tried every relay");
        let get_region = |&relay_id| test.network.genesis.get_relay(relay_id).unwrap().region.as_str();
        let mut regions: Vec<_> = dialed_ids.iter().take(4).map(get_region).collect();
        regions[2..].sort_unstable();
        assert_eq!(regions, ["region-1", "region-1", "region-0", "region-2"]);
    }
}
