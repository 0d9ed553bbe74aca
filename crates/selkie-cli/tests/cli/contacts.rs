//! Direct chats.

use rustix::process::Signal;
use selkie_client::Client;

use crate::harness::{Workspace, finish, get_stdout, poll_until, reserve_machine};

async fn run_recipe([alice, bob, carol]: &[Client; 3]) -> selkie_client::Result<()> {
    let code = alice.invite_contact("bob")?; // give it to Bob in private
    bob.accept_contact("alice", &code)?;

    bob.send("alice", b"hello")?; // a contact's name works wherever a channel's does
    let message = alice.receive(None).await?;
    assert_eq!((&*message.channel, &*message.payload), ("bob", &b"hello"[..]));

    alice.block_contact("bob")?; // his texts are dropped
    alice.change_inbox()?; // and he can no longer write to her inbox

    let address = alice.publish_address()?; // for a web page
    let id = carol.request_contact("alice", &address, b"we met at the fair")?;
    carol.wait_until_settled(id).await?;
    alice.wait_until_caught_up().await?;
    alice.accept_contact_request(&alice.list_contact_requests()?[0].id, "carol")?;
    Ok(())
}

#[tokio::test]
async fn recipe_of_the_documentation_runs() {
    let (_, body) = include_str!("contacts.rs").split_once("Result<()> {\n").unwrap();
    let recipe = String::from_iter(
        body.lines().map(str::trim).take_while(|&line| line != "Ok(())").flat_map(|line| [line, "\n"]),
    );
    assert!(include_str!("../../../../docs/client.md").contains(&format!("```rust\n{recipe}```")));

    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let (devnet, names) = (workspace.start_devnet().await, ["alice", "bob", "carol"]);
    workspace.register_members(&names).await;
    let clients = names.map(|name| Client::open(&workspace.join(name)).unwrap());
    finish(run_recipe(&clients)).await.unwrap();
    assert_eq!(finish(clients[0].receive(Some("carol"))).await.unwrap().payload, b"we met at the fair");
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn contacts_chat_across_devices_a_block_and_a_change_of_the_inbox() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob", "carol"]).await;
    let identity = workspace.run("--home alice identity export").await;
    let import = "--home laptop identity import --network net/network.toml";
    get_stdout(&workspace.run_with_input(import.split(' '), identity.as_bytes()).await);

    let code = workspace.run("--home alice contact invite bob").await;
    workspace.expect_failure(&format!("--home alice contact accept me {code}"), 1, "has made the code itself").await;
    workspace.expect_failure("--home alice send bob early --timeout 1", 4, "is still queued").await;
    workspace.run(&format!("--home bob contact accept alice {} {}", &code[..50], &code[50..])).await;
    workspace.run("--home bob send alice hello").await;
    assert_eq!(workspace.run("--home laptop listen bob --count 1").await, "hello");
    workspace.run("--home laptop send bob from-laptop").await;
    let texts = workspace.run("--home alice listen bob --count 2").await;
    assert!(texts.contains("hello") && texts.contains("from-laptop"), "{texts}");
    assert_eq!(workspace.run("--home alice contact list").await, "bob");
    let texts = workspace.run("--home bob listen alice --count 2").await;
    assert!(texts.contains("early") && texts.contains("from-laptop"), "{texts}");
    workspace.expect_failure("--home alice channel invite bob", 1, "is a contact").await;

    let address = workspace.run("--home bob contact publish").await;
    workspace.run(&format!("--home carol contact request bob {address} \x1b[2Jhi")).await;
    let request = workspace.run("--home bob contact requests").await;
    let (id, text) = request.split_once(": ").unwrap();
    assert_eq!(text, r"\u{1b}[2Jhi");
    workspace.run(&format!("--home bob contact approve carol {id}")).await;
    for line in ["contact unpublish", "contact block alice", "contact change-inbox"] {
        workspace.run(&format!("--home bob {line}")).await;
    }
    workspace.expect_failure("--home bob send alice text", 1, "is blocked").await;
    workspace.run("--home alice send bob blocked").await;
    workspace.run("--home carol send bob moved").await;
    poll_until(async || (workspace.run("--home bob contact list").await == "alice (blocked)\ncarol").then_some(()))
        .await;
    assert!(workspace.run("--home bob listen carol --count 2").await.contains("moved"));
    assert_eq!(workspace.run_json("--home bob status").await["unread_count"], 0);
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn home_that_was_copied_before_its_first_contact_gets_the_texts_of_the_copys_contact() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob"]).await;
    std::fs::create_dir(workspace.join("copy")).unwrap();
    for entry in std::fs::read_dir(workspace.join("alice")).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_file() {
            std::fs::copy(entry.path(), workspace.join("copy").join(entry.file_name())).unwrap();
        }
    }
    let code = workspace.run("--home copy contact invite bob").await;
    workspace.run(&format!("--home bob contact accept alice {code}")).await;
    workspace.run("--home bob send alice hello").await;
    assert_eq!(workspace.run("--home alice listen bob --count 1").await, "hello");
    devnet.stop(Signal::TERM).await;
}
