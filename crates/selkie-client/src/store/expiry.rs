//! The epochs that the network has deleted or lost before this phone read them.

use std::ops::Range;

use selkie_protocol::{Epoch, Network, Timestamp};

use super::{Channel, ChannelKind, DeviceNumber, Store};
use crate::{CatchUpResult, ExpiredPeriod, Result};

/// Selects the inboxes of direct texts in `channels`, closed ones too.
const IS_INBOX: &str = "id IN (SELECT channel_id FROM inboxes WHERE NOT is_published)";

/// Returns the oldest epoch that the stores hold at `time`.
pub(crate) fn get_oldest_retained_epoch(network: &Network, time: Timestamp) -> Epoch {
    (time - network.parameters().retention()).epoch().max(Epoch(network.file.first_epoch))
}

/// What the phone knows of a period that it will never read completely.
#[derive(Clone, Copy)]
pub(crate) enum Expiry {
    /// It has expired unread, and is not before the invite's date, so the channel existed.
    Expired,
    /// It has expired unread between the invite's verified start and its date: an invite does not show whether its maker
    /// was offline for that long or had a fast clock. Or it is one of the [`Channel::uncertain_epochs`].
    Unknown,
}

impl Expiry {
    fn select_epochs(self, channel: &Channel, epochs: Range<Epoch>) -> Range<Epoch> {
        match self {
            Self::Expired => epochs.start.max(channel.invite_epoch)..epochs.end,
            Self::Unknown => epochs.start..epochs.end.min(channel.invite_epoch),
        }
    }
}

fn count_epochs(periods: &[ExpiredPeriod]) -> u64 {
    periods.iter().map(|period| period.epochs.end.0 - period.epochs.start.0).sum()
}

impl Store {
    /// Returns the periods that are not dismissed, of `channel` or of all channels.
    pub(crate) fn list_expired(
        &self,
        network: &Network,
        channel: Option<&str>,
        expiry: Expiry,
    ) -> Result<Vec<ExpiredPeriod>> {
        let (channels, end_epoch) = (self.select_channels(channel)?, self.get_expiry_end(network)?);
        Ok(Self::find_expired(network, &channels, expiry, end_epoch, |channel| channel.dismissed_end_epoch))
    }

    /// Returns the result of a catch-up at the phone's time `now` if that has skipped a lost epoch, or an expired one that
    /// is not dismissed. A catch-up skips by the network time, which can be an epoch ahead of the verified time. This
    /// records such an epoch for [`Self::list_expired`].
    pub(crate) fn record_unreadable_epochs(&self, network: &Network, now: Timestamp) -> Result<Option<CatchUpResult>> {
        let channels = self.select_channels(None)?;
        let end_epoch = get_oldest_retained_epoch(network, self.estimate_network_time(now)?);
        let [has_expired, has_unknown] = [Expiry::Expired, Expiry::Unknown].map(|expiry| {
            !Self::find_expired(network, &channels, expiry, end_epoch, |channel| channel.dismissed_end_epoch).is_empty()
        });
        // The limit keeps a wrong clock or a lying proxy from hiding retained epochs behind a dismissal.
        let skipped_end_epoch = end_epoch.min(self.get_verified_expiry_end(network)?.next());
        if (has_expired || has_unknown) && skipped_end_epoch > self.get_expiry_end(network)? {
            self.save_number(DeviceNumber::SkippedEndEpoch, skipped_end_epoch.0)?;
        }
        let is_incomplete = has_expired || self.count_lost(network)? > 0;
        Ok(if is_incomplete { Some(CatchUpResult::Incomplete) } else { has_unknown.then_some(CatchUpResult::Unknown) })
    }

    /// Returns the retained periods of `channel`, or of all chats, that the stores cannot recover.
    pub(crate) fn find_lost(&self, network: &Network, channel: Option<&str>) -> Result<Vec<ExpiredPeriod>> {
        let mut channels = self.select_channels(channel)?;
        // An epoch of these expires with that of the inbox, but has other stores.
        let condition =
            "(kind = 'published_inbox' OR kind = 'devices' AND (SELECT has_other_devices FROM device)) AND ?";
        let hidden_channels = self.query_channels(condition, [channel.is_none()])?.into_iter();
        channels.extend(hidden_channels.filter(|channel| !channel.lost_epochs.is_empty()).map(|mut channel| {
            channel.name.clear();
            channel
        }));
        let first_retained_epoch = self.get_expiry_end(network)?;
        let periods = channels.iter().flat_map(|channel| {
            (channel.lost_epochs.iter())
                .flat_map(move |lost| channel.list_gaps(Epoch(lost.start).max(first_retained_epoch)..Epoch(lost.end)))
                .map(|gap| ExpiredPeriod { channel: channel.name.clone(), epochs: Epoch(gap.start)..Epoch(gap.end) })
        });
        Ok(periods.collect())
    }

