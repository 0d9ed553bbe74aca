//! The suspended phones, and the push service that wakes them.
//!
//! Each one that has a scheduled message is online once during the setup, and then exists only as a home on disk. A push
//! opens that home, as a notification extension does.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use selkie_client::{Client, PushResult};
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::chats::Chats;
use super::record_delivery;
use crate::history::{Event, History, KeySpace, MemberIndex, MessageKey, TimeMs, WakeResult};
use crate::run::Run;
use crate::testbed::{Testbed, get_listen_address};

/// Each phone in setup holds about ten files.
const SETUP_CONCURRENCY: usize = 128;
/// Phones that have missed a push return from this long after the measured time on, and are looked for at this interval.
const RETURN_INTERVAL_MS: TimeMs = 5_000;

/// This machine's suspended phones that have a scheduled message.
pub struct Sleepers(BTreeMap<MemberIndex, Mutex<SleeperState>>);

#[derive(PartialEq)]
enum SleeperState {
    /// It has what every push so far has announced.
    Current,
    /// Its last push was lost, or it was suspended before it had read everything.
    Behind,
}

impl Sleepers {
    /// Creates the homes.
    pub async fn prepare(testbed: &Arc<Testbed>) -> Result<Self> {
        let (chats, start) = (Chats::collect(testbed, testbed.plan.list_woken_phones()), Instant::now());
        let setups = stream::iter(chats).map(|(member, chats)| {
            let testbed = testbed.clone();
            async move {
                tokio::spawn(create_home(testbed, member, chats)).await??;
                anyhow::Ok((member, Mutex::new(SleeperState::Current)))
            }
        });
        let phones: BTreeMap<_, _> = setups.buffer_unordered(SETUP_CONCURRENCY).try_collect().await?;
        if !phones.is_empty() {
            eprintln!("suspended {} phones in {:.1} s", phones.len(), start.elapsed().as_secs_f64());
        }
        Ok(Self(phones))
    }
}

fn get_home(testbed: &Testbed, member: MemberIndex) -> PathBuf {
    testbed.layout.get_directory().join(format!("phones/{member}"))
}

async fn create_home(testbed: Arc<Testbed>, member: MemberIndex, chats: Chats) -> Result<()> {
    let client = Client::open_with(Some(&get_home(&testbed, member)), testbed.build_environment(member).0)?;
    testbed.adopt_identity(&client, member)?;
    chats.add_to_client(&testbed, &client, client.environment().clock.get_time())?;
    client.wait_until_caught_up().await?;
    Ok(client.prepare_admissions().await?)
}

pub(super) fn start_sleepers(run: &Arc<Run>) {
    if let Some(addresses) = &run.testbed.push_addresses {
        run.spawn_task(serve_pushes(run.clone(), addresses.get_service(run.testbed.shard.machine).into()));
        run.spawn_task(return_phones_that_are_behind(run.clone()));
    }
}

async fn serve_pushes(run: Arc<Run>, address: String) -> Result<()> {
    let router = axum::Router::new().route("/{member}", axum::routing::post(accept_push)).with_state(run);
    Ok(axum::serve(TcpListener::bind(get_listen_address(&address)?).await?, router).await?)
}

/// An app that is running ignores its pushes.
async fn accept_push(State(run): State<Arc<Run>>, Path(member): Path<MemberIndex>, payload: Bytes) -> StatusCode {
    if run.sleepers.0.contains_key(&member) {
        run.record_now(|time_ms| Event::PushEmitted { member, time_ms });
        run.spawn_task(deliver_push(run.clone(), member, payload));
    }
    StatusCode::CREATED
}

