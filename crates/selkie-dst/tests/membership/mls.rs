//! The MLS example on real relays and phones, with concurrent commits, a removal, a member who was offline and a paused relay.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use selkie_client::{Invite, Membership, SendState};
use selkie_harness::Model;
use selkie_mls_example::{Event, Member};
use selkie_protocol::EPOCH_DURATION;

use crate::network::{CHANNEL, Network, RELAY_COUNT, SECOND};
use crate::{CALL_TIMEOUT, generate_identity};

const NAMES: [&str; 5] = ["founder", "bob", "carol", "removed", "offline"];
const FOUNDER: usize = 0;
const REMOVED: usize = 3;
const OFFLINE: usize = 4;
const RACE_COUNT: usize = 12;

struct App {
    member: Member,
    texts: Vec<(String, String)>,
    rotations: Vec<Invite>,
    is_removed: bool,
    /// How often a commit that it had followed has lost to another.
    reversal_count: usize,
}

struct Group {
    network: Network,
    apps: Vec<App>,
}

impl Group {
    fn start(seed: u64) -> Self {
        let mut network = Network::start(seed);
        let apps = Vec::from_iter(NAMES.map(|name| {
            let relay = network.streams.get_rng("region", 0).random_range(0..RELAY_COUNT);
            let (phone, identity) = (network.start_phone(relay), generate_identity(&mut network));
            assert_eq!(network.register_member(phone, &identity, CALL_TIMEOUT).unwrap(), Membership::Active);
            let member = Member::new(name).unwrap();
            App { member, texts: Vec::new(), rotations: Vec::new(), is_removed: false, reversal_count: 0 }
        }));
        let key_packages = Vec::from_iter(apps[1..].iter().map(|app| app.member.create_key_package().unwrap()));
        let mut group = Self { network, apps };
        group.network.advance_time(15 * SECOND);
        group.send_payload(FOUNDER, |member| member.create_group(&key_packages).unwrap());
        group.run_for(5 * SECOND);
        group
    }

    fn send_payload(&mut self, phone: usize, create: impl FnOnce(&mut Member) -> Vec<u8>) -> selkie_client::MessageUid {
        let payload = create(&mut self.apps[phone].member);
        self.network.update_phone(phone, |core, now| core.send(now, CHANNEL, &payload)).unwrap()
    }

    /// Has each app handle its messages every 20 ms.
    fn run_for(&mut self, duration: Duration) {
        let end_time = self.network.harness.now() + duration;
        while self.network.harness.now() < end_time {
            self.network.advance_time(SECOND / 50);
            (0..self.apps.len()).for_each(|phone| self.run_app(phone));
        }
    }

    fn run_app(&mut self, phone: usize) {
        let app = &mut self.apps[phone];
        for message in Vec::from_iter(self.network.phones[phone].take_messages()) {
            let previous_keys = app.member.get_state().unwrap_or_default().0;
            for event in app.member.handle_message(message).unwrap() {
                match event {
                    Event::Text { sender, text } => app.texts.push((sender, text)),
                    Event::Rotation(invite) => app.rotations.push(invite),
                    Event::Removed => app.is_removed = true,
                }
            }
            app.reversal_count +=
                usize::from(!app.member.get_state().unwrap_or_default().0.starts_with(&previous_keys));
        }
        if !app.rotations.is_empty() {
            self.network.update_phone(phone, |core, now| {
                if core.get_status(now).unwrap().pending_count == 0 {
                    app.rotations.drain(..).for_each(|invite| core.apply_rotation(now, CHANNEL, &invite).unwrap());
                }
            });
        }
    }

    #[track_caller]
    fn check_agreement(&self, phones: &[usize], context: &str) -> usize {
        let states = Vec::from_iter(phones.iter().map(|&phone| self.apps[phone].member.get_state().unwrap()));
        assert!(states.iter().all(|state| *state == states[0]), "{context}: {states:?}");
        states[0].0.len()
    }
}

