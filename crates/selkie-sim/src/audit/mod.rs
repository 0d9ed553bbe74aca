//! The privacy audit of a run: does anything that relays log, export, store or send link a member's epochs?
//!
//! [`start_audit`] picks the members and channels to follow. Each relay's [`Tap`] captures its part. [`Audit`]
//! reduces one machine's captures, metrics and disks to a [`Sample`] in the history, and [`judge_samples`] compares the
//! samples of all machines.
//!
//! # What is captured
//!
//! The audit follows 128 members, whose secrets it knows, through the first 12 epochs. A production relay has no
//! capture code.
//!
//! - Every vote request, vote and write about a followed message, forwarded ones too, and every registration of a tag.
//! - A sample of each other kind of frame between relays, except Raft's.
//! - Sealed requests, opened with the relay's key, and their proxies: each relay's first 32,767 publishes and reservations, 2,047 fanout
//!   or witness requests, 511 reads and 511 registry requests (`Locate` among them), and then a sample. The proxy of a publish is
//!   known only if its second hop runs on the coordinator's machine.
//! - The writes and reads of shards that a store gets, up to 16 MiB.
//! - A sample of each log statement at level `trace`, those of dependencies included.
//! - The last page of metrics, and the first 4 MiB of each file in the data directory, up to 64 MiB.
//!
//! # What each check reports as a violation
//!
//! - `private_logs` and `private_metrics`: a line holds a secret, commitment, address, routing key, tag, nullifier,
//!   signal, message id or reservation key.
//! - `private_disks` and `private_frames`: a file, frame or request holds a secret, routing key or address, or a
//!   commitment as well as a message or tag. Or a fanout or witness request has tags of two epochs, or a reservation holds
//!   a nullifier, signal or tag.
//! - `private_inbox_reads`: a store gets a read of an inbox from the reader's proxy, or together with other tags.
//! - `private_gateway`: a file of the gateway holds any of those values but a handle, or its log holds any.
//! - `scattered_tokens`: among 20 relays or more, stores mostly pass a message's tokens to one forwarder, or to each other.
//! - `separate_shard_proxies`: among 20 relays or more, the proxy of a shard's write or read stores a shard of that part.
//! - `separate_shard_pools`: without faults and with enough relays, one stores parts of a file from two epochs.
//! - `no_sender_beside`: a member's leaf index or address is beside most of its messages, and not beside as many of the
//!   others of that time and size: in a frame, in a file as the nearest message on one side within 512 bytes, or in the
//!   coordinator's log within 250 ms. Addresses are tested only on loopback.
//! - `no_shared_value`: any field of one member's messages, reservations and shards, read by reflection, has eight bytes in common in two
//!   epochs.
//! - `no_personal_root`: a member keeps a root into another epoch, and no other member uses it then.
//! - `unmatchable`: one feature matches messages across epochs better than size class and time do.
//!
//! The features are the root, tag, stores, entry store, attesters, signers, the signers' and the coordinator's overlap
//! with the member's proxies, coordinator, transfer proxy, `message_id`, the first `message_id`, relay ids beside the message, and the clock offset. A
//! feature fails if chance gives its result with a probability below 10⁻¹⁰, such as 607 right of 1,000. A weaker bias
//! passes. Partitions and the 75 s after them are left out, and so are a phone's roots for 75 s after it returns.
//!
//! A push handle and an inbox's secret and address count as routing keys, and an inbox's blinded keys as tags. A push
//! token must be in no relay's file, and a frame to a forwarder must hold no private value.
//!
//! The last three checks need a run that spans two epochs. The tests plant a leak for each check and feature.

mod capture;
mod fields;
mod inspector;
mod matching;
mod proxy_links;
mod push;
mod residual;
mod sample;
mod scanner;
mod sender_mentions;
mod shards;
mod significance;
mod subjects;
mod tap;
#[cfg(test)]
mod tests;
mod verdict;

use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use capture::Entry;
use inspector::{Inspector, RelayEvidence};
pub use matching::MatchingResult;
pub use proxy_links::ProxyLinks;
use push::{TokenScanner, judge_forwarders};
use rayon::prelude::*;
pub use residual::ResidualLeaks;
pub use sample::Sample;
use subjects::Subjects;
pub use tap::Tap;
use tokio::task::{JoinHandle, spawn_blocking};
pub use verdict::{PrivacyFigures, judge_samples};

use crate::history::RelayIndex;
use crate::run::Run;
use crate::testbed::Testbed;

/// The scan reads this much of each file, from its start.
const MAX_FILE_BYTES: u64 = 4 << 20;
/// The scan reads no further file of a data directory once it has read this much.
const MAX_DIRECTORY_BYTES: usize = 64 << 20;
const METRICS_TIMEOUT: Duration = Duration::from_secs(2);

/// An audit in progress on this machine.
pub struct Audit {
    testbed: Arc<Testbed>,
    subjects: JoinHandle<Result<Option<Subjects>>>,
}

/// Tells this machine's relays which messages to capture.
pub fn start_audit(run: &Run) -> Audit {
    let (testbed, start_time) = (run.testbed.clone(), run.clock.start_time);
    let select_subjects = move || {
        if testbed.list_local_relays().next().is_none() {
            return Ok(None);
        }
        let subjects = Subjects::select(&testbed, start_time);
        subjects.build_watchlist().save(testbed.layout.get_directory())?;
        Ok(Some(subjects))
    };
    Audit { testbed: run.testbed.clone(), subjects: spawn_blocking(select_subjects) }
}

