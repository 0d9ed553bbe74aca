//! Commands on a pseudoterminal.

use std::fs::File;
use std::io::{Read, Write};

use rustix::process::{Signal, kill_process};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{LocalModes, Winsize, tcgetattr, tcsetwinsize};
use tokio::process::{Child, Command};

use super::{Fixture, get_pid};
use crate::harness::{finish, poll_until};

struct TerminalProcess {
    child: Child,
    master: File,
}

impl TerminalProcess {
    /// Starts `selkie` with the words of `line`, without a controlling terminal.
    fn spawn(fixture: &Fixture, line: &str) -> Self {
        Self::spawn_with(fixture, &[], line)
    }

    /// Passes `setsid_arguments` before the path of `selkie`.
    fn spawn_with(fixture: &Fixture, setsid_arguments: &[&str], line: &str) -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let master = File::from(openpt(flags).unwrap());
        unlockpt(&master).unwrap();
        rustix::io::ioctl_fionbio(&master, true).unwrap();
        tcsetwinsize(&master, Winsize { ws_row: 24, ws_col: 80, ws_xpixel: 0, ws_ypixel: 0 }).unwrap();
        let open_peer = || ioctl_tiocgptpeer(&master, flags).unwrap();
        let mut command = Command::new("setsid");
        command.args(setsid_arguments).arg(env!("CARGO_BIN_EXE_selkie")).args(line.split(' ')).kill_on_drop(true);
        command.current_dir(fixture.workspace.join("")).env("HOME", fixture.workspace.join(""));
        let child = command.stdin(open_peer()).stdout(open_peer()).stderr(open_peer()).spawn().unwrap();
        Self { child, master }
    }

    async fn wait_for_output(&mut self, expected_text: &str) {
        let mut output = Vec::new();
        poll_until(async || {
            _ = self.master.read_to_end(&mut output);
            String::from_utf8_lossy(&output).contains(expected_text).then_some(())
        })
        .await;
    }

    fn is_canonical(&self) -> bool {
        tcgetattr(&self.master).unwrap().local_modes.contains(LocalModes::ICANON | LocalModes::ECHO)
    }
}

#[tokio::test]
async fn chat_fails_without_a_crash_when_its_terminal_closes() {
    let fixture = Fixture::start().await;
    let mut chat = TerminalProcess::spawn(&fixture, "--home alice chat chat");
    chat.wait_for_output("quits").await;
    drop(chat.master);
    assert_eq!(finish(chat.child.wait()).await.unwrap().code(), Some(1));
    fixture.stop().await;
}

#[tokio::test]
async fn chat_restores_its_terminal_at_a_signal() {
    let fixture = Fixture::start().await;
    for is_stopped_first in [false, true] {
        let mut chat = TerminalProcess::spawn(&fixture, "--home alice chat chat");
        chat.wait_for_output("quits").await;
        if is_stopped_first {
            // The kernel discards this signal in an orphaned process group, so the chat resumes at once.
            kill_process(get_pid(&chat.child), Signal::TSTP).unwrap();
            chat.wait_for_output("quits").await;
        }
        assert!(!chat.is_canonical());
        kill_process(get_pid(&chat.child), Signal::TERM).unwrap();
        finish(chat.child.wait()).await.unwrap();
        assert!(chat.is_canonical());
        chat.wait_for_output("\x1b[?1049l").await;
    }
    fixture.stop().await;
}

#[tokio::test]
async fn chat_stops_at_the_ctrl_z_key_and_continues() {
    let fixture = Fixture::start().await;
    let shell = ["--ctty", "sh", "-mc", "\"$@\"; echo \"status $?\"; read line; fg", "sh"];
    let mut chat = TerminalProcess::spawn_with(&fixture, &shell, "--home alice chat chat");
    for (expected_text, key) in [("quits", 0x1a), ("status 148", b'\n'), ("quits", 0x03)] {
        chat.wait_for_output(expected_text).await;
        assert_eq!(chat.is_canonical(), key == b'\n');
        chat.master.write_all(&[key]).unwrap();
    }
    assert!(finish(chat.child.wait()).await.unwrap().success());
    fixture.stop().await;
}

#[tokio::test]
async fn command_in_a_background_process_group_ends_at_sigterm() {
    let fixture = Fixture::start().await;
    let shell = ["--ctty", "sh", "-c", "timeout 2 \"$@\"; echo \"status $?\"", "sh"];
    for line in ["--home alice chat chat", "--home new identity import --network net/network.toml"] {
        TerminalProcess::spawn_with(&fixture, &shell, line).wait_for_output("status 124").await;
    }
    fixture.stop().await;
}

#[tokio::test]
async fn identity_code_longer_than_a_canonical_line_can_be_pasted() {
    let fixture = Fixture::start().await;
    for index in 0..10 {
        fixture.workspace.run(&format!("--home alice channel create {index:0250}")).await;
    }
    let code = fixture.workspace.run("--home alice identity export").await;
    assert!(code.len() > 4096);
    let mut import = TerminalProcess::spawn(&fixture, "--home new identity import --network net/network.toml");
    import.wait_for_output("Ctrl-D").await;
    write!(import.master, "{code}x\x7f\r\x04").unwrap();
    assert!(finish(import.child.wait()).await.unwrap().success() && import.is_canonical());
    fixture.stop().await;
}

#[tokio::test]
async fn chat_reads_a_burst_of_keys_to_its_end() {
    let fixture = Fixture::start().await;
    let mut chat = TerminalProcess::spawn(&fixture, "--home alice chat chat");
    chat.wait_for_output("quits").await;
    chat.master.write_all(&[&[b'x'; 3500][..], b"\x03"].concat()).unwrap();
    chat.wait_for_output("\x1b[?1049l").await;
    assert!(finish(chat.child.wait()).await.unwrap().success());
    fixture.stop().await;
}
