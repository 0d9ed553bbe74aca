//! Worst-case tracking of the bounds that [`fp`](super::fp) defines.
//!
//! A bound depends on the sequence of operations and not on the values, so a unit test that runs a formula once checks
//! its bounds for all inputs. Outside unit tests the type is empty and costs nothing.

#[derive(Clone, Copy)]
pub struct Bound(#[cfg(test)] u64);

#[cfg(test)]
impl Bound {
    pub const UNIT: Self = Self(1);

    pub fn plus(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }

    pub fn times(self, factor: u64) -> Self {
        Self(self.0 * factor)
    }

    pub fn max(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }

    #[track_caller]
    pub fn assert_at_most(self, limit: u64) {
        assert!(self.0 <= limit, "bound {} exceeds limit {limit}", self.0);
    }
}

#[cfg(not(test))]
impl Bound {
    pub const UNIT: Self = Self();

    pub fn plus(self, _other: Self) -> Self {
        self
    }

    pub fn times(self, _factor: u64) -> Self {
        self
    }

    pub fn max(self, _other: Self) -> Self {
        self
    }

    pub fn assert_at_most(self, _limit: u64) {}
}
