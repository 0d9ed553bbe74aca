//! Exported, copied and failing homes.

use std::fs;
use std::process::Command;

use futures_util::future::join_all;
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
async fn every_device_sends_at_once_and_each_reports_its_true_state() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["old", "leaver"]).await;
    workspace.share_channel(&["old", "leaver"]).await;
    workspace.run("--home old send chat before").await;
    workspace.copy_home("old", "backup");

    for (home, option) in [("first", ""), ("second", " --file link.bin")] {
        let code = workspace.run(&format!("--home old identity export{option}")).await;
        assert_eq!(code.trim().len() == 73, !option.is_empty());
        let import = format!("--home {home} identity import --network net/network.toml{option}");
        get_stdout(&workspace.run_with_input(import.split(' '), code.as_bytes()).await);
    }
    let homes = ["old", "backup", "first", "second"];
    join_all(homes.map(async |home| workspace.run(&format!("--home {home} send chat from-{home} --no-wait")).await))
        .await;
    for home in homes.into_iter().chain(["leaver"]) {
        let text = workspace.run(&format!("--home {home} listen chat --count 5")).await;
        assert!(homes.iter().all(|sender| text.contains(&format!("from-{sender}"))), "{home}: {text}");
        assert_eq!(workspace.run_json(&format!("--home {home} status")).await["membership"], "active");
    }

    // A failure after the message is queued, as on a full disk, is not a failure to send.
    fs::rename(workspace.join("leaver/proving.key"), workspace.join("proving.key")).unwrap();
    workspace.expect_failure("--home leaver send chat late", 6, "is still queued").await;
    fs::rename(workspace.join("proving.key"), workspace.join("leaver/proving.key")).unwrap();
    assert!(workspace.run("--home leaver listen chat --count 1").await.contains("late"));

    let mut command = Command::new(env!("CARGO_BIN_EXE_selkie"));
    command.arg("--home").arg(workspace.join("leaver")).args(["channel", "create", "unprinted"]);
    let full_device = fs::OpenOptions::new().write(true).open("/dev/full").unwrap();
    assert_failure(&command.stdout(full_device).output().unwrap(), 7, "has taken effect");
    workspace.run("--home leaver channel invite unprinted").await;

    workspace.copy_home("leaver", "leaver-copy");
    workspace.run("--home leaver withdraw").await;
    assert_eq!(wait_until_inactive(&workspace, "leaver-copy").await, "leaving");
    devnet.stop(Signal::TERM).await;
}
