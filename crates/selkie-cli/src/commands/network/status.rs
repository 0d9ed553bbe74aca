//! `selkie network status`: what the registry and each relay say about themselves. It needs only the network file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use data_encoding::HEXLOWER;
use futures_util::{StreamExt, stream};
use selkie_client::{Environment, Error, NetworkView, Session};
use selkie_protocol::push::GatewayInfo;
use selkie_protocol::{Directory, EPOCH_DURATION, Epoch, RelayId, RelayInfo, wire};
use serde::{Serialize, Serializer};

use super::capacity::{CapacityReport, render_capacities};
use super::check::{CheckInput, check_network, describe_uncertain_period, list_stoppable_relays};
use super::departures::{Departure, Handover, list_departures, render_departures};
use super::placement::PlacementReport;
use super::protocol::ProtocolReport;
use super::registry_check::list_registry_problems;
use crate::commands::cells::CellsReport;
use crate::commands::keys::KeysReport;
use crate::commands::network_wait::apply_relay_timeout;
use crate::commands::roster::{describe_change, describe_standbys, query_registry_status};
use crate::output::{Output, format_time, render_table, start_spinner};
use crate::timeout::apply_timeout;

pub const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// `--check` redials a relay for this long, so that one which has just been started does not count as absent.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const REDIAL_INTERVAL: Duration = Duration::from_millis(250);
pub const MAX_CONCURRENT_QUERIES: usize = 64;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("verdict").args(["check", "stoppable"])))]
pub struct Arguments {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Exit with status 1 unless it is safe to take one more relay down
    #[arg(long)]
    check: bool,
    /// Print only those of these names or ids, or of all names, whose relays can go down together now. Exit with status 1 if there are none
    #[arg(long, value_name = "RELAY", num_args = 0..)]
    stoppable: Option<Vec<String>>,
    /// Count this relay as absent, whatever it reports, or accept this leaver's pending_shares.
    /// Can be repeated
    #[arg(long, value_name = "NAME", requires = "verdict")]
    ignore: Vec<String>,
    /// Pass although epochs are lost or uncertain, which otherwise fail the check until they expire
    #[arg(long, requires = "verdict")]
    allow_lost_epochs: bool,
    /// The relay to be taken down keeps its disk, so pass although a wipe could lose attachments
    #[arg(long, requires = "check")]
    keep_disk: bool,
    /// Pass although one host, owner or provider has four seats in a group of stores
    #[arg(long, requires = "check")]
    allow_domain_quorum: bool,
}

#[derive(Serialize)]
pub(super) struct Report {
    name: String,
    pub epoch: u64,
    pub height: u64,
    root: String,
    checkpoint_time: String,
    pub lease_end_epoch: u64,
    pub protocol: ProtocolReport,
    cells: CellsReport,
    pub placement: PlacementReport,
    /// The name of the registry's leader.
    pub leader: Option<String>,
    /// `None` unless a replica that is up to date has answered.
    pub member_count: Option<u64>,
    pending_replacement: Option<PendingReplacement>,
    /// The names of the relays that may replace a failed replica.
    pub standbys: Vec<String>,
    #[serde(skip)]
    has_registry_answered: bool,
    #[serde(skip)]
    first_retained_epoch: Epoch,
    /// Why the registry does not work, beyond a missing leader or replica.
    pub registry_problems: Vec<String>,
    /// The first and last epoch of each retained period whose rosters a restore may have changed.
    pub uncertain_periods: Vec<[u64; 2]>,
    /// Rates and counts are those of the last whole epoch, summed over the relays that answered.
    pub accepted_per_s: f64,
    pub deliveries_per_s: f64,
    pub rejections: BTreeMap<String, u64>,
    pub relays: Vec<RelayReport>,
    pub departures: Vec<Departure>,
    gateways: Vec<GatewayReport>,
    keys: KeysReport,
    #[serde(skip)]
    pub directory: Arc<Directory>,
}

impl Report {
    /// Returns the input of a `--check` without options.
    pub fn to_check_input(&self) -> CheckInput<'_> {
        CheckInput {
            epoch: Epoch(self.epoch),
            first_retained_epoch: self.first_retained_epoch,
            directory: &self.directory,
            relays: &self.relays,
            departures: &self.departures,
            registry_problems: &self.registry_problems,
            uncertain_periods: &self.uncertain_periods,
            ignored_names: &[],
            allows_lost_epochs: false,
            keeps_disk: false,
            allows_domain_quorum: false,
        }
    }

    /// Whether the standby `relay_id` runs, without which the registry does not take it.
    pub fn is_standby_running(&self, relay_id: RelayId) -> bool {
        self.relays.iter().any(|relay| relay.id == relay_id && relay.is_reachable())
    }
}

