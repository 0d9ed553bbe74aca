//! Tests that the home's files keep nothing of what was deleted.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use selkie_protocol::EPOCH_DURATION;
use selkie_protocol::testing::TestNetwork;
use tempfile::{TempDir, tempdir};

use super::*;
use crate::{HistoryEntry, Invite, MessageUid};

const CHANNEL_COUNT: usize = 6;
const MESSAGE_COUNT: usize = 6000;

/// A home with interleaved messages of many sizes, so that deletions make SQLite move the remaining rows between pages.
struct FilledHome {
    directory: TempDir,
    store: Store,
    /// The index of each message's channel.
    channel_indexes: Vec<usize>,
}

fn format_secret(channel_index: usize) -> String {
    format!("#secret{channel_index:025}")
}

impl FilledHome {
    /// Message `n` repeats `#text` and `n`, and arrives `n` ms after [`TIME`]. A third are echoes of sent ones.
    fn create(keeps_history: bool) -> Self {
        let (directory, mut rng) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
        let store = Store::open(directory.path(), &NETWORK_ID).unwrap();
        for index in 0..CHANNEL_COUNT {
            let invite = Invite::from_bytes(format_secret(index).as_bytes().try_into().unwrap());
            store.add_channel(&index.to_string(), &invite, TIME).unwrap();
        }
        let channels = store.load_channels().unwrap();
        let channel_indexes = Vec::from_iter((0..MESSAGE_COUNT).map(|_| rng.random_range(0..CHANNEL_COUNT)));
        let add_message = |(index, &channel_index): (usize, &usize)| {
            let text = format!("#text{index:05}").repeat(*[1, 2, 5, 10, 30, 100, 600].choose(&mut rng).unwrap());
            let (channel, uid, time) =
                (&channels[channel_index], MessageUid(rng.random()), Timestamp(TIME.0 + index as u64));
            if index % 3 == 0 {
                store.enqueue_message(uid, &channel.invite, text.as_bytes(), time)?;
                store.accept_message(uid, EPOCH, keeps_history)?;
            }
            store.insert_delivery(&Delivery { uid, ..create_delivery(channel, EPOCH, &text) }, time)
        };
        store.run_transaction(|| channel_indexes.iter().enumerate().try_for_each(add_message)).unwrap();
        Self { directory, store, channel_indexes }
    }

    fn read_channel(&self, channel_index: usize, keeps_history: bool) {
        let read_messages = || {
            while let Some(message) = self.store.peek_unread(Some(&channel_index.to_string()))? {
                self.store.mark_read(&message, keeps_history)?;
            }
            Ok(())
        };
        self.store.run_transaction(read_messages).unwrap();
    }

    /// Returns the numbers of `digit_count` digits that follow `prefix` anywhere in the files.
    fn find_numbers(&self, prefix: &str, digit_count: usize) -> BTreeSet<usize> {
        let content = read_files(self.directory.path());
        let parse_number = |part: &str| part.get(..digit_count)?.parse().ok();
        String::from_utf8_lossy(&content).split(prefix).filter_map(parse_number).collect()
    }

    /// Checks that the files have exactly the texts of the channels from `first_channel_index` on.
    #[track_caller]
    fn check_texts(&self, first_channel_index: usize) {
        let expected = (0..MESSAGE_COUNT).filter(|&index| self.channel_indexes[index] >= first_channel_index).collect();
        let differing = Vec::from_iter(self.find_numbers("#text", 5).symmetric_difference(&expected).copied());
        assert_eq!(differing, [0; 0], "first_channel_index = {first_channel_index}");
    }
}

#[test]
fn leaving_erases_texts_and_secret_from_every_file() {
    let home = FilledHome::create(true);
    let _other_process = Store::open(home.directory.path(), &NETWORK_ID).unwrap();
    home.check_texts(0);
    for index in 0..CHANNEL_COUNT {
        home.store.remove_channel(&index.to_string()).unwrap();
        home.check_texts(index + 1);
        assert_eq!(home.find_numbers("#secret", 25), (index + 1..CHANNEL_COUNT).collect());
    }
}

#[test]
fn home_without_history_erases_each_text_that_was_read() {
    let home = FilledHome::create(false);
    for index in 0..CHANNEL_COUNT {
        home.read_channel(index, false);
        home.check_texts(index + 1);
    }
}

#[test]
fn pruning_erases_the_texts_and_frees_their_space() {
    let home = FilledHome::create(true);
    let full_bytes = read_files(home.directory.path()).len();
    (0..CHANNEL_COUNT).for_each(|index| home.read_channel(index, true));
    home.store.prune(TIME + 2 * HISTORY_RETENTION, Duration::ZERO).unwrap();
    home.check_texts(CHANNEL_COUNT);
    let pruned_bytes = read_files(home.directory.path()).len();
    assert!(pruned_bytes < full_bytes / 5, "the files had {full_bytes} bytes, and have {pruned_bytes}");
}

#[test]
fn deleting_erases_each_message_and_its_echo() {
    let home = FilledHome::create(true);
    for index in 0..2 {
        let name = index.to_string();
        let entries = home.store.list_history(&name, None, usize::MAX).unwrap();
        let delete_twice = |entry: &HistoryEntry| [(); 2].map(|()| home.store.delete_message(&name, entry.id).unwrap());
        assert!(
            home.store
                .run_transaction(|| Ok(entries.iter().all(|entry| delete_twice(entry) == [true, false])))
                .unwrap()
        );
        home.check_texts(index + 1);
    }
}

#[test]
fn short_retention_erases_only_what_was_read() {
    let (home, network) = (FilledHome::create(true), TestNetwork::new(5).network);
    let expire_history = |time| home.store.expire_history(&network, time, time).unwrap();
    (0..2).for_each(|index| home.read_channel(index, true));
    assert!(!expire_history(TIME + HISTORY_RETENTION), "the default needs no expiry");
    home.store.save_history_retention(10 * EPOCH_DURATION).unwrap();
    assert!(!expire_history(TIME + 9 * EPOCH_DURATION));
    assert!(expire_history(TIME + 12 * EPOCH_DURATION));
    let is_unread = |index: &usize| !index.is_multiple_of(3) && home.channel_indexes[*index] >= 2;
    assert_eq!(home.find_numbers("#text", 5), (0..MESSAGE_COUNT).filter(is_unread).collect());
}
