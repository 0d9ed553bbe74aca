//! Connections through a SOCKS5 proxy.

use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io};

use percent_encoding::percent_decode_str;
use selkie_protocol::RelayId;
use selkie_transport::{BoxedStream, NoSignalStream, connect_tcp};
use tokio_socks::tcp::Socks5Stream;
use url::Url;

use crate::{DialFuture, Dialer, Error};

const DEFAULT_PORT: u16 = 1080;
/// Tor's default `SocksTimeout`.
const MAX_CONNECT_DELAY: Duration = Duration::from_secs(120);

/// A SOCKS5 proxy, which [`str::parse`] reads from `socks5://[USER:PASSWORD@]HOST[:PORT]` or `HOST:PORT`. It resolves the names
/// of all targets, so the scheme `socks5h` means the same. `Display` omits the user and the password.
#[derive(Clone, PartialEq, Eq)]
pub struct Socks5Proxy {
    url: Url,
    credentials: Option<(String, String)>,
}

impl FromStr for Socks5Proxy {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let text = text.trim();
        let has_scheme = text.contains("://");
        let url = if has_scheme { Url::parse(text) } else { Url::parse(&format!("socks5://{text}")) };
        let url = url.map_err(|error| Error::InvalidProxy(error.to_string()))?;
        let decode = |text| percent_decode_str(text).decode_utf8().ok().filter(|text| (1..=255).contains(&text.len()));
        let credentials = decode(url.username()).zip(url.password().and_then(decode));
        let cause = if !["socks5", "socks5h"].contains(&url.scheme()) {
            "its scheme is not socks5"
        } else if !url.has_host() || url.port() == Some(0) || !has_scheme && url.port().is_none() {
            "it lacks a host or a port"
        } else if url.path().len() > 1 || url.query().or(url.fragment()).is_some() {
            "it continues after the port"
        } else if credentials.is_none() && url.authority().contains('@') {
            "its user and its password must each have 1 to 255 bytes of UTF-8"
        } else {
            let credentials = credentials.map(|(user, password)| (user.into(), password.into()));
            return Ok(Self { url, credentials });
        };
        Err(Error::InvalidProxy(cause.into()))
    }
}

impl Socks5Proxy {
    /// Returns the URL, with the password.
    pub fn as_url(&self) -> &str {
        self.url.as_str()
    }

    async fn connect(&self, target: &str) -> io::Result<BoxedStream> {
        let socket = NoSignalStream(connect_tcp(&self.to_string()).await?);
        let stream = match &self.credentials {
            Some((user, password)) => {
                Socks5Stream::connect_with_password_and_socket(socket, target, user, password).await
            }
            None => Socks5Stream::connect_with_socket(socket, target).await,
        };
        Ok(Box::new(stream.map_err(io::Error::other)?.into_inner()))
    }
}

impl fmt::Display for Socks5Proxy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.url.host_str().unwrap_or_default(), self.url.port().unwrap_or(DEFAULT_PORT))
    }
}

impl fmt::Debug for Socks5Proxy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Socks5Proxy({self})")
    }
}

impl Dialer for Socks5Proxy {
    fn dial(&self, _: RelayId, address: &str) -> DialFuture {
        let (proxy, address) = (self.clone(), address.to_owned());
        Box::pin(async move {
            let add_context = |error: io::Error| io::Error::new(error.kind(), format!("SOCKS5 proxy {proxy}: {error}"));
            proxy.connect(&address).await.map_err(add_context)
        })
    }

    fn get_max_delay(&self) -> Duration {
        MAX_CONNECT_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proxy_parses_as_other_programs_write_it() {
        for (text, expected_address, expected_password) in [
            (" 127.0.0.1:9050\n", "127.0.0.1:9050", None),
            ("localhost:9050", "localhost:9050", None),
            ("socks5h://[::1]:9050/", "[::1]:9050", None),
            ("SOCKS5://user:p%40ss@proxy.example", "proxy.example:1080", Some("p@ss")),
        ] {
            let proxy: Socks5Proxy = text.parse().unwrap();
            assert_eq!(proxy.as_url().parse::<Socks5Proxy>().unwrap(), proxy);
            assert_eq!(proxy.to_string(), expected_address);
            assert_eq!(proxy.credentials.as_ref().map(|credentials| &*credentials.1), expected_password);
        }
        for text in
            ["", "tor", "http://host:1", "socks4://host:1", "host:0", "host:65536", "host:1/path", "user@host:1"]
        {
            assert!(matches!(text.parse::<Socks5Proxy>(), Err(Error::InvalidProxy(_))), "{text:?}");
        }
    }
}
