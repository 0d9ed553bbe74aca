//! Files, between real processes.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use selkie_client::{Attachment, Client, DownloadState, Environment, OutgoingFile};

use crate::harness::{Workspace, finish, get_stdout, poll_until, reserve_machine};
use crate::recipes::check_recipe;
use crate::slow_dialer::SlowDialer;

async fn run_recipe([alice, bob]: &[Client; 2], photo: &Path, directory: &Path) -> selkie_client::Result<PathBuf> {
    let file = OutgoingFile { caption: "the beach".into(), ..OutgoingFile::new(photo) };
    let id = alice.send_file("chat", &file)?; // keep the file until it is uploaded
    println!("{} bytes are stored", alice.get_upload(id)?.transferred_bytes);
    alice.wait_for_upload(id).await?; // its message then leaves like a text

    let message = bob.receive(None).await?;
    let attachment = Attachment::from_payload(&message.payload).expect("a text has none");
    let download_id = bob.start_download(&attachment, directory)?; // when the user taps it
    let path = bob.wait_for_download(download_id).await?;
    Ok(path)
}

fn write_random_file(path: &Path, byte_count: usize) -> Vec<u8> {
    let mut content = vec![0; byte_count];
    StdRng::seed_from_u64(byte_count as u64).fill_bytes(&mut content);
    fs::write(path, &content).unwrap();
    content
}

