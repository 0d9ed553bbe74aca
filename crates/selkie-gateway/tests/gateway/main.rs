//! A real gateway between a relay, phones and push services that the tests play on loopback.

mod data_files;
mod directory;
mod fixture;
mod mock_services;
mod ntfy;
mod overlapping_registrations;
mod registration;
mod service_failures;
mod tokens;
