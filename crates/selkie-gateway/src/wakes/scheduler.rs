//! All devices' wake-ups, as a state machine without I/O.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::{Epoch, Timestamp};

use super::device::{DeviceState, HandleLimit};
use super::{Arrival, Delivery, Report, list_accepted_epochs};
use crate::devices::DeviceIndex;

/// The devices whose numbers share a row of the journal.
pub(super) const CHUNK_SIZE: u32 = 1024;
/// Bounds the tasks that wait for push services. Further pushes stay in their devices' states, where they merge.
pub(super) const MAX_PUSHES_IN_FLIGHT: usize = 65_536;

/// A device's state after a change.
pub(super) type Record = (DeviceIndex, DeviceState);

pub(super) struct Scheduler {
    limit: HandleLimit,
    /// Each device's last number. It is outdated while the device is in `devices`.
    numbers: Vec<u32>,
    /// The devices that are not idle.
    devices: BTreeMap<DeviceIndex, DeviceState>,
    /// The [`DeviceState::poll_timeout`] of each.
    timeouts: BTreeSet<(Timestamp, DeviceIndex)>,
    in_flight_count: usize,
    fingerprints: BTreeMap<Epoch, HashSet<u64>>,
    /// What the journal lacks.
    changed_devices: BTreeSet<DeviceIndex>,
    new_fingerprints: BTreeMap<Epoch, Vec<u64>>,
    rng: ChaCha8Rng,
}

impl Scheduler {
    pub fn new(limit: HandleLimit) -> Self {
        let (numbers, devices, timeouts, fingerprints, changed_devices, new_fingerprints) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(0);
        Self {
            limit,
            numbers,
            devices,
            timeouts,
            in_flight_count: 0,
            fingerprints,
            changed_devices,
            new_fingerprints,
            rng,
        }
    }

    pub fn count_devices(&self) -> usize {
        self.devices.len()
    }

    pub fn get_last_number(&self, device_index: DeviceIndex) -> u32 {
        let idle_number = || self.numbers.get(device_index as usize).copied().unwrap_or(0);
        self.devices.get(&device_index).map_or_else(idle_number, |state| state.last_number)
    }

    fn set_number(&mut self, device_index: DeviceIndex, number: u32) {
        let index = device_index as usize;
        self.numbers.resize(self.numbers.len().max(index + 1), 0);
        self.numbers[index] = number;
    }

    fn edit_device<T>(&mut self, device_index: DeviceIndex, edit: impl FnOnce(&mut DeviceState) -> T) -> T {
        let create_state = || DeviceState::new(self.numbers.get(device_index as usize).copied().unwrap_or(0));
        let state = self.devices.entry(device_index).or_insert_with(create_state);
        let previous_timeout = state.poll_timeout();
        let value = edit(state);
        if state.poll_timeout() != previous_timeout {
            previous_timeout.map(|time| self.timeouts.remove(&(time, device_index)));
            self.timeouts.extend(state.poll_timeout().map(|time| (time, device_index)));
        }
        if state.is_idle() {
            let number = state.last_number;
            self.devices.remove(&device_index);
            self.set_number(device_index, number);
        }
        value
    }

    /// Returns whether `arrival` is neither a duplicate nor stale.
    pub fn accept_arrival(&mut self, now: Timestamp, arrival: &Arrival) -> bool {
        let &Arrival { device_index, min_interval_s, wake, fingerprint } = arrival;
        let is_new = list_accepted_epochs(now).contains(&wake.epoch)
            && self.fingerprints.entry(wake.epoch).or_default().insert(fingerprint);
        if is_new {
            let limit = self.limit.throttle(min_interval_s);
            self.edit_device(device_index, |state| state.add_wake(now, wake, limit));
            self.changed_devices.insert(device_index);
            self.new_fingerprints.entry(wake.epoch).or_default().push(fingerprint);
        }
        is_new
    }

    pub fn handle_report(&mut self, now: Timestamp, device_index: DeviceIndex, report: Report) {
        let jitter = self.rng.random_range(1.0..2.0);
        self.in_flight_count -= 1;
        self.edit_device(device_index, |state| state.finish_push(now, report, jitter));
        self.changed_devices.insert(device_index);
    }

    pub fn retry_device(&mut self, device_index: DeviceIndex) {
        self.edit_device(device_index, DeviceState::end_backoff);
    }

    pub fn poll_timeout(&self) -> Timestamp {
        let first_timeout = self.timeouts.first().filter(|_| self.in_flight_count < MAX_PUSHES_IN_FLIGHT);
        first_timeout.map_or(Timestamp(u64::MAX), |&(time, _)| time)
    }

    /// The caller sends the pushes after the journal has the changes.
    pub fn take_due_deliveries(&mut self, now: Timestamp) -> Vec<Delivery> {
        self.fingerprints.retain(|epoch, _| epoch >= list_accepted_epochs(now).start());
        let mut deliveries = Vec::new();
        while self.poll_timeout() <= now
            && let Some(&(_, device_index)) = self.timeouts.first()
        {
            let (previous_number, last_number, wakes) = self.edit_device(device_index, |state| {
                let previous_number = state.last_number;
                state.release_wakes(now);
                (previous_number, state.last_number, state.start_push(now))
            });
            if last_number != previous_number {
                self.changed_devices.insert(device_index);
            }
            if let Some(wakes) = wakes {
                self.in_flight_count += 1;
                deliveries.push(Delivery { device_index, last_number, wakes });
            }
        }
        deliveries
    }

    /// Returns the records and fingerprints since the last call.
    pub fn take_changes(&mut self) -> (Vec<Record>, BTreeMap<Epoch, Vec<u64>>) {
        let build_record = |index| {
            (index, self.devices.get(&index).cloned().unwrap_or_else(|| DeviceState::new(self.get_last_number(index))))
        };
        let records = self.changed_devices.iter().copied().map(build_record).collect();
        self.changed_devices.clear();
        (records, std::mem::take(&mut self.new_fingerprints))
    }

    /// Returns the numbers of a chunk's devices, and the states of those that are not idle.
    pub fn export_chunk(&self, chunk_index: u32) -> (Vec<u32>, Vec<Record>) {
        let indices = chunk_index * CHUNK_SIZE..=chunk_index * CHUNK_SIZE + (CHUNK_SIZE - 1);
        let numbers = self.numbers.iter().copied().skip(*indices.start() as usize).take(CHUNK_SIZE as usize);
        (numbers.collect(), self.devices.range(indices).map(|(&index, state)| (index, state.clone())).collect())
    }

    pub fn restore_numbers(&mut self, chunk_index: u32, numbers: Vec<u32>) {
        (chunk_index * CHUNK_SIZE..).zip(numbers).for_each(|(index, number)| self.set_number(index, number));
    }

    pub fn restore_record(&mut self, (device_index, restored): Record) {
        self.edit_device(device_index, |state| *state = restored);
    }

    pub fn restore_fingerprints(&mut self, epoch: Epoch, fingerprints: Vec<u64>) {
        self.fingerprints.entry(epoch).or_default().extend(fingerprints);
    }
}
