//! A home that has a key.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use selkie_client::{Client, HomeKey, HomeOptions};

use crate::harness::{Workspace, reserve_machine};
use crate::recipes::check_recipe;

fn encrypt_home(home: &Path, key_bytes: [u8; 32], backup_path: &Path) -> selkie_client::Result<()> {
    let key = Some(HomeKey::from(key_bytes)); // random, from the Keystore or the Keychain
    let client = Client::open_home(home, &HomeOptions { key, ..Default::default() })?;
    client.write_backup(backup_path)?; // encrypted too
    Ok(())
}

#[tokio::test]
async fn converted_home_and_its_backup_work_only_with_the_key() {
    check_recipe(include_str!("encryption.rs"), "encrypt_home");
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.register_members(&["alice", "bob"]).await;
    workspace.share_channel(&["alice", "bob"]).await;
    workspace.run("--home alice send chat private-1").await;
    assert!(workspace.has_text("alice", "private-"));
    encrypt_home(&workspace.join("alice"), [7; 32], &workspace.join("restored/client.sqlite")).unwrap();

    for (name, content) in
        [("key", format!("{}\r\n", "07".repeat(32))), ("other", "x".repeat(32)), ("short", "password".into())]
    {
        fs::write(workspace.join(name), content).unwrap();
    }
    workspace.expect_failure("--home alice status", 1, "is encrypted").await;
    workspace
        .expect_failure("--home alice --home-key other register --network net/network.toml", 1, "another key")
        .await;
    workspace.expect_failure("--home alice --home-key short status", 1, "64 hexadecimal digits").await;
    fs::write(workspace.join("private-photo"), [7; 1000]).unwrap();
    workspace.run("--home alice --home-key key send chat --file private-photo").await;
    workspace.run("--home bob --home-key other listen chat --count 2 --download-dir downloads").await;
    assert_eq!(fs::read(workspace.join("downloads/private-photo")).unwrap(), [7; 1000]);
    assert!(["alice", "bob", "restored"].iter().all(|directory| !workspace.has_text(directory, "private-")));

    workspace.run("--home restored --home-key key register --network net/network.toml").await;
    assert!(workspace.run("--home restored --home-key key history chat").await.contains("private-1"));
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn oversized_key_code_or_network_file_is_refused() {
    let workspace = Workspace::new();
    // The file is sparse, and no process can allocate its size.
    fs::File::create(workspace.join("large")).unwrap().set_len(1 << 42).unwrap();
    workspace.expect_failure("--home alice --home-key large status", 1, "64 hexadecimal digits").await;
    workspace.expect_failure("--home alice register --network large", 1, "the file has over").await;
    workspace
        .expect_failure("--home alice identity import --network large --file large", 1, "the input has over")
        .await;
}
