//! Handshakes and framed connections over in-memory streams.

use selkie_transport::{Connection, Endpoint, FrameClass, FrameLimits, Remote, TransportError, connect_as_phone};
use tokio::io::{AsyncWriteExt, DuplexStream, duplex};

const PIPE_BYTES: usize = 4096;

fn create_plaintext_pair(limits: FrameLimits) -> (Connection<DuplexStream>, DuplexStream) {
    let (local, remote) = duplex(PIPE_BYTES);
    (Connection::new(local, limits), remote)
}

async fn receive_raw_bytes(bytes: &[u8]) -> Result<Option<Vec<u8>>, TransportError> {
    let (mut connection, mut remote) = create_plaintext_pair(FrameLimits::UNAUTHENTICATED);
    remote.write_all(bytes).await.unwrap();
    drop(remote);
    connection.receive_frame().await
}

#[tokio::test]
async fn phone_is_anonymous_and_frames_arrive_in_order_before_the_close() {
    let relay = Endpoint::new(&[1; 32]);
    let relay_key = relay.public_key();
    let (near, far) = duplex(PIPE_BYTES);
    let (phone_stream, accepted) = tokio::join!(connect_as_phone(near, &relay_key), relay.accept(far));
    let (proxy_stream, remote) = accepted.unwrap();
    assert_eq!(remote, Remote::Phone);

    let mut phone = Connection::new(phone_stream.unwrap(), FrameLimits::PHONE);
    let mut proxy = Connection::new(proxy_stream, FrameLimits::MEMBER);
    let messages = [vec![1u8; 10], vec![2; 200_000], Vec::new()];
    for message in &messages {
        phone.sender().send_frame(message).unwrap();
    }
    phone.sender().close();
    let receive_all = async {
        let mut received = Vec::new();
        while let Some(message) = proxy.receive_frame::<Vec<u8>>().await.unwrap() {
            received.push(message);
        }
        received
    };
    let (closed, received) = tokio::join!(phone.write_until_closed(), receive_all);
    closed.unwrap();
    assert_eq!(received, messages);
}

#[tokio::test]
async fn second_connection_of_a_phone_is_a_full_handshake() {
    let relay = Endpoint::new(&[1; 32]);
    let relay_key = relay.public_key();
    for _ in 0..2 {
        let (near, far) = duplex(PIPE_BYTES);
        let (phone_stream, accepted) = tokio::join!(connect_as_phone(near, &relay_key), relay.accept(far));
        assert_eq!(phone_stream.unwrap().get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
        assert_eq!(accepted.unwrap().0.get_ref().1.server_name(), None);
    }
}

#[tokio::test]
async fn relays_authenticate_each_other() {
    let (dialer, listener) = (Endpoint::new(&[1; 32]), Endpoint::new(&[2; 32]));
    let listener_key = listener.public_key();
    let (near, far) = duplex(PIPE_BYTES);
    let (dialed, accepted) = tokio::join!(dialer.connect(near, &listener_key), listener.accept(far));
    assert!(dialed.is_ok());
    assert_eq!(accepted.unwrap().1, Remote::Relay(dialer.public_key()));
}

#[tokio::test]
async fn relay_answers_under_each_of_its_keys_and_dials_with_the_selected_one() {
    let versions = [1, 2, 3].map(|seed| selkie_protocol::RelayKeys::from_seed(&[seed; 32]));
    let relay = Endpoint::from_keys(&versions.iter().cloned().reduce(selkie_protocol::RelayKeys::rotate_to).unwrap());
    let peer = Endpoint::new(&[9; 32]);
    for key in versions.map(|keys| *keys.public_key().as_bytes()) {
        let (near, far) = duplex(PIPE_BYTES);
        assert!(tokio::join!(connect_as_phone(near, &key), relay.accept(far)).0.is_ok());
        assert!(relay.select_key(&key));
        let ((near, far), peer_key) = (duplex(PIPE_BYTES), peer.public_key());
        assert_eq!(tokio::join!(relay.connect(near, &peer_key), peer.accept(far)).1.unwrap().1, Remote::Relay(key));
    }
}

#[tokio::test]
async fn relay_with_another_key_is_refused() {
    let (relay, expected_key) = (Endpoint::new(&[1; 32]), Endpoint::new(&[2; 32]).public_key());
    let (near, far) = duplex(PIPE_BYTES);
    let (dialed, accepted) = tokio::join!(connect_as_phone(near, &expected_key), relay.accept(far));
    assert!(dialed.unwrap_err().to_string().contains("differs from the expected key"));
    assert!(accepted.is_err());
}

/// Pitfall test (proofs): A truncated or oversized frame is an error and allocates nothing.
#[tokio::test]
async fn bad_frames_give_typed_errors() {
    assert!(matches!(receive_raw_bytes(b"").await, Ok(None)));
    assert!(matches!(receive_raw_bytes(b"\0\0").await, Err(TransportError::TruncatedFrame)));
    assert!(matches!(receive_raw_bytes(b"\0\0\0\x05ab").await, Err(TransportError::TruncatedFrame)));
    assert!(matches!(receive_raw_bytes(b"\xff\xff\xff\xff").await, Err(TransportError::FrameTooLarge { .. })));
    assert!(matches!(receive_raw_bytes(b"\0\0\0\x02\x0a\x7f").await, Err(TransportError::MalformedFrame(_))));
}

#[tokio::test]
async fn full_send_queue_fails_the_connection() {
    let (mut connection, _stalled_remote) = create_plaintext_pair(FrameLimits::UNAUTHENTICATED);
    let message = vec![0u8; 200_000];
    let results = [(); 4].map(|()| connection.sender().send_frame(&message));
    assert!(matches!(results, [Ok(_), Ok(_), Err(TransportError::SendQueueFull { .. }), Err(TransportError::Closed)]));
    assert!(matches!(connection.receive_frame::<Vec<u8>>().await, Err(TransportError::SendQueueFull { .. })));
}

#[tokio::test]
async fn control_frame_overtakes_the_backlog_and_data_frames_keep_their_order() {
    let (mut local, remote) = create_plaintext_pair(FrameLimits::PEER);
    let (sender, mut remote) = (local.sender().clone(), Connection::new(remote, FrameLimits::PEER));
    let data_frames: Vec<_> = (0..200).map(|index| vec![index; 10_000]).collect();
    for frame in &data_frames {
        sender.send_frame(frame).unwrap();
    }
    let receive_all = async {
        let mut received = vec![remote.receive_frame::<Vec<u8>>().await.unwrap().unwrap()];
        sender.send_frame_as(FrameClass::Control, &b"ping".to_vec()).unwrap();
        sender.close();
        while let Some(frame) = remote.receive_frame().await.unwrap() {
            received.push(frame);
        }
        received
    };
    let (closed, mut received) = tokio::join!(local.write_until_closed(), receive_all);
    closed.unwrap();
    assert_eq!(received.remove(4), b"ping");
    assert_eq!(received, data_frames);
}

#[tokio::test]
async fn oversized_outbound_frame_leaves_the_connection_open() {
    let (connection, _remote) = create_plaintext_pair(FrameLimits::PHONE);
    let oversized = vec![0u8; FrameLimits::PHONE.max_outbound_frame_bytes];
    assert!(matches!(connection.sender().send_frame(&oversized), Err(TransportError::FrameTooLarge { .. })));
    assert!(connection.sender().send_frame(&vec![0u8; 1]).is_ok());
}
