//! The roles of a relay, and the events that every role receives.

pub(crate) mod coordinator;
pub(crate) mod fanout;
pub(crate) mod proxy;
pub(crate) mod second_hop;
pub(crate) mod shard_store;
pub(crate) mod shared;
pub(crate) mod store;
pub(crate) mod validator;

use selkie_protocol::RelayId;

use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::stream::StreamKey;

/// One of a relay's jobs. Messages and task results reach a role through its own methods.
pub(crate) trait Role {
    /// Runs when the role's timer expires, and checks each deadline with [`Context::is_due`]. All timers also expire when
    /// the chain's height, the reachable peers or the second of network time changes, which covers the epochs' boundaries.
    fn handle_timeout(&mut self, context: &mut Context, chain: &Chain);

    /// Starts batches for the work that the last events have queued. It can run up to 10 ms after another role's event.
    fn flush(&mut self, _context: &mut Context, _chain: &Chain) {}

    /// A new link to `peer` is up. The peer may have restarted, and frames sent before may be lost.
    fn handle_link_up(&mut self, _context: &mut Context, _chain: &Chain, _peer: RelayId) {}

    /// The link to `peer` is gone, and with it every stream that `peer` opened.
    fn handle_link_down(&mut self, _context: &mut Context, _chain: &Chain, _peer: RelayId) {}

    /// `peer` has stopped answering, or its link is gone. Its link may still deliver everything later.
    fn handle_unreachable(&mut self, _context: &mut Context, _chain: &Chain, _peer: RelayId) {}

    /// A proxy has ended a stream, which may belong to another role.
    fn handle_cancel(&mut self, _context: &mut Context, _stream: StreamKey) {}
}
