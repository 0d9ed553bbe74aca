//! Protocol messages that save the next start a download.

use prost::Message;

use super::Store;
use crate::Result;

#[derive(Clone, Copy)]
pub(crate) enum CacheKey {
    /// A `View` with its directory.
    View,
    /// A `Tree` with the member's whole bucket.
    Tree,
    /// Present from when the redials were used up until the next completed handshake.
    IsRedialBudgetSpent,
}

impl CacheKey {
    fn name(self) -> &'static str {
        match self {
            Self::View => "view",
            Self::Tree => "tree",
            Self::IsRedialBudgetSpent => "is_redial_budget_spent",
        }
    }
}

impl Store {
    /// Whether another run can read this database.
    pub(crate) fn is_persistent(&self) -> bool {
        self.home().is_some()
    }

    pub(crate) fn load_cached<T: Message + Default>(&self, key: CacheKey) -> Result<Option<T>> {
        self.load_message("SELECT content FROM cache WHERE name = ?", [key.name()])
    }

    pub(crate) fn save_cached(&self, key: CacheKey, content: &impl Message) -> Result<()> {
        self.execute("REPLACE INTO cache VALUES (?, ?)", (key.name(), content.encode_to_vec()))?;
        Ok(())
    }

    pub(crate) fn remove_cached(&self, key: CacheKey) -> Result<()> {
        self.execute("DELETE FROM cache WHERE name = ?", [key.name()])?;
        Ok(())
    }

    /// An entry that does not decode counts as missing.
    pub(super) fn load_message<T: Message + Default>(
        &self,
        sql: &str,
        parameters: impl rusqlite::Params,
    ) -> Result<Option<T>> {
        Ok(self.query_optional(sql, parameters, |row| Ok(T::decode(row.get_ref(0)?.as_blob()?).ok()))?.flatten())
    }
}