#[derive(Serialize)]
struct GatewayReport {
    name: String,
    id: String,
    address: String,
}

/// The relays' names, or the id of one that has left the directory.
#[derive(Serialize)]
struct PendingReplacement {
    /// `None` if a replica is added.
    replica: Option<String>,
    /// `None` if one is removed.
    successor: Option<String>,
}

#[derive(Default, Serialize)]
pub(super) struct RelayReport {
    pub name: String,
    #[serde(serialize_with = "serialize_id")]
    pub id: RelayId,
    address: String,
    pub region: String,
    /// As declared, like `provider`.
    owner: Option<String>,
    provider: Option<String>,
    pub capacity: CapacityReport,
    /// `active`, `joining`, `leaving`, `suspended` or `returning`. All but `joining` include changes that have not begun.
    pub roster: &'static str,
    /// Whether the current roster lacks it.
    #[serde(skip)]
    pub is_inactive: bool,
    /// `leader`, `running`, `learner`, `recovering`, `unreachable` or `unknown`, for a replica.
    pub replica: Option<String>,
    /// `ready`, `not_ready`, `incompatible`, `undialable` or `unreachable`.
    pub state: &'static str,
    /// The epochs for which the relay lacks messages, or cannot tell yet.
    pub repair_backlog_epochs: Option<u64>,
    /// The epochs that it cannot complete from the reachable relays.
    pub lost_epochs: Option<u64>,
    /// The oldest epoch of which it holds shards of attachments.
    pub first_shard_epoch: Option<u64>,
    /// The epochs in which one of its parts lacks a shard, or may do so.
    pub degraded_shard_epochs: u64,
    /// As `Statistics.unconfirmed_holder_ids`.
    #[serde(skip)]
    pub unconfirmed_holder_ids: BTreeSet<RelayId>,
    /// Whether it has failed to read back its shards for `--check`, so that they may be damaged.
    #[serde(skip)]
    pub has_unverified_shards: bool,
    /// It has lost its shards of the epochs before this one.
    #[serde(skip)]
    pub lost_end_epoch: u64,
    #[serde(skip)]
    custody: Option<wire::CustodyReport>,
    /// The relays that it cannot reach.
    #[serde(skip)]
    pub unreachable_ids: Vec<RelayId>,
    /// The relays that have told it that nobody can dial them.
    #[serde(skip)]
    undialable_ids: Vec<u32>,
    pub version: Option<String>,
    /// The highest protocol version that it supports.
    pub max_protocol_version: Option<u32>,
    height: Option<u64>,
    /// The height of a signed checkpoint that the relay has seen, and that its chain cannot have.
    pub conflict_height: Option<u64>,
    /// The relay that has shown it a later chain than that of its restore.
    #[serde(skip)]
    pub blocking_relay_id: Option<RelayId>,
    /// The smallest size class, in bytes, for which the relay's disk lacks room.
    limited_size_class: Option<u32>,
    /// By how much its file system is too small for its disk budget.
    disk_shortfall_mb: Option<u64>,
    accepted_per_s: f64,
    deliveries_per_s: f64,
    rejections: BTreeMap<String, u64>,
}

impl RelayReport {
    fn new(relay: &RelayInfo, epoch: Epoch) -> Self {
        let RelayInfo { id, name, address, region, owner, provider, first_epoch, end_epoch, .. } = relay.clone();
        let roster = match end_epoch {
            Some(_) => "leaving",
            None if !relay.is_staying() => "suspended",
            None if epoch < first_epoch => "joining",
            None if relay.suspensions.last().is_some_and(|last| Some(epoch.0) < last.end_epoch) => "returning",
            None => "active",
        };
        let is_inactive = !relay.is_active(epoch);
        let [owner, provider] = [owner, provider].map(|label| Some(label).filter(|label| !label.is_empty()));
        Self { name, id, address, region, owner, provider, roster, is_inactive, ..Self::default() }
    }

    fn apply_shard_statistics(&mut self, statistics: &wire::Statistics) {
        self.first_shard_epoch = statistics.first_shard_epoch;
        self.degraded_shard_epochs = statistics.degraded_shard_epochs;
        self.unconfirmed_holder_ids = statistics.unconfirmed_holder_ids.iter().copied().map(RelayId).collect();
        self.lost_end_epoch = statistics.lost_end_epoch;
    }