/// Returns how often a member has had to leave a commit for another.
fn run_races(seed: u64) -> usize {
    let mut group = Group::start(seed);
    group.network.update_phone(OFFLINE, |core, now| core.suspend(now));
    let mut rng = StdRng::seed_from_u64(seed);
    for race_index in 0..RACE_COUNT {
        // Every fourth race spans the end of an epoch, and a relay is silent during every other one.
        if race_index % 4 == 3 {
            let now = group.network.harness.get_time();
            group.run_for(
                (now + SECOND).epoch().end_time().duration_since(now) - rng.random_range(Duration::ZERO..SECOND / 2),
            );
        }
        let paused_relay = rng.random_range(0..RELAY_COUNT);
        group.network.harness.set_paused(paused_relay, race_index % 2 == 1);
        for phone in (0..OFFLINE).map(|offset| (race_index + offset) % OFFLINE).take(rng.random_range(2..=OFFLINE)) {
            group.send_payload(phone, |member| member.create_commit(None).unwrap());
            group.run_for(rng.random_range(0..3) * SECOND / 50);
        }
        group.run_for(3 * SECOND);
        group.network.harness.set_paused(paused_relay, false);
        group.run_for(3 * SECOND);
        let commit_count = group.check_agreement(&[0, 1, 2, 3], &format!("seed {seed}, race {race_index}"));
        assert!(commit_count > race_index);
    }

    // The member who is about to be removed commits first, and keeps writing under the former secret.
    group.send_payload(REMOVED, |member| member.create_commit(None).unwrap());
    group.run_for(SECOND / 50);
    group.send_payload(FOUNDER, |member| member.create_commit(Some(NAMES[REMOVED])).unwrap());
    group.send_payload(1, |member| member.create_commit(None).unwrap());
    group.run_for(EPOCH_DURATION + 5 * SECOND);
    let ids = [(REMOVED, "still here"), (2, "four remain")]
        .map(|(phone, text)| (phone, group.send_payload(phone, |member| member.encrypt_text(text).unwrap())));
    group.run_for(EPOCH_DURATION);
    group.network.update_phone(OFFLINE, |core, now| core.resume(now));
    group.network.advance_time(5 * SECOND);
    group.run_for(10 * SECOND);

    for (phone, id) in ids {
        assert!(
            matches!(group.network.phones[phone].core.get_send_state(id), Ok(SendState::Accepted { .. })),
            "seed {seed}"
        );
    }
    group.check_agreement(&[0, 1, 2, OFFLINE], &format!("seed {seed}, after the removal"));
    assert!(
        group.apps.iter().map(|app| app.is_removed).eq((0..NAMES.len()).map(|phone| phone == REMOVED)),
        "seed {seed}"
    );
    for phone in [FOUNDER, 1, OFFLINE] {
        assert_eq!(group.apps[phone].texts, [("carol".into(), "four remain".into())], "seed {seed}, phone {phone}");
    }
    let history = group.network.phones[REMOVED].core.list_history(CHANNEL, 999).unwrap();
    assert!(
        history.iter().all(|entry| entry.id != ids[1].1),
        "seed {seed}: the removed member still reads the channel"
    );
    group.apps.iter().map(|app| app.reversal_count).sum()
}

/// `MLS_SEED_COUNT` sets the number of groups.
#[test]
fn all_members_agree_on_the_winner_of_every_race() {
    let seed_count = std::env::var("MLS_SEED_COUNT").map_or(8, |count| count.parse().unwrap());
    let reversal_count: usize = (0..seed_count).into_par_iter().map(run_races).sum();
    println!(
        "{} races, in which a member has left a commit {reversal_count} times",
        seed_count as usize * (RACE_COUNT + 1)
    );
    // Otherwise the order of arrival would have sufficed.
    assert!(reversal_count as u64 > seed_count);
}