async fn deliver_push(run: Arc<Run>, member: MemberIndex, payload: Bytes) -> Result<()> {
    let spec = &run.get_plan().workload.members;
    tokio::time::sleep(Duration::from_millis(spec.push_delay_ms.into())).await;
    let mut state = run.sleepers.0[&member].lock().await;
    let start_ms = run.clock.get_time_ms();
    let (result, message_count) = match rand::random_bool(spec.push_loss_percent / 100.0) {
        true => (WakeResult::PushLost, 0),
        false => handle_push(&run, member, &payload).await?,
    };
    *state = if result == WakeResult::PushComplete { SleeperState::Current } else { SleeperState::Behind };
    run.record_now(|time_ms| Event::PhoneWoke { member, start_ms, time_ms, result, message_count });
    Ok(())
}

/// Also returns the number of messages that the app got.
async fn handle_push(run: &Run, member: MemberIndex, payload: &[u8]) -> Result<(WakeResult, u32)> {
    let (environment, dialer) = run.testbed.build_environment(member);
    let client = Client::open_suspended_with(Some(&get_home(&run.testbed, member)), environment)?;
    let timeout = Duration::from_secs_f64(run.get_plan().workload.members.awake_s);
    let result = tokio::time::timeout(timeout, client.handle_push(payload)).await.ok().transpose()?;
    run.recorder.record_event(Event::WakeUpMeasured { byte_count: dialer.count_bytes() as u32 });
    let Some(PushResult { messages, is_complete, .. }) = result else { return Ok((WakeResult::PushTimedOut, 0)) };
    for message in &messages {
        record_delivery(run, member, message);
        client.mark_read(message)?;
    }
    Ok((if is_complete { WakeResult::PushComplete } else { WakeResult::PushIncomplete }, messages.len() as u32))
}

/// No other phone returns in the drain, so a message without a push stays undelivered and fails the check.
async fn return_phones_that_are_behind(run: Arc<Run>) -> Result<()> {
    for time_ms in (run.get_plan().get_duration_ms()..).step_by(RETURN_INTERVAL_MS as usize).skip(1) {
        run.clock.sleep_until(time_ms).await;
        return_phones(&run, run.sleepers.0.keys().copied().collect(), true).await?;
    }
    Ok(())
}

/// Has every phone catch up, beginning with those that lack a scheduled message in `history`.
pub async fn return_all_sleepers(run: &Arc<Run>, history: &History) -> Result<()> {
    let deliveries = history.deliveries.iter().filter(|delivery| run.sleepers.0.contains_key(&delivery.member));
    let deliveries: HashSet<_> = deliveries.map(|delivery| (delivery.key, delivery.member)).collect();
    let mut waiting_members = HashSet::new();
    for (index, message) in (0..).zip(&run.schedule) {
        let key = MessageKey::new(KeySpace::Schedule, index);
        let subscribers = run.get_plan().list_suspended_subscribers(message.channel).iter().copied();
        waiting_members.extend(subscribers.filter(|member| !deliveries.contains(&(key, *member))));
    }
    let mut members = Vec::from_iter(run.sleepers.0.keys().copied());
    members.sort_by_key(|member| !waiting_members.contains(member));
    return_phones(run, members, false).await
}

async fn return_phones(run: &Arc<Run>, members: Vec<MemberIndex>, only_if_behind: bool) -> Result<()> {
    let returns = stream::iter(members).map(|member| {
        let run = run.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let mut state = run.sleepers.0[&member].lock().await;
            if !only_if_behind || *state == SleeperState::Behind {
                catch_up(&run, member).await?;
                *state = SleeperState::Current;
            }
            Ok(())
        }))
    });
    returns.buffer_unordered(SETUP_CONCURRENCY).map(|result| result?).try_collect().await
}

async fn catch_up(run: &Run, member: MemberIndex) -> Result<()> {
    let start_ms = run.clock.get_time_ms();
    let client = Client::open_with(Some(&get_home(&run.testbed, member)), run.testbed.build_environment(member).0)?;
    client.wait_until_caught_up().await?;
    let (result, message_count) = (WakeResult::CaughtUp, client.get_status()?.unread_count as u32);
    for _ in 0..message_count {
        record_delivery(run, member, &client.receive(None).await?);
    }
    run.record_now(|time_ms| Event::PhoneWoke { member, start_ms, time_ms, result, message_count });
    Ok(())
}
