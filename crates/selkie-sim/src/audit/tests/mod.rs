//! The audit on a model of a network, clean and with planted leaks.

mod inboxes;
mod model;
mod printing;
mod push;
mod requests;
mod shards;
mod tap;

use std::collections::BTreeMap;

use bytes::Bytes;
use data_encoding::{BASE64, HEXLOWER};
use model::{Model, PlannedSend, SUBJECTS};
use selkie_protocol::{Epoch, RequestKind, Reservation, ReservationDigest, wire};

use super::capture::Content;
use crate::check::{self, CheckStatus};
use crate::history::{Event, History, Topology};
use crate::workload::FaultAction;

/// Returns the details of the violations in `history`, as a report lists them.
fn list_violations(mut history: History) -> Vec<String> {
    let violations = check::check_history(&Topology::default(), &mut history).list_violations();
    assert!(violations.iter().all(|violation| violation.promise == "P5"));
    violations.into_iter().map(|violation| violation.detail).collect()
}

#[track_caller]
fn assert_violations(model: &Model, expected_starts: &[&str]) {
    let violations = list_violations(model.build_history());
    for expected in expected_starts {
        assert!(violations.iter().any(|detail| detail.starts_with(expected)), "no {expected:?} in {violations:#?}");
    }
}

fn plant_leak(plant: impl Fn(&mut PlannedSend)) -> Model {
    Model::generate(0, plant)
}

/// Returns the `offset_ms` that puts all of a member's messages within 6 ms, for member 5 at 30 s after the start.
fn get_burst_offset(send: &PlannedSend) -> i64 {
    SUBJECTS.start_time.0 as i64 + 27_998 + i64::from(send.member) * 400 + i64::from(send.sequence)
        - send.epoch.start_time().0 as i64
}

#[test]
fn clean_networks_pass_every_check_at_chance_level() {
    let mut totals = BTreeMap::<_, (u64, u64)>::new();
    for seed in 0..10 {
        let verdict = check::check_history(&Topology::default(), &mut Model::generate(seed, |_| ()).build_history());
        let statuses = verdict.checks.iter().filter(|check| check.promise == "P5").map(|check| check.status);
        assert_eq!(statuses.collect::<Vec<_>>(), [CheckStatus::Kept; 11], "seed {seed}");
        for result in verdict.privacy.matching {
            let (right, wrong) = totals.entry(result.feature).or_default();
            (*right, *wrong) = (*right + result.right, *wrong + result.wrong);
        }
    }
    assert!(totals["signers"].0 > 500 && totals["coordinator"].0 > 100);
    for (feature, (right, wrong)) in totals {
        assert!(right.abs_diff(wrong).pow(2) <= 16 * (right + wrong), "{feature}: {right} right, {wrong} wrong");
    }
}

#[test]
fn size_class_and_time_of_a_member_are_not_findings() {
    let model = plant_leak(|send| {
        send.payload_bytes = [320, 1088][send.member as usize % 2];
        send.offset_ms = i64::from(send.member) * 400 + send.offset_ms % 2_000;
    });
    assert_eq!(list_violations(model.build_history()), [""; 0]);
}

/// Pitfall test (schedules): A channel's tag and fanouts change with each epoch.
#[test]
fn fixed_tag_is_found() {
    let model = plant_leak(|send| send.tag = [send.member as u8; 16]);
    assert_violations(&model, &["no_shared_value: member 0 has the same Envelope.tag", "unmatchable: tag"]);
}

#[test]
fn tag_with_fixed_stores_is_found() {
    assert_violations(&plant_leak(|send| send.first_store = send.member), &["unmatchable: stores"]);
}

#[test]
fn entry_store_or_attester_that_depends_on_the_sender_is_found() {
    let model = plant_leak(|send| send.checking_stores = Some([send.member, send.first_store]));
    assert_violations(&model, &["unmatchable: entry_store"]);
    let model = plant_leak(|send| send.checking_stores = Some([send.first_store, send.member]));
    assert_violations(&model, &["unmatchable: attesters"]);
}

#[test]
fn value_that_only_the_forwarded_write_has_is_found() {
    let model = plant_leak(|send| send.forwarded_prefix = vec![send.member as u8; 8]);
    assert_violations(&model, &["no_shared_value: member 0 has the same Envelope.payload"]);
}

