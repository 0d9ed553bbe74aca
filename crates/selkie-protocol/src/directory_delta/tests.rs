use prost::Message;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::testing::TestNetwork;
use crate::{Directory, hash_bytes};

fn edit_directory(test: &TestNetwork, base: &Directory, edit: impl FnOnce(&mut wire::Directory)) -> Directory {
    let mut directory = wire::Directory::decode(base.encoded().clone()).unwrap();
    edit(&mut directory);
    Directory::decode(&test.network, directory.encode_to_vec().into()).unwrap()
}

#[test]
fn delta_from_each_earlier_version_yields_the_newest() {
    let test = TestNetwork::new(5);
    for seed in 0..20 {
        let (mut rng, mut history) = (StdRng::seed_from_u64(seed), DirectoryHistory::new(&test.directory));
        let mut versions = vec![test.directory.encoded().clone()];
        for _ in 0..40 {
            let mut bytes = versions[versions.len() - 1].to_vec();
            for _ in 0..rng.random_range(0..6) {
                let start = rng.random_range(0..=bytes.len());
                let end = bytes.len().min(start + rng.random_range(0..100));
                // A small alphabet causes false anchors.
                let inserted = Vec::from_iter((0..rng.random_range(0..100)).map(|_| rng.random_range(0..2)));
                bytes.splice(start..end, inserted);
            }
            let newest = Bytes::from(bytes);
            history.append_bytes(&newest, &hash_bytes(&newest));
            versions.push(newest.clone());
            for base in &versions {
                let delta = history.build_delta(&hash_bytes(base)).unwrap();
                assert_eq!(delta.apply_to(base).unwrap(), newest, "seed {seed}");
            }
        }
        assert!(history.build_delta(&[0; 32]).is_none());
    }
}

#[test]
fn delta_grows_with_the_changed_values_and_not_with_the_number_of_edits() {
    let test = TestNetwork::new(200);
    let (mut history, mut newest) =
        (DirectoryHistory::new(&test.directory), edit_directory(&test, &test.directory, |_| ()));
    for number in 0..300 {
        newest = edit_directory(&test, &newest, |directory| {
            directory.relays[number % 3 * 70].end_epoch = Some(1_000 + number as u64)
        });
        history.append_version(&newest);
    }
    assert!(history.build_delta(test.directory.hash()).unwrap().encoded_len() < 50);
    let without_relay = edit_directory(&test, &newest, |directory| _ = directory.relays.remove(100));
    history.append_version(&without_relay);
    assert!(history.build_delta(newest.hash()).unwrap().encoded_len() < 200);

    let restored = DirectoryHistory::from_wire(&history.to_wire(), &without_relay).unwrap();
    let delta = restored.build_delta(test.directory.hash()).unwrap();
    assert_eq!(delta.apply_to(test.directory.encoded()).unwrap(), without_relay.encoded());
    assert!(DirectoryHistory::from_wire(&history.to_wire(), &newest).is_none());
}

#[test]
fn full_history_drops_its_oldest_versions() {
    let test = TestNetwork::new(5);
    let mut history = DirectoryHistory::new(&test.directory);
    let create_version = |number: u32| Bytes::from([&[7; 50][..], &number.to_le_bytes(), &[9; 50]].concat());
    (0..9000).map(create_version).for_each(|version| history.append_bytes(&version, &hash_bytes(&version)));
    assert!(history.build_delta(test.directory.hash()).is_none());
    let delta = history.build_delta(&hash_bytes(&create_version(2000))).unwrap();
    assert_eq!(delta.apply_to(&create_version(2000)).unwrap(), create_version(8999));
}

#[test]
fn delta_that_does_not_fit_and_oversized_directory_are_refused() {
    for (lengths, inserted) in
        [(&[5, 0][..], ""), (&[6, 0, 0], ""), (&[4, 0, 0], ""), (&[5, 0, 2], "a"), (&[5, 0, 0], "a")]
    {
        let delta = wire::DirectoryDelta { lengths: lengths.to_vec(), inserted: inserted.into() };
        assert!(delta.apply_to(b"12345").is_err(), "{lengths:?}");
    }
    for (length, expected) in [(MAX_INFLATED_BYTES / 2, true), (MAX_INFLATED_BYTES + 1, false)] {
        let view = wire::View { compressed_directory: compress_directory(&vec![0; length]), ..Default::default() };
        assert_eq!(view.extract_directory(&[]).is_ok(), expected);
    }
}
