//! Tests of the store and fanout roles, on whole relays with in-memory disks and links.

mod backfill;
mod backlog;
mod damage;
mod delivery;
mod departures;
mod formats;
mod inboxes;
mod late_marks;
mod long_reads;
mod many_phones;
mod measurements;
mod model;
mod one_host;
mod phone;
mod reads;
mod registrations;
mod repair;
mod restored_rosters;
mod rotated_keys;
mod slow_links;
mod tokens;
mod witness;
mod writes;