impl Audit {
    /// Fetches the metrics page of each local relay, in order. A relay that is down or paused has none.
    pub async fn fetch_metrics(&self) -> Result<Vec<Option<String>>> {
        let client = selkie_voucher::configure_http_client().no_proxy().timeout(METRICS_TIMEOUT).build()?;
        let fetch_page = async |relay: RelayIndex| {
            let log = fs_err::read_to_string(self.testbed.layout.get_relay(relay as usize).log_file).ok()?;
            let address = log.rsplit_once("metrics_address=")?.1.split_whitespace().next()?;
            client.get(format!("http://{address}/metrics")).send().await.ok()?.text().await.ok()
        };
        Ok(futures_util::future::join_all(self.testbed.list_local_relays().map(fetch_page)).await)
    }

    /// Inspects what the stopped local relays have left. `metrics` is the result of [`Audit::fetch_metrics`].
    pub async fn collect_sample(self, metrics: Vec<Option<String>>) -> Result<Sample> {
        let Self { testbed, subjects } = self;
        let Some(subjects) = subjects.await?? else { return Ok(Sample::default()) };
        spawn_blocking(move || inspect_relays(&testbed, &subjects, metrics)).await?
    }
}

fn inspect_relays(testbed: &Testbed, subjects: &Subjects, metrics: Vec<Option<String>>) -> Result<Sample> {
    let relays: Vec<_> = testbed.list_local_relays().zip(metrics).collect();
    let load_entries = |relay: RelayIndex| capture::load_entries(&testbed.layout.get_relay(relay as usize).directory);
    let index_entries = |(relay, _): &(RelayIndex, _)| {
        let entries = load_entries(*relay)?;
        let ballots = Vec::from_iter(entries.iter().filter_map(Entry::find_ballot));
        let forwarded = Vec::from_iter(entries.iter().filter_map(Entry::find_forwarded_request));
        let tokens = Vec::from_iter(entries.iter().filter_map(Entry::find_token));
        anyhow::Ok(((ballots, tokens), (forwarded, Vec::from_iter(entries.iter().filter_map(Entry::find_direct_read)))))
    };
    let ((ballots, tokens), (forwarded, direct_reads)): ((Vec<_>, Vec<_>), (Vec<_>, Vec<_>)) =
        relays.par_iter().map(index_entries).collect::<Result<_>>()?;
    let channels =
        (testbed.plan.topology.list_shared_channels()).map(|channel| (channel, testbed.keys.derive_invite(channel)));
    let mut inspector = Inspector::new(subjects, &Vec::from_iter(channels), ballots.into_iter().flatten());
    inspector.origin_proxies.extend(forwarded.into_iter().flatten());
    inspector.direct_reads.extend(direct_reads.into_iter().flatten());
    inspector.token_scanner = TokenScanner::new(tokens.concat());
    let inspect_relay = |(relay, metrics): (RelayIndex, Option<String>)| {
        let layout = testbed.layout.get_relay(relay as usize);
        let evidence = RelayEvidence {
            relay,
            keys: &testbed.keys.relays[relay as usize],
            entries: load_entries(relay)?,
            standard_error: if layout.log_file.exists() { read_file_start(&layout.log_file)? } else { Vec::new() },
            metrics,
            files: read_directory(&layout.data_directory).with_context(|| format!("cannot audit relay {relay}"))?,
        };
        anyhow::Ok(inspector.inspect_relay(&evidence))
    };
    let sample =
        relays.into_par_iter().map(inspect_relay).try_reduce(Sample::default, |left, right| Ok(left.merge(right)))?;
    let sample = judge_forwarders(&sample).merge(sample);
    if !testbed.has_gateway() {
        return Ok(sample);
    }
    let layout = testbed.layout.get_gateway();
    let (files, log) = (read_directory(&layout.data_directory)?, read_file_start(&layout.log_file)?);
    Ok(sample.merge(inspector.inspect_gateway(&files, &log)))
}

/// Returns the name and the start of each file, smallest first, so that the limit leaves out only bulk data.
fn read_directory(directory: &Path) -> Result<Vec<(String, Vec<u8>)>> {
    if !directory.exists() {
        return Ok(Vec::new());
    }
    let mut entries = fs_err::read_dir(directory)?.collect::<Result<Vec<_>, _>>()?;
    entries.sort_by_cached_key(|entry| entry.metadata().map_or(0, |metadata| metadata.len()));
    let (mut files, mut total_bytes) = (Vec::new(), 0);
    for entry in entries {
        if total_bytes < MAX_DIRECTORY_BYTES {
            let contents = read_file_start(&entry.path())?;
            total_bytes += contents.len();
            files.push((entry.file_name().to_string_lossy().into_owned(), contents));
        }
    }
    Ok(files)
}

fn read_file_start(path: &Path) -> Result<Vec<u8>> {
    let mut contents = Vec::new();
    fs_err::File::open(path)?.take(MAX_FILE_BYTES).read_to_end(&mut contents)?;
    Ok(contents)
}
