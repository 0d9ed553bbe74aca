//! What this device knows about its member, and how each finding changes that.
//!
//! All devices of a member are equal. Each learns of another's withdrawal, or of a slashing, from the tree and the registry.

use selkie_protocol::Timestamp;

use crate::Membership;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DeviceState {
    Unregistered,
    /// The newest root that the device has seen holds the member at the stored leaf.
    Active,
    /// A signed root lacks the member at that leaf, and the registry has not said why yet.
    Locating,
    Leaving,
    Removed {
        refund_time: Timestamp,
    },
    Refunded,
    Slashed,
    /// The registry has lost an active member.
    Unlisted,
    /// The registry has lost a member that had withdrawn or was slashed. Only the user registers that again.
    UnlistedAfterRemoval,
}

/// What the network has shown about the member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    /// A root lacks the member at the stored leaf, and is newer than one that had it there.
    Absence,
    /// A root, or else the registry, shows this state.
    Membership(Membership),
}

impl DeviceState {
    /// Returns the state after `finding`. Any state can follow a removal, because a restore of the registry can undo that.
    #[must_use]
    pub fn apply_finding(self, finding: Finding) -> Self {
        match (self, finding) {
            (Self::Active, Finding::Absence) => Self::Locating,
            (_, Finding::Absence | Finding::Membership(Membership::Unregistered)) => self,
            (_, Finding::Membership(Membership::Active)) => Self::Active,
            (_, Finding::Membership(Membership::Leaving)) => Self::Leaving,
            (_, Finding::Membership(Membership::Removed { refund_time })) => Self::Removed { refund_time },
            (_, Finding::Membership(Membership::Refunded)) => Self::Refunded,
            (_, Finding::Membership(Membership::Slashed)) => Self::Slashed,
            (_, Finding::Membership(Membership::Unlisted)) if self.has_ended() => Self::UnlistedAfterRemoval,
            (_, Finding::Membership(Membership::Unlisted)) => Self::Unlisted,
        }
    }

    /// Whether the member has withdrawn or was slashed. Any other repeats a registration that the registry has lost.
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Unregistered | Self::Active | Self::Locating | Self::Unlisted)
    }

    /// Returns the state as applications see it.
    pub fn to_membership(self) -> Membership {
        match self {
            Self::Unregistered => Membership::Unregistered,
            Self::Active | Self::Locating => Membership::Active,
            Self::Leaving => Membership::Leaving,
            Self::Removed { refund_time } => Membership::Removed { refund_time },
            Self::Refunded => Membership::Refunded,
            Self::Slashed => Membership::Slashed,
            Self::Unlisted | Self::UnlistedAfterRemoval => Membership::Unlisted,
        }
    }

    /// Returns the name and the refund time that the database and identity codes store.
    pub fn to_parts(self) -> (&'static str, Option<u64>) {
        match self {
            Self::Locating => ("locating", None),
            Self::UnlistedAfterRemoval => ("unlisted_after_removal", None),
            Self::Removed { refund_time } => ("removed", Some(refund_time.0)),
            _ => (self.to_membership().name(), None),
        }
    }

    /// The inverse of [`Self::to_parts`].
    pub fn from_parts(name: &str, refund_time_ms: Option<u64>) -> Option<Self> {
        list_states(Timestamp(refund_time_ms.unwrap_or_default())).into_iter().find(|state| state.to_parts().0 == name)
    }
}

fn list_states(refund_time: Timestamp) -> [DeviceState; 9] {
    use DeviceState::*;
    [
        Unregistered,
        Active,
        Locating,
        Leaving,
        Removed { refund_time },
        Refunded,
        Slashed,
        Unlisted,
        UnlistedAfterRemoval,
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_state_survives_its_encoding() {
        for state in list_states(Timestamp(7)) {
            let (name, refund_time_ms) = state.to_parts();
            assert_eq!(DeviceState::from_parts(name, refund_time_ms), Some(state));
        }
    }

    #[test]
    fn application_sees_each_answer_of_the_registry_and_no_absence() {
        for state in list_states(Timestamp(7)) {
            assert_eq!(state.apply_finding(Finding::Absence).to_membership(), state.to_membership());
            for answer in list_states(Timestamp(8)).map(DeviceState::to_membership).into_iter().skip(1) {
                assert_eq!(state.apply_finding(Finding::Membership(answer)).to_membership(), answer, "{state:?}");
            }
        }
    }

    #[test]
    fn only_a_listing_undoes_the_end_of_a_membership() {
        let answers = list_states(Timestamp(8)).map(|state| Finding::Membership(state.to_membership()));
        for state in list_states(Timestamp(7)).into_iter().filter(|state| state.has_ended()) {
            for finding in answers.into_iter().chain([Finding::Absence]) {
                let expected = finding != Finding::Membership(Membership::Active);
                assert_eq!(state.apply_finding(finding).has_ended(), expected, "{state:?} after {finding:?}");
            }
        }
    }
}
