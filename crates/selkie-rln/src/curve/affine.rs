//! Sums of affine points, with one field inversion for many additions.
//!
//! An addition then costs five multiplications and a squaring; in projective coordinates it costs at least ten.

use super::coordinate::Coordinate;

/// A point on a curve `y^2 = x^3 + b` of odd order, other than the identity.
#[derive(Clone, Copy, Default)]
pub struct Point<F> {
    pub x: F,
    pub y: F,
}

/// Sums groups of points, and keeps its buffers between calls.
#[derive(Default)]
pub struct GroupAdder<F> {
    /// The groups' points, one group after another.
    points: Vec<Point<F>>,
    groups: Vec<Group>,
    /// The first `pair_count` elements are pending.
    pairs: Vec<Pair<F>>,
    pair_count: usize,
}

#[derive(Clone, Copy, Default)]
struct Group {
    start: usize,
    length: usize,
}

/// A pending addition: the point at `source` is added to the one at `target`.
#[derive(Clone, Copy, Default)]
struct Pair<F> {
    target: usize,
    source: usize,
    denominator: F,
    /// The slope's numerator times the denominators of all earlier pairs.
    scaled_numerator: F,
}

impl<F: Coordinate> GroupAdder<F> {
    /// Returns the sum of each of `group_count` groups, or `None` for the identity. `members` yields pairs of group
    /// index and a key, for which `get_point` returns the point.
    pub fn sum_groups<K>(
        &mut self,
        group_count: usize,
        members: impl Iterator<Item = (usize, K)> + Clone,
        get_point: impl Fn(K) -> Point<F>,
    ) -> Vec<Option<Point<F>>> {
        self.groups.clear();
        self.groups.resize(group_count, Group::default());
        members.clone().for_each(|(index, _)| self.groups[index].length += 1);
        let mut point_count = 0;
        for group in &mut self.groups {
            group.start = point_count;
            point_count += std::mem::take(&mut group.length);
        }
        if point_count > self.points.len() {
            self.points.resize(point_count, Point::default());
            self.pairs.resize(point_count / 2, Pair::default());
        }
        for (index, key) in members {
            let group = &mut self.groups[index];
            self.points[group.start + group.length] = get_point(key);
            group.length += 1;
        }

        while self.groups.iter().any(|group| group.length > 1) {
            let denominator_product = self.schedule_pairs();
            self.add_pairs(denominator_product);
        }
        self.groups.iter().map(|group| (group.length == 1).then(|| self.points[group.start])).collect()
    }

    /// Pairs the first half of each group with its second half, and returns the product of the slopes' denominators.
    fn schedule_pairs(&mut self) -> F {
        let mut product = F::get_one();
        for group in &mut self.groups {
            let (mut target, mut end) = (group.start, group.start + group.length);
            while target + 1 < end {
                end -= 1;
                let (first, second, pair) = (&self.points[target], &self.points[end], &mut self.pairs[self.pair_count]);
                if first.x != second.x {
                    pair.denominator.set_difference(&second.x, &first.x);
                    pair.scaled_numerator.set_product(&second.y.subtract(&first.y), &product);
                } else if first.y == second.y {
                    let square = first.x.square();
                    pair.denominator = first.y.add(&first.y);
                    pair.scaled_numerator = square.add(&square).add(&square).multiply(&product);
                } else {
                    // Opposite points cancel. The last unpaired point, if there is one, moves to `target`.
                    end -= 1;
                    self.points[target] = self.points[end];
                    continue;
                }
                product.multiply_assign(&pair.denominator);
                (pair.target, pair.source) = (target, end);
                self.pair_count += 1;
                target += 1;
            }
            group.length = end - group.start;
        }
        product
    }

    fn add_pairs(&mut self, denominator_product: F) {
        // No denominator is zero: a curve of odd order has no point with y = 0.
        let mut inverse = denominator_product.invert();
        for pair in self.pairs[..std::mem::take(&mut self.pair_count)].iter().rev() {
            let [target, source] = self.points.get_disjoint_mut([pair.target, pair.source]).expect("two points");
            let slope = pair.scaled_numerator.multiply(&inverse);
            inverse.multiply_assign(&pair.denominator);
            let partial_x = slope.square().subtract(&target.x);
            target.x.set_difference(&partial_x, &source.x);
            target.y.set_difference(&source.x.subtract(&target.x).multiply(&slope), &source.y);
        }
    }
}
