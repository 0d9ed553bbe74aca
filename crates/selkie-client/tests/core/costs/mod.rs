//! What receiving costs a phone with an inbox and 15 groups, in virtual time against [modelled relays](model).
//!
//! `cargo test --release -p selkie-client --test core costs -- --include-ignored --nocapture --test-threads 1` prints the figures.

mod model;

use std::time::Duration;

use rand::RngExt;
use selkie_client::{Invite, MessageUid};
use selkie_protocol::{Envelope, InboxKey, Timestamp, get_size_class};
use selkie_rln::Nullifier;

use self::model::{Costs, Model};

const GROUP_COUNT: usize = 15;
/// Half of them are in groups.
const MESSAGES_PER_DAY: u64 = 108;
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(86_400);

struct Phone {
    model: Model,
    inbox: InboxKey,
    groups: Vec<Invite>,
}

impl Phone {
    /// Returns a phone that has been connected for a few minutes.
    fn connect(seed: u64) -> Self {
        let mut model = Model::new(seed);
        let (now, inbox) = (model.time, InboxKey::generate(&mut model.rng));
        let groups = Vec::from_iter((0..GROUP_COUNT).map(|_| Invite::generate(&mut model.rng).with_start_time(now)));
        model.core.adopt_inbox(now, &inbox, now).unwrap();
        for (index, invite) in groups.iter().enumerate() {
            model.core.join_channel(now, &index.to_string(), invite).unwrap();
        }
        let duration = model.rng.random_range(2 * MINUTE..3 * MINUTE);
        model.run_until(now + duration, |_| false);
        Self { model, inbox, groups }
    }

    /// A direct text has no contact here, so the phone downloads, checks and then drops it.
    fn store_text(&mut self, time: Timestamp, is_direct: bool) {
        let (rng, epoch) = (&mut self.model.rng, time.epoch());
        let invite = &self.groups[rng.random_range(..GROUP_COUNT)];
        let (tag, payload) = match is_direct {
            true => (self.inbox.derive_tag(epoch), vec![0; get_size_class(1).unwrap()].into()),
            false => (invite.derive_tag(epoch), invite.encrypt(epoch, MessageUid(rng.random()), b"hello").unwrap()),
        };
        let nullifier = Nullifier::from_bytes(&[&rng.random::<[u8; 31]>()[..], &[1]].concat()).unwrap();
        self.model.store_message(Envelope::new(epoch, tag, payload, nullifier).unwrap());
    }

    /// Returns the costs and the time from the return until every frozen epoch is complete.
    fn measure_return(&mut self, absence: Duration) -> (Costs, Duration) {
        let start_time = self.model.time;
        self.model.core.suspend(start_time);
        self.model.run_until(start_time + absence, |_| false);
        let text_count = (MESSAGES_PER_DAY * absence.as_secs()).div_ceil(DAY.as_secs());
        for index in 0..text_count {
            // The first minutes of a week have expired.
            let age = self.model.rng.random_range(Duration::ZERO..absence.min(7 * DAY - 5 * MINUTE));
            self.store_text(self.model.time - age, index % 2 == 1);
        }
        let (model, return_time) = (&mut self.model, start_time + absence);
        model.costs = Costs::default();
        model.core.resume(return_time);
        model.run_until(return_time + 10 * MINUTE, |core| core.get_connectivity().is_caught_up);
        let duration = model.time.duration_since(return_time);
        // The phone opens its further proxies meanwhile.
        model.run_until(model.time.max(return_time + Duration::from_secs(10)), |_| false);
        let status = model.core.get_status(model.time).unwrap();
        assert_eq!((status.missing_epoch_count, status.unread_count), (0, text_count.div_ceil(2)));
        (model.costs.clone(), duration)
    }
}

fn print_costs(name: &str, costs: &Costs) {
    let Costs { bytes, read_count, core_time } = costs;
    println!("{name}: {} bytes, {read_count} reads, {core_time:.0?} in the core; {bytes:?}", costs.sum_bytes());
}

#[track_caller]
fn assert_return_costs(absence: Duration, max_bytes: usize) -> Duration {
    let (costs, duration) = Phone::connect(1).measure_return(absence);
    print_costs(&format!("return after {absence:?} in {duration:?}"), &costs);
    assert!(costs.sum_bytes() <= max_bytes, "{costs:?}");
    duration
}

#[test]
fn idle_hour_takes_at_most_75_kb() {
    let mut model = Phone::connect(1).model;
    model.run_until(model.time + 10 * MINUTE, |_| false);
    model.costs = Costs::default();
    model.run_until(model.time + HOUR, |_| false);
    print_costs("idle hour", &model.costs);
    assert!(model.costs.sum_bytes() <= 75_000 && model.costs.read_count == 0, "{:?}", model.costs);
}

#[test]
fn return_after_15_minutes_takes_at_most_90_kb_and_2_s() {
    assert!(assert_return_costs(15 * MINUTE, 90_000) <= Duration::from_secs(2));
}

#[test]
fn return_after_8_hours_takes_at_most_600_kb() {
    assert_return_costs(8 * HOUR, 600_000);
}

#[test]
#[ignore = "a measurement"]
fn return_after_7_days_takes_at_most_10_mb() {
    assert_return_costs(7 * DAY, 10_000_000);
}

#[test]
#[ignore = "a measurement"]
fn measure_times_of_returns_in_all_regions() {
    for absence in [MINUTE, 15 * MINUTE, 8 * HOUR] {
        let mut results = Vec::from_iter((0..30).map(|seed| Phone::connect(seed).measure_return(absence)));
        let max_bytes = results.iter().map(|(costs, _)| costs.sum_bytes()).max().unwrap();
        results.sort_by_key(|&(_, duration)| duration);
        let [median, p67, max] = [15, 20, 29].map(|index| results[index].1);
        println!(
            "30 returns after {absence:?}: median {median:?}, p67 {p67:?}, max {max:?}, at most {max_bytes} bytes"
        );
    }
}
