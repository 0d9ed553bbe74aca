//! The output and exit status of the member's commands, `demo` and `verify`.

use rustix::process::Signal;
use selkie_groth16::snarkjs;
use selkie_rln::{ExternalNullifier, IdentitySecret, MerkleTree, Prover, Signal as RlnSignal, Witness};
use serde_json::json;

use crate::harness::{Workspace, assert_failure, get_stdout, poll_until, reserve_machine};

#[tokio::test]
async fn demo_passes_and_leaves_no_file() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    assert!(workspace.run("demo").await.ends_with("Every check passed."));
    assert_eq!(std::fs::read_dir(workspace.join("")).unwrap().count(), 0);
}

#[tokio::test]
async fn a_member_chats_adds_a_device_and_withdraws() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_devnet().await;
    workspace.expect_failure("--home alice status", 1, "register first").await;
    workspace.register_members(&["alice", "bob", "carol"]).await;
    let invite = workspace.run("--home alice channel create chat").await;
    workspace.expect_failure(&format!("--home bob channel join chat {}", &invite[..40]), 1, "checksum").await;
    let wrapped_invite = format!(" {}\r\n  {} ", &invite[..30], &invite[30..]);
    get_stdout(&workspace.run_with_input(["--home", "bob", "channel", "join", "chat", &wrapped_invite], b"").await);
    assert_eq!(workspace.run("--home bob channel list").await, "chat");

    let send_input =
        async |input: &[u8]| workspace.run_with_input("--home alice send chat --stdin".split(' '), input).await;
    let receipt = workspace.run_json("--home alice send chat -héllo").await;
    let sort_key = &workspace.run_json("--home alice history chat --count 1").await["sort_key"];
    let expected = json!({
        "id": receipt["id"], "epoch": receipt["epoch"], "text": "-héllo", "sort_key": sort_key, "is_backdated": false,
    });
    assert_eq!(workspace.run_json("--home bob listen chat --count 1").await, expected);
    get_stdout(&send_input(b"\x1b[2J\n").await);
    assert_eq!(workspace.run("--home bob listen chat --count 1").await, r"\u{1b}[2J\n");
    get_stdout(&send_input(&[0xff; 65_536]).await);
    let message = workspace.run_json("--home bob listen chat --count 1").await;
    assert_eq!(data_encoding::BASE64.decode(message["base64"].as_str().unwrap().as_bytes()).unwrap(), [0xff; 65_536]);
    assert_failure(&send_input(&[b'x'; 65_537]).await, 1, "payload_too_large");
    workspace.expect_failure("--home alice send other hi", 1, "no channel is named \"other\"").await;
    workspace.expect_failure("--home bob listen chat --count 1 --timeout 0.2", 4, "received 0 of 1").await;
    assert_eq!(workspace.run("--home bob listen chat --timeout 0.2").await, "");

    let code = workspace.run("--home bob identity export").await;
    workspace.run("--home alice send chat since-export").await;
    let import = "--home copy identity import --network net/network.toml".split(' ');
    get_stdout(&workspace.run_with_input(import, code.as_bytes()).await);
    assert_eq!(workspace.run("--home copy channel invite chat").await, invite);
    assert_eq!(workspace.run("--home copy listen chat --count 1").await, "since-export");

    workspace.expect_failure("--home bob refund", 1, "the membership is active").await;
    workspace.expect_failure("--home copy refund", 1, "the membership is active").await;
    let fetch_root = async || workspace.run_json("network status --network net/network.toml").await["root"].take();
    let previous_root = fetch_root().await;
    assert_eq!(workspace.run_json("--home alice withdraw").await["membership"], "leaving");
    assert_eq!(workspace.run_json("--home alice status").await["quota_remaining"], 0);
    // A leaving member can send until a checkpoint has published its withdrawal.
    poll_until(async || (fetch_root().await != previous_root).then_some(())).await;
    workspace.expect_failure("--home alice send chat hi", 1, "withdrawn").await;
    workspace.expect_failure("--home alice refund", 1, "the membership is").await;
    poll_until(async || {
        (workspace.run_json("network status --network net/network.toml").await["member_count"] == 2).then_some(())
    })
    .await;
    devnet.stop(Signal::TERM).await;
    workspace.expect_failure("network status --network net/network.toml", 5, "no relay").await;
    workspace.expect_failure("--home copy listen chat --timeout 0.2", 5, "no answer from the network").await;
    check_loss_reports(&workspace, "alice").await;
    check_expiry_reports(&workspace, "alice").await;
    assert_eq!(workspace.run_json("--home bob status").await["is_current"], false);

    // Pending messages reserve the quota, in whichever epoch is current.
    workspace.run("--home carol channel create chat").await;
    for _ in 0..selkie_protocol::MESSAGE_LIMIT {
        workspace.expect_failure("--home carol send chat hi --timeout 0", 4, "still queued").await;
    }
    workspace.expect_failure("--home carol send chat hi --no-wait", 3, "no quota is left").await;
    assert_eq!(workspace.run_json("--home carol status").await["pending_count"], selkie_protocol::MESSAGE_LIMIT);
}

