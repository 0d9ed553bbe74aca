//! Copies the readable rows of a damaged database into the one that was rebuilt from its keys.

use rusqlite::types::ValueRef;
use rusqlite::{Connection, Row, params_from_iter};

use super::connection::{check_authentication, is_content_error, list_tables};
use super::key_file::is_key_table;
use crate::store::received::{DIGEST_BYTES, compute_digest};
use crate::{MessageUid, Result, SortKey};

/// The tables whose content is fetched again. `known_ids` would keep a lost message from that.
const CACHE_TABLES: [&str; 3] = ["admissions", "cache", "known_ids"];
/// The sent texts of releases before 0.4.0 have their sequence number plus this in place of a hash.
const LEGACY_TIEBREAK: u64 = 1 << 62;

/// Fills the tables of `target` that hold no keys. `open_source` must work again after a page has failed authentication.
pub fn salvage_rows(open_source: &dyn Fn() -> Result<Option<Connection>>, target: &Connection) -> Result<()> {
    let Some(mut source) = open_source()? else { return Ok(()) };
    target.execute_batch("PRAGMA foreign_keys = OFF; BEGIN")?;
    for table in
        list_tables(target)?.iter().filter(|table| !is_key_table(table) && !CACHE_TABLES.contains(&table.as_str()))
    {
        let sql = "SELECT NOT wr FROM pragma_table_list(?)";
        let has_row_ids: bool = target.query_row(sql, [table], |row| row.get(0))?;
        let (mut first_id, mut skipped_count) = (Some(i64::MIN), 0i64);
        while let Some(id) = first_id {
            let mut last_id = None;
            match copy_rows(&source, target, table, has_row_ids.then_some(id), &mut last_id) {
                Err(error) if is_content_error(&error) => {}
                Err(error) => return Err(error.into()),
                Ok(()) => break,
            }
            if check_authentication(&source).is_err() {
                source = open_source()?.unwrap_or(source);
            }
            // Each attempt starts further behind the last readable row, until it is past the damaged pages.
            skipped_count = if last_id >= Some(id) { 0 } else { skipped_count };
            let step = 1 + skipped_count / 16;
            skipped_count = skipped_count.saturating_add(step);
            first_id = last_id.unwrap_or(0).max(id).checked_add(step).filter(|_| has_row_ids);
        }
    }
    delete_orphans(target)?;
    Ok(target.execute_batch("COMMIT; PRAGMA foreign_keys = ON")?)
}

/// Copies the intact rows of `table` from `first_id` on, up to the first that cannot be read.
fn copy_rows(
    source: &Connection,
    target: &Connection,
    table: &str,
    first_id: Option<i64>,
    last_id: &mut Option<i64>,
) -> rusqlite::Result<()> {
    let sql = match first_id {
        Some(id) => format!("SELECT rowid, * FROM {table} WHERE rowid >= {id} ORDER BY rowid"),
        None => format!("SELECT 0, * FROM {table}"),
    };
    let mut select = source.prepare(&sql)?;
    let (names, column_count) = (Vec::from_iter(select.column_names().skip(1)).join(","), select.column_count());
    let parameters = vec!["?"; column_count - 1].join(",");
    let mut insert = target.prepare(&format!("INSERT OR IGNORE INTO {table} ({names}) VALUES ({parameters})"))?;
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        check_authentication(source)?;
        *last_id = Some(row.get(0)?).max(*last_id);
        let values = (1..column_count).map(|index| row.get_ref(index).unwrap_or(ValueRef::Null));
        if has_intact_text(table, row)? {
            insert.execute(params_from_iter(values))?;
        }
    }
    check_authentication(source)
}

/// A changed text must not be sent, nor keep the intact one from being received again.
fn has_intact_text(table: &str, row: &Row) -> rusqlite::Result<bool> {
    if !["outbox", "received"].contains(&table) {
        return Ok(true);
    }
    let payload = row.get_ref("payload")?.as_blob()?;
    let digest = compute_digest(&MessageUid(row.get("uid")?), payload);
    if table == "received" {
        let is_erased = payload.is_empty() && row.get("is_read")?;
        return Ok(is_erased || row.get_ref("digest")?.as_blob()? == &digest[..DIGEST_BYTES]);
    }
    let tiebreaks =
        [SortKey::new(Default::default(), &digest).tiebreak, LEGACY_TIEBREAK + row.get::<_, u64>("sequence")?];
    Ok(payload.is_empty() || tiebreaks.contains(&row.get("tiebreak")?))
}

/// Deletes the rows whose parent is lost.
fn delete_orphans(connection: &Connection) -> Result<()> {
    let sql = "SELECT DISTINCT [table], parent, (SELECT [from] FROM pragma_foreign_key_list(violation.[table]) WHERE id = fkid)
               FROM pragma_foreign_key_check AS violation";
    loop {
        let violations: Vec<(String, String, String)> =
            connection.prepare(sql)?.query_map([], |row| row.try_into())?.collect::<rusqlite::Result<_>>()?;
        let mut deleted_count = 0;
        for (table, parent, column) in violations {
            let sql = format!(
                "DELETE FROM {table} WHERE {column} IS NOT NULL AND {column} NOT IN (SELECT rowid FROM {parent})"
            );
            deleted_count += connection.execute(&sql, [])?;
        }
        if deleted_count == 0 {
            return Ok(());
        }
    }
}
