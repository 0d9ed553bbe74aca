//! What the phone keeps for push.

mod arrivals;
mod chats;
mod device;
mod handles;
mod pending_wakes;
mod records;
mod sharing;
#[cfg(test)]
mod tests;
mod tokens;
mod wakes;

pub(super) use arrivals::Arrival;
pub(crate) use chats::ExportedPushChat;
pub(crate) use device::{PushDevice, PushTest};
pub(crate) use wakes::{Target, WakePlan};
