//! Protocol versions. A connection uses the highest version that both ends support. Behavior on which the whole network
//! must agree, such as placement, follows the version that the directory has activated for an epoch.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU32, Ordering};

use crate::{Epoch, Rejection, RejectionCode, wire};

/// The version of all epochs before the directory's first activation.
pub const FIRST_VERSION: u32 = 4;

/// From this version, the registry plans a row's seats together, and delays a routine delegate's changes by a lease.
pub const VERSION_5: u32 = 5;

static MAX_VERSION: AtomicU32 = AtomicU32::new(VERSION_5);

/// The versions that this program supports.
pub fn get_supported_versions() -> RangeInclusive<u32> {
    FIRST_VERSION..=MAX_VERSION.load(Ordering::Relaxed)
}

/// A version that no release has. It differs from its predecessor only in its rosters' hashes.
#[cfg(feature = "testing")]
pub const TEST_VERSION: u32 = VERSION_5 + 1;

/// Makes this process support [`TEST_VERSION`]. Call it before any directory is decoded or connection is made.
#[cfg(feature = "testing")]
pub fn enable_test_version() {
    MAX_VERSION.store(TEST_VERSION, Ordering::Relaxed);
}

/// The network uses a version that this program lacks, or has scheduled one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "upgrade this program: the network uses protocol version {version} from epoch {first_epoch}, and it supports at most {}",
    get_supported_versions().end()
)]
pub struct UpgradeRequired {
    /// The lowest activated version that this program lacks.
    pub version: u32,
    /// The first epoch that needs it.
    pub first_epoch: Epoch,
}

impl From<UpgradeRequired> for Rejection {
    fn from(error: UpgradeRequired) -> Self {
        Self::new(RejectionCode::UpgradeRequired, error.to_string())
    }
}

/// A directory's activations.
#[derive(Debug)]
pub struct VersionSchedule(Vec<wire::VersionActivation>);

impl VersionSchedule {
    /// Refuses `activations` unless their versions rise, and their epochs do not fall.
    pub(crate) fn new(activations: Vec<wire::VersionActivation>) -> Result<Self, Rejection> {
        let mut previous = wire::VersionActivation { first_epoch: 0, version: FIRST_VERSION };
        for &activation in &activations {
            if activation.version <= previous.version || activation.first_epoch < previous.first_epoch {
                let detail = format!("version {} is activated after version {}", activation.version, previous.version);
                return Err(Rejection::malformed(detail));
            }
            previous = activation;
        }
        Ok(Self(activations))
    }

    /// The version of `epoch`.
    pub fn get_version(&self, epoch: Epoch) -> u32 {
        let activation = self.0.iter().rfind(|activation| activation.first_epoch <= epoch.0);
        activation.map_or(FIRST_VERSION, |activation| activation.version)
    }

    /// The highest activated version and its first epoch, which may be in the future.
    pub fn get_newest(&self) -> (u32, Epoch) {
        self.0.last().map_or((FIRST_VERSION, Epoch(0)), |last| (last.version, Epoch(last.first_epoch)))
    }

    /// The first activation that this program lacks, which may be in the future.
    pub fn find_unsupported(&self) -> Option<UpgradeRequired> {
        let activation = self.0.iter().find(|activation| activation.version > *get_supported_versions().end())?;
        Some(UpgradeRequired { version: activation.version, first_epoch: Epoch(activation.first_epoch) })
    }

    /// Fails if this program lacks the version of `epoch`.
    pub fn check_supported(&self, epoch: Epoch) -> Result<(), UpgradeRequired> {
        self.find_unsupported().filter(|error| error.first_epoch <= epoch).map_or(Ok(()), Err)
    }

    pub(crate) fn list_first_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.0.iter().map(|activation| Epoch(activation.first_epoch))
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::testing::TestNetwork;
    use crate::{Checkpoint, Directory};

    fn decode_directory(network: &TestNetwork, activations: &[(u64, u32)]) -> Result<Directory, Rejection> {
        let mut directory = wire::Directory::decode(network.directory.encoded().clone()).unwrap();
        let make_activation = |&(first_epoch, version)| wire::VersionActivation { first_epoch, version };
        directory.version_activations = activations.iter().map(make_activation).collect();
        Directory::decode(&network.network, directory.encode_to_vec().into())
    }

    #[test]
    fn program_has_no_roster_for_a_version_that_it_lacks() {
        let network = TestNetwork::new(9);
        let first_epoch = Epoch(network.network.file.first_epoch + 10);
        let directory = decode_directory(&network, &[(first_epoch.0, 90), (first_epoch.0 + 5, 91)]).unwrap();
        let (root, hash) = (selkie_rln::MerkleTree::new().get_root(), vec![0; 32]);
        let head = wire::Checkpoint {
            previous_hash: hash.clone().into(),
            root: root.as_bytes().to_vec().into(),
            directory_hash: hash.clone().into(),
            delta_hash: hash.into(),
            lease_end_epoch: first_epoch.0 + 60,
            ..Default::default()
        };
        let head = Checkpoint::decode(&head.encode_to_vec()).unwrap();

        let roster = directory.get_leased_roster(&head, first_epoch.previous()).unwrap();
        assert_eq!(roster.hash(), network.roster().hash());
        for epoch in first_epoch.through(Epoch(first_epoch.0 + 6)) {
            assert!(directory.get_roster(epoch).is_none());
            let expected = UpgradeRequired { version: 90, first_epoch };
            assert_eq!(directory.get_leased_roster(&head, epoch).unwrap_err(), expected.into());
        }
        let versions = [9, 10, 14, 15].map(|offset| Epoch(network.network.file.first_epoch + offset));
        assert_eq!(versions.map(|epoch| directory.versions().get_version(epoch)), [FIRST_VERSION, 90, 90, 91]);
    }

    #[test]
    fn activations_out_of_order_are_refused() {
        let network = TestNetwork::new(5);
        for activations in [&[(1, FIRST_VERSION)][..], &[(1, 7), (2, 6)], &[(2, 6), (1, 7)]] {
            assert_eq!(decode_directory(&network, activations).unwrap_err().code, RejectionCode::Malformed);
        }
    }
}
