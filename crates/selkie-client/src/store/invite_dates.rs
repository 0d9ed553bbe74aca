//! Where each channel starts, although the clocks of the inviter and of this phone can be wrong.

use rusqlite::Row;
use selkie_protocol::{Epoch, Timestamp};

use super::Store;
use crate::invite::InviteDate;
use crate::view::ClockOffset;
use crate::{Invite, Result};

impl Store {
    /// Returns the date of an invite that is made at `now`, by the phone's clock.
    pub(crate) fn get_current_date(&self, now: Timestamp) -> Result<InviteDate> {
        Ok(InviteDate::new(self.load_verified_time()?, self.estimate_network_time(now)?))
    }

    /// Returns the date of `invite`, which is no later than its join at `now`, by the phone's clock.
    pub(super) fn get_invite_date(&self, invite: &Invite, now: Timestamp) -> Result<InviteDate> {
        // Unlike another date, that of a rotation can be in the future.
        if invite.first_epoch() > Some(self.estimate_network_time(now)?.epoch()) {
            return self.get_current_date(now);
        }
        let undated = InviteDate::new(None, self.estimate_network_time(now)?);
        // After a start in the future, the inviter's clock or this phone's is wrong, so the invite can be of any age.
        let date = invite.date.filter(|date| date.first_epoch <= undated.invite_epoch).unwrap_or(undated);
        Ok(InviteDate { invite_epoch: date.invite_epoch.min(undated.invite_epoch), ..date })
    }

    /// Applies [`Self::get_invite_date`] again, now that the network is known to be in `current_epoch`.
    pub(crate) fn correct_future_dates(&self, current_epoch: Epoch) -> Result<()> {
        let sql = "UPDATE channels SET first_epoch = iif(first_epoch > ?1, 0, first_epoch),
                   invite_epoch = min(invite_epoch, ?1) WHERE max(first_epoch, invite_epoch) > ?1";
        self.execute(sql, [current_epoch.0]).map(drop)
    }

    /// Moves each channel's start back to where `offset` puts the join, if that is earlier.
    pub(super) fn correct_first_epochs(&self, offset: ClockOffset) -> Result<()> {
        let read_row = |row: &Row| Ok((row.get::<_, i64>(0)?, Timestamp(row.get(1)?)));
        for (id, joined_time) in
            self.query_rows("SELECT id, joined_local_ms FROM channels WHERE kind = 'channel'", [], read_row)?
        {
            let sql = "UPDATE channels SET first_epoch = ?1 WHERE id = ?2 AND first_epoch > ?1";
            self.execute(sql, (offset.to_network_time(joined_time).open_epochs().start().0, id))?;
        }
        Ok(())
    }
}
