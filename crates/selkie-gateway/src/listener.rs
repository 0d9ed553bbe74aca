//! Accepts phones and relays on one port.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::Listener;
use selkie_transport::{Remote, TransportError, create_socket};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::gateway::Gateway;
use crate::source_limits::Source;
use crate::{intake, registration};

/// Handshakes and phones. One more closes the oldest, so silent connections make nobody wait.
const MAX_PUBLIC_CONNECTIONS: usize = 8192;
/// A handshake or a phone's connection is closed at this age.
const PUBLIC_CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
const BACKLOG: u32 = 4096;

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(crate) async fn accept_connections(gateway: Arc<Gateway>, mut listener: TcpListener) {
    let mut connections = VecDeque::<AbortOnDropHandle<()>>::new();
    loop {
        // Retries when the system call fails.
        let (socket, address) = Listener::accept(&mut listener).await;
        let source = Source::from(address.ip());
        if !gateway.limits.requests.try_take(source) {
            continue;
        }
        if connections.len() >= MAX_PUBLIC_CONNECTIONS {
            connections.retain(|connection| !connection.is_finished());
            connections.drain(..connections.len().saturating_sub(MAX_PUBLIC_CONNECTIONS * 15 / 16));
        }
        let connection = timeout(PUBLIC_CONNECTION_TIMEOUT, serve_connection(gateway.clone(), socket, source));
        connections.push_back(AbortOnDropHandle::new(tokio::spawn(async { drop(connection.await) })));
    }
}

async fn serve_connection(gateway: Arc<Gateway>, socket: TcpStream, source: Source) -> Result<(), TransportError> {
    match gateway.endpoint.accept(socket).await? {
        (stream, Remote::Phone) => registration::serve_phone(&gateway, stream, source).await?,
        (stream, Remote::Relay(key)) => {
            if let Some(relay_id) = gateway.roster.find_relay(&key) {
                intake::start_link(&gateway, relay_id, key, stream);
            }
        }
    }
    Ok(())
}