fn list_names(directory: &Path) -> Vec<String> {
    let mut names =
        Vec::from_iter(fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[tokio::test]
async fn recipe_runs_and_hostile_names_stay_in_the_download_directory() {
    check_recipe(include_str!("attachments.rs"), "run_recipe");
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let (devnet, names) = (workspace.start_devnet().await, ["alice", "bob"]);
    workspace.register_members(&names).await;
    workspace.share_channel(&names).await;
    let (photo, directory) = (workspace.join("photo.jpg"), workspace.join("saved"));
    let (content, clients) =
        (write_random_file(&photo, 200_000), names.map(|name| Client::open(&workspace.join(name)).unwrap()));
    let path = finish(run_recipe(&clients, &photo, &directory)).await.unwrap();
    assert!(path == directory.join("photo.jpg") && fs::read(&path).unwrap() == content);

    let attachment = Attachment::from_payload(&clients[0].list_history("chat", 1).unwrap()[0].payload).unwrap();
    let states = clients.each_ref().map(|client| Some(client.find_download(&attachment, &directory).unwrap()?.state));
    assert_eq!(states, [None, Some(DownloadState::Saved { path })]);

    // The programs now follow these clients, which hold the homes' connections.
    std::os::unix::fs::symlink(workspace.join("outside"), directory.join("photo (1).jpg")).unwrap();
    let file =
        OutgoingFile { file_name: Some("../photo.jpg".into()), caption: "\x1b[2J".into(), ..OutgoingFile::new(&photo) };
    clients[0].send_file("chat", &file).unwrap();
    assert_eq!(clients[0].list_uploads().unwrap()[0].file.as_ref().unwrap().caption, file.caption);
    let line = workspace.run("--home bob listen chat --count 1 --download-dir saved").await;
    assert_eq!(
        line,
        format!(r"[file {}/photo (2).jpg, 195.31 KiB, saved] \u{{1b}}[2J", directory.canonicalize().unwrap().display())
    );
    assert_eq!(list_names(&directory), ["photo (1).jpg", "photo (2).jpg", "photo.jpg"]);
    assert!(!workspace.join("outside").exists());

    fs::write(workspace.join("empty"), b"").unwrap();
    let id = workspace.run_json("--home alice send chat --file empty").await["id"].as_str().unwrap()[..8].to_owned();
    workspace.expect_failure("--home bob listen chat --count 1 --download-dir photo.jpg", 1, "cannot access").await;
    assert_eq!(workspace.run("--home bob listen chat --count 1").await, format!("[file empty, 0 B, id {id}]"));
    let path = workspace.run(&format!("--home bob download chat {id} --download-dir later")).await;
    assert!(path.ends_with("/later/empty") && fs::read(path).unwrap().is_empty());

    fs::File::create(workspace.join("large")).unwrap().set_len((100 << 20) + 1).unwrap();
    for (path, cause) in [("large", "at most 104857600"), ("saved", "not a regular file"), ("missing", "No such file")]
    {
        workspace.expect_failure(&format!("--home alice send chat --file {path}"), 1, cause).await;
    }
    workspace.expect_failure("--home bob download chat ffff0000", 1, "has no file with the id").await;
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn photo_and_video_reach_a_contact_and_a_second_device_while_relays_and_the_sender_are_killed() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let mut devnet = workspace.spawn("devnet --dir net --relays 12");
    assert_eq!(devnet.read_line().await, "ready");
    workspace.register_members(&["alice", "bob"]).await;
    let identity = workspace.run("--home alice identity export").await;
    let import = "--home laptop identity import --network net/network.toml";
    get_stdout(&workspace.run_with_input(import.split(' '), identity.as_bytes()).await);
    let code = workspace.run("--home alice contact invite bob").await;
    workspace.run(&format!("--home bob contact accept alice {code}")).await;
    let contents = [("photo.jpg", 200_000), ("video.mp4", 4_000_000)]
        .map(|(name, size)| write_random_file(&workspace.join(name), size));
    let mut listener = workspace.spawn("--json --home bob listen alice --download-dir saved");

    workspace.kill_relay("relay-11");
    workspace.run("--home alice send bob --file photo.jpg beach").await;
    let photo = listener.read_json().await;
    assert!(photo["text"] == "beach" && photo["file"]["media_type"] == "image/jpeg", "{photo}");

    let sender = workspace.spawn("--home alice send bob --file video.mp4");
    let database = rusqlite::Connection::open(workspace.find_database("alice")).unwrap();
    let sql = "SELECT 1 FROM uploads WHERE byte_count = 4000000 AND stored_bytes > 0";
    poll_until(async || database.query_row(sql, [], |_| Ok(())).ok()).await;
    drop(sender);
    let _resumed_sender = workspace.spawn("--home alice listen bob");
    workspace.kill_relay("relay-10");
    let video = listener.read_json().await;
    assert_eq!(video["file"]["bytes"], 4_000_000);

    workspace.kill_relay("relay-9");
    workspace.run("--home laptop listen bob --count 2 --download-dir copies").await;
    for directory in ["saved", "copies"].map(|name| workspace.join(name)) {
        assert_eq!(list_names(&directory), ["photo.jpg", "video.mp4"]);
        assert!(["photo.jpg", "video.mp4"].map(|name| fs::read(directory.join(name)).unwrap()) == contents);
    }
    devnet.stop(Signal::TERM).await;
}

/// Prints how long files take from `send_file` until the receiver has saved them. `SIZES` lists their bytes, and `KBIT_S` the
/// phones' uplink and downlink, or 0 for a direct connection.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement for docs/client.md"]
async fn measure_file_transfers() {
    let read_numbers = |name, default: &str| {
        Vec::from_iter(std::env::var(name).unwrap_or(default.into()).split(',').map(|number| number.parse().unwrap()))
    };
    let (sizes, rates) = (read_numbers("SIZES", "200000,3000000,20000000"), read_numbers("KBIT_S", "5000,25000"));
    let (workspace, names) = (Workspace::new(), ["alice", "bob"]);
    let mut devnet = workspace.spawn("devnet --dir net --relays 20");
    assert_eq!(devnet.read_line().await, "ready");
    workspace.register_members(&names).await;
    workspace.share_channel(&names).await;
    let [alice, bob] = names.map(|name| {
        let environment = Environment::load(&workspace.join("net/network.toml")).unwrap();
        let dialer = match rates[..] {
            [uplink, downlink] => Arc::new(SlowDialer::new(uplink, downlink, Duration::from_millis(25))),
            _ => environment.dialer.clone(),
        };
        Client::open_with(Some(&workspace.join(name)), Environment { dialer, ..environment }).unwrap()
    });
    for size in sizes {
        // Each file finds an unused quota, and no transfer proxy.
        tokio::try_join!(alice.wait_until_resumed(), bob.wait_until_resumed()).unwrap();
        tokio::time::sleep(alice.get_quota().unwrap().resets_in + Duration::from_secs(1)).await;
        let (source, directory) = (workspace.join("file"), workspace.join("saved"));
        let (content, start_time) = (write_random_file(&source, size as usize), Instant::now());
        alice.send_file("chat", &OutgoingFile::new(source)).unwrap();
        let attachment = Attachment::from_payload(&bob.receive(None).await.unwrap().payload).unwrap();
        let message_time = start_time.elapsed();
        let path = bob.wait_for_download(bob.start_download(&attachment, &directory).unwrap()).await.unwrap();
        println!("{size} bytes: message after {message_time:.2?}, file after {:.2?}", start_time.elapsed());
        assert!(fs::read(path).unwrap() == content);
    }
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn reused_id_selects_no_file_and_a_deleted_download_ends_no_listener() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let (devnet, names) = (workspace.start_devnet().await, ["alice", "bob"]);
    workspace.register_members(&names).await;
    workspace.share_channel(&names).await;
    for name in ["genuine", "forged"] {
        fs::write(workspace.join(name), name).unwrap();
        workspace.run(&format!("--home alice send chat --file {name}")).await;
    }
    workspace.run("--home alice send chat later").await;
    let bob = Client::open(&workspace.join("bob")).unwrap();
    let entries = poll_until(async || {
        bob.wait_until_caught_up().await.unwrap();
        Some(bob.list_history("chat", 9).unwrap()).filter(|entries| entries.len() == 3)
    })
    .await;
    drop(bob);
    let (id, sort_keys) = (entries[0].id, [0, 1].map(|index| entries[index].sort_key));
    let database = rusqlite::Connection::open(workspace.find_database("bob")).unwrap();
    database.execute("UPDATE received SET uid = ? WHERE uid = ?", [id.0, entries[1].id.0]).unwrap();

    workspace.expect_failure(&format!("--home bob download chat {id}"), 1, "has 2 files").await;
    let path =
        workspace.run(&format!("--home bob download chat {id} --sort-key {} --download-dir one", sort_keys[0])).await;
    assert_eq!(fs::read(path).unwrap(), b"genuine");
    workspace.expect_failure(&format!("--home bob delete chat {id}"), 1, "2 messages").await;
    workspace.run(&format!("--home bob delete chat {id} --sort-key {}", sort_keys[1])).await;

    // Without relays, the listener's download stays pending.
    devnet.stop(Signal::TERM).await;
    let mut listener = workspace.spawn("--home bob listen chat --count 1 --download-dir two");
    let sql = "SELECT EXISTS (SELECT 1 FROM downloads WHERE state = 'pending')";
    poll_until(async || database.query_row(sql, [], |row| row.get::<_, bool>(0)).unwrap().then_some(())).await;
    workspace.run(&format!("--home bob delete chat {id}")).await;
    assert_eq!(listener.read_line().await, "later");
}