#[test]
fn stale_root_is_found_for_one_member_and_for_all() {
    let model = plant_leak(|send| send.root = if send.member == 5 { [1; 32] } else { send.root });
    assert_eq!(
        list_violations(model.build_history()),
        ["no_personal_root: member 5 keeps a root that no other member uses"]
    );
    assert_violations(&plant_leak(|send| send.root = [send.member as u8 / 2; 32]), &["unmatchable: root"]);
}

#[test]
fn root_of_a_partitioned_side_is_not_a_finding() {
    let mut history = plant_leak(|send| send.root = [send.member as u8 % 2; 32]).build_history();
    let (relays, phones) = (Vec::new(), Vec::new());
    history.events.push(Event::FaultStarted { index: 0, action: FaultAction::Partition, time_ms: 0, relays, phones });
    assert_eq!(list_violations(history), [""; 0]);
}

#[test]
fn logged_proxy_is_found_with_and_without_a_message_identifier() {
    let describe_proxy =
        |send: &PlannedSend| format!("DEBUG publish proxy={}\n", SUBJECTS.relays[send.member as usize % 20].0);
    assert_violations(&plant_leak(|send| send.log_line = Some(describe_proxy(send))), &["unmatchable: named_relays"]);
    let model = plant_leak(|send| send.log_line = Some(HEXLOWER.encode(&send.get_nullifier()) + &describe_proxy(send)));
    assert_violations(&model, &["private_logs: relay", "unmatchable: named_relays"]);
}

#[test]
fn stored_proxy_address_and_leaf_index_are_found() {
    let get_member = |send: &PlannedSend| &SUBJECTS.members[send.member as usize];
    let model =
        plant_leak(|send| send.stored_suffix = SUBJECTS.relays[send.member as usize % 20].0.0.to_le_bytes().into());
    assert_violations(&model, &["unmatchable: named_relays"]);
    let model = plant_leak(|send| send.stored_suffix = get_member(send).address.octets().into());
    assert_violations(&model, &["no_sender_beside: the address"]);
    let model = plant_leak(|send| send.stored_suffix = get_member(send).leaf_index.to_le_bytes().into());
    assert_violations(&model, &["no_sender_beside: the leaf index"]);
}

#[test]
fn logged_leaf_index_is_found_for_one_member_and_for_members_that_each_send_one_burst() {
    let log_leaf =
        |send: &PlannedSend| format!("DEBUG publish n={}\n", SUBJECTS.members[send.member as usize].leaf_index);
    let model = plant_leak(|send| send.log_line = (send.member == 5).then(|| log_leaf(send)));
    assert_violations(&model, &["no_sender_beside: the leaf index of member 5 "]);
    let model = plant_leak(|send| (send.log_line, send.offset_ms) = (Some(log_leaf(send)), get_burst_offset(send)));
    assert_violations(&model, &["no_sender_beside: the leaf index"]);
}

#[test]
fn counter_that_passes_a_leaf_index_during_its_owners_burst_is_not_a_finding() {
    let mut model = plant_leak(|send| {
        if send.member == 5 {
            send.offset_ms = get_burst_offset(send);
        }
    });
    let line = format!("DEBUG checkpoint height={}\n", SUBJECTS.members[5].leaf_index);
    for relay in 0..model.relays.len() {
        model.record_content(relay, SUBJECTS.start_time.0 + 30_000, Content::LogLine(line.clone().into()));
    }
    assert_eq!(list_violations(model.build_history()), [""; 0]);
}

#[test]
fn offset_that_equals_a_leaf_index_among_its_owners_index_entries_is_not_a_finding() {
    let mut model = plant_leak(|_| ());
    let entries = SUBJECTS.nullifiers.iter().filter(|(_, (_, slot))| slot.member == 5);
    let mut index: Vec<u8> = entries.flat_map(|(prefix, _)| *prefix).collect();
    index.splice(320..320, SUBJECTS.members[5].leaf_index.to_le_bytes());
    model.relays[0].files.push(("index-0.seg".into(), index));
    assert_eq!(list_violations(model.build_history()), [""; 0]);
}

