//! A vendor's gateway on a running network.

use std::net::SocketAddr;

use axum::body::Bytes;
use rustix::process::Signal;
use selkie_client::{Client, Error, Invite, MessageUid, Session};
use selkie_devnet::PortReservations;
use selkie_gateway::{Config, derive_handle, import_devices};
use selkie_protocol::push::{DeviceSecret, HintKey, MAX_PUSH_WAKES, MAX_TOKENS, Push, PushAddress, Tokens};
use selkie_protocol::{MAX_PAYLOAD_BYTES, RejectionCode};
use tokio::sync::mpsc;

use crate::harness::{Workspace, finish, poll_until, reserve_machine};

/// Returns the address of a push service, and the bodies that it receives.
pub async fn start_push_service() -> (SocketAddr, mpsc::UnboundedReceiver<Bytes>) {
    let (listener, (sender, bodies)) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), mpsc::unbounded_channel());
    let (address, router) =
        (listener.local_addr().unwrap(), axum::Router::new().fallback(async move |body| _ = sender.send(body)));
    tokio::spawn(axum::serve(listener, router).into_future());
    (address, bodies)
}

/// Creates the gateway `acme` in `directory`, for endpoints on loopback.
pub async fn create_gateway(
    workspace: &Workspace,
    ports: &mut PortReservations,
    directory: &str,
) -> (SocketAddr, Config) {
    let (address, metrics_address) = (ports.reserve_any().unwrap(), ports.reserve_any().unwrap());
    let init = format!(
        "gateway init --dir {directory} --name acme --address {address} --listen {address} --metrics {metrics_address} \
         --network net/network.toml --contact"
    );
    workspace.expect_failure(&format!("{init} push@example.org"), 1, "not a mailto:").await;
    workspace.run(&format!("{init} mailto:push@example.org")).await;
    let config_file = workspace.join(directory).join("gateway.toml");
    let config =
        Config { allowed_networks: vec!["127.0.0.1/32".parse().unwrap()], ..Config::load(&config_file).unwrap() };
    std::fs::write(config_file, config.to_toml().unwrap()).unwrap();
    (address, config)
}

#[tokio::test]
async fn listed_gateway_pushes_for_each_message_also_for_one_sent_while_it_was_dead() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let (devnet, mut ports) = (workspace.start_devnet().await, PortReservations::default());
    workspace.register_members(&["alice", "bob"]).await;
    let invite: Invite = workspace.share_channel(&["alice", "bob"]).await.parse().unwrap();
    let (_, config) = create_gateway(&workspace, &mut ports, "vendor").await;
    let (keys, secret) =
        (selkie_relay::read_key_file(&config.key_file).unwrap(), DeviceSecret::generate(&mut rand::rng()));
    let (service_address, mut bodies) = start_push_service().await;
    let endpoint = secret.build_web_push_endpoint(format!("http://{service_address}/"));
    import_devices(&config.data_directory, &keys, [(secret.clone(), endpoint)]).unwrap();
    let push_address =
        PushAddress { gateway_id: keys.public_key().into(), handle: derive_handle(&keys, &secret.derive_id(), 0, 0) };
    let operator = "--network net/network.toml --key net/operator.key";
    workspace.run(&format!("roster add-gateway vendor/entry.toml {operator}")).await;

    let status = workspace.run_json("network status --network net/network.toml").await;
    assert_eq!(status["gateways"][0]["name"], "devnet");

    let client = Client::open(&workspace.join("alice")).unwrap();
    let ((identity, leaf_index), hint_key) = (client.get_identity().unwrap(), HintKey::derive(b"chat"));
    let open_session = async || {
        let session = Session::connect_any(client.environment()).await.ok()?;
        session.get_view().directory.get_gateway(push_address.gateway_id)?;
        let path = session.fetch_path(leaf_index, None).await.ok()?;
        session.admit(&identity.secret, &path, 1).await.ok().map(|()| (session, path))
    };
    let (session, path) = poll_until(open_session).await;
    let send_text = async |message_id: u16, text: &str, token_count| {
        let (epoch, uid, directory) =
            (session.get_time().epoch(), [message_id as u8; 16], session.get_view().directory);
        let tokens =
            Tokens::seal(&directory, &[push_address], token_count, epoch, &hint_key, &uid, &mut rand::rng()).unwrap();
        let content =
            (invite.derive_tag(epoch), invite.encrypt(epoch, MessageUid(uid), text.as_bytes()).unwrap(), tokens);
        let publish =
            session.build_publish_with_tokens(&identity.secret, &path, epoch, message_id, content).await.unwrap();
        let mut stripped = publish.clone();
        stripped.envelope.as_mut().unwrap().tokens.clear();
        let result = session.publish(&stripped, None).await;
        assert!(matches!(result, Err(Error::Refused(rejection)) if rejection.code == RejectionCode::Malformed));
        poll_until(async || session.publish(&publish, None).await.ok()).await;
        hint_key.create_hint(epoch, &uid, &push_address.handle)
    };
    let mut listener = workspace.spawn("--json --home bob listen chat");
    for (number, text, token_count) in [(1, "hello".into(), 0), (2, "a".repeat(MAX_PAYLOAD_BYTES), MAX_TOKENS)] {
        let hint = send_text(number, &text, token_count).await;
        assert_eq!(listener.read_json().await["text"], text);
        // Dropping it sends SIGKILL, after which it can repeat its last push.
        let _gateway = workspace.spawn("gateway --config vendor/gateway.toml");
        // Each outage skips more numbers than a push holds.
        let get_count = |last_number| last_number % (MAX_PUSH_WAKES as u32 + 1);
        let receive_list = async || match secret.open_push(&finish(bodies.recv()).await.unwrap()).unwrap() {
            Push::Wakes(list) => Some(list).filter(|list| get_count(list.last_number) >= number.into()),
            Push::Test { .. } => panic!("the device has asked for no test push"),
        };
        let list = poll_until(receive_list).await;
        assert!(get_count(list.last_number) == u32::from(number) && list.wakes.last().unwrap().hint == hint);
    }

    workspace.run(&format!("roster remove-gateway acme {operator}")).await;
    poll_until(async || session.refresh_view().await.ok().filter(|view| view.directory.gateways().len() == 1)).await;
    workspace.expect_failure(&format!("roster remove-gateway nobody {operator}"), 1, "no gateway has").await;
    devnet.stop(Signal::TERM).await;
}
