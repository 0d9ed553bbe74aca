//! The phones that are online: they receive all the time, and go offline now and then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};
use std::time::Instant;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use selkie_client::Client;
use selkie_protocol::Timestamp;

use super::chats::Chats;
use crate::history::{Event, MemberIndex, RelayIndex, TimeMs};
use crate::plan::Absence;
use crate::run::Run;
use crate::testbed::{PhoneDialer, Testbed};

/// During setup, this many phones connect at a time for each relay, over all machines. A relay sheds a larger crowd, and
/// each shed phone then holds up to 48 sockets.
const CONNECTING_PHONES_PER_RELAY: usize = 64;
/// The same for one process, whose file descriptors must last even then.
const MAX_CONNECTING_PHONES: usize = 256;

/// One subscriber's phone.
pub(super) struct Phone {
    pub client: Client,
    dialer: Arc<PhoneDialer>,
    chats: Chats,
    join_time: Timestamp,
    pub is_online: AtomicBool,
    /// The messages that its user is typing.
    pub typing_count: AtomicU16,
}

/// This machine's subscribers.
pub struct Subscribers {
    pub(super) phones: BTreeMap<MemberIndex, Phone>,
}

impl Subscribers {
    /// Opens each phone, and waits until all have subscribed to their channels.
    pub async fn connect(testbed: &Arc<Testbed>) -> Result<Self> {
        let chats = Chats::collect(testbed, testbed.plan.members.online.clone());
        eprintln!("connecting {} phones", chats.len());
        let start = Instant::now();
        let connections = stream::iter(chats).map(|(member, chats)| {
            let testbed = testbed.clone();
            async move { anyhow::Ok((member, tokio::spawn(connect_phone(testbed, member, chats)).await??)) }
        });
        let total_count = CONNECTING_PHONES_PER_RELAY * testbed.plan.topology.relay_count as usize;
        let concurrency = total_count.div_ceil(testbed.shard.phone_machines.len()).min(MAX_CONNECTING_PHONES);
        let phones = connections.buffer_unordered(concurrency).try_collect().await?;
        eprintln!("connected in {:.1} s", start.elapsed().as_secs_f64());
        Ok(Self { phones })
    }

    /// Returns the relay that a local subscriber is connected to.
    pub fn find_proxy(&self, member: MemberIndex) -> Option<RelayIndex> {
        self.phones.get(&member).map(|phone| phone.dialer.get_proxy())
    }

    /// Disconnects every phone.
    pub fn suspend_all(&self) {
        self.phones.values().for_each(|phone| phone.client.suspend());
    }
}

async fn connect_phone(testbed: Arc<Testbed>, member: MemberIndex, chats: Chats) -> Result<Phone> {
    let (client, dialer) = testbed.open_client(member)?;
    let join_time = client.environment().clock.get_time();
    chats.add_to_client(&testbed, &client, join_time)?;
    client.wait_until_caught_up().await?;
    Ok(Phone { client, dialer, chats, join_time, is_online: AtomicBool::new(true), typing_count: AtomicU16::new(0) })
}

pub(super) fn start_subscribers(run: &Arc<Run>) {
    let mut absences: BTreeMap<_, Vec<_>> = BTreeMap::new();
    run.get_plan()
        .members
        .absences
        .iter()
        .for_each(|absence| absences.entry(absence.member).or_default().push(*absence));
    run.spawn_task(record_tree_data(run.clone()));
    for &member in run.subscribers.phones.keys() {
        run.spawn_task(receive_messages(run.clone(), member));
        if let Some(absences) = absences.remove(&member) {
            run.spawn_task(follow_absences(run.clone(), member, absences));
        }
    }
}

/// Records how far each subscriber has read, which tells a lost delivery from a late one.
pub fn record_cursors(run: &Run) -> Result<()> {
    for (&member, phone) in &run.subscribers.phones {
        if let Some(epoch) = phone.client.find_first_incomplete_epoch()? {
            let until_ms = epoch.open_time().0 as TimeMs - run.clock.start_time.0 as TimeMs;
            run.recorder.record_event(Event::CursorRead { member, until_ms });
        }
    }
    Ok(())
}

/// Records the tree data that each phone receives in each epoch that ends in the measured time, unless it is none.
async fn record_tree_data(run: Arc<Run>) -> Result<()> {
    let count_bytes = || run.subscribers.phones.values().map(|phone| phone.client.count_tree_bytes());
    let start_time = run.clock.start_time;
    let (mut epoch, mut totals): (_, Vec<_>) = (start_time.epoch(), count_bytes().collect());
    loop {
        let end_ms = epoch.end_time().duration_since(start_time).as_millis() as TimeMs;
        if end_ms > run.get_plan().get_duration_ms() {
            return Ok(());
        }
        run.clock.sleep_until(end_ms).await;
        let sizes = count_bytes().zip(&mut totals).map(|(total, last)| (total - std::mem::replace(last, total)) as u32);
        run.recorder.record_event(Event::TreeDataFetched { sizes: sizes.filter(|&size| size > 0).collect() });
        epoch = epoch.next();
    }
}

async fn receive_messages(run: Arc<Run>, member: MemberIndex) -> Result<()> {
    let client = &run.subscribers.phones[&member].client;
    loop {
        let message = client.receive(None).await?;
        super::attachments::start_fetch(&run, member, &message);
        super::record_delivery(&run, member, &message);
    }
}

async fn follow_absences(run: Arc<Run>, member: MemberIndex, absences: Vec<Absence>) -> Result<()> {
    let Phone { client, dialer, chats, join_time, is_online, .. } = &run.subscribers.phones[&member];
    for (index, absence) in absences.iter().enumerate() {
        run.clock.sleep_until(absence.start_ms).await;
        is_online.store(false, Ordering::Relaxed);
        client.suspend();
        run.record_now(|time_ms| Event::WentOffline { member, time_ms });

        if !absence.past_duration.is_zero() {
            chats.read_from(&run.testbed, client, *join_time - absence.past_duration)?;
        }

        let returned_ms = run.get_plan().get_return_ms(absence);
        run.clock.sleep_until(returned_ms).await;
        is_online.store(true, Ordering::Relaxed);
        let start_byte_count = dialer.count_bytes();
        client.resume();
        let reconnection = async {
            client.wait_until_connected().await?;
            run.record_now(|time_ms| Event::Reconnected { member, returned_ms, time_ms });
            Ok(())
        };
        let catch_up = async {
            // A request before the admission shares the first catch-up round.
            tokio::try_join!(reconnection, client.wait_until_caught_up())?;
            run.record_now(|time_ms| Event::CaughtUp { member, returned_ms, time_ms });
            let byte_count = (dialer.count_bytes() - start_byte_count) as u32;
            run.recorder.record_event(Event::ReturnMeasured { byte_count });
            anyhow::Ok(())
        };
        let Some(next) = absences.get(index + 1) else { return catch_up.await };
        tokio::select! {
            result = catch_up => result?,
            () = run.clock.sleep_until(next.start_ms) => {}
        }
    }
    Ok(())
}
