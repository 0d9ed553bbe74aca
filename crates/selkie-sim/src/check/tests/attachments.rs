use super::*;
use crate::history::{AttachmentEvent, PartRecord};

const PART: PartRecord = PartRecord { id: 7, epoch: EPOCH + 1, data_shard_count: 5 };
/// The first of the sender's 20 messages in [`EPOCH`].
const KEY: MessageKey = MessageKey(0);

fn add_event(scenario: &mut Scenario, event: AttachmentEvent) {
    scenario.history.events.push(Event::Attachment { key: KEY, event });
}

/// Its `part` is on the first five relays, and a subscriber starts to fetch it at `start_ms`.
fn create_scenario(part: PartRecord, start_ms: TimeMs) -> Scenario {
    let mut scenario = Scenario::new();
    add_event(&mut scenario, AttachmentEvent::Described { parts: vec![part] });
    add_event(&mut scenario, AttachmentEvent::FetchStarted { member: 1, is_repeat: true, time_ms: start_ms });
    scenario.history.events.extend((0..5).map(|relay| Event::ShardsFound { relay, part_ids: vec![part.id] }));
    scenario
}

#[test]
fn download_must_end_with_the_file_within_90_seconds() {
    assert_eq!(create_scenario(PART, 111_000).expect_failures(&[]).counts.open_obligations, 1);
    create_scenario(PART, 110_000).expect_failures(&["attachment_fetched"]);
    for (failure, expected) in [(None, &[][..]), (Some("its content differs".into()), &["attachment_fetched"])] {
        let mut scenario = create_scenario(PART, 0);
        add_event(&mut scenario, AttachmentEvent::FetchEnded { member: 1, is_repeat: true, time_ms: 900, failure });
        scenario.expect_failures(expected);
    }
}

#[test]
fn shard_of_a_liar_does_not_count() {
    let mut scenario = create_scenario(PART, 199_000);
    scenario.add_fault(FaultAction::Lie, &[4], 150_000, None);
    scenario.expect_failures(&["attachment_stored"]);
}

#[test]
fn part_counts_toward_the_rate_cap() {
    let verdict = create_scenario(PartRecord { epoch: EPOCH, ..PART }, 199_000).expect_failures(&["rate_cap"]);
    assert_eq!(verdict.counts.excess_delivered, 1);
}
