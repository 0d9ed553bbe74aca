//! The attacks of clients without stake. Each attempt is one connection from one source address to one of the targets.

mod bot;
mod requests;
mod scripts;

use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::seq::IndexedRandom;
use rustix::process::{Resource, getrlimit};
use tokio::sync::Semaphore;
use tokio::time::error::Elapsed;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use self::bot::{Bot, Proxy};
use self::requests::RequestFactory;
use super::{ActiveAttack, list_turn_times};
use crate::history::Event;
use crate::plan::Plan;
use crate::testbed::PhoneDialer;
use crate::workload::AttackKind;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// An attempt that the machine cannot start within this time of its turn is skipped, and is reported as such.
const MAX_LAG_MS: i64 = 1000;
const MAX_OPEN_SOCKETS: u64 = 32_768;
/// One new member in this many has the address of a bot, as it would behind the same NAT.
const SHARED_ADDRESS_PERIOD: usize = 4;

/// The floods share half of the process's file descriptors. An attempt holds its socket for anything from a round trip
/// to several seconds, so their rates do not say how many each needs.
static SOCKET_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new((getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2).min(MAX_OPEN_SOCKETS) as usize)
});

/// Runs the attack on threads of its own and of lower priority, so that bots, not honest phones, wait for a busy CPU.
pub(super) async fn execute_flood(attack: Arc<ActiveAttack>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .thread_name("flood")
        .on_thread_start(|| _ = rustix::process::nice(10))
        .enable_all()
        .build()?;
    let flood = runtime.spawn(start_attempts(attack));
    // Also when the run is cancelled: a runtime must not be dropped in a way that blocks an async task.
    let _shutdown = scopeguard::guard(runtime, tokio::runtime::Runtime::shutdown_background);
    flood.await?
}

async fn start_attempts(attack: Arc<ActiveAttack>) -> Result<()> {
    let (run, source_count) = (&attack.run, u64::from(attack.spec.sources));
    let factory = Arc::new(RequestFactory::new(run.clone())?);
    let proxies = try_join_all(attack.targets.iter().map(|&relay| Proxy::resolve(&run.testbed, relay))).await?;
    if attack.spec.kind == AttackKind::RegistrationFlood {
        let (factory, bot) = (factory.clone(), Bot::new(get_bot_address(run.get_plan(), 0), proxies[0].clone()));
        tokio::spawn(async move { factory.spend_voucher(&bot).await });
    }
    let (attempts, mut has_started) = (TaskTracker::new(), vec![false; source_count as usize]);
    for (turn, time_ms) in (0..).zip(list_turn_times(attack.start_ms..attack.end_ms, attack.spec.rate_per_s)) {
        let source = (turn % source_count) as u32;
        if !run.testbed.shard.has_bot(source) {
            continue;
        }
        if run.clock.get_time_ms() < time_ms {
            run.clock.sleep_until(time_ms).await;
        }
        let is_on_time = run.clock.get_time_ms() <= time_ms + MAX_LAG_MS;
        let Some(permit) = SOCKET_PERMITS.try_acquire().ok().filter(|_| is_on_time) else {
            attack.count_result("skipped");
            continue;
        };
        if !std::mem::replace(&mut has_started[source as usize], true) {
            attack.edit_totals(|totals| totals.source_count += 1);
        }
        let proxy = proxies.choose(&mut rand::rng()).expect("an active attack has a target");
        let bot = Bot::new(get_bot_address(run.get_plan(), source), proxy.clone());
        let (attack, factory) = (attack.clone(), factory.clone());
        attempts.spawn(async move {
            make_attempt(&attack, &factory, bot).await;
            drop(permit);
        });
    }
    attempts.close();
    attempts.wait().await;
    Ok(())
}

async fn make_attempt(attack: &ActiveAttack, factory: &RequestFactory, bot: Bot) {
    match timeout(ATTEMPT_TIMEOUT, scripts::run_script(attack, factory, bot)).await {
        Ok(Ok(result)) if result == bot::GRANTED => {
            attack.count_result(&result);
            attack.run.recorder.record_event(Event::ExternalCheck {
                promise: "only members publish, subscribe and register".into(),
                name: "stakeless_refused".into(),
                judged_count: 1,
                violations: vec![format!("a relay granted a request of attacks[{}]", attack.index)],
            });
        }
        Ok(Ok(result)) => attack.count_result(&result),
        Ok(Err(error)) if error.is::<Elapsed>() => attack.count_result("syn_dropped"),
        Ok(Err(_)) => attack.count_result("closed"),
        Err(_) => attack.count_result("timeout"),
    }
}

/// Bots use the upper half of 127/8, spread over all its /24s, except those that share a new member's address.
fn get_bot_address(plan: &Plan, source: u32) -> Ipv4Addr {
    match plan.members.joins.get(source as usize * SHARED_ADDRESS_PERIOD) {
        Some(&(member, _)) => PhoneDialer::get_source_address(member),
        None => {
            Ipv4Addr::new(127, (128 + source % 127) as u8, (source / 127) as u8, (1 + source / (127 * 256) % 254) as u8)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::workload::Workload;

    #[test]
    fn each_source_has_its_own_address_and_some_new_members_share_one() {
        let text = "name = 'test'\nduration_s = 100\nnetwork = { relays = 9 }\ntraffic = {}
                    members = { registered = 100, online = 10, joins_per_s = 4 }";
        let plan = Plan::new(Workload::parse(text).unwrap());
        let addresses: HashSet<_> = (0..200_000).map(|source| get_bot_address(&plan, source)).collect();
        assert!(addresses.len() == 200_000 && addresses.iter().all(Ipv4Addr::is_loopback));
        let is_shared = |member: &u32| addresses.contains(&PhoneDialer::get_source_address(*member));
        let shared_count = plan.members.list_all().filter(is_shared).count();
        assert_eq!(shared_count, plan.members.joins.len().div_ceil(SHARED_ADDRESS_PERIOD));
    }
}