    /// Whether it has answered the query, and others can dial it.
    pub fn is_reachable(&self) -> bool {
        !["unreachable", "undialable", "incompatible"].contains(&self.state)
    }

    /// Whether it is a replica that does not vote now.
    pub fn is_lagging_replica(&self) -> bool {
        self.replica.as_deref().is_some_and(|phase| !["leader", "running"].contains(&phase))
    }

    /// Whether it is known to lack the protocol version `version`.
    pub fn lacks_version(&self, version: u32) -> bool {
        self.state == "incompatible" || self.max_protocol_version.is_some_and(|max_version| max_version < version)
    }
}

pub(super) fn serialize_id<S: Serializer>(id: &RelayId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(id)
}

pub async fn print_status(arguments: &Arguments, output: Output) -> Result<()> {
    let spinner = start_spinner("Querying the relays");
    let redial_deadline = Instant::now() + if arguments.check { START_TIMEOUT } else { Duration::ZERO };
    let environment = Environment::load(&arguments.network)?;
    let mut report = build_report(&environment, redial_deadline).await?;
    if arguments.check && !arguments.keep_disk && report.relays.iter().any(|it| it.first_shard_epoch.is_some()) {
        verify_shards(&environment, &mut report).await;
    }
    drop(spinner);
    let input = CheckInput {
        ignored_names: &arguments.ignore,
        allows_lost_epochs: arguments.allow_lost_epochs,
        keeps_disk: arguments.keep_disk,
        allows_domain_quorum: arguments.allow_domain_quorum,
        ..report.to_check_input()
    };
    if let Some(candidate_labels) = &arguments.stoppable {
        let names = list_stoppable_relays(&input, candidate_labels)?;
        return Ok(output.print_result(names.join("\n"), serde_json::json!({ "stoppable": names }))?);
    }
    output.print_result(render_report(&report), serde_json::to_value(&report)?)?;
    if arguments.check {
        report.directory.versions().check_supported(Epoch(report.lease_end_epoch))?;
        check_network(&input)?;
    }
    Ok(())
}

/// Has each reachable relay read back its shards that await an audit, and updates its report.
async fn verify_shards(environment: &Environment, Report { relays, directory, .. }: &mut Report) {
    let queries = relays.iter_mut().filter(|report| report.is_reachable()).map(async |report| {
        let Some(relay) = directory.get_relay(report.id) else { return };
        let statistics = Session::verify_relay_shards(environment, relay).await.ok();
        report.has_unverified_shards = statistics.as_ref().is_none_or(|it| !it.has_verified_shards);
        statistics.iter().for_each(|statistics| report.apply_shard_statistics(statistics));
    });
    stream::iter(queries).buffer_unordered(MAX_CONCURRENT_QUERIES).count().await;
}

pub async fn connect_to_network(environment: &Environment) -> Result<Session> {
    let session = Session::connect_any(environment).await.context("no relay of the network file answers")?;
    session.get_view().directory.versions().check_supported(session.get_time().epoch())?;
    Ok(session)
}

