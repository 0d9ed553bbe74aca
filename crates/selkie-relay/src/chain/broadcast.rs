//! The tree along which a new checkpoint spreads from the replicas to every relay.
//!
//! The replicas are its roots. The other relays follow in id order, rotated by the height, so that all take turns at
//! forwarding and a relay that withholds updates has other children each time. Those children fetch the update when an
//! announcement or a heartbeat shows that they lack it.

use selkie_protocol::{Checkpoint, Directory, RelayId};

/// With five replicas, three hops reach 2,925 relays.
const CHILD_COUNT: usize = 8;

/// The relays to which `own_id` sends the update with `checkpoint`. It takes over the children of unreachable relays.
pub fn list_recipients(
    directory: &Directory,
    checkpoint: &Checkpoint,
    own_id: RelayId,
    is_reachable: impl Fn(RelayId) -> bool,
) -> Vec<RelayId> {
    let (order, root_count) = arrange_relays(directory, checkpoint);
    let Some(own_position) = order.iter().position(|&relay_id| relay_id == own_id) else { return Vec::new() };
    let mut parents = vec![own_position];
    if own_position < root_count {
        let next_roots = (1..root_count).map(|step| (own_position + step) % root_count);
        parents.extend(next_roots.take_while(|&position| !is_reachable(order[position])));
    }
    let mut recipients = Vec::new();
    while let Some(parent) = parents.pop() {
        for (position, &child) in order.iter().enumerate().skip(root_count + parent * CHILD_COUNT).take(CHILD_COUNT) {
            if is_reachable(child) { recipients.push(child) } else { parents.push(position) }
        }
    }
    recipients
}

/// The tree in breadth-first order, and the number of its roots.
fn arrange_relays(directory: &Directory, checkpoint: &Checkpoint) -> (Vec<RelayId>, usize) {
    let mut order: Vec<_> = directory.replicas().ids().collect();
    let root_count = order.len();
    let epoch = checkpoint.time.epoch();
    let relays = directory.relays().filter(|relay| relay.is_staying() || !relay.has_departed(epoch.previous()));
    let mut others: Vec<_> = relays.map(|relay| relay.id).filter(|relay_id| !order.contains(relay_id)).collect();
    let rotation = (checkpoint.height as usize).wrapping_mul(root_count * CHILD_COUNT + 1).checked_rem(others.len());
    others.rotate_left(rotation.unwrap_or(0));
    order.append(&mut others);
    (order, root_count)
}