#[test]
fn senders_without_comparable_messages_are_not_tested() {
    let mut history = plant_leak(|send| send.payload_bytes += send.member as usize).build_history();
    let checks = check::check_history(&Topology::default(), &mut history).checks;
    assert_eq!(checks.iter().find(|check| check.name == "no_sender_beside").unwrap().status, CheckStatus::NotTested);
}

#[test]
fn length_that_equals_the_leaf_index_of_the_only_sender_of_its_size_is_not_a_finding() {
    let model = plant_leak(|send| {
        if send.member == 1 {
            (send.payload_bytes, send.stored_suffix) = (1_000, 1_000u32.to_le_bytes().into());
        }
    });
    assert_eq!(list_violations(model.build_history()), [""; 0]);
}

#[test]
fn coordinator_that_avoids_the_senders_proxies_is_found() {
    for avoids_proxy in [false, true] {
        let model = plant_leak(|send| {
            (send.proxy, send.first_validator) = (Some(send.member % 4), send.first_validator % 4);
            send.first_validator += u32::from(avoids_proxy && send.proxy == Some(send.first_validator));
            send.is_coordinator_captured = false;
        });
        let violations = list_violations(model.build_history());
        let is_found = violations.iter().any(|detail| detail.starts_with("unmatchable: coordinator_avoidance"));
        assert_eq!(is_found, avoids_proxy, "{violations:?}");
    }
}

#[test]
fn biased_coordinator_signers_slots_and_clock_are_found() {
    let model = plant_leak(|send| send.first_validator = send.member);
    assert_violations(&model, &["unmatchable: coordinator", "unmatchable: signers"]);
    let model = plant_leak(|send| send.message_id = (send.member as u16 + send.sequence) % 20);
    assert_violations(&model, &["unmatchable: slot", "unmatchable: first_slot"]);
    assert_violations(
        &plant_leak(|send| send.offset_ms += i64::from(send.member % 2) * 30_000),
        &["unmatchable: clock"],
    );
}

#[test]
fn nullifiers_that_avoid_the_senders_proxies_are_found() {
    let list_proxies = |send: &PlannedSend| [send.member % 20, (send.member + 10) % 20];
    let find_outside_proxy = |send: &PlannedSend| list_proxies(send).into_iter().find(|id| !send.is_in_groups(*id));
    let model = plant_leak(|send| {
        while find_outside_proxy(send).is_none() {
            send.first_validator += 7;
        }
        send.proxy = find_outside_proxy(send);
    });
    assert_violations(&model, &["unmatchable: proxy_avoidance"]);

    // A phone that fits the proxy to the nullifier shows nothing.
    let model = plant_leak(|send| {
        send.proxy = find_outside_proxy(send).or_else(|| (0..20).find(|relay| !send.is_in_groups(*relay)));
    });
    assert_eq!(list_violations(model.build_history()), [""; 0]);
}

#[test]
fn coordinator_that_is_missing_from_the_signers_and_stores_is_not_a_finding() {
    let model = plant_leak(|send| {
        (send.first_validator, send.first_store) = (send.first_validator % 4, 0);
        (send.proxy, send.is_coordinator_captured) = (Some(send.member % 4), false);
    });
    assert_eq!(list_violations(model.build_history()), [""; 0]);
}

#[test]
fn reused_proof_point_is_found() {
    let model = plant_leak(|send| send.proof[96..288].fill(send.member as u8));
    assert_violations(&model, &["no_shared_value: member 0 has the same MembershipProof.proof"]);
}

#[test]
fn commitment_is_a_finding_only_beside_a_message() {
    let commitment = SUBJECTS.members[3].secret.compute_commitment();
    let mut model = plant_leak(|_| ());
    model.relays[0].files.push(("chain-0.seg".into(), commitment.as_bytes().into()));
    assert_eq!(list_violations(model.build_history()), [""; 0]);
    model.relays[0].files[0].1.extend(commitment.as_bytes());
    assert_violations(&model, &["private_disks: relay 0: the commitment of member 3 is beside a message"]);
    let model = plant_leak(|send| send.proof[..32].copy_from_slice(commitment.as_bytes()));
    assert_violations(&model, &["private_frames: relay 0: the commitment of member 3"]);
}