pub(super) async fn build_report(environment: &Environment, redial_deadline: Instant) -> Result<Report> {
    let session = connect_to_network(environment).await?;
    let (NetworkView { checkpoint, directory, .. }, epoch) = (session.get_view(), session.get_time().epoch());
    let view_time = session.get_time();
    let registry =
        apply_timeout(Some(QUERY_TIMEOUT), query_registry_status(environment, &session)).await.ok().flatten();
    let queries = directory.relays().filter(|relay| !relay.is_removed(epoch)).map(async |relay| {
        let is_replica = directory.replicas().contains(relay.id);
        let replica = is_replica.then(|| describe_replica(registry.as_ref(), relay.id));
        RelayReport {
            replica,
            capacity: CapacityReport::new(relay, &checkpoint),
            ..query_relay(environment, &directory, relay, epoch, redial_deadline).await
        }
    });
    // In order, each silent relay would hold up all later queries for its timeout.
    let mut relays: Vec<_> = stream::iter(queries).buffer_unordered(MAX_CONCURRENT_QUERIES).collect().await;
    relays.sort_by_cached_key(|relay| (relay.region.clone(), relay.name.len(), relay.name.clone(), relay.id));
    mark_undialable_relays(&mut relays);

    let mut rejections = BTreeMap::new();
    for (code, count) in relays.iter().flat_map(|relay| &relay.rejections) {
        let total: &mut u64 = rejections.entry(code.clone()).or_default();
        *total = total.saturating_add(*count);
    }
    let leader = registry.as_ref().and_then(|status| directory.get_relay(RelayId(status.leader_id?)));
    // A replica that has restarted applies its log only once it has a leader.
    let is_current = |status: &&wire::RegistryStatus| status.leader_id.is_some() || status.height >= checkpoint.height;
    let custody_reports = relays.iter().filter_map(|relay| Some((relay.id, relay.custody.as_ref()?))).collect();
    let first_retained_epoch = (session.get_time() - environment.network.parameters().retention()).epoch();
    let get_name = |id| directory.get_relay(RelayId(id)).map_or(RelayId(id).to_string(), |relay| relay.name.clone());
    let replacement = registry.as_ref().and_then(|status| status.pending_replacement);
    let mut departures =
        list_departures(&directory, first_retained_epoch, view_time.first_unfrozen_epoch(), &custody_reports);
    let parameters = environment.network.parameters();
    let first_needed_epoch = (view_time - parameters.evidence_retention().max(parameters.shard_retention())).epoch();
    let queries = departures.iter_mut().map(async |departure| {
        if departure.handover == Handover::Done
            && departure.end_epoch > first_needed_epoch.0
            && let Some(relay) = directory.get_relay(departure.id)
        {
            let answer =
                apply_relay_timeout(relay, QUERY_TIMEOUT, fetch_statistics(environment, &directory, relay)).await;
            departure.apply_statistics(
                &directory,
                answer.ok().and_then(Result::ok).map(|(statistics, _)| statistics).as_ref(),
            );
        }
    });
    stream::iter(queries).buffer_unordered(MAX_CONCURRENT_QUERIES).count().await;
    Ok(Report {
        first_retained_epoch,
        pending_replacement: replacement
            .map(|ids| PendingReplacement { replica: ids.old_id.map(get_name), successor: ids.new_id.map(get_name) }),
        uncertain_periods: (directory.uncertain_periods().iter().filter(|period| period.end > first_retained_epoch))
            .map(|period| [period.start.max(first_retained_epoch).0, period.end.previous().0])
            .collect(),
        registry_problems: list_registry_problems(checkpoint.time, view_time, registry.as_ref(), &relays),
        departures,
        gateways: (directory.gateways().iter().cloned())
            .map(|GatewayInfo { name, id, address, .. }| GatewayReport { name, id: id.to_string(), address })
            .collect(),
        keys: KeysReport::new(&environment.network, directory.keys()),
        standbys: directory.standby_ids().iter().map(|id| get_name(id.0)).collect(),
        name: environment.network.file.name.clone(),
        epoch: epoch.0,
        height: checkpoint.height,
        root: HEXLOWER.encode(checkpoint.root.as_bytes()),
        checkpoint_time: format_time(checkpoint.time).to_string(),
        lease_end_epoch: checkpoint.lease_end_epoch.0,
        protocol: ProtocolReport::new(&directory, epoch, &relays),
        cells: CellsReport::new(&directory, epoch),
        placement: PlacementReport::new(&directory, first_retained_epoch, epoch),
        leader: leader.map(|relay| relay.name.clone()),
        member_count: registry.as_ref().filter(is_current).map(|status| status.member_count),
        has_registry_answered: registry.is_some(),
        accepted_per_s: relays.iter().map(|relay| relay.accepted_per_s).sum(),
        deliveries_per_s: relays.iter().map(|relay| relay.deliveries_per_s).sum(),
        rejections,
        relays,
        directory,
    })
}

/// Believes two relays, because one may lie.
fn mark_undialable_relays(relays: &mut [RelayReport]) {
    let mut counts = BTreeMap::<u32, usize>::new();
    for &relay_id in relays.iter().flat_map(|relay| BTreeSet::from_iter(&relay.undialable_ids)) {
        *counts.entry(relay_id).or_default() += 1;
    }
    relays.iter_mut().filter(|relay| counts.get(&relay.id.0) > Some(&1)).for_each(|relay| relay.state = "undialable");
}

fn describe_replica(registry: Option<&wire::RegistryStatus>, relay_id: RelayId) -> String {
    let replica = registry.and_then(|status| status.replicas.iter().find(|replica| replica.relay_id == relay_id.0));
    match replica {
        Some(_) if registry.is_some_and(|status| status.leader_id == Some(relay_id.0)) => "leader".into(),
        Some(replica) => replica.phase().as_str_name().trim_start_matches("REPLICA_PHASE_").to_lowercase(),
        None => "unknown".into(),
    }
}

