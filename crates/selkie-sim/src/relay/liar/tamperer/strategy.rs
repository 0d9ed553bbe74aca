//! What a seed decides for one kind of frame.

use std::ops::Range;
use std::time::Duration;

use arbitrary::Unstructured;
use prost_reflect::DynamicMessage;
use rand::rngs::ChaCha8Rng;
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt, SeedableRng};
use selkie_protocol::RejectionCode;

use crate::mutator::{Mutator, SCHEMA, insert_refusal, pad_message};
use crate::plan::derive_rng;

const DELAYS_S: Range<f64> = 0.02..60.0;
const PADDING_BYTES: Range<f64> = 4e3..9e5;
/// More than the edits of one frame draw.
const MUTATOR_INPUT_BYTES: usize = 256;

/// Which kinds of frames a liar falsifies when. Some seeds pick few kinds and keep them, because a relay that is honest
/// in all else stays in use, and some lies take effect only when they are repeated.
pub(super) struct Schedule {
    seed: u64,
    falsified_kind_share: f64,
    period: Duration,
}

impl Schedule {
    pub fn new(seed: u64) -> Self {
        let rng = &mut derive_rng(seed, "liar schedule", 0);
        let period = draw_item([Duration::from_secs(10), Duration::MAX], rng);
        Self { seed, falsified_kind_share: draw_item([0.1, 0.3, 0.7], rng), period }
    }

    fn derive_period_rng(&self, purpose: &str, uptime: Duration) -> ChaCha8Rng {
        derive_rng(self.seed, purpose, uptime.as_secs() / self.period.as_secs())
    }

    pub fn has_scripted_lies(&self, uptime: Duration) -> bool {
        self.derive_period_rng("scripted lies", uptime).random_bool(self.falsified_kind_share)
    }

    /// Returns `None` if frames of `kind` pass unchanged at `uptime`.
    pub fn get_strategy(&self, kind: &str, uptime: Duration) -> Option<Strategy> {
        let rng = &mut self.derive_period_rng(kind, uptime);
        rng.random_bool(self.falsified_kind_share).then(|| Strategy::draw(rng))
    }
}

/// One way to falsify a frame.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Lie {
    Drop,
    /// Sends `count` copies, `interval` apart.
    Repeat {
        count: u32,
        interval: Duration,
    },
    Delay(Duration),
    /// Sends it to every peer, asked or not.
    Broadcast,
    Pad {
        byte_count: usize,
    },
    Mutate,
    Refuse(RejectionCode),
}

impl Lie {
    fn draw(rng: &mut impl Rng) -> Self {
        let delay = Duration::from_secs_f64(draw_log_uniform(DELAYS_S, rng));
        match rng.random_range(0..10) {
            0 => Self::Drop,
            1 => Self::Repeat { count: draw_item([2, 32], rng), interval: draw_item([Duration::ZERO, delay], rng) },
            2 => Self::Delay(delay),
            3 => Self::Broadcast,
            4 | 5 => Self::Pad { byte_count: draw_log_uniform(PADDING_BYTES, rng) as usize },
            6 | 7 => Self::Mutate,
            _ => Self::Refuse(draw_rejection_code(rng)),
        }
    }

    /// Returns the name under which such lies are counted.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Drop => "dropped frames",
            Self::Repeat { .. } => "repeated frames",
            Self::Delay(_) => "delayed frames",
            Self::Broadcast => "broadcast frames",
            Self::Pad { .. } => "padded frames",
            Self::Mutate => "mutated frames",
            Self::Refuse(_) => "forged refusals",
        }
    }
}

/// How one kind of frame is falsified during one period.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Strategy {
    /// The share of the frames that `lies` apply to.
    pub share: f64,
    pub lies: Vec<Lie>,
    /// If set, every frame gets the same edits.
    edit_seed: Option<u64>,
}

impl Strategy {
    fn draw(rng: &mut impl Rng) -> Self {
        Self {
            share: draw_item([0.25, 1.0, 1.0], rng),
            lies: (0..draw_item([1, 1, 2, 3], rng)).map(|_| Lie::draw(rng)).collect(),
            edit_seed: rng.random::<bool>().then(|| rng.random()),
        }
    }

    /// Returns the delay of each copy that is sent.
    pub fn list_delays(&self) -> Vec<Duration> {
        let (mut copy_count, mut copy_interval, mut first_delay) = (1, Duration::ZERO, Duration::ZERO);
        for lie in &self.lies {
            match *lie {
                Lie::Repeat { count, interval } => (copy_count, copy_interval) = (count, interval),
                Lie::Delay(delay) => first_delay = delay,
                _ => {}
            }
        }
        (0..copy_count).map(|index| first_delay + copy_interval * index).collect()
    }

    /// Applies the lies that change the content of `message`. `numbers` are those of [`Mutator`]. Returns all lies except
    /// those for which `message` has no suitable field.
    pub fn edit_message(&self, message: &mut DynamicMessage, numbers: &[u64], rng: &mut impl Rng) -> Vec<Lie> {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.edit_seed.unwrap_or_else(|| rng.random()));
        let apply_lie = |lie: &Lie| match *lie {
            Lie::Pad { byte_count } => pad_message(message, byte_count, rng),
            Lie::Refuse(code) => insert_refusal(message, code),
            Lie::Mutate => {
                let input: [u8; MUTATOR_INPUT_BYTES] = rng.random();
                Mutator { input: Unstructured::new(&input), numbers: numbers.into() }.edit_field(message).is_ok()
            }
            _ => true,
        };
        self.lies.iter().copied().filter(apply_lie).collect()
    }
}

fn draw_item<T>(items: impl IntoIterator<Item = T>, rng: &mut impl Rng) -> T {
    items.into_iter().choose(rng).expect("items is not empty")
}

fn draw_log_uniform(range: Range<f64>, rng: &mut impl Rng) -> f64 {
    rng.random_range(range.start.ln()..range.end.ln()).exp()
}

/// Prefers `BadProof`, for which a member can be penalized.
fn draw_rejection_code(rng: &mut impl Rng) -> RejectionCode {
    if rng.random_bool(0.25) {
        return RejectionCode::BadProof;
    }
    let codes = SCHEMA.get_enum_by_name("selkie.v1.RejectionCode").expect("the schema has the enum");
    draw_item(codes.values(), rng).number().try_into().expect("the enum is generated from the schema")
}
