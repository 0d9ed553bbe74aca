//! `slow_subscriber`: subscribes to the busiest channels and stops reading.

use std::sync::OnceLock;

use rand::seq::IndexedRandom;
use selkie_client::{Replies, Result, Session};
use selkie_protocol::{RequestKind, Tag, wire};
use tokio::sync::Mutex;

use super::Behavior;
use super::source::{Connection, Source};
use crate::history::ChannelIndex;

const CHANNEL_COUNT: usize = 64;
/// As many as a proxy allows on one connection.
const MAX_SUBSCRIPTIONS: usize = 64;

#[derive(Default)]
pub(in crate::attacks) struct SlowSubscriber {
    /// The connection and its subscriptions. A session stops reading once one of them has a few unread replies.
    state: Mutex<Option<(Connection, Vec<Replies>)>>,
    channels: OnceLock<Vec<ChannelIndex>>,
}

impl Behavior for SlowSubscriber {
    async fn take_turn(&self, source: &Source, _: u64) -> Result<()> {
        let mut state = self.state.lock().await;
        let (connection, mut subscriptions) = match state.take() {
            Some(open) => open,
            None => {
                // A phone's simulated latency has a buffer, which would read in the subscriber's stead.
                let environment = &source.attack.run.testbed.observer;
                (source.connect_with(environment, source.draw_target(), &source.member.secret, 0).await?, Vec::new())
            }
        };
        subscriptions.truncate(MAX_SUBSCRIPTIONS - 1);
        let channels = self.channels.get_or_init(|| source.attack.run.get_plan().channels.list_busiest(CHANNEL_COUNT));
        subscriptions.push(request_subscription(source, &connection.session, channels)?);
        source.attack.count_result("requested");
        *state = Some((connection, subscriptions));
        Ok(())
    }
}

/// Subscribes for the current epoch, at a random fanout.
fn request_subscription(source: &Source, session: &Session, channels: &[ChannelIndex]) -> Result<Replies> {
    let (testbed, view, epoch) = (&source.attack.run.testbed, session.get_view(), session.get_time().epoch());
    let fanout = view.get_roster(epoch)?.relays().choose(&mut rand::rng()).expect("a roster has relays");
    let tags = Tag::encode_list(channels.iter().map(|channel| testbed.keys.derive_invite(*channel).derive_tag(epoch)));
    session.request(fanout.id, RequestKind::Subscribe, &wire::Subscribe { epoch: epoch.0, tags, ..Default::default() })
}
