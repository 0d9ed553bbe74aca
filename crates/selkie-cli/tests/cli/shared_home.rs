//! Many processes on one home directory.

mod faults;

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::Signal;
use selkie_protocol::MESSAGE_LIMIT;

use crate::harness::{Workspace, poll_until, reserve_machine};

const SEND_COUNT: usize = 30;
const KILLED_SEND_COUNT: u64 = 6;

/// Pitfall test (quota): Concurrent senders on one identity share its quota, and the excess waits.
#[tokio::test]
async fn concurrent_and_killed_senders_stay_within_the_quota_and_lose_nothing() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice"]).await;
    workspace.share_channel(&["alice"]).await;

    // Each is killed at another point between its start and its acceptance.
    for index in 0..KILLED_SEND_COUNT {
        let _sender = workspace.spawn(&format!("--home alice send chat killed-{index}"));
        tokio::time::sleep(Duration::from_millis(10 << index)).await;
    }
    let send = async |index| workspace.run_json(&format!("--home alice send chat text-{index}")).await;
    let receive_all = async {
        // The listener starts late, so that the connections pass from one sender to the next before it takes them.
        poll_until(async || {
            (workspace.run_json("--home alice status").await["unread_count"].as_u64()? > 5).then_some(())
        })
        .await;
        let mut listener = workspace.spawn("--home alice listen chat --json");
        let (mut texts, mut epoch_counts) = (BTreeSet::new(), BTreeMap::<u64, u16>::new());
        while texts.iter().filter(|text: &&String| text.starts_with("text-")).count() < SEND_COUNT {
            let message = listener.read_json().await;
            assert!(texts.insert(message["text"].as_str().unwrap().to_owned()), "{message} arrived twice");
            *epoch_counts.entry(message["epoch"].as_u64().unwrap()).or_default() += 1;
        }
        epoch_counts
    };
    let (_, epoch_counts) = tokio::join!(join_all((0..SEND_COUNT).map(send)), receive_all);
    assert!(epoch_counts.len() > 1 && epoch_counts.values().all(|&count| count <= MESSAGE_LIMIT), "{epoch_counts:?}");
    assert_eq!(workspace.run_json("--home alice status").await["membership"], "active");

    let files = std::fs::read_dir(workspace.join("alice")).unwrap().map(|entry| entry.unwrap().path());
    for path in files.chain([workspace.join("alice")]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{} is not owner-only", path.display());
    }
    devnet.stop(Signal::TERM).await;
}
