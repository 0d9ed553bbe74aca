//! Takes batches of tokens from relays, and opens them.
//!
//! A relay has one link, and a link has one batch in the openers' queue. So the openers serve the relays in turn, and a
//! relay that floods delays each other's batch by one of its own.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use parking_lot::Mutex;
use selkie_protocol::push::{MAX_BATCH_TOKENS, TOKEN_BYTES, Token, TokenContent, Wake, decode_token_batch};
use selkie_protocol::{RelayId, Timestamp, hash_parts, take_prefix, wire};
use selkie_transport::{Connection, FrameLimits, ServerStream};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;
use tokio::time::timeout;

use crate::devices::DeviceTable;
use crate::gateway::{Gateway, read_clock};
use crate::wakes::{Arrival, list_accepted_epochs};

const FRAME_LIMITS: FrameLimits = FrameLimits {
    max_inbound_frame_bytes: MAX_BATCH_TOKENS * TOKEN_BYTES + 16,
    max_outbound_frame_bytes: 16,
    max_queued_bytes: 4096,
};
/// The batches of one link that wait for the journal.
const MAX_UNACKNOWLEDGED_BATCHES: usize = 16;
/// A relay sends an empty batch well within this time.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(90);
/// A token's second copy usually comes within this time, and then needs no decryption.
const RECENT_TOKEN_PERIOD: Duration = Duration::from_secs(3);

/// The hashes of the tokens of the last one or two periods.
#[derive(Default)]
struct RecentTokens {
    generations: [HashSet<u64>; 2],
    start_time: Timestamp,
}

impl RecentTokens {
    /// Returns whether `hash` is new.
    fn insert_hash(&mut self, now: Timestamp, hash: u64) -> bool {
        if !(self.start_time..self.start_time + RECENT_TOKEN_PERIOD).contains(&now) {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.start_time = now;
        }
        !self.generations[1].contains(&hash) && self.generations[0].insert(hash)
    }
}

#[derive(Default)]
pub(crate) struct Intake {
    links: Mutex<HashMap<RelayId, AbortHandle>>,
    recent_tokens: Mutex<RecentTokens>,
    /// Covers the whole token, so that a forged copy does not displace the original.
    hasher: RandomState,
}

impl Intake {
    fn select_new_tokens<'a>(&self, now: Timestamp, tokens: &'a [Token]) -> Vec<&'a Token> {
        let hashes = Vec::from_iter(tokens.iter().map(|token| self.hasher.hash_one(token)));
        let mut recent_tokens = self.recent_tokens.lock();
        tokens.iter().zip(hashes).filter(|&(_, hash)| recent_tokens.insert_hash(now, hash)).map(|pair| pair.0).collect()
    }
}

/// Serves `stream` in place of the relay's previous link, while the directory lists `key`.
pub(crate) fn start_link(gateway: &Arc<Gateway>, relay_id: RelayId, key: [u8; 32], stream: ServerStream<TcpStream>) {
    let (mut links, task_gateway) = (gateway.intake.links.lock(), gateway.clone());
    gateway.wakes.report_link();
    let task = tokio::spawn(async move {
        let result = tokio::select! {
            result = serve_link(&task_gateway, relay_id, Connection::new(stream, FRAME_LIMITS)) => result,
            () = task_gateway.roster.wait_until_unlisted(&key) => Err(anyhow!("the directory no longer lists the key")),
        };
        if let Err(error) = result {
            tracing::debug!(relay = %relay_id, %error, "closing the link");
        }
        let mut links = task_gateway.intake.links.lock();
        links.retain(|_, link| link.id() != tokio::task::id());
        task_gateway.metrics.linked_relays.set(links.len() as u64);
    });
    if let Some(previous) = links.insert(relay_id, task.abort_handle()) {
        previous.abort();
    }
    gateway.metrics.linked_relays.set(links.len() as u64);
}

async fn serve_link(
    gateway: &Arc<Gateway>,
    relay_id: RelayId,
    mut connection: Connection<ServerStream<TcpStream>>,
) -> Result<()> {
    let mut commits = FuturesOrdered::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = commits.next() => connection.sender().send_frame(&wire::TokenAcknowledgement {}).map(drop)?,
            frame = timeout(SILENCE_TIMEOUT, connection.receive_frame()), if commits.len() < MAX_UNACKNOWLEDGED_BATCHES => {
                let Some(batch) = frame?? else { return Ok(()) };
                let (tokens, job_gateway) = (decode_token_batch(&batch)?.to_vec(), gateway.clone());
                if batch.has_lost_tokens {
                    gateway.wakes.report_loss(relay_id);
                }
                // The job itself submits the wake-ups: a token that counts as recent must not be lost with this task.
                let job = move |table: &DeviceTable| Ok(job_gateway.wakes.submit_arrivals(open_tokens(&job_gateway, table, &tokens)?));
                commits.push_back(gateway.openers.run_job(job).await);
            }
        }
    }
}

fn open_tokens(gateway: &Gateway, table: &DeviceTable, tokens: &[Token]) -> Result<Vec<Arrival>> {
    let (now, metrics, mut arrivals) = (read_clock(), &gateway.metrics, Vec::new());
    metrics.received_tokens.inc_by(tokens.len() as u64);
    for token in gateway.intake.select_new_tokens(now, tokens) {
        let Some(TokenContent { handle, epoch, hint }) = TokenContent::open(&gateway.keys, token) else { continue };
        metrics.opened_tokens.inc();
        if !list_accepted_epochs(now).contains(&epoch) {
            metrics.stale_tokens.inc();
            continue;
        }
        for row in table.list_handle_rows(&handle)? {
            let parts: [&[u8]; 3] = [&handle.0, &hint.0, &row.device_index.to_le_bytes()];
            let fingerprint = u64::from_le_bytes(take_prefix(&hash_parts("selkie wake v1", &parts)));
            let wake = Wake { slot: row.slot, epoch, hint };
            arrivals.push(Arrival {
                device_index: row.device_index,
                min_interval_s: row.min_interval_s,
                wake,
                fingerprint,
            });
        }
    }
    Ok(arrivals)
}
