//! Deleting messages from a home.

use std::time::Duration;

use rustix::process::Signal;
use selkie_client::{Client, HistoryEntry};

use crate::harness::{Workspace, reserve_machine};
use crate::recipes::check_recipe;

fn delete_history(client: &Client, entry: &HistoryEntry) -> selkie_client::Result<()> {
    client.delete_message("chat", entry.id)?; // on this device only
    client.set_history_retention(Some(Duration::from_hours(24)))?; // or None, for no limit
    Ok(())
}

#[tokio::test]
async fn deleted_message_leaves_the_files_and_does_not_return() {
    check_recipe(include_str!("history.rs"), "delete_history");
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob"]).await;
    workspace.share_channel(&["alice", "bob"]).await;
    let sent = workspace.run_json("--home alice send chat first-text").await;
    workspace.run("--home alice send chat second-text").await;
    let bob = Client::open(&workspace.join("bob")).unwrap();
    bob.wait_until_caught_up().await.unwrap();
    delete_history(&bob, &bob.list_history("chat", 9).unwrap()[0]).unwrap();
    drop(bob);

    let command = format!("--home alice delete chat {}", sent["id"].as_str().unwrap());
    workspace.run(&command).await;
    workspace.expect_failure(&command, 1, "has no message").await;
    for home in ["alice", "bob"] {
        assert_eq!(workspace.run(&format!("--home {home} listen chat --count 1")).await, "second-text");
        assert_eq!(["first-text", "second-text"].map(|text| workspace.has_text(home, text)), [false, true]);
    }
    assert_eq!(workspace.run("--home bob settings").await, "proxy    none\nhistory  1d");
    assert!(workspace.run_json("--home bob settings --keep-all-history").await["history_retention_s"].is_null());
    devnet.stop(Signal::TERM).await;
}
