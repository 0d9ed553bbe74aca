//! The accept loop of the issuer and of a relay's metrics, which bounds the number and the age of connections.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

/// Each connection carries one request, and is closed at this age whether or not that has been answered.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves `router` until the future is dropped. A connection beyond `max_connection_count` closes the oldest one, so
/// silent connections neither use up the file descriptors nor make a new request wait.
pub async fn serve_http(mut listener: TcpListener, router: Router, max_connection_count: usize) -> Infallible {
    let mut connections = VecDeque::<AbortOnDropHandle<()>>::new();
    loop {
        // Retries when the system call fails.
        let (socket, _) = Listener::accept(&mut listener).await;
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= max_connection_count
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
            // Its socket is closed before the next one is accepted.
            _ = oldest.await;
        }
        let service = TowerToHyperService::new(router.clone());
        let connection = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service);
        let task = tokio::spawn(async { drop(tokio::time::timeout(CONNECTION_TIMEOUT, connection).await) });
        connections.push_back(AbortOnDropHandle::new(task));
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    async fn start_server(max_connection_count: usize) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let router = Router::new().route("/", axum::routing::get(async || "answer"));
        tokio::spawn(serve_http(listener, router, max_connection_count));
        address
    }

    async fn read_response(socket: &mut TcpStream) -> String {
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        response
    }

    #[tokio::test]
    async fn new_connection_displaces_the_oldest_silent_one() {
        let (address, mut sockets) = (start_server(2).await, Vec::new());
        for _ in 0..3 {
            sockets.push(TcpStream::connect(address).await.unwrap());
        }
        assert_eq!(read_response(&mut sockets[0]).await, "");
        for socket in &mut sockets[1..] {
            socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            assert!(read_response(socket).await.ends_with("answer"));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_connection_is_closed() {
        let start_time = tokio::time::Instant::now();
        let mut socket = TcpStream::connect(start_server(2).await).await.unwrap();
        assert_eq!(read_response(&mut socket).await, "");
        assert!(start_time.elapsed() >= CONNECTION_TIMEOUT);
    }
}
