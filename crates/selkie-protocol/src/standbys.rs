//! The standbys: relays that the operator allows to take over from a failed registry replica.

use std::sync::Arc;

use crate::domains::Domains;
use crate::{Directory, DomainKind, Epoch, Rejection, RelayId, RelayInfo};

/// The longest list of standbys.
pub const MAX_STANDBY_COUNT: usize = 16;

impl Directory {
    /// Refuses a list of standbys that is too long, or has a replica, a removed relay or a relay twice.
    pub fn check_standbys(&self, relay_ids: &[RelayId]) -> Result<(), Rejection> {
        let refuse = |detail| Err(Rejection::malformed(detail));
        if relay_ids.len() > MAX_STANDBY_COUNT {
            return refuse(format!("{} standbys exceed the limit of {MAX_STANDBY_COUNT}", relay_ids.len()));
        }
        for (index, &relay_id) in relay_ids.iter().enumerate() {
            let Some(RelayInfo { name, end_epoch: None, .. }) = self.get_relay(relay_id).map(Arc::as_ref) else {
                return refuse(format!("standby {relay_id} is unknown or removed"));
            };
            if self.replicas().contains(relay_id) {
                return refuse(format!("standby {name} is a registry replica already"));
            } else if relay_ids[..index].contains(&relay_id) {
                return refuse(format!("standby {name} is listed twice"));
            }
        }
        Ok(())
    }

    /// Lists the standbys that may replace the replica `replica_id`, best first.
    ///
    /// One may not share a host, an owner or a provider with more of the other replicas than the limits on seats allow, or
    /// than `replica_id` does. Among the rest, the one that shares least wins, and then the first of the list.
    pub fn rank_standbys(&self, replica_id: RelayId) -> Vec<RelayId> {
        let relays = Vec::from_iter(self.relays().cloned());
        let domains = Domains::number_domains(&relays, Epoch(u64::MAX));
        let get_domains = |relay_id| Some(domains[relays.binary_search_by_key(&relay_id, |relay| relay.id).ok()?]);
        let others = Vec::from_iter(self.replicas().ids().filter(|&id| id != replica_id).filter_map(get_domains));
        const KINDS: [DomainKind; 3] = [DomainKind::Host, DomainKind::Owner, DomainKind::Provider];
        let count_seats = |relay_id| {
            let shares = |other: &&Domains, kind| {
                get_domains(relay_id).is_some_and(|own| own.get_domain(kind) == other.get_domain(kind))
            };
            KINDS.map(|kind| 1 + others.iter().filter(|other| shares(other, kind)).count())
        };
        let former_counts = count_seats(replica_id);
        let is_allowed = |&relay_id: &RelayId| {
            self.get_relay(relay_id).is_some_and(|relay| relay.end_epoch.is_none())
                && (0..KINDS.len())
                    .all(|index| count_seats(relay_id)[index] <= KINDS[index].max_seats().max(former_counts[index]))
        };
        let mut standby_ids = Vec::from_iter(self.standby_ids().iter().copied().filter(is_allowed));
        standby_ids.sort_by_key(|&relay_id| count_seats(relay_id));
        standby_ids
    }
}

#[cfg(test)]
mod tests {
    use crate::testing::TestNetwork;

    #[test]
    fn standby_keeps_the_replicas_owners_distinct_and_prefers_another_provider() {
        let labels = [
            ("a", "p"),
            ("b", "p"),
            ("c", "q"),
            ("d", "r"),
            ("e", "s"),
            ("a", "t"),
            ("f", "p"),
            ("g", "q"),
            ("h", "u"),
        ];
        let test = TestNetwork::with_edit(9, |file| {
            for (relay, (owner, provider)) in file.relays.iter_mut().zip(labels) {
                (relay.owner, relay.provider, relay.is_standby) = (owner.into(), provider.into(), !relay.is_replica);
            }
        });
        let rank_standbys = |index: usize| {
            let standby_ids = test.directory.rank_standbys(test.relay_keys[index].relay_id());
            Vec::from_iter(standby_ids.into_iter().flat_map(|id| test.list_relay_ids().position(|other| other == id)))
        };
        assert_eq!([0, 2, 4].map(rank_standbys), [vec![5, 8, 6, 7], vec![7, 8], vec![8, 7]]);
    }

    #[test]
    fn any_standby_serves_on_one_host() {
        let test = TestNetwork::with_edit(6, |file| {
            (7400..).zip(&mut file.relays).for_each(|(port, relay)| relay.address = format!("127.0.0.1:{port}"));
            file.relays[5].is_standby = true;
        });
        assert_eq!(test.directory.rank_standbys(test.relay_keys[0].relay_id()), [test.relay_keys[5].relay_id()]);
    }
}
