//! Whether a leaving or departed relay may be stopped, according to the relays that stay and to itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use selkie_protocol::{Directory, Epoch, Holder, RelayId, RelayInfo, WRITE_QUORUM, wire};
use serde::Serialize;

use super::duties::{collect_member_ids, list_duties};
use super::status::serialize_id;
use crate::output::{describe_epoch, render_table};

/// The custody reports of the relays that have answered.
pub(super) type CustodyReports<'a> = BTreeMap<RelayId, &'a wire::CustodyReport>;

#[derive(Serialize)]
pub(super) struct Departure {
    pub name: String,
    #[serde(serialize_with = "serialize_id")]
    pub id: RelayId,
    pub end_epoch: u64,
    pub handover: Handover,
    /// It has said that it has lost its shards of the epochs before this one.
    #[serde(skip)]
    reported_lost_end_epoch: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Handover {
    /// The relay still has a duty, or one of its groups is complete on fewer than [`WRITE_QUORUM`] relays that stay.
    Pending,
    /// An unrecoverable epoch lacks the relay's copy.
    Missing,
    /// Its messages are handed over, but a validator that stays may lack one of its shares.
    PendingShares,
    /// Nothing else is pending, but it holds shards of attachments, which are not handed over.
    PendingShards,
    /// Its messages are handed over, and it does not answer, so nothing is known of its shares.
    Unreachable,
    Done,
}

impl Departure {
    /// Takes in the statistics of a relay whose messages are handed over, or `None` if it has not answered.
    pub fn apply_statistics(&mut self, directory: &Directory, statistics: Option<&wire::Statistics>) {
        // A relay that was in no roster holds neither shares nor shards.
        if directory.get_relay(self.id).is_some_and(|relay| relay.is_removed(relay.first_epoch)) {
            return;
        }
        // Only a relay that knows of its departure counts its shares in its repair backlog.
        let is_current = |report: &wire::CustodyReport| report.directory_hash == directory.hash()[..];
        self.handover = match statistics {
            Some(statistics)
                if statistics.repair_backlog_epochs == 0 && statistics.custody.as_ref().is_some_and(is_current) =>
            {
                if statistics.first_shard_epoch.is_some() {
                    Handover::PendingShards
                } else {
                    Handover::Done
                }
            }
            Some(_) => Handover::PendingShares,
            None => Handover::Unreachable,
        };
        self.reported_lost_end_epoch = statistics.map_or(0, |statistics| statistics.lost_end_epoch);
    }