    pub(crate) fn count_lost(&self, network: &Network) -> Result<u64> {
        Ok(count_epochs(&self.find_lost(network, None)?))
    }

    /// Loads the cursors of the chat named `channel`, or of all chats. Those of the inboxes have the contact's name, or none.
    pub(crate) fn select_channels(&self, channel: Option<&str>) -> Result<Vec<Channel>> {
        let chat = channel.map(|name| self.find_channel(name)).transpose()?;
        if let Some(Channel { kind: ChannelKind::Channel, .. }) = chat {
            return Ok(Vec::from_iter(chat));
        } else if let Some(Channel { kind: ChannelKind::Archived, .. }) = chat {
            return Ok(Vec::new());
        }
        let mut channels = self.query_channels(&format!("{IS_INBOX} OR kind = 'channel' AND ?"), [chat.is_none()])?;
        for inbox in channels.iter_mut().filter(|channel| !matches!(channel.kind, ChannelKind::Channel)) {
            let sql = "SELECT end_epoch FROM inboxes WHERE channel_id = ?";
            let end_epoch = self.query_value::<Option<u64>>(sql, [inbox.id.0])?;
            inbox.complete_epochs.extend(end_epoch.map(|end_epoch| end_epoch..u64::MAX));
            inbox.name = channel.unwrap_or_default().into();
            if let Some(contact) = &chat {
                inbox.first_epoch = inbox.first_epoch.max(contact.first_epoch);
                inbox.dismissed_end_epoch = inbox.dismissed_end_epoch.max(contact.dismissed_end_epoch);
            }
        }
        Ok(channels)
    }

    /// Counts the expired epochs of `channels`, dismissed or not.
    pub(crate) fn count_expired(&self, network: &Network, channels: &[Channel], expiry: Expiry) -> Result<u64> {
        Ok(count_epochs(&Self::find_expired(network, channels, expiry, self.get_expiry_end(network)?, |_| Epoch(0))))
    }

    pub(crate) fn dismiss_expired(&self, network: &Network, period: &ExpiredPeriod) -> Result<()> {
        let (name, epochs) = (&period.channel, period.epochs.start.0..period.epochs.end.0);
        let mut cursors = self.select_channels(Some(name.as_str()).filter(|name| !name.is_empty()))?;
        cursors.retain(|channel| channel.name == *name);
        // It can be recent, so its dismissal must not cover the earlier epochs that have yet to expire.
        let is_uncertain =
            |channel: &&Channel| !epochs.is_empty() && channel.uncertain_epochs.gaps(&epochs).next().is_none();
        if let Some(channel) = cursors.iter().find(is_uncertain) {
            return self
                .update_uncertain_epochs(channel.id, |uncertain_epochs| uncertain_epochs.remove(epochs.clone()));
        }
        let sql = &format!(
            "UPDATE channels SET dismissed_end_epoch = max(dismissed_end_epoch, ?1) WHERE name = ?2 OR {IS_INBOX} AND ?2 = ''"
        );
        // A repeated dismissal of an uncertain period arrives here too.
        self.execute(sql, (epochs.end.min(self.get_expiry_end(network)?.0), name)).map(drop)
    }

    pub(crate) fn find_first_incomplete_epoch(&self, network: &Network) -> Result<Option<Epoch>> {
        let (epochs, channels) = (self.get_expiry_end(network)?..Epoch(u64::MAX), self.load_channels()?);
        Ok(channels.iter().flat_map(|channel| channel.list_gaps(epochs.clone())).map(|gap| Epoch(gap.start)).min())
    }

    pub(super) fn get_expiry_end(&self, network: &Network) -> Result<Epoch> {
        let skipped_end_epoch = Epoch(self.load_number(DeviceNumber::SkippedEndEpoch)?);
        Ok(self.get_verified_expiry_end(network)?.max(skipped_end_epoch))
    }

    fn get_verified_expiry_end(&self, network: &Network) -> Result<Epoch> {
        Ok(get_oldest_retained_epoch(network, self.load_verified_time()?.unwrap_or_default()))
    }

    fn find_expired(
        network: &Network,
        channels: &[Channel],
        expiry: Expiry,
        end_epoch: Epoch,
        get_min_epoch: impl Fn(&Channel) -> Epoch,
    ) -> Vec<ExpiredPeriod> {
        let periods = channels.iter().flat_map(|channel| {
            let start_epoch = get_min_epoch(channel).max(Epoch(network.file.first_epoch));
            let uncertain_periods = channel.uncertain_epochs.iter().filter(|_| matches!(expiry, Expiry::Unknown));
            (channel.list_unread_gaps(expiry.select_epochs(channel, start_epoch..end_epoch)).into_iter())
                .chain(uncertain_periods.cloned())
                .map(|gap| ExpiredPeriod { channel: channel.name.clone(), epochs: Epoch(gap.start)..Epoch(gap.end) })
        });
        periods.collect()
    }
}
