//! Small dense matrices over a prime field.

use super::{Linear, PoseidonField};

/// A matrix in row-major order.
pub struct Matrix<F> {
    pub rows: Vec<Vec<F>>,
}

impl<F: PoseidonField> Matrix<F> {
    /// Builds the matrix with the given columns.
    pub fn from_columns(columns: &[Vec<F>]) -> Self {
        Self { rows: (0..columns[0].len()).map(|row| columns.iter().map(|column| column[row]).collect()).collect() }
    }

    /// Returns the product of this matrix and `vector`.
    pub fn apply<V: Linear<F>>(&self, vector: &[V]) -> Vec<V> {
        self.rows.iter().map(|row| V::combine(row, vector)).collect()
    }

    /// Returns `vector` and its images under the first `count - 1` powers of this matrix.
    pub fn compute_krylov_sequence(&self, vector: Vec<F>, count: usize) -> Vec<Vec<F>> {
        std::iter::successors(Some(vector), |previous| Some(self.apply(previous))).take(count).collect()
    }

    /// Inverts a square matrix by Gauss-Jordan elimination, or returns `None` if it is singular.
    pub fn invert(&self) -> Option<Self> {
        let size = self.rows.len();
        let mut rows = self.rows.clone();
        for (index, row) in rows.iter_mut().enumerate() {
            row.extend((0..size).map(|column| F::from(column == index)));
        }
        for pivot in 0..size {
            let pivot_index = (pivot..size).find(|&index| !rows[index][pivot].is_zero())?;
            rows.swap(pivot, pivot_index);
            let inverse = rows[pivot][pivot].inverse()?;
            let pivot_row: Vec<F> = rows[pivot].iter().map(|entry| *entry * inverse).collect();
            for row in &mut rows {
                let factor = row[pivot];
                row.iter_mut().zip(&pivot_row).for_each(|(entry, pivot_entry)| *entry -= factor * pivot_entry);
            }
            rows[pivot] = pivot_row;
        }
        Some(Self { rows: rows.into_iter().map(|mut row| row.split_off(size)).collect() })
    }
}
