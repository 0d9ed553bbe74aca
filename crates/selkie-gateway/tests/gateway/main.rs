//! A real gateway between a relay, phones and push services that the tests play on loopback.

mod fixture;
mod mock_services;
mod ntfy;
mod registration;
mod tokens;
