//! Relay processes that never outlive their parent.
//!
//! A child's standard input is a pipe from the parent, and the child exits when that closes. It also has its own process
//! group, so a paused child gets SIGHUP and SIGCONT from the kernel when the parent ends.

use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use crate::RelayLayout;

const SUPERVISED_VARIABLE: &str = "SELKIE_SUPERVISED";
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_TAIL_LINE_COUNT: usize = 5;

/// Ends this process when its parent does, if a [`RelayProcess`] started it. Call it first in the `relay` subcommand.
pub fn exit_with_parent() {
    follow_parent(drop);
}

/// Like [`exit_with_parent`], and passes each line that the parent writes to `handle_line`.
pub fn follow_parent(handle_line: impl FnMut(String) + Send + 'static) {
    if std::env::var_os(SUPERVISED_VARIABLE).is_some() {
        std::thread::spawn(move || {
            std::io::stdin().lines().map_while(Result::ok).for_each(handle_line);
            std::process::exit(1);
        });
    }
}

/// Makes the child of `command` end with this process, provided that it calls [`exit_with_parent`].
///
/// The caller must keep the child's standard input open.
pub fn supervise(command: &mut Command) -> &mut Command {
    command.env(SUPERVISED_VARIABLE, "1").stdin(Stdio::piped()).process_group(0).kill_on_drop(true)
}

/// A running relay or gateway. Dropping it kills the process.
#[derive(Debug)]
pub struct RelayProcess {
    child: Child,
    input: ChildStdin,
    pid: Pid,
    layout: RelayLayout,
}

impl RelayProcess {
    /// Runs `program relay --config FILE` or the same for `gateway`, after `configure` has added to the command, and writes the pid file.
    pub fn spawn(program: &Path, layout: &RelayLayout, configure: impl FnOnce(&mut Command)) -> Result<Self> {
        let log = fs_err::OpenOptions::new().create(true).append(true).open(&layout.log_file)?.into_file();
        let mut command = Command::new(program);
        supervise(&mut command).args([layout.command, "--config"]).arg(&layout.config_file);
        command.stdout(log.try_clone()?).stderr(log);
        configure(&mut command);
        let mut child = command.spawn().with_context(|| format!("cannot run {}", program.display()))?;
        let input = child.stdin.take().expect("stdin is piped");
        let pid = child.id().and_then(|id| Pid::from_raw(id as i32)).expect("the child has not been waited for");
        fs_err::write(&layout.pid_file, format!("{}\n", pid.as_raw_nonzero()))?;
        Ok(Self { child, input, pid, layout: layout.clone() })
    }

    /// Returns the process id.
    pub fn get_pid(&self) -> Pid {
        self.pid
    }

    /// Returns the pipe that the child reads with [`follow_parent`].
    pub fn get_input(&mut self) -> &mut ChildStdin {
        &mut self.input
    }

    /// Takes the child's standard output, if `configure` piped it.
    pub fn take_output(&mut self) -> Option<ChildStdout> {
        self.child.stdout.take()
    }

    /// Sends SIGSTOP or SIGCONT.
    pub fn set_paused(&mut self, is_paused: bool) -> Result<()> {
        self.send_signal(if is_paused { Signal::STOP } else { Signal::CONT })
    }

    /// Sends SIGKILL, and waits for the process to end.
    pub async fn kill(mut self) -> Result<()> {
        Ok(self.child.kill().await?)
    }

    /// Sends SIGTERM, and SIGKILL if the process still runs after 5 s.
    pub async fn stop(mut self) -> Result<()> {
        self.send_signal(Signal::TERM)?;
        self.set_paused(false)?;
        match tokio::time::timeout(STOP_TIMEOUT, self.child.wait()).await {
            Ok(status) => Ok(status.map(drop)?),
            Err(_) => self.kill().await,
        }
    }

    /// Returns the exit status, if the process has ended.
    pub fn poll_exit(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.child.try_wait()?)
    }

    /// Waits until the process has ended.
    pub async fn wait_for_exit(&mut self) -> Result<ExitStatus> {
        Ok(self.child.wait().await?)
    }

    /// Returns the last lines of the relay's log, for an error message.
    pub fn read_log_tail(&self) -> String {
        let log = fs_err::read_to_string(&self.layout.log_file).unwrap_or_else(|error| error.to_string());
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    fn send_signal(&mut self, signal: Signal) -> Result<()> {
        // Once the process has been waited for, its id may belong to another.
        if self.poll_exit()?.is_none() {
            rustix::process::kill_process(self.pid, signal)?;
        }
        Ok(())
    }
}

impl Drop for RelayProcess {
    fn drop(&mut self) {
        // The directory may be gone already.
        let _ = std::fs::remove_file(&self.layout.pid_file);
    }
}
