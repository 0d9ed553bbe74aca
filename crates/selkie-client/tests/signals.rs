//! An application need not ignore `SIGPIPE`, as Rust programs do. This file is a process of its own, because it handles that signal.

use std::io::{ErrorKind, IoSlice};
use std::time::Duration;

use selkie_client::{Dialer, Socks5Proxy, TcpDialer};
use selkie_protocol::RelayId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

#[tokio::test]
async fn write_to_a_closed_connection_raises_no_signal() {
    let mut signals = signal(SignalKind::pipe()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let proxy: Socks5Proxy = address.parse().unwrap();
    for (dialer, is_proxy) in [(&TcpDialer as &dyn Dialer, false), (&proxy, true)] {
        let accept = async {
            let (mut remote, _) = listener.accept().await.unwrap();
            if is_proxy {
                // The chosen method, and the reply to CONNECT.
                remote.write_all(&[5, 0, 5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await.unwrap();
                remote.read_exact(&mut [0; 13]).await.unwrap();
            }
            remote
        };
        let (stream, mut remote) = tokio::join!(dialer.dial(RelayId(0), &address), accept);
        let (mut stream, slices) = (stream.unwrap(), [IoSlice::new(b"ab"), IoSlice::new(b"c")]);
        assert_eq!(stream.write_vectored(&slices).await.unwrap(), 3);
        stream.shutdown().await.unwrap();
        let mut received = Vec::new();
        remote.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"abc");
        assert_eq!(stream.write_vectored(&slices).await.unwrap_err().kind(), ErrorKind::BrokenPipe);
        assert_eq!(stream.write(b"a").await.unwrap_err().kind(), ErrorKind::BrokenPipe);
        assert!(
            tokio::time::timeout(Duration::from_millis(100), signals.recv()).await.is_err(),
            "is_proxy = {is_proxy}"
        );
    }
}
