//! The recipes for the outbox, silent items, the order and rotations, in the library and in the program.

use std::time::Duration;

use rustix::process::Signal;
use selkie_client::{Client, Priority, SendOptions, StopReason};

use crate::harness::{Workspace, finish, reserve_machine};

fn run_outbox_recipe(alice: &Client) -> selkie_client::Result<()> {
    alice.send_with("friends", b"call me", &SendOptions { priority: Priority::High, ..Default::default() })?;

    let lifetime = Some(Duration::from_secs(300));
    let location = SendOptions { lifetime, replacement_key: Some(b"location".into()), ..Default::default() };
    let first = alice.send_with("friends", b"at the station", &location)?;
    alice.send_with("friends", b"at the door", &location)?;
    assert_eq!(alice.get_stop_reason(first)?, Some(StopReason::Replaced)); // here, because she is offline

    let id = alice.send("friends", b"regretted")?;
    assert!(alice.cancel_message(id)?); // false once a share has left
    Ok(())
}

async fn run_receipt_recipe(alice: &Client, bob: &Client) -> selkie_client::Result<()> {
    let lifetime = Some(Duration::from_secs(10));
    let typing = SendOptions { lifetime, replacement_key: Some(b"typing".into()), ..Default::default() };
    alice.send_silent("friends", b"typing", &typing)?;

    let message = bob.receive(Some("friends")).await?;
    bob.send_silent("friends", &[b"read", &message.id.0[..]].concat(), &SendOptions::default())?;

    let mut is_read = false;
    while !is_read {
        let items = alice.peek_silent_items(Some("friends"), 100).await?; // her own ones too
        is_read = items.iter().any(|item| item.payload.strip_prefix(b"read") == Some(&message.id.0));
        alice.mark_items_read(&items)?;
    }
    Ok(())
}

async fn run_rotation_recipe(alice: &Client, bob: &Client, carol: &Client) -> selkie_client::Result<()> {
    let code = alice.rotate_channel("friends")?.to_code(); // give it in private to all but Carol
    bob.apply_rotation("friends", &code.parse()?)?;
    alice.send("friends", b"just the two of us")?; // leaves in the next epoch

    carol.archive_channel("friends")?;
    let history = carol.list_history("friends", 50)?; // still there
    assert!(history.is_sorted_by_key(|entry| entry.sort_key));
    Ok(())
}

#[tokio::test]
async fn recipes_of_the_documentation_run() {
    for body in include_str!("outbox.rs").split("Result<()> {\n").skip(1).take(3) {
        let lines = body.lines().take_while(|&line| line != "    Ok(())");
        let recipe = String::from_iter(lines.flat_map(|line| [line.get(4..).unwrap_or_default(), "\n"]));
        assert!(include_str!("../../../../docs/messages.md").contains(&format!("```rust\n{recipe}```")), "{recipe}");
    }
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let (devnet, names) = (workspace.start_devnet().await, ["alice", "bob", "carol"]);
    workspace.register_members(&names).await;
    let [alice, bob, carol] = names.map(|name| Client::open(&workspace.join(name)).unwrap());
    let invite = alice.create_channel("friends").unwrap();
    [&bob, &carol].iter().for_each(|client| client.join_channel("friends", &invite).unwrap());

    alice.suspend();
    run_outbox_recipe(&alice).unwrap();
    alice.resume();
    finish(run_receipt_recipe(&alice, &bob)).await.unwrap();
    assert_eq!(finish(bob.receive(None)).await.unwrap().payload, b"at the door");
    finish(carol.wait_until_caught_up()).await.unwrap();
    run_rotation_recipe(&alice, &bob, &carol).await.unwrap();
    let message = tokio::time::timeout(Duration::from_secs(120), bob.receive(None)).await.unwrap().unwrap();
    assert_eq!(
        (&message.payload[..], Some(message.epoch) >= bob.get_invite("friends").unwrap().first_epoch()),
        (&b"just the two of us"[..], true)
    );
    let [alice_keys, bob_keys, carol_keys] = [&alice, &bob, &carol]
        .map(|client| Vec::from_iter(client.list_history("friends", 9).unwrap().iter().map(|entry| entry.sort_key)));
    assert_eq!((&alice_keys, &carol_keys[..]), (&bob_keys, &bob_keys[..2]));
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn program_replaces_expires_cancels_rotates_and_archives() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob"]).await;
    let invite = workspace.run("--home alice channel create friends").await;
    workspace.run(&format!("--home bob channel join friends {invite}")).await;
    let id =
        workspace.run_json("--home alice send friends first --priority high").await["id"].as_str().unwrap().to_owned();
    workspace.expect_failure(&format!("--home alice cancel {id}"), 6, "has left").await;
    workspace.expect_failure("--home alice cancel 12", 2, "32 hexadecimal digits").await;
    let (received, sent) = (
        workspace.run_json("--home bob listen friends --count 1").await,
        workspace.run_json("--home alice history friends").await,
    );
    assert!(received["sort_key"].is_string() && received["sort_key"] == sent["sort_key"], "{received} {sent}");

    // A text to a contact stays queued until that has accepted.
    workspace.run("--home alice contact invite carol").await;
    workspace.expect_failure("--home alice send carol late --lifetime 0.2", 1, "expired").await;
    for text in ["old", "new"] {
        workspace
            .expect_failure(&format!("--home alice send carol {text} --replace key --timeout 0.2"), 4, "queued")
            .await;
    }
    let history = workspace.run("--home alice history carol").await;
    let rows = Vec::from_iter(history.lines().map(|line| Vec::from_iter(line.split_whitespace().skip(1))));
    assert!(rows.iter().map(|row| &row[1..]).eq([["expired", "late"], ["pending", "new"]]), "{history}");
    workspace.run(&format!("--home alice cancel {}", rows[1][0].to_uppercase())).await;
    assert_eq!(workspace.run_json("--home alice history carol").await["text"], "late");

    workspace.expect_failure(&format!("--home bob channel rotate friends {invite}"), 1, "rotation").await;
    let code = workspace.run("--home alice channel rotate friends").await;
    workspace.run(&format!("--home bob channel rotate friends {} {}", &code[..30], &code[30..])).await;
    assert_eq!(workspace.run("--home bob channel invite friends").await, code);
    workspace.run("--home bob channel archive friends").await;
    assert_eq!(workspace.run("--home bob channel list --archived").await, "friends");
    workspace.expect_failure("--home bob send friends text", 1, "is archived").await;
    assert_eq!(workspace.run_json("--home bob history friends").await["text"], "first");
    devnet.stop(Signal::TERM).await;
}
