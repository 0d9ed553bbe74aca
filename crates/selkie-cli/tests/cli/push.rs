//! Suspended phones that a devnet's gateway wakes.

use std::process::Stdio;
use std::time::Duration;

use axum::body::Bytes;
use rustix::process::Signal;
use selkie_client::{Client, Error, Invite, MessageUid, PushEndpoint, PushState};
use selkie_devnet::{GATEWAY_NAME, PortReservations};
use selkie_protocol::push::{DeviceSecret, MAX_PUSH_WAKES, Push, PushAddress};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::sync::mpsc;

use crate::gateway::{create_gateway, start_push_service};
use crate::harness::{Workspace, assert_failure, finish, get_stdout, poll_until, reserve_machine};

/// The recipe of docs/cli.md.
#[tokio::test]
#[ignore = "needs the ntfy of scripts/install-tools.sh in PATH"]
async fn suspended_phone_is_woken_through_ntfy_and_shows_the_text() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let (devnet, mut ports) = (workspace.start_devnet().await, PortReservations::default());
    workspace.register_members(&["alice", "bob"]).await;
    workspace.share_channel(&["alice", "bob"]).await;

    let address = ports.reserve_any().unwrap();
    let start_ntfy = |arguments: &[&str]| {
        let mut command = Command::new("ntfy");
        command.args(arguments).current_dir(workspace.join("")).env("HOME", workspace.join(""));
        command.env("SELKIE", env!("CARGO_BIN_EXE_selkie")).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
    };
    let _server =
        start_ntfy(&["serve", "--listen-http", &address.to_string(), "--base-url", &format!("http://{address}")]);
    poll_until(async || TcpStream::connect(address).await.ok()).await;
    let topic = format!("http://{address}/upSelkieDemo01");
    let mut subscriber =
        start_ntfy(&["subscribe", "--since", "all", &topic, r#""$SELKIE" --home bob push handle --no-proof "$m""#]);
    let status =
        workspace.run(&format!("--home bob push enable --gateway {GATEWAY_NAME} --web-push {topic}?up=1")).await;
    assert_eq!(status, "push: enabled");

    let mut lines = BufReader::new(subscriber.stdout.take().unwrap()).lines();
    for text in ["hello", "again"] {
        workspace.run(&format!("--home alice send chat {text}")).await;
        assert_eq!(finish(lines.next_line()).await.unwrap(), Some(format!("chat: {text}")));
    }
    assert_eq!(workspace.run("--home bob listen chat --count 2").await, "hello\nagain");
    devnet.stop(Signal::TERM).await;
}

/// An app that is suspended in this process, and its notification extension in others.
struct Phone<'a> {
    workspace: &'a Workspace,
    client: Client,
    endpoint: PushEndpoint,
    bodies: mpsc::UnboundedReceiver<Bytes>,
}

impl<'a> Phone<'a> {
    async fn enable_push(workspace: &'a Workspace) -> Self {
        let (address, bodies) = start_push_service().await;
        let (client, endpoint) = (
            Client::open(&workspace.join("bob")).unwrap(),
            PushEndpoint::WebPush { url: format!("http://{address}/") },
        );
        assert!(matches!(client.enable_push("other", &endpoint).await, Err(Error::UnknownGateway(_))));
        assert_eq!(client.enable_push(GATEWAY_NAME, &endpoint).await.unwrap(), PushState::Testing);
        let early_flush = tokio::time::timeout(Duration::ZERO, client.wait_until_push_flushed()).await;
        assert!(early_flush.is_err(), "the flush has ended before the test push");
        let mut phone = Self { workspace, client, endpoint, bodies };
        assert_eq!(phone.show_next_push().await, "");
        finish(phone.client.prepare_admissions()).await.unwrap();
        phone.flush_and_suspend().await;
        phone
    }

    async fn flush_and_suspend(&self) {
        self.client.resume();
        finish(self.client.wait_until_push_flushed()).await.unwrap();
        self.client.suspend();
    }

    async fn receive_body(&mut self) -> Bytes {
        finish(self.bodies.recv()).await.unwrap()
    }