/// Returns the statistics of `relay`, and the relays that it cannot reach.
async fn fetch_statistics(
    environment: &Environment,
    directory: &Arc<Directory>,
    relay: &Arc<RelayInfo>,
) -> Result<(wire::Statistics, Vec<RelayId>), Error> {
    let session = match Session::connect_with_directory(environment, relay.clone(), directory).await {
        // The relay may follow a chain that a restore has replaced, and the report must name it then.
        Err(Error::Refused(_)) => Session::connect(environment, relay.clone()).await?,
        result => result?,
    };
    Ok((session.fetch_statistics().await?, session.get_view().unreachable_relays))
}

async fn query_relay(
    environment: &Environment,
    directory: &Arc<Directory>,
    relay: &Arc<RelayInfo>,
    epoch: Epoch,
    redial_deadline: Instant,
) -> RelayReport {
    let mut report = RelayReport::new(relay, epoch);
    let (statistics, unreachable_ids) = loop {
        match apply_relay_timeout(relay, QUERY_TIMEOUT, fetch_statistics(environment, directory, relay)).await {
            Ok(Ok(answer)) => break answer,
            // A relay refuses until it has a checkpoint, as after the loss of its disk.
            Ok(Err(Error::Refused(_))) => return RelayReport { state: "not_ready", ..report },
            Ok(Err(Error::Transport(error))) if error.is_version_mismatch() => {
                return RelayReport { state: "incompatible", ..report };
            }
            _ if Instant::now() < redial_deadline => tokio::time::sleep(REDIAL_INTERVAL).await,
            _ => return RelayReport { state: "unreachable", ..report },
        }
    };
    report.apply_shard_statistics(&statistics);
    RelayReport {
        state: if statistics.is_ready { "ready" } else { "not_ready" },
        repair_backlog_epochs: Some(statistics.repair_backlog_epochs),
        lost_epochs: statistics.custody.as_ref().map(|custody| custody.unrecoverable_epochs),
        custody: statistics.custody,
        unreachable_ids,
        undialable_ids: statistics.undialable_relay_ids,
        version: Some(statistics.version.chars().filter(char::is_ascii_graphic).take(32).collect()),
        max_protocol_version: Some(statistics.max_protocol_version),
        height: Some(statistics.chain_height),
        conflict_height: statistics.conflict_height,
        blocking_relay_id: statistics.blocking_relay_id.map(RelayId),
        limited_size_class: statistics.limited_size_class,
        disk_shortfall_mb: Some(statistics.disk_shortfall_mb),
        accepted_per_s: statistics.accepted_messages as f64 / EPOCH_DURATION.as_secs_f64(),
        deliveries_per_s: statistics.deliveries as f64 / EPOCH_DURATION.as_secs_f64(),
        rejections: statistics.rejections.iter().map(|entry| (entry.code().name(), entry.count)).collect(),
        ..report
    }
}

fn render_report(report: &Report) -> String {
    let Report {
        name,
        epoch,
        height,
        root,
        checkpoint_time,
        lease_end_epoch,
        protocol,
        cells,
        placement,
        accepted_per_s,
        deliveries_per_s,
        ..
    } = report;
    let registry = match (&report.leader, report.member_count) {
        (Some(leader), Some(member_count)) => format!("leader {leader}, {member_count} member(s)"),
        (None, Some(member_count)) => format!("no leader, {member_count} member(s)"),
        (_, None) if report.has_registry_answered => "no leader".into(),
        (_, None) => "no answer".into(),
    };
    let replacement = report.pending_replacement.as_ref().map(|PendingReplacement { replica, successor }| {
        format!("{} is pending", describe_change(replica.as_deref(), successor.as_deref()))
    });
    let uncertain_periods = Vec::from_iter(report.uncertain_periods.iter().map(describe_uncertain_period));
    let registry =
        [&[registry], replacement.as_slice(), &report.registry_problems, &uncertain_periods].concat().join("; ");
    let rejections: Vec<_> = report.rejections.iter().map(|(code, count)| format!("{code} {count}")).collect();
    let rejections = if rejections.is_empty() { "none".into() } else { rejections.join(", ") };
    let standbys = describe_standbys(&report.directory, |relay_id| report.is_standby_running(relay_id));
    let describe_gateway = |GatewayReport { name, id, address }: &_| format!("{name} ({id}) at {address}");
    let gateways = report.gateways.iter().map(describe_gateway).reduce(|left, right| format!("{left}, {right}"));
    let gateways = gateways.as_deref().unwrap_or("none");
    let keys = &report.keys;
    let mut tables = vec![render_relays(&report.relays)];
    tables.extend(render_capacities(report.relays.iter().map(|relay| (relay.name.as_str(), &relay.capacity))));
    tables.extend((!report.departures.is_empty()).then(|| render_departures(&report.departures)));
    format!(
        "network     {name}, epoch {epoch}\n\
         registry    {registry}\n\
         standbys    {standbys}\n\
         gateways    {gateways}\n\
         keys        {keys}\n\
         checkpoint  {height} of {checkpoint_time}; the roster is fixed for {} more epochs\n\
         root        {root}\n\
         protocol    {protocol}\n\
         cells       {cells}\n\
         placement   {placement}\n\
         last epoch  {accepted_per_s:.2} accepted/s, {deliveries_per_s:.2} deliveries/s\n\
         rejections  {rejections}\n\n{}",
        lease_end_epoch.saturating_sub(epoch + 1),
        tables.join("\n\n")
    )
}

