//! The membership calls of several homes against a model of the registry.

mod issuer;
mod issuer_keys;
mod network;
mod registry;
mod restore;
mod scenarios;
mod sequences;
