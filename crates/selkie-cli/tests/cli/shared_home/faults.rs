//! Copies, kills, stops and failed output of the processes on a home.

mod terminal;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use selkie_client::Client;
use selkie_protocol::MESSAGE_LIMIT;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::SemaphorePermit;

use crate::harness::{Process, Workspace, finish, get_stdout, poll_until, reserve_machine, strip_device_secret};

/// A devnet on which `alice` and `bob` share the channel `chat`.
struct Fixture {
    workspace: Workspace,
    devnet: Process,
    _machine: SemaphorePermit<'static>,
}

impl Fixture {
    async fn start() -> Self {
        let (_machine, workspace) = (reserve_machine().await, Workspace::new());
        let devnet = workspace.start_devnet().await;
        workspace.register_members(&["alice", "bob"]).await;
        workspace.share_channel(&["alice", "bob"]).await;
        Self { workspace, devnet, _machine }
    }

    /// Returns a shell that becomes `selkie --home alice` with `line`, which can have redirections.
    fn build_shell_command(&self, line: &str) -> Command {
        self.build_script("", line)
    }

    /// The same, after the shell commands of `prefix`.
    fn build_script(&self, prefix: &str, line: &str) -> Command {
        // Under `nohup` the tests ignore SIGHUP, and a shell cannot undo that.
        let mut command = Command::new("env");
        command.args(["--default-signal=HUP", "sh"]);
        command.args(["-c", &format!("{prefix} exec \"$0\" --home alice {line}"), env!("CARGO_BIN_EXE_selkie")]);
        // The kernel discards SIGTSTP in an orphaned process group.
        command.current_dir(self.workspace.join("")).env("HOME", self.workspace.join("")).process_group(0);
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    async fn get_exit_status(&self, line: &str) -> Option<i32> {
        finish(self.build_shell_command(line).status()).await.unwrap().code()
    }

    /// Starts `listen` on `alice`, and waits for its first line.
    async fn start_listener(&self, prefix: &str) -> Child {
        let mut listener = self.build_script(prefix, "listen chat").stdout(Stdio::piped()).spawn().unwrap();
        finish(BufReader::new(listener.stdout.as_mut().unwrap()).read_line(&mut String::new())).await.unwrap();
        listener
    }

    fn query_count(&self, home: &str, sql: &str) -> u32 {
        let database = rusqlite::Connection::open(self.workspace.find_database(home)).unwrap();
        database.query_row(sql, [], |row| row.get(0)).unwrap()
    }

    fn count_pending(&self) -> u32 {
        self.query_count("alice", "SELECT count(*) FROM outbox WHERE is_pending")
    }

    fn queue_messages(&self, payload: &[u8], message_count: u16) {
        let client = Client::open(&self.workspace.join("alice")).unwrap();
        client.suspend();
        for _ in 0..message_count {
            client.send("chat", payload).unwrap();
        }
    }

    /// Puts a copy of the database of `alice` into the new directory `home`.
    fn copy_database(&self, home: &str) {
        fs::create_dir(self.workspace.join(home)).unwrap();
        fs::copy(self.workspace.find_database("alice"), self.workspace.join(home).join("client.sqlite")).unwrap();
    }

    /// Expects that `code` has the content of `expected_code`, and that a new home imports it.
    async fn check_identity_code(&self, code: &str, expected_code: &str) {
        assert_eq!(strip_device_secret(code), strip_device_secret(expected_code));
        let arguments = "--home importer identity import --network net/network.toml".split(' ');
        let output = self.workspace.run_with_input(arguments, code.as_bytes()).await;
        assert!(output.status.success(), "{output:?}");
        fs::remove_dir_all(self.workspace.join("importer")).unwrap();
    }

    async fn stop(self) {
        self.devnet.stop(Signal::TERM).await;
    }
}

fn get_pid(child: &Child) -> Pid {
    Pid::from_raw(child.id().unwrap() as i32).unwrap()
}

#[tokio::test]
async fn app_that_has_copied_its_suspended_home_still_shares_it() {
    let fixture = Fixture::start().await;
    let client = Client::open(&fixture.workspace.join("alice")).unwrap();
    client.suspend();
    assert_eq!(client.list_channels().unwrap(), ["chat"]);
    fixture.workspace.copy_home("alice", "backup");
    client.resume();
    assert_eq!(client.list_channels().unwrap(), ["chat"]);
    fixture.workspace.run("--home alice channel list").await;

    client.create_channel("by-app").unwrap();
    fixture.workspace.run("--home alice channel create by-cli").await;
    assert_eq!(client.list_channels().unwrap(), ["chat", "by-app", "by-cli"]);
    assert_eq!(fixture.workspace.run("--home alice channel list").await, "chat\nby-app\nby-cli");
    fixture.stop().await;
}

#[tokio::test]
async fn damaged_home_is_rebuilt_with_one_notice_and_a_backup_brings_its_read_marks_back() {
    let fixture = Fixture::start().await;
    let workspace = &fixture.workspace;
    workspace.run("--home bob send chat first").await;
    assert_eq!(workspace.run("--home alice listen chat --count 1").await, "first");
    workspace.run("--home alice backup backups/alice").await;
    fs::write(workspace.find_database("alice"), "damaged").unwrap();
    for is_first_command in [true, false] {
        let output = workspace.run_with_input("--home alice channel list".split(' '), b"").await;
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("read marks are lost"), is_first_command);
    }
    assert_eq!(workspace.run("--home alice listen chat --count 1").await, "first");
    workspace.run("--home alice send chat second").await;
    assert_eq!(workspace.run("--home alice listen chat --count 1").await, "second");

