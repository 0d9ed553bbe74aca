//! Exported, copied and failing homes.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Workspace, assert_failure, get_stdout, poll_until, reserve_machine};

/// Returns the first state other than `active` that `status` shows.
async fn wait_until_inactive(workspace: &Workspace, home: &str) -> String {
    poll_until(async || {
        let status = workspace.run_json(&format!("--home {home} status")).await;
        status["membership"].as_str().filter(|&name| name != "active").map(String::from)
    })
    .await
}

#[tokio::test]
async fn short_listen_completes_a_takeover_that_exceeds_the_progress_timeout() {
    let (machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["phone"]).await;
    workspace.run("--home phone channel create chat").await;
    drop(machine);
    // Each attempt fails before its relocation, for 15 s.
    let sql = "UPDATE device SET first_usable_epoch = NULL, is_takeover_requested = TRUE;
        CREATE TABLE fault AS SELECT unixepoch() + 15 AS end_time;
        CREATE TRIGGER delay_takeover BEFORE INSERT ON foreign_leaves
        BEGIN SELECT RAISE(ABORT, 'injected fault') FROM fault WHERE unixepoch() < end_time; END";
    let database = rusqlite::Connection::open(workspace.join("phone/client.sqlite")).unwrap();
    database.execute_batch(sql).unwrap();
    workspace.run("--home phone listen chat --timeout 0").await;
    assert_eq!(database.query_row("SELECT is_takeover_requested FROM device", [], |row| row.get(0)), Ok(false));
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn one_home_at_a_time_sends_and_each_reports_its_true_state() {
    let (machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["old", "leaver"]).await;
    workspace.share_channel(&["old", "leaver"]).await;
    workspace.run("--home old send chat before").await;
    workspace.copy_home("old", "backup");

    let code = workspace.run("--home old identity export").await;
    for (home, displaced_home) in [("first", "old"), ("second", "first")] {
        let import = format!("--home {home} identity import --network net/network.toml");
        get_stdout(&workspace.run_with_input(import.split(' '), code.as_bytes()).await);
        assert_eq!(wait_until_inactive(&workspace, displaced_home).await, "moved");
    }
    workspace.expect_failure("--home old send chat refused", 1, "selkie identity take-over").await;
    workspace.run("--home old identity take-over").await;
    assert_eq!(wait_until_inactive(&workspace, "second").await, "moved");
    workspace.expect_failure("--home old send chat refused --no-wait", 3, "no quota").await;

    // A failure after the message is queued, as on a full disk, is not a failure to send.
    fs::rename(workspace.join("leaver/proving.key"), workspace.join("proving.key")).unwrap();
    workspace.expect_failure("--home leaver send chat late", 6, "is still queued").await;
    fs::rename(workspace.join("proving.key"), workspace.join("leaver/proving.key")).unwrap();
    assert!(workspace.run("--home leaver listen chat --count 2").await.contains("late"));

    let mut command = Command::new(env!("CARGO_BIN_EXE_selkie"));
    command.arg("--home").arg(workspace.join("leaver")).args(["channel", "create", "unprinted"]);
    let full_device = fs::OpenOptions::new().write(true).open("/dev/full").unwrap();
    assert_failure(&command.stdout(full_device).output().unwrap(), 7, "has taken effect");
    workspace.run("--home leaver channel invite unprinted").await;

    for command in ["status", "register --network net/network.toml"] {
        let database = rusqlite::Connection::open(workspace.join("leaver/client.sqlite")).unwrap();
        // An import without a network leaves this state.
        database.execute("UPDATE device SET first_usable_epoch = NULL, is_takeover_requested = TRUE", []).unwrap();
        workspace.run(&format!("--home leaver {command}")).await;
        let is_requested = database.query_row("SELECT is_takeover_requested FROM device", [], |row| row.get(0));
        assert_eq!(is_requested, Ok(false), "{command}");
    }

    workspace.copy_home("leaver", "leaver-copy");
    workspace.run("--home leaver withdraw").await;
    assert_eq!(wait_until_inactive(&workspace, "leaver-copy").await, "leaving");

    // The network is idle until the backup's first epoch, so the other tests need not wait.
    drop(machine);
    workspace.run("--home backup send chat after").await;
    assert_eq!(wait_until_inactive(&workspace, "old").await, "moved");
    devnet.stop(Signal::TERM).await;
}