/// Records two unread epochs as lost in `home`, and expects `status` and `listen` to report them.
async fn check_loss_reports(workspace: &Workspace, home: &str) {
    let database = rusqlite::Connection::open(workspace.find_database(home)).unwrap();
    let sql = "SELECT invite_epoch + 100 FROM channels WHERE name = 'chat'";
    let epoch: i64 = database.query_row(sql, [], |row| row.get(0)).unwrap();
    let lost_epochs = [epoch, epoch + 2].map(i64::to_le_bytes).concat();
    database.execute("UPDATE channels SET lost_epochs = ? WHERE name = 'chat'", [lost_epochs]).unwrap();
    let output =
        workspace.run_with_input(["--home", home, "listen", "chat", "--count", "0", "--timeout", "0"], b"").await;
    assert_eq!(String::from_utf8_lossy(&output.stderr).matches("may be lost").count(), 1);
    assert_eq!(workspace.run_json(&format!("--home {home} status")).await["lost_epoch_count"], 2);
}

/// Gives `home` a checkpoint's time after the retention, and expects `status` and `listen` to report the unread epochs.
async fn check_expiry_reports(workspace: &Workspace, home: &str) {
    let database = rusqlite::Connection::open(workspace.find_database(home)).unwrap();
    database.execute_batch("UPDATE device SET verified_time_ms = verified_time_ms + 8 * 86400000").unwrap();
    database
        .execute_batch("UPDATE channels SET invite_epoch = first_epoch + 100; UPDATE device SET key_digest = NULL")
        .unwrap();
    for is_first_listen in [true, false] {
        let output =
            workspace.run_with_input(["--home", home, "listen", "chat", "--count", "0", "--timeout", "0"], b"").await;
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("expired before"), is_first_listen);
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("unknown whether messages sent"), is_first_listen);
    }
    let status = workspace.run_json(&format!("--home {home} status")).await;
    let [expired, unknown] = ["expired_epoch_count", "unknown_epoch_count"].map(|key| status[key].as_u64().unwrap());
    assert!((1439..1450).contains(&(expired + unknown)) && (90..=100).contains(&unknown), "{status}");
}

#[tokio::test]
async fn verify_exits_with_0_only_for_a_valid_proof() {
    let (workspace, rng) = (Workspace::new(), &mut rand::rng());
    let (proving_key, verifying_key) = selkie_rln::generate_keys(rng);
    let secret = IdentitySecret::generate(rng);
    let path = MerkleTree::from_leaves(&[secret.compute_commitment().into()]).unwrap().get_path(0).unwrap();
    let witness =
        Witness { secret, path, external_nullifier: ExternalNullifier::derive("test", &[]), message_id: 0, limit: 20 };
    let (mut inputs, proof) = Prover::new(proving_key).prove(&witness, RlnSignal::derive("test", &[]), rng).unwrap();
    let write_file = |name, text: String| std::fs::write(workspace.join(name), text).unwrap();
    write_file("key.json", snarkjs::write_key(&verifying_key));
    write_file("proof.json", snarkjs::write_proof(&proof));
    write_file("public.json", snarkjs::write_public_inputs(&inputs.to_scalars()));
    inputs.limit += 1;
    write_file("other.json", snarkjs::write_public_inputs(&inputs.to_scalars()));

    assert_eq!(workspace.run("verify --key key.json --proof proof.json --public public.json").await, "valid");
    workspace.expect_failure("verify --key key.json --proof proof.json --public other.json", 1, "error").await;
    workspace.expect_failure("verify --key key.json --proof key.json --public public.json", 1, "--proof").await;
    workspace
        .expect_failure("verify --key missing.json --proof proof.json --public public.json", 1, "missing.json")
        .await;
    workspace.expect_failure("verify --key key.json", 2, "--proof <FILE>").await;
}