    async fn run_extension(&self, body: &[u8]) -> std::process::Output {
        self.workspace.run_with_input("--home bob push handle --no-proof".split(' '), body).await
    }

    async fn show_next_push(&mut self) -> String {
        let body = self.receive_body().await;
        get_stdout(&self.run_extension(&body).await)
    }

    async fn show_next_text(&mut self) -> String {
        loop {
            match self.show_next_push().await {
                text if text.is_empty() => {}
                text => return text,
            }
        }
    }

    /// Returns the slot and least interval of each handle.
    fn list_handles(&self) -> Vec<(u8, u32)> {
        let database = rusqlite::Connection::open(self.workspace.find_database("bob")).unwrap();
        let sql = "SELECT slot, min_interval_s FROM push_handles, push_device WHERE handle IS NOT NULL AND NOT has_unsent_handles";
        database.prepare(sql).unwrap().query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect()
    }
}

async fn send_texts(client: &Client, chat: &str, count: usize) {
    let ids: Vec<MessageUid> =
        (0..count).map(|index| client.send(chat, index.to_string().as_bytes()).unwrap()).collect();
    for id in ids {
        finish(client.wait_until_settled(id)).await.unwrap();
    }
}

#[tokio::test]
async fn extension_shows_each_text_and_request_once_and_an_abused_handle_is_replaced() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob", "carol", "dave"]).await;
    let invite: Invite = workspace.share_channel(&["alice", "bob"]).await.parse().unwrap();
    let mut phone = Phone::enable_push(&workspace).await;
    assert_eq!(phone.client.enable_push(GATEWAY_NAME, &phone.endpoint).await.unwrap(), PushState::Enabled);

    // The extension must not need the proving key.
    std::fs::rename(workspace.join("bob/proving.key"), workspace.join("proving.key")).unwrap();
    workspace.run("--home alice send chat hello").await;
    let body = phone.receive_body().await;
    let mut forged = body.to_vec();
    *forged.last_mut().unwrap() ^= 1;
    for payload in [&forged[..], &body[1..], &[], &[7; 5000]] {
        assert_failure(&phone.run_extension(payload).await, 1, "not a push from this home's gateway");
    }
    let outputs = tokio::join!(phone.run_extension(&body), phone.run_extension(&body));
    assert_eq!(get_stdout(&outputs.0) + &get_stdout(&outputs.1), "chat: hello");
    assert_eq!(phone.client.handle_push(&body).await.unwrap().messages, []);

    // The device misses more pushes than one lists.
    let alice = Client::open(&workspace.join("alice")).unwrap();
    send_texts(&alice, "chat", MAX_PUSH_WAKES + 1).await;
    let (mut last_body, secret) = (phone.receive_body().await, read_device_secret(&workspace));
    let Ok(Push::Wakes(first_list)) = secret.open_push(&body) else { panic!("the first push has no wake-ups") };
    // Each reported outage skips that many numbers.
    assert_eq!(first_list.last_number % (MAX_PUSH_WAKES as u32 + 1), 1);
    let last_number = first_list.last_number + MAX_PUSH_WAKES as u32 + 1;
    while !matches!(secret.open_push(&last_body), Ok(Push::Wakes(list)) if list.last_number == last_number) {
        last_body = phone.receive_body().await;
    }
    assert_eq!(get_stdout(&phone.run_extension(&last_body).await).lines().count(), MAX_PUSH_WAKES + 1);
    std::fs::rename(workspace.join("proving.key"), workspace.join("bob/proving.key")).unwrap();

    let (carol, address) = (Client::open(&workspace.join("carol")).unwrap(), phone.client.publish_address().unwrap());
    carol.request_contact("bob", &address, b"may I?").unwrap();
    let result = phone.client.handle_push(&finish(phone.bodies.recv()).await.unwrap()).await.unwrap();
    assert_eq!((&result.requests[0].text[..], result.is_complete), (&b"may I?"[..], true));
    assert!(!phone.client.get_status().unwrap().is_connected);
    phone.client.accept_contact_request(&result.requests[0].id, "carol").unwrap();
    phone.flush_and_suspend().await;
    carol.send("bob", b"thanks").unwrap();
    assert_eq!(phone.show_next_text().await, "carol: thanks");

    // Dave keeps the handle, although the chat is muted.
    let dave = Client::open(&workspace.join("dave")).unwrap();
    dave.join_channel("chat", &invite).unwrap();
    dave.add_push_addresses("chat", &[read_push_address(&workspace)]).unwrap();
    assert_eq!(workspace.run("--home bob push mute chat").await, "push: enabled\nmuted: chat");
    send_texts(&dave, "chat", 8).await;
    while phone.list_handles().len() < 3 {
        assert_eq!(phone.show_next_push().await, "");
    }
    assert_eq!(phone.list_handles(), [(0, 60), (1, 60), (2, 0)]);
    phone.flush_and_suspend().await;
    finish(carol.wait_until_caught_up()).await.unwrap();
    carol.send("bob", b"new handle").unwrap();
    assert_eq!(phone.show_next_text().await, "carol: new handle");

    // The key file has the registration and the muted chats.
    phone.client.block_contact("carol").unwrap();
    phone.flush_and_suspend().await;
    std::fs::remove_file(workspace.find_database("bob")).unwrap();
    assert_eq!(workspace.run("--home bob push mute chat").await, "push: enabled\nmuted: chat");
    assert_eq!(phone.list_handles(), [(0, 900), (1, 60), (2, 0), (3, 0)]);
    assert_eq!(workspace.run("--home bob push disable").await, "push: disabled\nmuted: chat");
    assert_failure(&phone.run_extension(&body).await, 1, "not a push from this home's gateway");
    devnet.stop(Signal::TERM).await;
}

