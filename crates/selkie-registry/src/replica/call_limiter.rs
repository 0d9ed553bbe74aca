//! Bounds the calls in progress, so that no relay can crowd out another and no registration a slashing.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use selkie_protocol::{Rejection, RejectionCode, RelayId};

/// Calls that a caller can always have in progress.
const RESERVED_CALLS_PER_CALLER: usize = 8;
/// Past its reserve, a caller is admitted only while fewer calls than this are in progress in total.
const MAX_SHARED_CALLS: usize = 2048;
/// The most calls of one caller.
const MAX_CALLS_PER_CALLER: usize = 512;

/// A relay, with separate accounts for its own calls and for those that it forwards from phones.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Caller {
    pub relay_id: RelayId,
    pub is_for_phone: bool,
}

#[derive(Default)]
struct Counts {
    by_caller: HashMap<Caller, usize>,
    total: usize,
}

/// The calls in progress.
#[derive(Default)]
pub struct CallLimiter(Arc<Mutex<Counts>>);

/// Counts one call until dropped.
pub struct CallPermit {
    counts: Arc<Mutex<Counts>>,
    caller: Caller,
}

impl CallLimiter {
    /// Admits a call, or refuses it at once.
    pub fn admit_call(&self, caller: Caller) -> Result<CallPermit, Rejection> {
        let Counts { by_caller, total } = &mut *self.0.lock();
        let count = by_caller.entry(caller).or_default();
        let limit = if *total < MAX_SHARED_CALLS { MAX_CALLS_PER_CALLER } else { RESERVED_CALLS_PER_CALLER };
        if *count >= limit {
            let detail = format!("the registry has {count} calls from this relay in progress; the limit is {limit}");
            return Err(Rejection::new(RejectionCode::Overloaded, detail));
        }
        *count += 1;
        *total += 1;
        Ok(CallPermit { counts: self.0.clone(), caller })
    }
}

impl Drop for CallPermit {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        counts.total -= 1;
        counts.by_caller.entry(self.caller).and_modify(|count| *count -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_leaves_every_caller_its_reserve() {
        let limiter = CallLimiter::default();
        let admit_all = |relay_id, is_for_phone| -> Vec<_> {
            std::iter::from_fn(|| limiter.admit_call(Caller { relay_id: RelayId(relay_id), is_for_phone }).ok())
                .collect()
        };
        let flood: Vec<_> = (0..4).map(|relay_id| admit_all(relay_id, true)).collect();
        assert!(flood.iter().all(|permits| permits.len() == MAX_CALLS_PER_CALLER));
        assert_eq!(admit_all(9, true).len(), RESERVED_CALLS_PER_CALLER);
        assert_eq!(admit_all(0, false).len(), RESERVED_CALLS_PER_CALLER);
        drop(flood);
        assert_eq!(admit_all(0, true).len(), MAX_CALLS_PER_CALLER);
    }
}
