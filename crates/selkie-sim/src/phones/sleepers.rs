//! The suspended phones, and the push service that wakes them.
//!
//! Each one that has a scheduled message is online once during the setup, and then exists only as a home on disk. A push
//! opens that home, as a notification extension does.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use selkie_client::Client;
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use super::chats::Chats;
use super::record_delivery;
use crate::history::{Event, MemberIndex, TimeMs};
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
    *state = SleeperState::Behind;
    if rand::random_bool(spec.push_loss_percent / 100.0) {
        return Ok(());
    }
    let (environment, dialer) = run.testbed.build_environment(member);
    let client = Client::open_suspended_with(Some(&get_home(&run.testbed, member)), environment)?;
    if let Ok(result) = tokio::time::timeout(Duration::from_secs_f64(spec.awake_s), client.handle_push(&payload)).await
    {
        let result = result?;
        for message in &result.messages {
            record_delivery(&run, member, message);
            client.mark_read(message)?;
        }
        if result.is_complete {
            *state = SleeperState::Current;
        }
    }
    run.recorder.record_event(Event::WakeUpMeasured { byte_count: dialer.count_bytes() as u32 });
    Ok(())
}

/// No other phone returns, so a message without a push stays undelivered and fails the check.
async fn return_phones_that_are_behind(run: Arc<Run>) -> Result<()> {
    for time_ms in (run.get_plan().get_duration_ms()..).step_by(RETURN_INTERVAL_MS as usize).skip(1) {
        run.clock.sleep_until(time_ms).await;
        let members = Vec::from_iter(run.sleepers.0.keys().copied());
        let returns = stream::iter(members).map(|member| catch_up_if_behind(&run, member));
        returns.buffer_unordered(SETUP_CONCURRENCY).try_collect::<()>().await?;
    }
    Ok(())
}

async fn catch_up_if_behind(run: &Run, member: MemberIndex) -> Result<()> {
    let mut state = run.sleepers.0[&member].lock().await;
    if *state == SleeperState::Behind {
        let client = Client::open_with(Some(&get_home(&run.testbed, member)), run.testbed.build_environment(member).0)?;
        client.wait_until_caught_up().await?;
        for _ in 0..client.get_status()?.unread_count {
            record_delivery(run, member, &client.receive(None).await?);
        }
        *state = SleeperState::Current;
    }
    Ok(())
}
