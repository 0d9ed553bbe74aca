//! Moves the shards of attachments, on connections of their own.
//!
//! Texts go first: no further shard is requested or sent while a new text is unsent, or while a proxy's answer is late.

mod downloads;
mod fetch;
mod last_proxy;
mod links;
mod open_part;
mod pools;
mod uploads;

use std::time::Duration;

use self::downloads::Downloads;
pub use self::last_proxy::{LastProxy, list_message_relays};
pub use self::links::Links;
pub use self::uploads::Uploads;
use super::connections::Connections;
use super::context::Context;
use super::roots::Roots;
use crate::Result;

/// A probe that has waited this long may be behind shards. Its timeout runs only once those have drained.
const MAX_PROBE_DELAY: Duration = Duration::from_secs(1);

pub struct Transfers {
    pub uploads: Uploads,
    downloads: Downloads,
    pub links: Links,
    /// Whether the store may have other uploads or downloads.
    pub is_stale: bool,
}

impl Transfers {
    pub fn new(links: Links) -> Self {
        Self { uploads: Uploads::default(), downloads: Downloads::default(), links, is_stale: true }
    }

    /// Takes the replies and the changes of the store. It runs before a pass checks any timeout.
    pub fn start_pass(&mut self, context: &mut Context, connections: &Connections) -> Result<()> {
        if context.environment.may_prove && std::mem::take(&mut self.is_stale) {
            self.uploads.reload(context)?;
            self.downloads.reload(context)?;
        }
        for reply in self.links.start_pass(context) {
            if let Some(reply) = self.uploads.handle_reply(context, connections.view.directory(), reply)? {
                self.downloads.handle_reply(context, &mut self.links, reply)?;
            }
        }
        Ok(())
    }

    pub fn is_active(&self) -> bool {
        !(self.uploads.is_empty() && self.downloads.is_empty() && self.links.is_empty())
    }

    /// Returns whether a message has entered the outbox. `connections` are those of the texts.
    pub fn advance(
        &mut self,
        context: &mut Context,
        connections: &Connections,
        roots: &mut Roots,
        has_unsent_text: bool,
    ) -> Result<bool> {
        let Some(view) = connections.get_view() else { return Ok(false) };
        // The texts' view can be minutes old, and a link's is from this epoch.
        let link_views = self.links.list_links().filter_map(|link| link.connections().get_view());
        let view = link_views.fold(view, |view, other| if other.is_ahead_of(&view) { other } else { view });
        self.links.marked_ids.clone_from(&view.checkpoint.marked_relay_ids);
        let mut silence_starts = connections.list_proxies().filter_map(|proxy| proxy.get_silence_start());
        self.links.is_paused = has_unsent_text || silence_starts.any(|time| context.now >= time + MAX_PROBE_DELAY);
        let has_queued = self.uploads.advance(context, connections, &view, &mut self.links)?;
        self.downloads.advance(context, connections, &view, &mut self.links)?;
        self.links.advance(context, roots)?;
        Ok(has_queued)
    }
}
