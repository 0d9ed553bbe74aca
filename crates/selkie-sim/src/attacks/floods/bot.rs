//! One connection of a client without stake.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use selkie_protocol::wire::{self, client_frame, proxy_frame, registry_response, reply};
use selkie_protocol::{RelayInfo, ReplyOpener};
use selkie_transport::{ClientStream, Connection, FrameLimits, connect_as_phone};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::history::RelayIndex;
use crate::testbed::{Testbed, connect_from, resolve_address};

/// The result of an attempt that got something for which stake is required.
pub const GRANTED: &str = "granted";
/// Bots have no simulated latency, so a SYN that is unanswered for this long was dropped. Waiting for its
/// retransmission would hold more sockets than a process may have.
const SYN_TIMEOUT: Duration = Duration::from_millis(200);

/// A frame's body and, if it is sealed, the key to its replies.
pub struct Request(pub client_frame::Body, pub Option<ReplyOpener>);

/// One of the attack's targets. Its host name is resolved once, because a lookup costs more than an attempt.
#[derive(Clone)]
pub struct Proxy {
    pub relay: Arc<RelayInfo>,
    address: SocketAddr,
}

impl Proxy {
    pub async fn resolve(testbed: &Testbed, index: RelayIndex) -> Result<Self> {
        let relay = testbed.get_relay_info(index);
        Ok(Self { address: resolve_address(&relay.address).await?, relay })
    }
}

pub struct Bot {
    source: Ipv4Addr,
    pub proxy: Proxy,
}

impl Bot {
    pub fn new(source: Ipv4Addr, proxy: Proxy) -> Self {
        Self { source, proxy }
    }

    pub async fn connect_tcp(&self) -> Result<TcpStream> {
        let stream = timeout(SYN_TIMEOUT, connect_from(self.source, self.proxy.address)).await??;
        // Closing with a reset keeps millions of sockets out of TIME_WAIT on the simulator's machine.
        stream.set_zero_linger()?;
        Ok(stream)
    }

    pub async fn connect_tls(&self) -> Result<ClientStream<TcpStream>> {
        Ok(connect_as_phone(self.connect_tcp().await?, self.proxy.relay.public_key.as_bytes()).await?)
    }

    /// Connects, sends all that `build_requests` returns at once, reads one answer for each, and names the last.
    pub async fn send_requests(&self, build_requests: impl FnOnce() -> Result<Vec<Request>>) -> Result<String> {
        let mut connection = Connection::new(self.connect_tls().await?, FrameLimits::PHONE);
        let mut openers = Vec::new();
        for (request_id, Request(body, opener)) in (0..).zip(build_requests()?) {
            connection.sender().send_frame(&wire::ClientFrame { request_id, body: Some(body) })?;
            openers.push(opener);
        }
        let mut result = String::new();
        for _ in 0..openers.len() {
            let frame: wire::ProxyFrame = connection.receive_frame().await?.context("the relay has closed")?;
            result = describe_answer(openers.get_mut(frame.request_id as usize), frame.body)?;
        }
        Ok(result)
    }
}

fn describe_answer(opener: Option<&mut Option<ReplyOpener>>, body: Option<proxy_frame::Body>) -> Result<String> {
    let reply = match (body, opener) {
        (Some(proxy_frame::Body::Refusal(refusal)), _) => return Ok(refusal.code().name()),
        (Some(proxy_frame::Body::Admitted(_)), _) => return Ok(GRANTED.into()),
        (Some(proxy_frame::Body::Reply(reply)), Some(Some(opener))) => opener.open_reply(&reply.ciphertext)?,
        _ => return Ok("served".into()),
    };
    Ok(match reply {
        reply::Body::Refusal(refusal)
        | reply::Body::Registry(wire::RegistryResponse { body: Some(registry_response::Body::Refusal(refusal)) }) => {
            refusal.code().name()
        }
        reply::Body::Tree(_) => "served".into(),
        _ => GRANTED.into(),
    })
}
