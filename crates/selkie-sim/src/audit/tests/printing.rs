//! Private values either have no `Debug` and `Display`, or print the same whatever they hold.

use std::fmt::{Debug, Display};
use std::marker::PhantomData;

use selkie_client::{Identity, Invite};
use selkie_protocol::{Envelope, Epoch, InboxAddress, InboxKey, InboxSignature, MessageId, Tag, TagPrefix, wire};
use selkie_rln::{Commitment, ExternalNullifier, IdentitySecret, MerkleTree, Nullifier, Signal, TreeNode, Witness};

use crate::plan::derive_rng;

/// An inherent constant, which exists only if `T` has the trait, takes precedence over the one in [`Fallback`].
struct Probe<T>(PhantomData<T>);

trait Fallback {
    const HAS_DEBUG: bool = false;
    const HAS_DISPLAY: bool = false;
}

impl<T> Fallback for Probe<T> {}

impl<T: Debug> Probe<T> {
    const HAS_DEBUG: bool = true;
}

impl<T: Display> Probe<T> {
    const HAS_DISPLAY: bool = true;
}

macro_rules! list_types_with {
    ($constant:ident: $($type:ty),*) => {
        [$(<Probe<$type>>::$constant.then_some(stringify!($type))),*].into_iter().flatten().collect::<Vec<_>>()
    };
}

#[test]
fn private_types_lack_the_formatting_traits() {
    let with_debug = list_types_with!(HAS_DEBUG: Epoch, selkie_relay::ConnectionId, selkie_relay::Event, selkie_relay::Action,
        wire::PeerFrame, wire::peer_frame::Body, wire::ClientFrame, wire::client_frame::Body, wire::Envelope, wire::Ballot,
        wire::Admit, wire::Subscribe, wire::Read, wire::GetTree, wire::Register, wire::Registered, wire::NodeChange);
    assert_eq!(with_debug, ["Epoch"]);
    let with_display = list_types_with!(HAS_DISPLAY: Epoch, IdentitySecret, Commitment, Nullifier, Signal, TreeNode, Tag,
        TagPrefix, MessageId, Invite, Identity, InboxKey, InboxAddress, InboxSignature);
    assert_eq!(with_display, ["Epoch"]);
}

#[test]
fn debug_output_does_not_depend_on_private_values() {
    let format_values = |leaf_index: u32| {
        let rng = &mut derive_rng(0, "printing", leaf_index.into());
        let (identity, invite, epoch) = (Identity::generate(rng), Invite::generate(rng), Epoch(9));
        let (secret, tag, message_id) = (identity.secret.clone(), invite.derive_tag(epoch), leaf_index as u16 % 20);
        let (commitment, external_nullifier) = (secret.compute_commitment(), ExternalNullifier::derive("test", &[]));
        let nullifier = secret.compute_nullifier(&external_nullifier, message_id);
        let envelope = Envelope::new(epoch, tag, vec![leaf_index as u8; 320].into(), nullifier).unwrap();
        let (_, y) = secret.compute_share(&external_nullifier, message_id, envelope.ballot().x);
        let mut tree = MerkleTree::new();
        tree.apply_changes(&[(leaf_index, commitment.into())]).unwrap();
        let (path, upper_path) = (tree.get_path(leaf_index).unwrap(), tree.get_upper_path(leaf_index / 1024).unwrap());
        let witness = Witness { secret, path: path.clone(), external_nullifier, message_id, limit: 20 };
        let values: [&dyn Debug; 14] = [
            &identity,
            &identity.owner_key.get_public_key(),
            &commitment,
            &TreeNode::from(commitment),
            &invite,
            &tag,
            &tag.prefix(),
            &envelope,
            envelope.ballot(),
            &envelope.id(),
            &y,
            &path,
            &upper_path,
            &witness,
        ];
        format!("{values:#?}")
    };
    assert_eq!(format_values(1), format_values(5_002));
}
