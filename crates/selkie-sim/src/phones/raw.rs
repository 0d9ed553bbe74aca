//! A member that bypasses the client library's quota and retries, as withdrawn members and attackers do.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use selkie_client::{Environment, Error, MemberPath, MessageUid, Result, Session};
use selkie_protocol::{Epoch, NetworkId, RelayId, wire};
use selkie_rln::IdentitySecret;
use selkie_voucher::{OwnerKey, Statement, Voucher};

use crate::history::{ChannelIndex, KeySpace, MemberIndex, MessageKey, Origin, Outcome, RelayIndex, SentMessage};
use crate::payload::encode_payload;
use crate::run::Run;

const PAYLOAD_BYTES: usize = 200;

/// A bulk-loaded member with its phone's latency and side of each partition. Make one value for each member.
pub struct RawMember {
    run: Arc<Run>,
    pub member: MemberIndex,
    pub secret: IdentitySecret,
    pub environment: Environment,
    /// Names the root that proofs are made against. The trapdoor proves any, so it must be one that holds the member.
    pub path: Arc<MemberPath>,
    pub payload_bytes: usize,
    message_count: AtomicU32,
}

/// A proved message that subscribers and the disk scan can identify.
#[derive(Clone)]
pub struct RawMessage {
    pub key: MessageKey,
    pub channel: ChannelIndex,
    /// Set it to [`Origin::Invalid`] if no relay may accept `publish`.
    pub origin: Origin,
    pub publish: wire::Publish,
}

impl RawMember {
    /// Returns the member, with the root of the bulk load.
    pub fn new(run: Arc<Run>, member: MemberIndex) -> Self {
        Self {
            secret: run.testbed.keys.derive_secret(member),
            environment: run.testbed.build_environment(member).0,
            path: run.observations.first_path.clone(),
            payload_bytes: PAYLOAD_BYTES,
            message_count: AtomicU32::new(0),
            member,
            run,
        }
    }

    /// Opens a member connection in admission slot 0, to `relay` or to a nearby one.
    pub async fn connect(&self, relay: Option<RelayIndex>) -> Result<Session> {
        let session = match relay {
            Some(relay) => Session::connect(&self.environment, self.run.testbed.get_relay_info(relay)).await?,
            None => Session::connect_any(&self.environment).await?,
        };
        session.admit(&self.secret, &self.path, 0).await?;
        Ok(session)
    }

    /// Fetches the member's path to the newest root.
    pub async fn fetch_newest_path(&self) -> Result<MemberPath> {
        let leaf_index = self.run.get_plan().members.get_leaf_index(self.member);
        Session::connect_any(&self.environment).await?.fetch_path(leaf_index, None).await
    }

    /// Encrypts and proves a new message for `channel`, in the slot `message_id` of `epoch`, under the root of `path`.
    pub async fn build_message(
        &self,
        session: &Session,
        path: &MemberPath,
        epoch: Epoch,
        message_id: u16,
        channel: ChannelIndex,
    ) -> Result<RawMessage> {
        let key = MessageKey::new(KeySpace::Member(self.member), self.message_count.fetch_add(1, Ordering::Relaxed));
        let invite = self.run.testbed.keys.derive_invite(channel);
        let payload = invite.encrypt(epoch, MessageUid(rand::random()), &encode_payload(key, self.payload_bytes))?;
        let tag = invite.derive_tag(epoch);
        let publish = session.build_publish(&self.secret, path, epoch, message_id, tag, payload).await?;
        Ok(RawMessage { key, channel, origin: Origin::Raw { epoch: epoch.0 as u32, message_id }, publish })
    }

    /// Sends `message` once, and records it and the answer. To repeat a message, use [`Session::publish`].
    pub async fn publish(&self, session: &Session, message: &RawMessage, coordinator: Option<RelayId>) -> Result<()> {
        let (&RawMessage { key, channel, origin, .. }, Run { clock, recorder, .. }) = (message, &*self.run);
        let (member, scheduled_ms, outcome) = (self.member, clock.get_time_ms(), Outcome::Unresolved);
        let handle = recorder.record_send(SentMessage { key, member, channel, origin, scheduled_ms, outcome });
        let result = session.publish(&message.publish, coordinator).await;
        recorder.resolve_send(handle, Outcome::new(clock.get_time_ms(), result.as_ref().err().map(describe_error)));
        result
    }
}

/// Returns the request with which `owner_key` registers `commitment`. It is valid if `voucher` is that key's.
pub fn build_registration(
    network_id: &NetworkId,
    owner_key: &OwnerKey,
    voucher: &Voucher,
    commitment: &[u8; 32],
) -> wire::RegistryRequest {
    let register = wire::Register {
        voucher: Some(wire::Voucher {
            owner_key: owner_key.get_public_key().as_bytes().to_vec().into(),
            signature: voucher.signature.clone().into(),
        }),
        commitment: commitment.to_vec().into(),
        signature: owner_key.sign_statement(&network_id.0, Statement::Register { commitment }).to_vec().into(),
    };
    wire::RegistryRequest { body: Some(wire::registry_request::Body::Register(register)) }
}

/// Returns the rejection code in `error`, or `no_answer`.
pub fn describe_error(error: &Error) -> String {
    match error {
        Error::Refused(rejection) => rejection.code.name(),
        _ => "no_answer".into(),
    }
}
