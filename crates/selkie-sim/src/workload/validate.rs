//! Checks of a workload's values, beyond their types.

use std::fmt::Display;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use selkie_protocol::{MAX_REPLICA_COUNT, MIN_REPLICA_COUNT};

use super::{Attack, ChannelKind, Fault, FaultAction, Target, Workload};

const RELAY_COUNTS: RangeInclusive<u32> = 5..=4_000;
const POPULATIONS: RangeInclusive<u32> = 1..=1 << 24;
const SECONDS: RangeInclusive<f64> = 0.0..=86_400.0;
const ABSENCE_SECONDS: RangeInclusive<f64> = 0.0..=7.0 * 86_400.0;
const RATES: RangeInclusive<f64> = 0.0..=1e7;
const SHARES: RangeInclusive<f64> = 0.0..=1.0;
const MAX_PAYLOAD_BYTES: u32 = 65_536;
const MAX_ENTRY_COUNT: usize = 1_000;

fn check_range<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    ensure!(range.contains(&value), "{key} = {value} is outside {}..={}", range.start(), range.end());
    Ok(())
}

impl Workload {
    pub(crate) fn validate(&self) -> Result<()> {
        check_range("duration_s", self.duration_s, 1.0..=*SECONDS.end())?;
        self.validate_network()?;
        self.validate_members()?;
        self.validate_traffic()?;
        check_range("the number of attacks", self.attacks.len(), 0..=MAX_ENTRY_COUNT)?;
        check_range("the number of faults", self.faults.len(), 0..=MAX_ENTRY_COUNT)?;
        for (index, attack) in self.attacks.iter().enumerate() {
            self.validate_attack(attack).with_context(|| format!("attacks[{index}]"))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault).with_context(|| format!("faults[{index}]"))?;
        }
        Ok(())
    }

    fn validate_network(&self) -> Result<()> {
        let network = &self.network;
        check_range("network.relays", network.relays, RELAY_COUNTS)?;
        check_range(
            "network.registry_replicas",
            network.registry_replicas,
            MIN_REPLICA_COUNT as u32..=network.relays.min(MAX_REPLICA_COUNT as u32),
        )?;
        for name in network.relay_regions.iter().chain(&network.phone_regions).chain(network.relay_region_shares.keys())
        {
            ensure!(crate::world::find_region(name).is_some(), "network: the region {name:?} is not in world-rtt.csv");
        }
        for (key, shares) in
            [("network.provider_shares", &network.provider_shares), ("network.owner_shares", &network.owner_shares)]
        {
            shares.iter().try_for_each(|&share| check_range(key, share, SHARES))?;
            ensure!(shares.iter().sum::<f64>() <= 1.0 + 1e-9, "{key} add up to more than 1");
        }
        self.validate_relay_shares()?;
        check_range("network.loss_percent", network.loss_percent, 0.0..=50.0)?;
        ensure!(
            network.relay_cores.is_none() || network.shared_cores.is_none(),
            "network.relay_cores and network.shared_cores exclude each other"
        );
        check_range("network.retention_s", network.retention_s.unwrap_or(120), 120..=86_400)?;
        check_range("network.shared_cores", network.shared_cores.unwrap_or(1), 1..=1_024)?;
        check_range("network.relay_cores", network.relay_cores.unwrap_or(1), 1..=1_024)
    }

    fn validate_relay_shares(&self) -> Result<()> {
        let network = &self.network;
        for (key, shares) in [
            ("network.relay_region_shares", Vec::from_iter(network.relay_region_shares.values().copied())),
            ("network.relay_classes.share", network.relay_classes.iter().map(|class| class.share).collect()),
        ] {
            shares.iter().try_for_each(|&share| check_range(key, share, SHARES))?;
            ensure!(shares.is_empty() || shares.iter().any(|&share| share > 0.0), "{key} has no positive share");
        }
        for (index, class) in network.relay_classes.iter().enumerate() {
            let get_key = |name| format!("network.relay_classes[{index}].{name}");
            check_range(&get_key("cores"), class.cores, 0.01..=100.0)?;
            check_range(&get_key("mbit_s"), class.mbit_s, 1..=100_000)?;
            check_range(&get_key("disk_gb"), class.disk_gb, 0.001..=400_000.0)?;
            check_range(&get_key("overstated_share"), class.overstated_share, SHARES)?;
        }
        ensure!(
            network.relay_classes.is_empty() || (network.relay_cores.is_none() && network.disk_budget_mb.is_none()),
            "network.relay_classes excludes network.relay_cores and network.disk_budget_mb"
        );
        ensure!(
            network.relay_region_shares.is_empty() || network.relay_regions.is_empty(),
            "network.relay_region_shares and network.relay_regions exclude each other"
        );
        Ok(())
    }

    fn validate_members(&self) -> Result<()> {
        let members = &self.members;
        check_range("members.registered", members.registered, POPULATIONS)?;
        check_range("members.online", members.online, 1..=members.registered)?;
        check_range("members.joins_per_s", members.joins_per_s, RATES)?;
        check_range("members.withdrawals_per_s", members.withdrawals_per_s, RATES)?;
        check_range("members.reconnects_per_s", members.reconnects_per_s, RATES)?;
        check_range("members.second_device_share", members.second_device_share, SHARES)?;
        check_range("members.suspended", members.suspended, 0..=*POPULATIONS.end())?;
        check_range("members.awake_s", members.awake_s, 1.0..=*SECONDS.end())?;
        check_range("members.push_delay_ms", members.push_delay_ms, 0..=60_000)?;
        check_range("members.push_loss_percent", members.push_loss_percent, 0.0..=100.0)?;
        for &(absence_s, share) in &members.absences {
            check_range("a duration in members.absences", absence_s, ABSENCE_SECONDS)?;
            check_range("a share in members.absences", share, SHARES)?;
        }
        let has_share = members.absences.iter().any(|entry| entry.1 > 0.0);
        ensure!(has_share || members.absences.is_empty(), "members.absences has no positive share");
        check_range("members.offline_s", members.offline_s, SECONDS)
    }

    fn validate_traffic(&self) -> Result<()> {
        let traffic = &self.traffic;
        for &(size, share) in &traffic.payload_bytes {
            check_range("a size in traffic.payload_bytes", size, 0..=MAX_PAYLOAD_BYTES)?;
            check_range("a share in traffic.payload_bytes", share, SHARES)?;
        }
        ensure!(traffic.payload_bytes.iter().any(|entry| entry.1 > 0.0), "traffic.payload_bytes has no positive share");
        for &(size, share) in &traffic.attachments {
            check_range("a size in traffic.attachments", size, 8..=selkie_client::MAX_ATTACHMENT_BYTES as u32)?;
            check_range("a share in traffic.attachments", share, SHARES)?;
        }
        check_range(
            "the sum of the shares in traffic.attachments",
            traffic.attachments.iter().map(|entry| entry.1).sum(),
            SHARES,
        )?;
        check_range("traffic.prepared_share", traffic.prepared_share, SHARES)?;
        let mut previous_at_s = 0.0;
        for (index, phase) in traffic.phases.iter().enumerate() {
            check_range(&format!("traffic.phases[{index}].at_s"), phase.at_s, previous_at_s..=*SECONDS.end())?;
            check_range(&format!("traffic.phases[{index}].messages_per_s"), phase.messages_per_s, RATES)?;
            previous_at_s = phase.at_s;
        }
        for (index, class) in traffic.channel_classes.iter().enumerate() {
            let get_key = |name| format!("traffic.channel_classes[{index}].{name}");
            check_range(&get_key("channels"), class.channels, POPULATIONS)?;
            check_range(&get_key("share"), class.share, SHARES)?;
            check_range(&get_key("zipf"), class.zipf, 0.0..=10.0)?;
            if class.kind == ChannelKind::Contact {
                check_range(&get_key("subscribers"), class.subscribers, 1..=2)?;
                check_range(&get_key("suspended_subscribers"), class.suspended_subscribers, 0..=2 - class.subscribers)?;
            }
        }
        let has_messages = traffic.phases.iter().any(|phase| phase.messages_per_s > 0.0);
        let has_channels = traffic.channel_classes.iter().any(|class| class.share > 0.0);
        ensure!(has_channels || !has_messages, "traffic.phases needs a traffic.channel_classes entry with share > 0");
        Ok(())
    }

    fn validate_attack(&self, attack: &Attack) -> Result<()> {
        check_range("sources", attack.sources, POPULATIONS)?;
        check_range("rate_per_s", attack.rate_per_s, RATES)?;
        self.validate_timing(attack.at_s, attack.for_s)?;
        self.validate_target(&attack.target)
    }

    fn validate_fault(&self, fault: &Fault) -> Result<()> {
        let check_presence = |key: &str, is_present: bool, is_expected: bool| {
            ensure!(is_present || !is_expected, "this action needs the key `{key}`");
            ensure!(is_expected || !is_present, "the key `{key}` does not apply to this action");
            Ok(())
        };
        check_presence("target", fault.target.is_some(), fault.action != FaultAction::Join)?;
        check_presence("count", fault.count.is_some(), fault.action == FaultAction::Join)?;
        check_presence("skew_s", fault.skew_s.is_some(), fault.action == FaultAction::ClockSkew)?;
        check_presence("one_way", fault.one_way, fault.one_way && fault.action == FaultAction::Partition)?;
        check_presence("tamper", fault.tamper, fault.tamper && fault.action == FaultAction::Lie)?;
        check_range("count", fault.count.unwrap_or(1), 1..=*RELAY_COUNTS.end())?;
        check_range("skew_s", fault.skew_s.unwrap_or(0.0), -1e9..=1e9)?;
        self.validate_timing(fault.at_s, fault.for_s)?;
        fault.target.iter().try_for_each(|target| self.validate_target(target))
    }

    fn validate_timing(&self, at_s: f64, for_s: Option<f64>) -> Result<()> {
        check_range("at_s", at_s, 0.0..=self.duration_s)?;
        check_range("for_s", for_s.unwrap_or(0.0), SECONDS)
    }

    fn validate_target(&self, target: &Target) -> Result<()> {
        let check_number = |kind: &str, number: u32, shares: &[f64]| {
            let count = shares.len();
            ensure!(number as usize <= count, "target `{kind}:{number}`: network.{kind}_shares has {count} entries");
            Ok(())
        };
        match target {
            Target::Registry(count) => check_range("the N of registry:N", *count, 1..=self.network.registry_replicas),
            Target::Provider(number) => check_number("provider", *number, &self.network.provider_shares),
            Target::Owner(number) => check_number("owner", *number, &self.network.owner_shares),
            _ => Ok(()),
        }
    }
}