fn describe_disk(relay: &RelayReport) -> String {
    match (relay.limited_size_class, relay.disk_shortfall_mb) {
        (Some(size_class), _) => format!("limits classes from {size_class} B"),
        (None, Some(0)) => "ok".into(),
        (None, Some(shortfall_mb)) => format!("{shortfall_mb} MB below budget"),
        (None, None) => "-".into(),
    }
}

fn render_relays(relays: &[RelayReport]) -> String {
    let header = [
        "RELAY",
        "ADDRESS",
        "REGION",
        "ROSTER",
        "STATE",
        "REPAIR",
        "LOST",
        "REPLICA",
        "VERSION",
        "HEIGHT",
        "ACCEPTED/S",
        "REJECTED",
        "DISK",
    ];
    let render_row = |relay: &RelayReport| {
        [
            &relay.name,
            &relay.address,
            &relay.region,
            relay.roster,
            relay.state,
            &relay.repair_backlog_epochs.map_or("-".into(), |epoch_count| epoch_count.to_string()),
            &relay.lost_epochs.map_or("-".into(), |epoch_count| epoch_count.to_string()),
            relay.replica.as_deref().unwrap_or("-"),
            relay.version.as_deref().unwrap_or("-"),
            &relay.height.map_or("-".into(), |height| height.to_string()),
            &format!("{:.2}", relay.accepted_per_s),
            &relay.rejections.values().copied().fold(0, u64::saturating_add).to_string(),
            &describe_disk(relay),
        ]
        .map(str::to_owned)
    };
    render_table(header, relays.iter().map(render_row))
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn relay_that_is_removed_before_its_first_epoch_is_leaving() {
        let network = TestNetwork::new(5).network;
        let relay = network.genesis.relays().next().unwrap();
        for (epoch, end_epoch, expected) in [
            (9, None, ("joining", true)),
            (9, Some(10), ("leaving", true)),
            (10, None, ("active", false)),
            (10, Some(20), ("leaving", false)),
        ] {
            let info = RelayInfo { first_epoch: Epoch(10), end_epoch: end_epoch.map(Epoch), ..RelayInfo::clone(relay) };
            let report = RelayReport::new(&info, Epoch(epoch));
            assert_eq!((report.roster, report.is_inactive), expected);
        }
    }

    #[test]
    fn relay_is_undialable_if_two_others_say_so() {
        let make_report =
            |(id, undialable_ids)| RelayReport { id: RelayId(id), undialable_ids, ..RelayReport::default() };
        let mut relays = [(1, vec![]), (2, vec![1, 3, 3]), (3, vec![1])].map(make_report);
        mark_undialable_relays(&mut relays);
        assert_eq!(relays.map(|relay| relay.state), ["undialable", "", ""]);
    }

    #[test]
    fn relay_is_suspended_until_its_return_is_published_and_then_returning() {
        let network = TestNetwork::new(5).network;
        let relay = network.genesis.relays().next().unwrap();
        for (epoch, end_epoch, expected) in [
            (9, None, ("suspended", false)),
            (10, None, ("suspended", true)),
            (19, Some(20), ("returning", true)),
            (20, Some(20), ("active", false)),
        ] {
            let suspensions = vec![wire::Suspension { first_epoch: 10, end_epoch, handover_epoch: None }];
            let report = RelayReport::new(&RelayInfo { suspensions, ..RelayInfo::clone(relay) }, Epoch(epoch));
            assert_eq!((report.roster, report.is_inactive), expected);
        }
    }
}
