//! What the sources of one attack share: its time span, its targets and its totals.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;

use crate::faults::resolve_target;
use crate::history::{AttackTotals, Event, RelayIndex, TimeMs, convert_seconds};
use crate::plan::derive_rng;
use crate::run::Run;
use crate::workload::Attack;

/// How often the totals move to the history. The report sums the parts.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);

/// An attack that has started.
pub struct ActiveAttack {
    pub run: Arc<Run>,
    /// The attack's position in the workload.
    pub index: usize,
    pub spec: Attack,
    /// The relays that the sources connect to. Not empty.
    pub targets: Vec<RelayIndex>,
    pub start_ms: TimeMs,
    /// No attempt starts at or after this time, which is within the measured time.
    pub end_ms: TimeMs,
    totals: Mutex<AttackTotals>,
}

impl ActiveAttack {
    /// Waits until the attack at `index` starts. Returns `None` if its target selects no relay.
    pub(super) async fn start(run: Arc<Run>, index: usize) -> Option<Arc<Self>> {
        let workload = &run.get_plan().workload;
        let spec = workload.attacks[index].clone();
        let (start_ms, end_ms) = (convert_seconds(spec.at_s), convert_seconds(spec.get_end_s(workload.duration_s)));
        run.clock.sleep_until(start_ms).await;
        let rng = derive_rng(workload.seed, "attack", index as u64);
        let targets = resolve_target(&run, &spec.target, spec.at_s, rng).await;
        eprintln!("attacks[{index}]: {:?} against {} relays", spec.kind, targets.len());
        if targets.is_empty() {
            return None;
        }
        let attack = Arc::new(Self { run, index, spec, targets, start_ms, end_ms, totals: Mutex::default() });
        attack.run.spawn_task(attack.clone().flush_totals());
        Some(attack)
    }

    /// Counts one attempt that ended with `result`.
    pub fn count_result(&self, result: &str) {
        self.edit_totals(|totals| {
            totals.attempt_count += 1;
            *totals.results.entry(result.into()).or_default() += 1;
        });
    }

    /// Lets `edit` add to the totals. It sees only what has been added since the last flush.
    pub fn edit_totals<T>(&self, edit: impl FnOnce(&mut AttackTotals) -> T) -> T {
        edit(&mut self.totals.lock().expect("no task panics while it holds the totals"))
    }

    /// Keeps the run going until the results of the next second have reached the history.
    pub fn postpone_end(&self) {
        self.run.postpone_end(self.run.clock.get_time_ms() + 3 * FLUSH_INTERVAL.as_millis() as TimeMs);
    }

    async fn flush_totals(self: Arc<Self>) -> Result<()> {
        loop {
            tokio::time::sleep(FLUSH_INTERVAL).await;
            let totals = self.edit_totals(std::mem::take);
            if totals != AttackTotals::default() {
                self.run
                    .recorder
                    .record_event(Event::AttackTotals(AttackTotals { index: self.index as u32, ..totals }));
            }
        }
    }
}
