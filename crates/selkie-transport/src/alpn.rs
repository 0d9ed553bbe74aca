//! The ALPN names, such as `selkie-phone/4`, by which a handshake selects the protocol and its version.

use std::ops::RangeInclusive;

use selkie_protocol::Pass;

/// Every dialer offers this too. A relay selects it to tell the dialer that all its versions are too old.
pub(crate) const UPGRADE_ALPN: &[u8] = b"selkie-upgrade";

/// A phone offers its pass as a further name: this prefix, and then the pass's bytes.
pub(crate) const PASS_PREFIX: &[u8] = b"selkie-pass/";

/// Returns the further name with which a dialer asks for `key`, because a relay that has rotated its key has several.
pub(crate) fn name_key(key: &[u8; 32]) -> Vec<u8> {
    [b"selkie-key/", &key[..8]].concat()
}

/// Returns the pass in the first bytes of a connection, without parsing them as a ClientHello.
pub fn find_pass(client_hello: &[u8]) -> Option<Pass> {
    let offset = client_hello.windows(PASS_PREFIX.len()).position(|window| window == PASS_PREFIX)?;
    client_hello[offset + PASS_PREFIX.len()..].first_chunk().copied()
}

/// What a connection to a relay is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Between a phone and its proxy.
    Phone,
    /// Between two relays.
    Relay,
}

impl Protocol {
    fn get_prefix(self) -> &'static str {
        match self {
            Self::Phone => "selkie-phone/",
            Self::Relay => "selkie-relay/",
        }
    }

    /// Returns the names of `versions`, highest first.
    pub fn list_names(self, versions: RangeInclusive<u32>) -> Vec<Vec<u8>> {
        versions.rev().map(|version| format!("{}{version}", self.get_prefix()).into_bytes()).collect()
    }

    /// Returns what a dialer with `versions` offers.
    pub(crate) fn list_offers(self, versions: RangeInclusive<u32>) -> Vec<Vec<u8>> {
        [self.list_names(versions), vec![UPGRADE_ALPN.to_vec()]].concat()
    }

    /// Returns the protocol and version that `name` stands for.
    pub(crate) fn parse(name: &[u8]) -> Option<(Self, u32)> {
        let name = str::from_utf8(name).ok()?;
        let parse_version = |protocol: Self| Some((protocol, name.strip_prefix(protocol.get_prefix())?.parse().ok()?));
        [Self::Phone, Self::Relay].into_iter().find_map(parse_version)
    }
}
