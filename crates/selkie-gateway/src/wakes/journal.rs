//! The wake-ups on disk, in `wakes.sqlite`.
//!
//! A row for each device would cost a page write for each push. So a commit appends one row with the states of all
//! changed devices. Once a minute a *sweep* rewrites the chunks of those devices, a few with each commit, and then
//! deletes the rows from before its start. Loading applies the remaining rows to the chunks, in order.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rusqlite::{Connection, params};
use selkie_protocol::{Epoch, Timestamp};
use serde::de::DeserializeOwned;

use super::list_accepted_epochs;
use super::outages::OutageRecord;
use super::scheduler::{CHUNK_SIZE, Record, Scheduler};
use crate::database::open_database;

const SWEEP_INTERVAL: Duration = Duration::from_secs(60);
const CHUNKS_PER_COMMIT: usize = 8;

/// Each `content` is encoded with postcard.
const SCHEMA: &str = "
    CREATE TABLE numbering (start_time_ms INTEGER NOT NULL) STRICT;
    CREATE TABLE chunks (chunk_index INTEGER PRIMARY KEY, content BLOB NOT NULL) STRICT;
    CREATE TABLE changes (sequence INTEGER PRIMARY KEY AUTOINCREMENT, content BLOB NOT NULL) STRICT;
    CREATE TABLE fingerprints (epoch INTEGER NOT NULL, content BLOB NOT NULL) STRICT;
    CREATE INDEX fingerprint_epochs ON fingerprints (epoch);
";

/// The one row has an [`OutageRecord`]. A journal of 0.4.0 lacks the table, and the time of its last contact is unknown.
const OUTAGE_SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS outages (id INTEGER PRIMARY KEY, contact_time_ms INTEGER, number_offset INTEGER NOT NULL) STRICT;
    INSERT OR IGNORE INTO outages VALUES (0, (SELECT 0 FROM numbering), 0);
";

struct Sweep {
    remaining_chunks: BTreeSet<u32>,
    last_sequence: i64,
}

pub(super) struct Journal {
    connection: Connection,
    last_sequence: i64,
    /// The chunks with changes since the last sweep's start.
    changed_chunks: BTreeSet<u32>,
    sweep: Option<Sweep>,
    sweep_time: Timestamp,
    /// As on disk.
    pub outage_record: OutageRecord,
}

fn visit_rows<T: DeserializeOwned>(connection: &Connection, sql: &str, mut visit: impl FnMut(i64, T)) -> Result<()> {
    let mut query = connection.prepare(sql)?;
    let mut rows = query.query([])?;
    while let Some(row) = rows.next()? {
        visit(row.get(0)?, postcard::from_bytes(row.get_ref(1)?.as_blob()?).context("wakes.sqlite is damaged")?);
    }
    Ok(())
}

impl Journal {
    pub fn load(data_directory: &Path, scheduler: &mut Scheduler) -> Result<Self> {
        let connection = open_database(&data_directory.join("wakes.sqlite"), SCHEMA)?;
        let (mut last_sequence, mut changed_chunks) = (0, BTreeSet::new());
        visit_rows(&connection, "SELECT * FROM chunks", |chunk_index, (numbers, records): (_, Vec<Record>)| {
            scheduler.restore_numbers(chunk_index as u32, numbers);
            records.into_iter().for_each(|record| scheduler.restore_record(record));
        })?;
        visit_rows(&connection, "SELECT * FROM changes ORDER BY sequence", |sequence, records: Vec<Record>| {
            last_sequence = sequence;
            changed_chunks.extend(records.iter().map(|record| record.0 / CHUNK_SIZE));
            records.into_iter().for_each(|record| scheduler.restore_record(record));
        })?;
        visit_rows(&connection, "SELECT * FROM fingerprints", |epoch, fingerprints| {
            scheduler.restore_fingerprints(Epoch(epoch as u64), fingerprints);
        })?;
        connection.execute_batch(OUTAGE_SCHEMA)?;
        let outage_record = connection.query_row("SELECT contact_time_ms, number_offset FROM outages", [], |row| {
            Ok(OutageRecord { contact_time: row.get::<_, Option<_>>(0)?.map(Timestamp), number_offset: row.get(1)? })
        })?;
        Ok(Self { connection, last_sequence, changed_chunks, sweep: None, sweep_time: Timestamp(0), outage_record })
    }

    pub fn save_outage_record(&mut self, record: OutageRecord) -> Result<()> {
        if std::mem::replace(&mut self.outage_record, record) != record {
            let mut update =
                self.connection.prepare_cached("UPDATE outages SET contact_time_ms = ?, number_offset = ?")?;
            update.execute(params![record.contact_time.map(|time| time.0), record.number_offset])?;
        }
        Ok(())
    }

    /// Returns the `now` of the journal's first call.
    pub fn read_start_time(&self, now: Timestamp) -> Result<Timestamp> {
        self.connection
            .execute("INSERT INTO numbering SELECT ? WHERE NOT EXISTS (SELECT * FROM numbering)", [now.0])?;
        Ok(Timestamp(self.connection.query_row("SELECT * FROM numbering", [], |row| row.get(0))?))
    }

    pub fn is_sweeping(&self) -> bool {
        self.sweep.is_some()
    }

    /// Makes the scheduler's changes durable, and advances the sweep.
    pub fn commit_changes(&mut self, now: Timestamp, scheduler: &mut Scheduler) -> Result<()> {
        let (transaction, (records, fingerprints)) = (self.connection.transaction()?, scheduler.take_changes());
        if !records.is_empty() {
            let mut insert = transaction.prepare_cached("INSERT INTO changes (content) VALUES (?)")?;
            self.last_sequence = insert.insert([postcard::to_stdvec(&records)?])?;
            self.changed_chunks.extend(records.iter().map(|record| record.0 / CHUNK_SIZE));
        }
        for (epoch, fingerprints) in fingerprints {
            let mut insert = transaction.prepare_cached("INSERT INTO fingerprints VALUES (?, ?)")?;
            insert.execute(params![epoch.0, postcard::to_stdvec(&fingerprints)?])?;
        }
        if self.sweep.is_none() && !(self.sweep_time..self.sweep_time + SWEEP_INTERVAL).contains(&now) {
            let remaining_chunks = std::mem::take(&mut self.changed_chunks);
            (self.sweep, self.sweep_time) = (Some(Sweep { remaining_chunks, last_sequence: self.last_sequence }), now);
        }
        if let Some(sweep) = &mut self.sweep {
            for chunk_index in std::iter::from_fn(|| sweep.remaining_chunks.pop_first()).take(CHUNKS_PER_COMMIT) {
                let mut insert = transaction.prepare_cached("INSERT OR REPLACE INTO chunks VALUES (?, ?)")?;
                insert.execute(params![chunk_index, postcard::to_stdvec(&scheduler.export_chunk(chunk_index))?])?;
            }
        }
        if let Some(sweep) = self.sweep.take_if(|sweep| sweep.remaining_chunks.is_empty()) {
            transaction.execute("DELETE FROM changes WHERE sequence <= ?", [sweep.last_sequence])?;
            transaction.execute("DELETE FROM fingerprints WHERE epoch < ?", [list_accepted_epochs(now).start().0])?;
        }
        Ok(transaction.commit()?)
    }
}
