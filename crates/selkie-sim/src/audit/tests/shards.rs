//! The audit of attachments.

use selkie_protocol::{Part, PartLayout, PartName, RequestKind, wire};

use super::model::{Model, SUBJECTS};
use super::{list_violations, plant_leak};
use crate::history::{AttachmentEvent, Event, MessageKey, PartRecord, RelayIndex, get_part_id};

fn create_part(epoch_index: usize) -> Part {
    let (layout, name) = (PartLayout::new(10, 32_768).unwrap(), PartName([epoch_index as u8 + 1; 32]));
    Part { epoch: SUBJECTS.epochs[epoch_index], layout, name }
}

/// Member 0 writes `data` as a shard of `part` to relay 0.
fn record_write(model: &mut Model, part: &Part, proxy: usize, data: &[u8]) {
    let mut nullifiers = SUBJECTS.nullifiers.values();
    let (nullifier, _) =
        nullifiers.find(|(_, slot)| (slot.member, slot.epoch, slot.message_id) == (0, part.epoch.0, 19)).unwrap();
    let shard = wire::Shard { data: data.to_vec().into(), ..Default::default() };
    model.record_request(proxy, 0, RequestKind::ShardWrite, &part.create_write(shard, *nullifier, Default::default()));
}

/// Among 30 relays, the two parts of one file are on the ten from each of `first_stores` on.
fn list_findings(model: &Model, first_stores: [RelayIndex; 2]) -> Vec<String> {
    let (mut history, parts) = (model.build_history(), [0, 1].map(create_part));
    for relay in 0..30 {
        let held = parts.iter().zip(first_stores).filter(|&(_, first)| (first..first + 10).contains(&relay));
        history
            .events
            .push(Event::ShardsFound { relay, part_ids: held.map(|(part, _)| get_part_id(&part.name)).collect() });
    }
    let event = AttachmentEvent::Described { parts: parts.iter().map(PartRecord::new).collect() };
    history.events.push(Event::Attachment { key: MessageKey(3), event });
    list_violations(history)
}

#[test]
fn proxy_among_the_stores_and_store_of_two_epochs_are_found() {
    let mut model = plant_leak(|_| ());
    record_write(&mut model, &create_part(0), 10, &[1; 64]);
    assert_eq!(list_findings(&model, [0, 10]), [""; 0]);
    assert_eq!(
        list_findings(&model, [0, 9]),
        ["separate_shard_pools: relay 9 stores parts of message 3 from two epochs"]
    );
    record_write(&mut model, &create_part(0), 9, &[1; 64]);
    assert_eq!(
        list_findings(&model, [0, 10]),
        ["separate_shard_proxies: relay 9 is both a store and a proxy of one part"]
    );
}

#[test]
fn reader_whose_proxy_is_among_the_stores_is_found() {
    let mut model = plant_leak(|_| ());
    for (proxy, finding_count) in [(10, 0), (9, 1)] {
        model.record_request(proxy, 0, RequestKind::ShardRead, &create_part(0).create_read());
        assert_eq!(list_findings(&model, [0, 10]).len(), finding_count);
    }
}

#[test]
fn shard_that_is_retried_with_the_same_ciphertext_is_found() {
    let mut model = plant_leak(|_| ());
    (0..2).for_each(|index| record_write(&mut model, &create_part(index), 5, &[7; 64]));
    assert_eq!(
        list_violations(model.build_history()),
        ["no_shared_value: member 0 has the same Shard.data in two epochs"]
    );
}
