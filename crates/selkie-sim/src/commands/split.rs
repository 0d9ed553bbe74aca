//! The options of `selkie-sim run` that make it one machine of several.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use selkie_protocol::Timestamp;
use selkie_sim::testbed::{MAX_SETUP_DURATION, Shard, Split};

#[derive(clap::Args)]
pub struct SplitArguments {
    /// Run one share of the workload. The file has the name or address of each machine, one on each line
    #[arg(long, value_name = "FILE", requires_all = ["machine", "start_time", "output_directory"], conflicts_with_all = ["report", "html", "svg"])]
    hosts: Option<PathBuf>,
    /// This machine's position in the host list, from 0
    #[arg(long, value_name = "INDEX", requires = "hosts")]
    machine: Option<u32>,
    /// The first N machines run the relays and the others the phones [default: all run both]
    #[arg(long, value_name = "N", requires = "hosts")]
    relay_machines: Option<u32>,
    /// The last N machines run only the attacks without stake. With 0, the phones' machines run them
    #[arg(long, default_value_t = 0, value_name = "N", requires = "hosts")]
    bot_machines: u32,
    /// When the measured time starts, in Unix seconds. The setup must fit before it, and gets 600 s at most
    #[arg(long, value_name = "SECONDS", requires = "hosts")]
    start_time: Option<u32>,
    /// A host's relays listen on this port and the following ones
    #[arg(long, default_value_t = 7400, value_name = "PORT", requires = "hosts")]
    base_port: u16,
    /// Restart a relay machine that lost power during the run, on the data that it has left
    #[arg(long, requires_all = ["hosts", "relay_machines", "data_directory"])]
    resume: bool,
}

impl SplitArguments {
    /// Reads the host list, if there is one.
    pub fn read_split(&self) -> Result<Option<Split>> {
        let (Some(path), Some(machine), Some(start_s)) = (&self.hosts, self.machine, self.start_time) else {
            return Ok(None);
        };
        let hosts: Vec<_> = fs_err::read_to_string(path)?.split_whitespace().map(String::from).collect();
        let shard = Shard::new(machine, hosts.len() as u32, self.relay_machines, self.bot_machines)?;
        let start_time = Timestamp(u64::from(start_s) * 1_000);
        let lead = start_time.duration_since(SystemTime::now().into());
        ensure!(
            (self.resume || !lead.is_zero()) && lead <= MAX_SETUP_DURATION,
            "--start-time {start_s} is not within the next {MAX_SETUP_DURATION:?}"
        );
        ensure!(
            !self.resume || shard.relay_machines.contains(&machine),
            "--resume: machine {machine} runs phones or bots, whose history is lost"
        );
        Ok(Some(Split { shard, hosts, base_port: self.base_port, start_time, is_resuming: self.resume }))
    }
}