#[test]
fn private_value_is_found_in_each_text_form() {
    let key = SUBJECTS.channels[2].1.expose_routing_key();
    let reversed: Vec<_> = key.iter().rev().copied().collect();
    let debug_forms = [format!("{key:?}"), format!("{:?}", Bytes::copy_from_slice(key))];
    let forms = [HEXLOWER.encode(key), HEXLOWER.encode(&reversed), BASE64.encode(key)].into_iter().chain(debug_forms);
    let mut model = plant_leak(|_| ());
    model.relays[1].standard_error = forms.map(|form| format!("key={form}\n")).collect::<String>().into();
    model.relays[2].metrics = Some(format!("connections{{peer=\"{}\"}} 1", SUBJECTS.members[9].address));
    let violations = list_violations(model.build_history());
    assert_eq!(violations.iter().filter(|detail| detail.contains("routing key of channel 2")).count(), 5);
    assert!(violations[5].starts_with("private_metrics: relay 2: the address of member 9"));
}

#[test]
fn residual_leaks_are_measured_and_are_not_violations() {
    let mut model = plant_leak(|_| ());
    for (prefix, (channel, _)) in &SUBJECTS.tags {
        model.record_content(*channel as usize % 2, 0, Content::Registration(prefix.into()));
    }
    let first_epoch = SUBJECTS.start_time.epoch();
    let build_read = |channels: [usize; 2]| {
        let epochs = first_epoch.through(Epoch(first_epoch.0 + 1));
        channels.into_iter().zip(epochs).map(|(channel, epoch)| (epoch, SUBJECTS.channels[channel].1.derive_tag(epoch)))
    };
    for channels in [[0, 0], [1, 1], [0, 1]] {
        model.record_read(build_read(channels));
    }
    let mut history = model.build_history();
    history.sends = [(0, 1), (0, 1), (1, 1), (1, 2)].map(|(channel, member)| model::build_send(channel, member)).into();
    let (_, figures) = super::judge_samples(&history).unwrap();
    let (all, single) = (figures.residual_leaks, figures.single_writer_residual_leaks);
    assert_eq!([all.channels, all.reads, all.linking_reads], [4, 3, 2]);
    assert_eq!([single.channels, single.reads, single.linking_reads], [1, 2, 1]);
    // Of a channel's three rivals, two are in the other region and one ties.
    assert_eq!((all.singled_out.trials, all.singled_out.accuracy), (12, 0.5));
    assert!((single.by_regions.accuracy - 2.5 / 3.0).abs() < 1e-9 && single.by_fanouts.accuracy == 0.5);
    assert_eq!(list_violations(model.build_history()), [""; 0]);
}

/// Returns the violations once relay 0 has got each reservation of member 0, after `plant` has changed it.
fn audit_reservations(plant: impl Fn(&mut wire::Reservation, Bytes)) -> Vec<String> {
    let mut model = plant_leak(|_| ());
    let member = &SUBJECTS.members[0];
    for (key, slot) in SUBJECTS.reservation_keys.values().filter(|(_, slot)| slot.member == 0) {
        let digest = ReservationDigest::compute(&member.secret, key, &[0; 32]);
        let mut reservation = Reservation { epoch: Epoch(slot.epoch), key: *key, digest }.to_wire();
        let (nullifier, _) = SUBJECTS.nullifiers.values().find(|(_, other)| other == slot).unwrap();
        plant(&mut reservation, Bytes::copy_from_slice(nullifier.as_bytes()));
        let publish = wire::Publish { reservation: Some(reservation), ..Default::default() };
        model.record_request(1, 0, RequestKind::Publish, &publish);
    }
    list_violations(model.build_history())
}

#[test]
fn reservation_that_names_its_message_or_repeats_a_value_is_found() {
    assert_eq!(audit_reservations(|_, _| ()), [""; 0]);
    let violations = audit_reservations(|reservation, nullifier| reservation.key = nullifier);
    assert!(violations.iter().any(|detail| detail.contains("is in a reservation")), "{violations:?}");
    let violations = audit_reservations(|reservation, _| reservation.digest = vec![9; 48].into());
    assert!(violations.iter().any(|detail| detail.contains("Reservation.digest")), "{violations:?}");
}