    /// Its shards of the epochs before the result count as lost.
    pub fn get_lost_end_epoch(&self) -> u64 {
        match self.handover {
            Handover::Missing | Handover::Unreachable => self.end_epoch,
            _ => self.reported_lost_end_epoch.min(self.end_epoch),
        }
    }
}

/// Lists the relays that have an `end_epoch`, and the suspended ones whose copy a lost epoch needs.
///
/// `first_epoch` is the oldest retained epoch, and `open_epoch` the oldest that takes messages.
pub(super) fn list_departures(
    directory: &Directory,
    first_epoch: Epoch,
    open_epoch: Epoch,
    reports: &CustodyReports,
) -> Vec<Departure> {
    let mut pending_ids = list_pending_relays(directory, first_epoch, reports);
    if directory.relays().any(|relay| relay.end_epoch > Some(open_epoch)) {
        pending_ids.extend(collect_member_ids(&list_duties(directory, first_epoch, open_epoch)));
    }
    let describe = |relay: &Arc<RelayInfo>| {
        // One relay that names it may be lying.
        let is_missing = reports.values().filter(|report| report.missing_relay_ids.contains(&relay.id.0)).count() > 1;
        let suspension = relay.get_open_suspension().filter(|_| is_missing);
        let end_epoch = relay.end_epoch.map(|epoch| epoch.0).or(suspension.map(|it| it.first_epoch))?;
        let handover = match (is_missing, pending_ids.contains(&relay.id)) {
            (true, _) => Handover::Missing,
            (false, true) => Handover::Pending,
            (false, false) => Handover::Done,
        };
        let is_name_reused = directory.relays().any(|other| other.name == relay.name && other.id != relay.id);
        let name = if is_name_reused { format!("{} (former id {})", relay.name, relay.id) } else { relay.name.clone() };
        Some(Departure { name, id: relay.id, end_epoch, handover, reported_lost_end_epoch: 0 })
    };
    let mut departures: Vec<_> = directory.relays().filter_map(describe).collect();
    departures.sort_by(|left, right| (left.end_epoch, &left.name).cmp(&(right.end_epoch, &right.name)));
    departures
}

/// Returns the holders of the groups that are complete on fewer than [`WRITE_QUORUM`] relays that stay.
fn list_pending_relays(directory: &Directory, first_epoch: Epoch, reports: &CustodyReports) -> BTreeSet<RelayId> {
    let current_reports = reports.iter().filter(|(_, report)| report.directory_hash == directory.hash()[..]);
    let end_epochs: BTreeMap<_, _> = current_reports.map(|(&id, report)| (id, report.complete_end_epoch)).collect();
    let last_departure = directory.relays().filter_map(|relay| relay.end_epoch).max().unwrap_or_default();
    // A leaver can hold a group as the successor of a suspended member.
    let has_handover = |relay: &Arc<RelayInfo>| {
        relay.end_epoch.is_some() || relay.suspensions.iter().any(|suspension| suspension.handover_epoch.is_some())
    };
    let mut pending_ids = BTreeSet::new();
    for epoch in (first_epoch.0..last_departure.0).map(Epoch) {
        let Some(roster) = directory.get_roster(epoch) else { continue };
        let is_complete = |holder: &&Holder| {
            holder.end_epoch.is_none() && end_epochs.get(&holder.relay.id).is_some_and(|&end_epoch| epoch.0 < end_epoch)
        };
        for group in roster.list_store_groups().filter(|group| group.members().any(has_handover)) {
            let holders = directory.list_group_holders(epoch, group);
            if holders.iter().filter(is_complete).count() < WRITE_QUORUM {
                pending_ids.extend(holders.iter().map(|holder| holder.relay.id));
            }
        }
    }
    pending_ids
}

pub(super) fn render_departures(departures: &[Departure]) -> String {
    let render_row = |departure: &Departure| {
        let handover = match departure.handover {
            Handover::Pending => "pending: keep it running",
            Handover::Missing => "missing: start it or keep it running, a lost epoch needs its copy",
            Handover::PendingShares => "pending_shares: keep it running, its shares may expose an offender",
            Handover::PendingShards => {
                "pending_shards: keep it running until its attachments expire, within three days"
            }
            Handover::Unreachable => "unreachable: its messages are copied; if it runs, keep it until it answers",
            Handover::Done => "done: it may stop",
        };
        [departure.name.clone(), describe_epoch(Epoch(departure.end_epoch)), handover.into()]
    };
    render_table(["REMOVED RELAY", "OUT OF THE ROSTER FROM", "HANDOVER"], departures.iter().map(render_row))
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    const END_EPOCH: u64 = 10;

    /// Five of ten relays leave at [`END_EPOCH`], when the others join. Returns the first one's handover once all relays
    /// are complete up to then, and `edit` has changed the reports of those that stay.
    fn get_handover(edit: fn(&mut [wire::CustodyReport], RelayId)) -> Handover {
        let network = TestNetwork::new(10).network;
        let mut relays: Vec<_> = network.genesis.relays().map(|relay| relay.to_wire()).collect();
        relays[..5].iter_mut().for_each(|relay| (relay.first_epoch, relay.end_epoch) = (0, Some(END_EPOCH)));
        relays[5..].iter_mut().for_each(|relay| relay.first_epoch = END_EPOCH);
        let encoded = wire::Directory { relays, ..Default::default() }.encode_to_vec();
        let directory = Directory::decode(&network, encoded.into()).unwrap();
        let ids: Vec<_> = directory.relays().map(|relay| relay.id).collect();
        let directory_hash = directory.hash().to_vec().into();
        let report = wire::CustodyReport { directory_hash, complete_end_epoch: END_EPOCH, ..Default::default() };
        let mut reports = vec![report; 10];
        edit(&mut reports[5..], ids[0]);
        let departures =
            list_departures(&directory, Epoch(0), Epoch(END_EPOCH), &ids.iter().copied().zip(&reports).collect());
        assert_eq!(departures.len(), 5);
        departures.iter().find(|departure| departure.id == ids[0]).unwrap().handover
    }

    #[test]
    fn handover_needs_the_last_epoch_on_four_relays_that_stay() {
        assert_eq!(get_handover(|reports, _| reports[0].complete_end_epoch = 0), Handover::Done);
        let delay_two = |reports: &mut [wire::CustodyReport], _| {
            reports[..2].iter_mut().for_each(|report| report.complete_end_epoch -= 1)
        };
        assert_eq!(get_handover(delay_two), Handover::Pending);
    }

    #[test]
    fn departed_relay_is_not_mistaken_for_a_new_one_of_its_name() {
        let network = TestNetwork::new(6).network;
        let mut relays: Vec<_> = network.genesis.relays().map(|relay| relay.to_wire()).collect();
        (relays[0].first_epoch, relays[0].end_epoch, relays[1].name) = (0, Some(END_EPOCH), relays[0].name.clone());
        let encoded = wire::Directory { relays, ..Default::default() }.encode_to_vec();
        let departures = list_departures(
            &Directory::decode(&network, encoded.into()).unwrap(),
            Epoch(0),
            Epoch(0),
            &BTreeMap::new(),
        );
        assert!(departures[0].name.ends_with(&format!("(former id {})", departures[0].id)));
    }

    #[test]
    fn departed_relay_is_done_only_without_shards() {
        let directory = TestNetwork::new(5).edit_directory(|_| {});
        let custody =
            Some(wire::CustodyReport { directory_hash: directory.hash().to_vec().into(), ..Default::default() });
        let (name, id, handover) = (String::new(), RelayId(1), Handover::Done);
        let mut departure = Departure { name, id, end_epoch: END_EPOCH, handover, reported_lost_end_epoch: 0 };
        for (first_shard_epoch, expected) in [(Some(3), Handover::PendingShards), (None, Handover::Done)] {
            let statistics = wire::Statistics { custody: custody.clone(), first_shard_epoch, ..Default::default() };
            departure.apply_statistics(&directory, Some(&statistics));
            assert_eq!((departure.handover, departure.get_lost_end_epoch()), (expected, 0));
        }
    }

    #[test]
    fn silent_relay_has_lost_shards_only_if_it_was_in_a_roster() {
        let (done, unreachable) = ((Handover::Done, 0), (Handover::Unreachable, END_EPOCH));
        for (first_epoch, expected) in [(END_EPOCH + 1, done), (END_EPOCH, done), (END_EPOCH - 1, unreachable)] {
            let directory = TestNetwork::new(6).edit_directory(|directory| {
                (directory.relays[0].first_epoch, directory.relays[0].end_epoch) = (first_epoch, Some(END_EPOCH))
            });
            let id = directory.relays().find(|relay| relay.end_epoch.is_some()).unwrap().id;
            let (name, handover) = (String::new(), Handover::Done);
            let mut departure = Departure { name, id, end_epoch: END_EPOCH, handover, reported_lost_end_epoch: 0 };
            departure.apply_statistics(&directory, None);
            assert_eq!((departure.handover, departure.get_lost_end_epoch()), expected, "first_epoch = {first_epoch}");
        }
    }

    #[test]
    fn leaver_without_store_seats_is_pending_until_it_has_left_its_cell() {
        let test = TestNetwork::with_edit(8, |file| {
            let capacity = wire::Capacity { disk_mb: 50, ..wire::Capacity::DEFAULT };
            file.relays[7].capacity = Some(selkie_protocol::CapacitySection::from_wire(capacity));
        });
        let directory = test.edit_directory(|directory| {
            directory.relays.iter_mut().find(|relay| relay.name == "relay-7").unwrap().end_epoch = Some(END_EPOCH)
        });
        let (leaver_id, roster) = (test.list_relay_ids().last().unwrap(), directory.get_roster(Epoch(5)).unwrap());
        assert!(roster.list_store_groups().all(|group| !group.contains(leaver_id)));
        let get_handover = |epoch| list_departures(&directory, Epoch(0), Epoch(epoch), &BTreeMap::new())[0].handover;
        assert_eq!([END_EPOCH - 1, END_EPOCH].map(get_handover), [Handover::Pending, Handover::Done]);
    }

    #[test]
    fn report_for_another_directory_does_not_count() {
        let outdate_two = |reports: &mut [wire::CustodyReport], _| {
            reports[..2].iter_mut().for_each(|report| report.directory_hash = vec![0; 32].into())
        };
        assert_eq!(get_handover(outdate_two), Handover::Pending);
    }

    #[test]
    fn relay_is_missing_once_two_stores_name_it() {
        assert_eq!(get_handover(|reports, id| reports[0].missing_relay_ids.push(id.0)), Handover::Done);
        let name_twice = |reports: &mut [wire::CustodyReport], id: RelayId| {
            reports[..2].iter_mut().for_each(|report| report.missing_relay_ids.push(id.0))
        };
        assert_eq!(get_handover(name_twice), Handover::Missing);
    }
}