    fs::copy(workspace.join("backups/alice"), workspace.join("alice/client.sqlite")).unwrap();
    assert_eq!(workspace.run("--home alice listen chat --count 1").await, "second");
    fixture.stop().await;
}

#[tokio::test]
async fn restored_database_becomes_owner_only_and_decides_the_network() {
    let fixture = Fixture::start().await;
    let workspace = &fixture.workspace;
    let mut other_devnet = workspace.spawn("devnet --dir other");
    assert_eq!(other_devnet.read_line().await, "ready");
    other_devnet.stop(Signal::TERM).await;
    for (home, has_wrong_file) in [("restored", false), ("misconfigured", true)] {
        fixture.copy_database(home);
        let database_file = workspace.join(home).join("client.sqlite");
        fs::set_permissions(&database_file, fs::Permissions::from_mode(0o644)).unwrap();
        if has_wrong_file {
            fs::copy(workspace.join("other/network.toml"), workspace.join(home).join("network.toml")).unwrap();
        }
        let wrong_command = format!("--home {home} register --network other/network.toml");
        workspace.expect_failure(&wrong_command, 1, "another network").await;
        workspace.run(&format!("--home {home} register --network net/network.toml")).await;
        assert_eq!(workspace.run(&format!("--home {home} channel list")).await, "chat");
        assert_eq!(workspace.find_database(home).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    fixture.stop().await;
}

#[tokio::test]
async fn identity_is_exported_from_a_read_only_home_without_a_new_file() {
    let fixture = Fixture::start().await;
    let (workspace, home) = (&fixture.workspace, "read-only?#%41");
    let expected_code = workspace.run("--home alice identity export").await;
    fixture.copy_database(home);
    fs::copy(workspace.join("alice/network.toml"), workspace.join(home).join("network.toml")).unwrap();
    // Only the log has the identity, and its index is missing.
    fixture.copy_database("source");
    let source = rusqlite::Connection::open(workspace.join("source/client.sqlite")).unwrap();
    let sql = "PRAGMA journal_mode = WAL; ALTER TABLE member RENAME TO hidden; PRAGMA wal_checkpoint(TRUNCATE); ALTER TABLE hidden RENAME TO member";
    source.execute_batch(sql).unwrap();
    fs::create_dir(workspace.join("no-index")).unwrap();
    for (origin, name) in [("source", "client.sqlite"), ("source", "client.sqlite-wal"), ("alice", "network.toml")] {
        fs::copy(workspace.join(origin).join(name), workspace.join("no-index").join(name)).unwrap();
    }
    for home in [home, "alice", "no-index"] {
        let count_files = || workspace.join(home).read_dir().unwrap().count();
        let file_count = count_files();
        let path = selkie_client::find_database(&workspace.join(home)).unwrap();
        let path = path.unwrap_or_else(|| workspace.join(home).join("client.sqlite"));
        fs::set_permissions(path, fs::Permissions::from_mode(0o400)).unwrap();
        fixture
            .check_identity_code(&workspace.run(&format!("--home {home} identity export")).await, &expected_code)
            .await;
        assert_eq!(count_files(), file_count);
    }
    fixture.stop().await;
}

#[tokio::test]
async fn stopped_listener_does_not_block_a_send_and_continues_afterwards() {
    let fixture = Fixture::start().await;
    for signal in [Signal::TSTP, Signal::STOP] {
        fixture.workspace.run("--home bob send chat first").await;
        let mut listener = fixture.start_listener("").await;
        // SIGSTOP cannot be deferred until a commit ends, so the listener must be idle.
        poll_until(async || {
            (fixture.query_count("alice", "SELECT count(*) FROM received WHERE NOT is_read") == 0).then_some(())
        })
        .await;
        let database = rusqlite::Connection::open(fixture.workspace.find_database("alice")).unwrap();
        database.execute_batch(if signal == Signal::STOP { "BEGIN EXCLUSIVE" } else { "" }).unwrap();
        kill_process(get_pid(&listener), signal).unwrap();
        assert!(waitpid(Some(get_pid(&listener)), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
        drop(database);

        fixture.workspace.run("--home alice send chat second --timeout 60").await;
        kill_process(get_pid(&listener), Signal::CONT).unwrap();
        fixture.workspace.run("--home bob send chat third").await;
        let mut lines = BufReader::new(listener.stdout.take().unwrap()).lines();
        let mut texts = [finish(lines.next_line()).await, finish(lines.next_line()).await].map(Result::unwrap);
        texts.sort();
        assert_eq!(texts, [Some("second".into()), Some("third".into())]);
        kill_process(get_pid(&listener), Signal::TERM).unwrap();
        finish(listener.wait()).await.unwrap();
    }
    fixture.stop().await;
}

#[tokio::test]
async fn listener_with_a_full_pipe_keeps_working_and_times_out() {
    let fixture = Fixture::start().await;
    for _ in 0..4 {
        let arguments = "--home bob send chat --stdin".split(' ');
        get_stdout(&fixture.workspace.run_with_input(arguments, &[b'x'; 50_000]).await);
    }
    let listener = fixture.start_listener("").await;
    fixture.workspace.run("--home bob send chat late").await;
    // No other client is on the home, so only the listener can receive it.
    poll_until(async || (fixture.query_count("alice", "SELECT count(*) FROM received") == 5).then_some(())).await;
    fixture.workspace.run("--home alice send chat reply --timeout 60").await;
    drop(listener);

    let mut listener = fixture.build_shell_command("listen chat --timeout 1").stdout(Stdio::piped()).spawn().unwrap();
    assert_eq!(finish(listener.wait()).await.unwrap().code(), Some(4));
    assert!(fixture.workspace.run("--home alice listen chat --timeout 10").await.contains("late"));
    fixture.stop().await;
}

#[tokio::test]
async fn blocked_listener_holds_only_its_current_message_until_it_is_killed() {
    let fixture = Fixture::start().await;
    // Escaping makes this line longer than a pipe's capacity.
    let arguments = "--home bob send chat --stdin".split(' ');
    get_stdout(&fixture.workspace.run_with_input(arguments, &[1; 60_000]).await);
    let mut blocked = fixture.build_shell_command("listen chat --json").stdout(Stdio::piped()).spawn().unwrap();
    finish(blocked.stdout.as_mut().unwrap().read_u8()).await.unwrap();
    fixture.workspace.run("--home bob send chat second").await;

    let mut listener = fixture.workspace.spawn("--home alice listen chat --json");
    assert!(listener.read_json().await["text"] == "second", "both listeners have printed the first message");
    blocked.kill().await.unwrap();
    assert_eq!(listener.read_json().await["text"].as_str().unwrap().len(), 60_000);
    fixture.stop().await;
}

#[tokio::test]
async fn listener_whose_timeout_ends_while_it_has_no_owner_connects_and_succeeds() {
    let fixture = Fixture::start().await;
    fixture.workspace.run("--home bob send chat hello").await;
    let owner = Client::open(&fixture.workspace.join("alice")).unwrap();
    finish(owner.wait_until_caught_up()).await.unwrap();
    let mut listener = fixture.build_shell_command("listen chat --timeout 4").stdout(Stdio::piped()).spawn().unwrap();
    finish(listener.stdout.as_mut().unwrap().read_u8()).await.unwrap();
    // The next owner answers no ping, so the listener has no connection for five seconds.
    let lock_path = fixture.workspace.join("alice/owner.lock");
    let next_lock = tempfile::NamedTempFile::new_in(fixture.workspace.join("alice")).unwrap();
    next_lock.as_file().lock().unwrap();
    let _next_lock = next_lock.persist(lock_path).unwrap();
    drop(owner);
    assert_eq!(finish(listener.wait()).await.unwrap().code(), Some(0));
    fixture.stop().await;
}

#[tokio::test]
async fn short_listen_prints_all_that_has_arrived_to_a_slow_reader() {
    let fixture = Fixture::start().await;
    for _ in 0..4 {
        fixture.workspace.run(&format!("--home bob send chat {}", "x".repeat(50_000))).await;
    }
    let listener = fixture.build_shell_command("listen chat --timeout 0").stdout(Stdio::piped()).spawn().unwrap();
    poll_until(async || (fixture.query_count("alice", "SELECT count(*) FROM received") == 4).then_some(())).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(get_stdout(&finish(listener.wait_with_output()).await.unwrap()).lines().count(), 4);
    fixture.stop().await;
}

#[tokio::test]
async fn closed_standard_output_leaves_messages_unread() {
    let fixture = Fixture::start().await;
    fixture.workspace.run("--home bob send chat hello").await;
    assert_eq!(fixture.get_exit_status("listen chat --count 1 >&-").await, Some(141));
    assert_eq!(fixture.workspace.run("--home alice listen chat --count 1").await, "hello");
    assert_eq!(fixture.get_exit_status("channel list 1<>/dev/null").await, Some(0));
    fixture.stop().await;
}

#[tokio::test]
async fn failed_standard_error_does_not_change_the_exit_status() {
    let fixture = Fixture::start().await;
    assert_eq!(fixture.get_exit_status("send chat hello >/dev/full 2>&1").await, Some(7));
    assert_eq!(fixture.get_exit_status("send unknown hello 2>/dev/full").await, Some(1));
    fixture.stop().await;
}

#[tokio::test]
async fn send_also_completes_the_messages_that_were_queued_before() {
    let fixture = Fixture::start().await;
    fixture.queue_messages(&[b'x'; 60_000], MESSAGE_LIMIT / 4);
    // A message that a store has signed for yields to a new one.
    let database = rusqlite::Connection::open(fixture.workspace.find_database("alice")).unwrap();
    database.execute_batch("UPDATE outbox SET has_receipt = TRUE").unwrap();
    fixture.workspace.run("--home alice send chat last").await;
    assert_eq!(fixture.count_pending(), 0);
    fixture.stop().await;
}

#[tokio::test]
async fn short_listen_sends_the_outbox() {
    let fixture = Fixture::start().await;
    for options in ["--count 0", "--timeout 0"] {
        fixture.queue_messages(b"queued", 3);
        fixture.get_exit_status(&format!("listen chat {options}")).await;
        assert_eq!(fixture.count_pending(), 0, "{options}");
    }
    fixture.stop().await;
}

#[tokio::test]
async fn send_without_waiting_sends_an_outbox_that_reserves_the_whole_quota() {
    let fixture = Fixture::start().await;
    fixture.queue_messages(b"queued", MESSAGE_LIMIT);
    // The status is 0 if an epoch has begun meanwhile.
    assert!(matches!(fixture.get_exit_status("send chat last --no-wait").await, Some(0 | 3)));
    assert!(fixture.count_pending() < MESSAGE_LIMIT.into());
    fixture.stop().await;
}

#[tokio::test]
async fn database_file_that_cannot_grow_has_every_queued_message() {
    let fixture = Fixture::start().await;
    fixture.queue_messages(&[b'x'; 60_000], 2);
    // The journal still has room, as when a disk fills up during a commit.
    let block_count = fixture.workspace.find_database("alice").metadata().unwrap().len() / 512;
    let line = format!("send chat {} --timeout 0", "x".repeat(60_000));
    let prefix = format!("trap '' XFSZ; ulimit -f {block_count};");
    let mut command = fixture.build_script(&prefix, &line);
    let status = finish(command.status()).await.unwrap().code();
    fixture.workspace.copy_home("alice", "backup");
    assert_eq!(
        fixture.query_count("backup", "SELECT count(*) FROM pragma_integrity_check WHERE integrity_check != 'ok'"),
        0
    );
    assert_eq!((status, fixture.query_count("backup", "SELECT count(*) FROM outbox")), (Some(1), 2));
    // Opening the home does not need the space for another proving key.
    let mut command = fixture.build_script(&prefix, "register --network net/network.toml");
    assert!(finish(command.status()).await.unwrap().success());
    fixture.stop().await;
}

#[tokio::test]
async fn home_is_readable_if_no_file_can_grow() {
    let fixture = Fixture::start().await;
    let output = finish(fixture.build_script("trap '' XFSZ; ulimit -f 0;", "channel list").output()).await.unwrap();
    assert_eq!(get_stdout(&output).trim(), "chat");
    assert_eq!(fixture.get_exit_status("channel list").await, Some(0));
    fixture.stop().await;
}

#[tokio::test]
async fn identity_is_exported_from_a_home_whose_opening_needs_space() {
    let fixture = Fixture::start().await;
    let expected_code = fixture.workspace.run("--home alice identity export").await;
    // The next command has to import this file.
    fs::copy(fixture.workspace.find_database("alice"), fixture.workspace.join("alice/client.sqlite")).unwrap();
    let output = finish(fixture.build_script("trap '' XFSZ; ulimit -f 0;", "identity export").output()).await.unwrap();
    fixture.check_identity_code(&get_stdout(&output), &expected_code).await;
    fixture.stop().await;
}

#[tokio::test]
async fn process_that_waits_for_the_write_lock_takes_its_signals() {
    let fixture = Fixture::start().await;
    let database = rusqlite::Connection::open(fixture.workspace.find_database("alice")).unwrap();
    database.execute_batch("BEGIN IMMEDIATE").unwrap();
    let start_writer = async |signals: &[Signal]| {
        let writer = fixture.build_shell_command("status >/dev/null").spawn().unwrap();
        let (descriptors, path) =
            (format!("/proc/{}/fd", writer.id().unwrap()), fixture.workspace.find_database("alice"));
        let is_database = |entry: fs::DirEntry| entry.path().read_link().is_ok_and(|target| target == path);
        poll_until(async || fs::read_dir(&descriptors).unwrap().flatten().any(is_database).then_some(())).await;
        for &signal in signals {
            kill_process(get_pid(&writer), signal).unwrap();
            // The signals must not cancel each other before the process has seen the first.
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        writer
    };
    let mut continued = start_writer(&[Signal::TSTP, Signal::CONT]).await;
    let mut terminated = start_writer(&[Signal::TERM]).await;
    assert_eq!(finish(terminated.wait()).await.unwrap().signal(), Some(Signal::TERM.as_raw()));
    // If SIGTERM had waited for the busy timeout, that of the first writer would have expired too.
    drop(database);
    assert!(finish(continued.wait()).await.unwrap().success());
    fixture.stop().await;
}

#[tokio::test]
async fn signal_closes_the_database_and_keeps_its_disposition() {
    let fixture = Fixture::start().await;
    for (prefix, signals) in [("", &[Signal::HUP][..]), ("trap '' HUP;", &[Signal::HUP, Signal::TERM])] {
        fixture.workspace.run("--home bob send chat hello").await;
        let mut listener = fixture.start_listener(prefix).await;
        signals.iter().for_each(|&signal| kill_process(get_pid(&listener), signal).unwrap());
        assert_eq!(finish(listener.wait()).await.unwrap().signal(), signals.last().map(|signal| signal.as_raw()));
        let journal_path = format!("{}-journal", fixture.workspace.find_database("alice").display());
        assert_eq!(fs::metadata(journal_path).unwrap().len(), 0);
    }
    fixture.stop().await;
}

#[tokio::test]
async fn short_listen_waits_for_a_connection_that_is_only_slow() {
    let fixture = Fixture::start().await;
    // An owner that answers no ping delays the connection by five seconds.
    let lock_file = fs::File::open(fixture.workspace.join("alice/owner.lock")).unwrap();
    lock_file.lock().unwrap();
    assert_eq!(fixture.get_exit_status("listen chat --timeout 0").await, Some(0));
    fixture.stop().await;
}

#[tokio::test]
async fn help_option_in_place_of_the_text_is_not_reported_as_sent() {
    let workspace = Workspace::new();
    for text in ["-h", "--help"] {
        workspace.expect_failure(&format!("send chat {text}"), 2, "nothing was sent").await;
        workspace.expect_failure(&format!("send chat -- {text}"), 1, "register first").await;
        assert!(workspace.run(&format!("send {text}")).await.contains("Usage"));
    }
}

#[tokio::test]
async fn mistyped_option_and_read_only_output_consume_no_message() {
    let fixture = Fixture::start().await;
    fixture.workspace.run("--home bob send chat -- --text").await;
    let listen_status = fixture.get_exit_status("listen chat --count 1 1</dev/null").await;
    assert_eq!((listen_status, fixture.get_exit_status("send chat --stdn").await), (Some(141), Some(2)));
    assert_eq!(fixture.workspace.run_json("--home alice listen chat --count 1").await["text"], "--text");
    fixture.stop().await;
}

#[tokio::test]
async fn send_does_not_report_the_message_of_a_left_channel_as_queued() {
    let Fixture { workspace, devnet, _machine } = Fixture::start().await;
    devnet.stop(Signal::TERM).await;
    let client = Client::open(&workspace.join("alice")).unwrap();
    client.suspend();
    let leave_channel = async {
        poll_until(async || (client.count_pending(None).unwrap() == 1).then_some(())).await;
        client.leave_channel("chat").unwrap();
    };
    tokio::join!(workspace.expect_failure("--home alice send chat text", 6, "its channel was left"), leave_channel);
}

#[tokio::test]
async fn app_sends_once_its_proving_key_is_readable_again() {
    let fixture = Fixture::start().await;
    let [key_path, moved_path] = ["alice/proving.key", "moved.key"].map(|name| fixture.workspace.join(name));
    let client = Client::open(&fixture.workspace.join("alice")).unwrap();
    fs::rename(&key_path, &moved_path).unwrap();
    let id = client.send("chat", b"text").unwrap();
    assert!(matches!(finish(client.wait_until_settled(id)).await, Err(selkie_client::Error::ProvingKey { .. })));
    fs::rename(&moved_path, &key_path).unwrap();
    let state = poll_until(async || client.wait_until_settled(id).await.ok()).await;
    assert!(matches!(state, selkie_client::SendState::Accepted { .. }), "{state:?}");
    fixture.stop().await;
}

#[tokio::test]
async fn network_file_and_identity_code_can_be_saved_as_utf_16() {
    let fixture = Fixture::start().await;
    let workspace = &fixture.workspace;
    let encode_text =
        |text: String| Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    let network_file = encode_text(fs::read_to_string(workspace.join("net/network.toml")).unwrap());
    fs::write(workspace.join("net/saved.toml"), network_file).unwrap();
    workspace.run("--home other register --network net/saved.toml").await;
    let code = encode_text(workspace.run("--home alice identity export").await);
    let output =
        workspace.run_with_input("--home new identity import --network net/saved.toml".split(' '), &code).await;
    assert!(output.status.success(), "{output:?}");
    fixture.stop().await;
}
