//! Has the Linux kernel drop connection attempts that the relay has no time to accept, except those of other relays.
//!
//! A dropped SYN costs no socket and no system call, and keeps the listener's backlog free.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;

use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JA, BPF_JEQ, BPF_JMP, BPF_LD, BPF_MISC, BPF_RET, BPF_TAX, BPF_W};
use libc::{BPF_X, BPF_XOR, SKF_NET_OFF};
use socket2::{SockFilter, SockRef};
use tokio::net::TcpListener;

/// The program's offsets start at the TCP header, or at the IP header if they are relative to this one.
const IP_HEADER_OFFSET: u32 = SKF_NET_OFF as u32;
const TCP_FLAGS_OFFSET: u32 = 13;
const SYN_FLAG: u32 = 0x02;
const ACK_FLAG: u32 = 0x10;
const PASS: SockFilter = build_statement(BPF_RET, u32::MAX);
const DROP: SockFilter = build_statement(BPF_RET, 0);

/// Passes every packet but a SYN, because accepted sockets inherit the filter. Then loads the key of the source.
const PROLOGUE: [SockFilter; 11] = [
    build_statement(BPF_LD | BPF_B | BPF_ABS, TCP_FLAGS_OFFSET),
    build_statement(BPF_ALU | BPF_AND, SYN_FLAG | ACK_FLAG),
    build_jump_if_equal(SYN_FLAG, 1),
    PASS,
    // Register X starts as 0. For IPv6 it gets the first word of the source address.
    build_statement(BPF_LD | BPF_B | BPF_ABS, IP_HEADER_OFFSET),
    build_statement(BPF_ALU | BPF_AND, 0xf0),
    build_jump_if_equal(4 << 4, 2),
    build_statement(BPF_LD | BPF_W | BPF_ABS, IP_HEADER_OFFSET + 8),
    build_statement(BPF_MISC | BPF_TAX, 0),
    // An IPv4 source address, or the second word of an IPv6 one.
    build_statement(BPF_LD | BPF_W | BPF_ABS, IP_HEADER_OFFSET + 12),
    build_statement(BPF_ALU | BPF_XOR | BPF_X, 0),
];

/// Filters the listener's SYNs until it is dropped.
pub(super) struct SynFilter<'a>(SockRef<'a>);

impl<'a> SynFilter<'a> {
    /// Drops the SYNs of all sources but `exempt_addresses` and, for IPv6, the rest of their /64s.
    pub(super) fn attach(
        listener: &'a TcpListener,
        exempt_addresses: impl Iterator<Item = IpAddr>,
    ) -> io::Result<Self> {
        let keys = Vec::from_iter(BTreeSet::from_iter(exempt_addresses.map(derive_key)));
        let mut program = Vec::from(PROLOGUE);
        // A conditional jump has 8 bits, so each chunk of keys gets its own PASS.
        for chunk in keys.chunks(u8::MAX.into()) {
            program.extend(
                (1..=chunk.len() as u8).rev().zip(chunk).map(|(skip_count, &key)| build_jump_if_equal(key, skip_count)),
            );
            program.extend([build_statement(BPF_JMP | BPF_JA, 1), PASS]);
        }
        program.push(DROP);
        let socket = SockRef::from(listener);
        socket.attach_filter(&program).map(|()| Self(socket))
    }
}

impl Drop for SynFilter<'_> {
    fn drop(&mut self) {
        self.0.detach_filter().expect("the listener has the filter that `attach` gave it");
    }
}

fn derive_key(address: IpAddr) -> u32 {
    match address {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => (address.to_bits() >> 96) as u32 ^ (address.to_bits() >> 64) as u32,
    }
}

const fn build_statement(code: u32, operand: u32) -> SockFilter {
    SockFilter::new(code as u16, 0, 0, operand)
}

const fn build_jump_if_equal(value: u32, skip_count: u8) -> SockFilter {
    SockFilter::new((BPF_JMP | BPF_JEQ) as u16, skip_count, 0, value)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpSocket, TcpStream};

    use super::*;

    async fn connect_from(source: Ipv4Addr, listener: &TcpListener) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((source, 0).into()).unwrap();
        socket.connect(listener.local_addr().unwrap()).await.unwrap()
    }

    #[tokio::test]
    async fn other_sources_connect_only_after_the_filter_is_dropped() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let exempt_addresses: Vec<_> = (0..600).map(|index| Ipv4Addr::from_bits(0x7f05_0001 + index)).collect();
        let filter = SynFilter::attach(&listener, exempt_addresses.iter().map(|&address| address.into())).unwrap();
        let mut other = Box::pin(connect_from(Ipv4Addr::new(127, 6, 0, 1), &listener));

        for source in [0, 254, 255, 599].map(|index| exempt_addresses[index]) {
            let _stream = tokio::select! {
                biased;
                _ = &mut other => panic!("the filter passed a source that is not exempt"),
                stream = connect_from(source, &listener) => stream,
            };
            assert_eq!(listener.accept().await.unwrap().1.ip(), source);
        }
        drop(filter);
        other.await;
    }

    #[tokio::test]
    async fn handshake_and_data_of_an_exempt_source_pass() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _filter = SynFilter::attach(&listener, [Ipv4Addr::LOCALHOST.into()].into_iter()).unwrap();
        connect_from(Ipv4Addr::LOCALHOST, &listener).await.write_all(b"hello").await.unwrap();
        let mut received = Vec::new();
        listener.accept().await.unwrap().0.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"hello");
    }
}
