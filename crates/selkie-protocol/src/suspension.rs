//! When a relay is in the roster: from its admission to its removal, except while it is suspended.

use crate::{Epoch, RelayInfo, wire};

impl wire::Suspension {
    fn contains(&self, epoch: Epoch) -> bool {
        self.first_epoch <= epoch.0 && self.end_epoch.is_none_or(|end_epoch| epoch.0 < end_epoch)
    }
}

impl RelayInfo {
    /// Whether the roster of `epoch` has the relay.
    pub fn is_active(&self, epoch: Epoch) -> bool {
        self.first_epoch <= epoch && !self.has_departed(epoch)
    }

    /// Whether a removal or a suspension keeps the relay out of the roster of `epoch`.
    pub fn has_departed(&self, epoch: Epoch) -> bool {
        self.is_removed(epoch) || self.suspensions.iter().any(|suspension| suspension.contains(epoch))
    }

    /// Whether the relay's removal has taken effect by `epoch`.
    pub fn is_removed(&self, epoch: Epoch) -> bool {
        self.end_epoch.is_some_and(|end_epoch| end_epoch <= epoch)
    }

    /// Whether the relay is in the roster once every published change has taken effect.
    pub fn is_staying(&self) -> bool {
        self.end_epoch.is_none() && self.get_open_suspension().is_none()
    }

    /// The suspension whose end is not published. It may not have begun.
    pub fn get_open_suspension(&self) -> Option<&wire::Suspension> {
        self.suspensions.last().filter(|suspension| suspension.end_epoch.is_none())
    }

    /// The epochs in which the relay enters or leaves the roster.
    pub(crate) fn list_service_changes(&self) -> impl Iterator<Item = Epoch> {
        let bounds = self.suspensions.iter().flat_map(|it| [Some(it.first_epoch), it.end_epoch]).flatten();
        bounds.map(Epoch).chain([self.first_epoch]).chain(self.end_epoch)
    }

    /// The epochs from which successors keep the relay's earlier messages, in ascending order.
    pub(crate) fn list_handover_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.suspensions.iter().filter_map(|suspension| suspension.handover_epoch).map(Epoch).chain(self.end_epoch)
    }
}
