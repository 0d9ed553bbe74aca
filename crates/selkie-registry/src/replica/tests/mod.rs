//! Replicas and their relays in one process. Durations are virtual, so no test depends on the machine's speed.

mod backups;
mod cluster;
mod edited_files;
mod faults;
mod forks;
mod formats;
mod keys;
mod later_release;
mod leader;
mod load_reports;
mod lying_follower;
mod lying_leader;
mod membership;
mod old_registry;
mod operator;
mod partitions;
mod relocations;
mod replacement;
mod replica_counts;
mod snapshots;
mod standbys;
mod suspensions;
