//! Gives one column of a phone's database a wrong value.

use std::path::Path;

use arbitrary::Result;
use rusqlite::Connection;
use rusqlite::types::Value;
use selkie_sim::mutator::Mutator;

const LIST_COLUMNS: &str = "SELECT tables.name, columns.name
    FROM sqlite_schema AS tables, pragma_table_info(tables.name) AS columns
    WHERE tables.type = 'table' AND tables.name NOT LIKE 'sqlite%' AND columns.type = 'BLOB'";

/// Edits a column of bytes, which the library decodes itself. SQLite checks the others' types.
pub(super) fn damage_column(path: &Path, mutator: &mut Mutator) -> Result<()> {
    let connection = Connection::open(path).unwrap();
    let mut statement = connection.prepare(LIST_COLUMNS).unwrap();
    let columns = statement.query_map([], |row| Ok((row.get(0)?, row.get(1)?))).unwrap();
    let columns: Vec<(String, String)> = columns.map(|column| column.unwrap()).collect();
    let (table, column) = mutator.input.choose(&columns)?;
    if let Ok(Value::Blob(value)) = connection.query_row(&format!("SELECT {column} FROM {table}"), [], |row| row.get(0))
    {
        let sql = format!("UPDATE OR IGNORE {table} SET {column} = ?1 WHERE {column} = ?2");
        connection.execute(&sql, (&mutator.edit_bytes(&value)?[..], &value)).unwrap();
    }
    Ok(())
}
