//! Short descriptions of faults and attacks, in the words of the workload file.

use std::fmt;

use serde::Serialize;

use super::{Attack, AttackKind, Fault, FaultAction};

impl fmt::Display for FaultAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for AttackKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", if self.one_way { "one-way " } else { "" }, self.action)?;
        formatter.write_str(if self.tamper { " and tamper" } else { "" })?;
        self.target.iter().try_for_each(|target| write!(formatter, " {target}"))?;
        self.skew_s.iter().try_for_each(|skew_s| write!(formatter, " by {skew_s:+} s"))?;
        self.count.iter().try_for_each(|count| write!(formatter, " {count}"))
    }
}

impl fmt::Display for Attack {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, target, rate_per_s, .. } = self;
        write!(formatter, "{kind} against {target}, {}/s", (rate_per_s * 1e3).round() / 1e3)
    }
}