fn query_bytes(workspace: &Workspace, sql: &str) -> Vec<u8> {
    rusqlite::Connection::open(workspace.find_database("bob")).unwrap().query_row(sql, [], |row| row.get(0)).unwrap()
}

fn read_device_secret(workspace: &Workspace) -> DeviceSecret {
    DeviceSecret::from_bytes(&query_bytes(workspace, "SELECT secret FROM push_device")).unwrap()
}

fn read_push_address(workspace: &Workspace) -> PushAddress {
    PushAddress::from_bytes(&query_bytes(workspace, "SELECT address FROM push_records WHERE origin = 'device'"))
        .unwrap()
}

/// Makes `accepting_name` a contact of bob, and returns the invite code.
async fn add_contact(workspace: &Workspace, accepting_name: &str) -> String {
    let code = workspace.run(&format!("--home bob contact invite {accepting_name}")).await;
    workspace.run(&format!("--home {accepting_name} contact accept bob {code}")).await;
    workspace.run("--home bob contact list").await;
    code
}

#[tokio::test]
async fn push_shows_a_text_and_a_request_in_the_inboxes_that_another_device_has_created() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob", "carol"]).await;
    add_contact(&workspace, "alice").await;
    let mut phone = Phone::enable_push(&workspace).await;
    let laptop = Client::create(&workspace.join("laptop"), &workspace.join("bob/network.toml")).unwrap();
    laptop.import_identity(&phone.client.export_identity().unwrap()).unwrap();
    drop(laptop);
    workspace.run("--home laptop contact change-inbox").await;
    workspace.run("--home alice contact list").await;
    workspace.run("--home alice send bob hello").await;
    // The push that announces the new inbox is lost.
    phone.receive_body().await;
    assert_eq!(phone.show_next_text().await, "alice: hello");

    let address = workspace.run("--home laptop contact publish").await;
    assert_eq!(phone.show_next_push().await, "");
    workspace.run(&format!("--home carol contact request bob {address} hello")).await;
    assert!(phone.show_next_text().await.ends_with(": hello"));
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn second_user_of_an_invite_code_gets_the_handle_throttled() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob", "carol"]).await;
    let mut phone = Phone::enable_push(&workspace).await;
    let code = add_contact(&workspace, "alice").await;
    workspace.run(&format!("--home carol contact accept bob {code}")).await;
    send_texts(&Client::open(&workspace.join("carol")).unwrap(), "bob", 12).await;
    while phone.list_handles().iter().all(|(_, min_interval_s)| *min_interval_s == 0) {
        let body = phone.receive_body().await;
        assert_eq!(phone.client.handle_push(&body).await.unwrap().messages, []);
    }
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn enabling_push_again_repairs_a_registration_that_a_copy_has_changed_or_deleted() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob"]).await;
    workspace.share_channel(&["alice", "bob"]).await;
    let mut phone = Phone::enable_push(&workspace).await;
    phone.client.write_backup(&workspace.join("backup")).unwrap();
    std::fs::create_dir(workspace.join("copy")).unwrap();
    std::fs::rename(workspace.join("backup"), workspace.join("copy/client.sqlite")).unwrap();
    let copy = Client::create(&workspace.join("copy"), &workspace.join("bob/network.toml")).unwrap();
    copy.suspend();
    for is_deleted in [false, true] {
        if is_deleted {
            // The gateway then numbers the pushes from 0 again, as after the loss of its disk.
            copy.disable_push().await.unwrap();
        } else {
            let (address, mut bodies) = start_push_service().await;
            copy.enable_push(GATEWAY_NAME, &PushEndpoint::WebPush { url: format!("http://{address}/") }).await.unwrap();
            copy.handle_push(&finish(bodies.recv()).await.unwrap()).await.unwrap();
        }
        assert_eq!(phone.client.enable_push(GATEWAY_NAME, &phone.endpoint).await.unwrap(), PushState::Testing);
        assert_eq!(phone.show_next_push().await, "");
        workspace.run(&format!("--home alice send chat {is_deleted}")).await;
        assert_eq!(phone.show_next_push().await, format!("chat: {is_deleted}"));
    }
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn published_address_wakes_the_phone_after_push_was_disabled_and_enabled() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob"]).await;
    let mut phone = Phone::enable_push(&workspace).await;
    let address = phone.client.publish_address().unwrap();
    phone.client.disable_push().await.unwrap();
    assert_eq!(phone.client.enable_push(GATEWAY_NAME, &phone.endpoint).await.unwrap(), PushState::Testing);
    assert_eq!(phone.show_next_push().await, "");
    assert_eq!(phone.client.publish_address().unwrap(), address);
    workspace.run(&format!("--home alice contact request bob {address} hello")).await;
    assert!(phone.show_next_push().await.ends_with(": hello"));
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn registration_outlasts_a_refusal_at_another_gateway_and_follows_the_replacement_of_that() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let (devnet, mut ports) = (workspace.start_devnet().await, PortReservations::default());
    workspace.register_members(&["alice", "bob"]).await;
    workspace.share_channel(&["alice", "bob"]).await;
    let mut phone = Phone::enable_push(&workspace).await;
    let operator = "--network net/network.toml --key net/operator.key";
    let mut start_gateway = async |directory: &str| {
        let (address, _) = create_gateway(&workspace, &mut ports, directory).await;
        let process = workspace.spawn(&format!("gateway --config {directory}/gateway.toml"));
        workspace.run(&format!("roster add-gateway {directory}/entry.toml {operator}")).await;
        poll_until(async || TcpStream::connect(address).await.ok()).await;
        process
    };

    let gateway = start_gateway("first").await;
    let refused = PushEndpoint::WebPush { url: "ftp://127.0.0.1/".into() };
    poll_until(async || {
        matches!(phone.client.enable_push("acme", &refused).await, Err(Error::Refused(_))).then_some(())
    })
    .await;
    assert_eq!(phone.client.get_push_status().unwrap().state, PushState::Enabled);
    workspace.run("--home alice send chat hello").await;
    assert_eq!(phone.show_next_push().await, "chat: hello");

    drop(gateway);
    workspace.run(&format!("roster remove-gateway acme {operator}")).await;
    let _gateway = start_gateway("second").await;
    poll_until(async || phone.client.enable_push("acme", &phone.endpoint).await.ok()).await;
    assert_eq!(phone.show_next_push().await, "");
    phone.flush_and_suspend().await;
    workspace.run("--home alice listen chat --timeout 0").await;
    workspace.run("--home alice send chat again").await;
    assert_eq!(phone.show_next_push().await, "chat: again");
    devnet.stop(Signal::TERM).await;
}
