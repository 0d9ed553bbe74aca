//! TCP options for connections that carry small frames now and then. `journal/transport.md` has what each gains.

use std::io;
use std::net::SocketAddr;

use tokio::net::TcpSocket;

/// Keeps the packets of both directions within 1,280 bytes, which every IPv6 path carries. Some tunnels drop larger ones without
/// an ICMP message, and TCP then repeats them for ever. A relay's limit binds its phones, whatever their system.
#[cfg(any(target_os = "linux", target_os = "android"))]
const MAX_SEGMENT_BYTES: u32 = 1220;

/// Creates a socket of the family of `address`. A listener passes its options on to the sockets that it accepts.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    #[cfg(any(target_os = "linux", target_os = "android"))]
    {
        set_min_retransmission_timeout(&socket);
        if !address.ip().is_loopback() {
            socket2::SockRef::from(&socket).set_tcp_mss(MAX_SEGMENT_BYTES)?;
        }
    }
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// A lost segment that no other follows is repeated after a round trip plus this minimum, which is 200 ms by default.
/// Linux before 6.15 refuses the option and keeps its default.
#[cfg(any(target_os = "linux", target_os = "android"))]
#[expect(unsafe_code, reason = "neither socket2 nor rustix has this option")]
fn set_min_retransmission_timeout(socket: &TcpSocket) {
    use std::os::fd::AsRawFd;

    /// From `linux/tcp.h`.
    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// Above the 40 ms for which a remote delays an acknowledgement.
    const MIN_TIMEOUT_US: &libc::c_int = &50_000;
    let (value, length) = (std::ptr::from_ref(MIN_TIMEOUT_US).cast(), size_of_val(MIN_TIMEOUT_US) as libc::socklen_t);
    // SAFETY: `socket` keeps its descriptor open, and `value` points to `length` readable bytes.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length) };
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::Ipv4Addr;

    use socket2::SockRef;
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn listener_limits_the_segments_of_both_directions() {
        let socket = create_socket((Ipv4Addr::UNSPECIFIED, 0).into()).unwrap();
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let listener = socket.listen(1).unwrap();
        let dialed = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        for stream in [dialed, listener.accept().await.unwrap().0] {
            assert!(SockRef::from(&stream).tcp_mss().unwrap() <= MAX_SEGMENT_BYTES);
        }
    }
}
