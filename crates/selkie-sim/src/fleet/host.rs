//! One relay's process and data directory, under any combination of faults.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use selkie_devnet::{RelayLayout, RelayProcess};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::sync::watch;

use super::usage::UsageMeter;
use crate::history::{RelayIndex, convert_seconds};
use crate::relay::{Conditions, LieMode, Status};
use crate::testbed::Testbed;
use crate::workload::{Fault, FaultAction};

/// A relay of this machine, running or not.
pub struct Host {
    testbed: Arc<Testbed>,
    layout: RelayLayout,
    program: PathBuf,
    /// False before the relay joins, and after it has left or crashed.
    is_in_service: bool,
    is_upgraded: bool,
    /// The faults in force, by their index in the workload.
    faults: BTreeMap<u32, Fault>,
    process: Option<(RelayProcess, watch::Receiver<Status>)>,
    pub meter: UsageMeter,
}

impl Host {
    pub(super) fn new(testbed: Arc<Testbed>, relay: RelayIndex, program: &Path) -> Self {
        Self {
            layout: testbed.layout.get_relay(relay as usize),
            program: program.into(),
            is_in_service: relay < testbed.plan.topology.relay_count,
            is_upgraded: false,
            faults: BTreeMap::new(),
            process: None,
            meter: UsageMeter::new(relay),
            testbed,
        }
    }

    /// Returns what the running process last reported.
    pub fn get_status(&self) -> Option<Status> {
        self.process.as_ref().map(|(_, status)| *status.borrow())
    }

    /// Applies the fault at `index` in the workload.
    pub async fn start_fault(&mut self, index: u32, fault: &Fault) -> Result<()> {
        self.faults.insert(index, fault.clone());
        self.update_process().await?;
        if matches!(fault.action, FaultAction::Wipe | FaultAction::Rollback) {
            let (data_directory, snapshot_directory) =
                (self.layout.data_directory.clone(), self.get_snapshot_directory());
            let has_snapshot = fault.action == FaultAction::Rollback && snapshot_directory.exists();
            let replace_data = move || {
                fs_err::remove_dir_all(&data_directory)?;
                fs_err::create_dir(&data_directory)?;
                if has_snapshot { copy_files(&snapshot_directory, &data_directory) } else { Ok(()) }
            };
            tokio::task::spawn_blocking(replace_data).await??;
        }
        Ok(())
    }

    /// Undoes the fault at `index`. The relay restarts or resumes unless another fault still prevents it.
    pub async fn end_fault(&mut self, index: u32) -> Result<()> {
        self.faults.remove(&index);
        self.update_process().await
    }

    /// Starts a relay that has joined the roster.
    pub async fn commission(&mut self) -> Result<()> {
        self.is_in_service = true;
        self.update_process().await
    }

    /// Stops the relay with SIGTERM, and starts it with the test-only next protocol version.
    pub async fn upgrade_program(&mut self) -> Result<()> {
        self.is_upgraded = true;
        self.sample_usage();
        if let Some((process, _)) = self.process.take() {
            process.stop().await?;
        }
        self.update_process().await
    }

    /// Returns the end of the log, if the process ends by itself within `timeout`.
    pub async fn wait_for_exit(&mut self, timeout: Duration) -> Result<Option<String>> {
        let Some((process, _)) = &mut self.process else { return Ok(None) };
        let status = tokio::time::timeout(timeout, process.wait_for_exit()).await.ok().transpose()?;
        Ok(status.map(|_| process.read_log_tail()))
    }

    /// Kills the relay for good.
    pub async fn retire(&mut self) -> Result<()> {
        self.is_in_service = false;
        self.update_process().await
    }

    /// Copies the data directory for `rollback`. The process is paused meanwhile, so the copy is what a crash leaves.
    pub fn take_snapshot(&mut self) -> Result<()> {
        let snapshot_directory = self.get_snapshot_directory();
        let Some((process, _)) = &mut self.process else { return Ok(()) };
        process.set_paused(true)?;
        fs_err::create_dir_all(&snapshot_directory)?;
        copy_files(&self.layout.data_directory, &snapshot_directory)?;
        process.set_paused(false)
    }

    /// Describes how the process ended, if it has done so by itself. The relay then stays down.
    pub fn poll_crash(&mut self) -> Result<Option<String>> {
        let Some((process, _)) = &mut self.process else { return Ok(None) };
        let Some(status) = process.poll_exit()? else { return Ok(None) };
        let detail = format!("{status}; its log ends with:\n{}", process.read_log_tail());
        (self.process, self.is_in_service) = (None, false);
        Ok(Some(detail))
    }

    /// Reads the process's counters into the meter.
    pub fn sample_usage(&mut self) {
        if let Some((process, status)) = &self.process {
            self.meter.add_sample(process.get_pid(), *status.borrow());
        }
    }

    /// Starts, kills, pauses or resumes the process as the faults require, and sends it the conditions.
    pub(super) async fn update_process(&mut self) -> Result<()> {
        use FaultAction::*;
        let has_fault = |action| self.faults.values().any(|fault| fault.action == action);
        let is_paused = has_fault(Pause);
        if !self.is_in_service || [Kill, Wipe, Rollback].into_iter().any(has_fault) {
            self.sample_usage();
            return match self.process.take() {
                Some((process, _)) => process.kill().await,
                None => Ok(()),
            };
        }
        let lies = self.faults.values().filter(|fault| fault.action == Lie);
        let lie_modes = lies.map(|fault| if fault.tamper { LieMode::General } else { LieMode::Scripted });
        let conditions = serde_json::to_string(&Conditions {
            partitions: self.testbed.read_partitions(Clone::clone),
            skew_ms: self.faults.values().filter_map(|fault| fault.skew_s).map(convert_seconds).sum(),
            is_disk_full: has_fault(DiskFull),
            lie_mode: lie_modes.max().unwrap_or_default(),
            is_upgraded: self.is_upgraded,
        })?;
        let (process, _) = match &mut self.process {
            Some(running) => running,
            None => self.process.insert(self.spawn_process(&conditions)?),
        };
        process.set_paused(is_paused)?;
        if !is_paused {
            // If the process has just ended, `poll_crash` reports that.
            let _ = process.get_input().write_all(format!("{conditions}\n").as_bytes()).await;
        }
        Ok(())
    }

    fn spawn_process(&self, conditions: &str) -> Result<(RelayProcess, watch::Receiver<Status>)> {
        fs_err::create_dir_all(&self.layout.data_directory)?;
        let mut process = RelayProcess::spawn(&self.program, &self.layout, |command| {
            command.args(["--conditions", conditions]).stdout(Stdio::piped());
        })?;
        let mut lines = BufReader::new(process.take_output().expect("stdout is piped")).lines();
        let (sender, receiver) = watch::channel(Status::default());
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                sender.send_replace(serde_json::from_str(&line).expect("the relay writes only statuses to stdout"));
            }
        });
        Ok((process, receiver))
    }

    fn get_snapshot_directory(&self) -> PathBuf {
        self.layout.directory.join("snapshot")
    }
}

/// Copies a data directory, which is flat.
fn copy_files(source: &Path, destination: &Path) -> Result<()> {
    for entry in fs_err::read_dir(source)? {
        let entry = entry?;
        fs_err::copy(entry.path(), destination.join(entry.file_name()))?;
    }
    Ok(())
}
