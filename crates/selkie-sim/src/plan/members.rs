//! Members: their roles, regions, leaves, and when they join, withdraw and go offline.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;

use super::{derive_rng, draw_arrivals};
use crate::history::{DevicePairs, MemberIndex, TimeMs, convert_seconds};
use crate::workload::{MemberSpec, Workload};
use crate::world::{self, RegionIndex};

/// The default retention, less an hour for the run.
const MAX_PAST_DURATION: Duration = Duration::from_hours(7 * 24 - 1);

/// A subscriber's time offline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Absence {
    pub member: MemberIndex,
    pub start_ms: TimeMs,
    pub end_ms: TimeMs,
    /// The return reads the epochs of this time before the run, of which earlier returns have read a part.
    pub past_duration: Duration,
}

/// The members that act during a run. The roles are consecutive ranges, in the order of the fields.
#[derive(Debug)]
pub struct Members {
    seed: u64,
    region_names: Vec<String>,
    /// The subscribers, which send the scheduled traffic.
    pub online: Range<MemberIndex>,
    /// The last of `online`.
    pub device_pairs: DevicePairs,
    /// Each withdrawing member, and when it withdraws.
    pub withdrawals: Vec<(MemberIndex, TimeMs)>,
    /// The members of each attack: its sources, then any accomplices. Empty for the kinds without stake.
    pub attackers: Vec<Range<MemberIndex>>,
    /// The phones that run only after a push.
    pub suspended: Range<MemberIndex>,
    /// The last member that is bulk-loaded. The probes wait for its leaf.
    pub probe: MemberIndex,
    /// Each new member, and when it registers.
    pub joins: Vec<(MemberIndex, TimeMs)>,
    /// The size of the bulk load: `members.registered`, or more if the roles need more.
    pub loaded_count: u32,
    /// In order of time.
    pub absences: Vec<Absence>,
}

impl Members {
    pub(super) fn new(workload: &Workload) -> Self {
        let Workload { seed, members, duration_s, .. } = workload;
        let draw_times = |purpose, rate| draw_arrivals(derive_rng(*seed, purpose, 0), rate, 0.0..*duration_s);
        let mut withdrawal_times: Vec<_> = draw_times("withdrawals", members.withdrawals_per_s).collect();
        // In the order of their leaves, they would change only a few neighboring buckets at a time.
        withdrawal_times.shuffle(&mut derive_rng(*seed, "withdrawal order", 0));
        let withdrawals: Vec<_> = (members.online..).zip(withdrawal_times).collect();
        let mut next_member = members.online + withdrawals.len() as u32;
        let mut attackers = Vec::new();
        for attack in &workload.attacks {
            let count = attack.count_members();
            attackers.push(next_member..next_member + count);
            next_member += count;
        }
        let suspended = next_member..next_member + members.suspended;
        next_member = suspended.end;
        let pair_count = (f64::from(members.online) * members.second_device_share / 2.0) as u32;
        Self {
            device_pairs: DevicePairs(members.online - 2 * pair_count..members.online),
            seed: *seed,
            region_names: workload.network.phone_regions.clone(),
            online: 0..members.online,
            withdrawals,
            attackers,
            suspended,
            probe: next_member,
            joins: (next_member + 1..).zip(draw_times("joins", members.joins_per_s)).collect(),
            loaded_count: members.registered.max(next_member + 1),
            absences: draw_absences(workload, draw_times("reconnects", members.reconnects_per_s)),
        }
    }

    /// Returns the indices of all members that act.
    pub fn list_all(&self) -> Range<MemberIndex> {
        0..self.probe + 1 + self.joins.len() as u32
    }

    /// Returns how long before the run the earliest epoch that a return reads begins.
    pub fn get_past_duration(&self) -> Duration {
        self.absences.iter().map(|absence| absence.past_duration).max().unwrap_or_default()
    }

    /// Returns the leaf of a bulk-loaded member. Acting members are spread evenly over the loaded leaves.
    pub fn get_leaf_index(&self, member: MemberIndex) -> u32 {
        assert!(member <= self.probe, "member {member} is not bulk-loaded");
        self.device_pairs.get_member(member) * (self.loaded_count / (self.probe + 1))
    }

    /// Returns the region of a member's phone.
    pub fn get_region(&self, member: MemberIndex) -> RegionIndex {
        world::find_listed_region(&self.region_names, member as usize)
            .unwrap_or_else(|| world::select_region(derive_rng(self.seed, "region", member.into()).random()))
    }
}

/// Takes a random online phone offline at each of `times`, unless all are offline.
fn draw_absences(workload: &Workload, times: impl Iterator<Item = TimeMs>) -> Vec<Absence> {
    let mut rng = derive_rng(workload.seed, "absences", 0);
    let mut online: Vec<_> = (0..workload.members.online).collect();
    let mut offline = VecDeque::<Absence>::new();
    let mut absences = Vec::new();
    let MemberSpec { absences: lengths, offline_s, .. } = &workload.members;
    let (length_index, mut length_rng) =
        (WeightedIndex::new(lengths.iter().map(|entry| entry.1)).ok(), derive_rng(workload.seed, "absence lengths", 0));
    let mut past_durations = vec![Duration::ZERO; online.len()];
    for start_ms in times {
        while let Some(absence) = offline.pop_front_if(|absence| absence.end_ms < start_ms) {
            online.push(absence.member);
        }
        if !online.is_empty() {
            let member = online.swap_remove(rng.random_range(0..online.len() as u32) as usize);
            let absence_s = length_index.as_ref().map_or(0.0, |index| lengths[length_rng.sample(index)].0);
            let past_duration = &mut past_durations[member as usize];
            *past_duration =
                MAX_PAST_DURATION.min(*past_duration + Duration::from_secs_f64((absence_s - offline_s).max(0.0)));
            let end_ms = start_ms + convert_seconds(*offline_s);
            let absence = Absence { member, start_ms, end_ms, past_duration: *past_duration };
            offline.push_back(absence);
            absences.push(absence);
        }
    }
    absences
}
