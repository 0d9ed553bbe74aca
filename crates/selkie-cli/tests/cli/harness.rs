//! Runs `selkie` commands, and a `selkie devnet` in a temporary directory.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::sync::{Semaphore, SemaphorePermit};

/// Only ends a test that hangs. It exceeds two epochs, for which a command may have to wait.
const HANG_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Lets one test for every four cores run a network, so that a small machine is not overloaded.
pub async fn reserve_machine() -> SemaphorePermit<'static> {
    static MACHINE: LazyLock<Semaphore> =
        LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(4)));
    MACHINE.acquire().await.unwrap()
}

pub async fn finish<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(HANG_TIMEOUT, future).await.expect("the test hangs")
}

/// Repeats `poll` until it returns a value.
pub async fn poll_until<T>(mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    finish(async {
        loop {
            match poll().await {
                Some(value) => return value,
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    })
    .await
}

/// Returns the content of an identity `code` without its last field, the importer's secret, which is new in each export.
pub fn strip_device_secret(code: &str) -> Vec<u8> {
    const FIELD_HEADER: [u8; 2] = [9 << 3 | 2, 32];
    const CHECKSUM_BYTES: usize = 5;
    let digits = code.trim().rsplit_once('-').unwrap().1.to_ascii_uppercase();
    let bytes = data_encoding::BASE32_NOPAD.decode(digits.as_bytes()).unwrap();
    bytes[..bytes.len() - CHECKSUM_BYTES - 32].strip_suffix(&FIELD_HEADER).expect("the secret is not last").to_vec()
}

/// A `selkie` process. Dropping it kills the process.
pub struct Process {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Process {
    pub async fn read_line(&mut self) -> String {
        finish(self.lines.next_line()).await.unwrap().expect("the process has closed its output")
    }

    pub async fn read_json(&mut self) -> Value {
        serde_json::from_str(&self.read_line().await).unwrap()
    }

    pub fn get_id(&self) -> u32 {
        self.child.id().unwrap()
    }

    /// Sends `signal`, and expects exit status 0.
    pub async fn stop(mut self, signal: Signal) {
        kill_process(Pid::from_raw(self.child.id().unwrap() as i32).unwrap(), signal).unwrap();
        assert!(finish(self.child.wait()).await.unwrap().success());
    }
}

/// The working directory of the commands of one test.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn build_command(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_selkie"));
        command
            .args(arguments)
            .current_dir(self.0.path())
            .env("HOME", self.0.path())
            .env("TMPDIR", self.0.path())
            .env_remove("SELKIE_HOME")
            .env_remove("SELKIE_HOME_KEY_FILE");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        command
    }

    /// Starts `selkie` with the words of `line`.
    pub fn spawn(&self, line: &str) -> Process {
        let mut child = self.build_command(line.split(' ')).spawn().unwrap();
        Process { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    pub async fn run_with_input(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>, input: &[u8]) -> Output {
        let mut child = self.build_command(arguments).stderr(Stdio::piped()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(input).await.unwrap();
        finish(child.wait_with_output()).await.unwrap()
    }

    /// Runs `selkie` with the words of `line`, expects success, and returns standard output without the last newline.
    pub async fn run(&self, line: &str) -> String {
        get_stdout(&self.run_with_input(line.split(' '), b"").await)
    }

    pub async fn run_json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("--json {line}")).await).unwrap()
    }

    /// Expects the command to exit with `expected_status` and an error that contains `expected_text`.
    pub async fn expect_failure(&self, line: &str, expected_status: i32, expected_text: &str) {
        assert_failure(&self.run_with_input(line.split(' '), b"").await, expected_status, expected_text);
    }

    /// Starts or resumes the network in `net`.
    pub async fn start_devnet(&self) -> Process {
        self.run_until_ready("devnet --dir net").await
    }

    /// Starts a network of five replicas and four other relays in `net`.
    pub async fn start_five_replicas(&self) -> Process {
        self.run_until_ready("devnet --dir net --replicas 5").await
    }

    async fn run_until_ready(&self, line: &str) -> Process {
        let mut devnet = self.spawn(line);
        assert_eq!(devnet.read_line().await, "ready");
        devnet
    }

    /// Registers the homes `names` in the network in `net`.
    pub async fn register_members(&self, names: &[&str]) {
        let register = async |name| self.run(&format!("--home {name} register --network net/network.toml")).await;
        futures_util::future::join_all(names.iter().map(register)).await;
    }

    /// Creates the channel `chat` in the first home, joins it in the others, and returns the invite code.
    pub async fn share_channel(&self, names: &[&str]) -> String {
        let invite = self.run(&format!("--home {} channel create chat", names[0])).await;
        for name in &names[1..] {
            self.run(&format!("--home {name} channel join chat {invite}")).await;
        }
        invite
    }

    pub fn copy_home(&self, source: &str, target: &str) {
        std::fs::create_dir(self.join(target)).unwrap();
        for entry in std::fs::read_dir(self.join(source)).unwrap().map(Result::unwrap) {
            std::fs::copy(entry.path(), self.join(target).join(entry.file_name())).unwrap();
        }
    }

    /// Returns whether any file in `directory` contains `text`.
    pub fn has_text(&self, directory: &str, text: &str) -> bool {
        let paths = std::fs::read_dir(self.join(directory)).unwrap().map(|entry| entry.unwrap().path());
        paths
            .filter_map(|path| std::fs::read(path).ok())
            .any(|content| String::from_utf8_lossy(&content).contains(text))
    }

    /// Returns the path of the working database of `home`.
    pub fn find_database(&self, home: &str) -> std::path::PathBuf {
        selkie_client::find_database(&self.join(home)).unwrap().unwrap()
    }

    /// Sends SIGKILL to the devnet's relay `name`.
    pub fn kill_relay(&self, name: &str) {
        let pid = std::fs::read_to_string(self.join(format!("net/{name}/pid"))).unwrap();
        kill_process(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    }
}

#[track_caller]
pub fn get_stdout(output: &Output) -> String {
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout.clone()).unwrap().trim_end_matches('\n').into()
}

#[track_caller]
pub fn assert_failure(output: &Output, expected_status: i32, expected_text: &str) {
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(expected_status) && error.contains(expected_text),
        "{}: {error}",
        output.status
    );
}
