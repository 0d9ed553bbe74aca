//! Poseidon's partial rounds as a linear recurrence: about `2 * width` multiplications a round, not `width^2`.
//!
//! Split the state into the head, which passes through the S-box, and a tail of `n` elements. With S-box output `s`,
//! a round maps the tail to `D * tail + c * s`, a linear system with one input. In its controller canonical basis
//! the tail is the last `n` terms of a sequence, and a round appends one term.

use super::{Linear, Matrix, PoseidonField};

/// All partial rounds of one Poseidon instance.
pub struct PartialRounds<F> {
    /// Maps a tail to the first `n` terms of the sequence.
    tail_to_terms: Matrix<F>,
    /// Maps the last `n` terms back to a tail.
    terms_to_tail: Matrix<F>,
    /// Coefficients of the next term over the last `n` terms and the S-box output.
    term_coefficients: Vec<F>,
    /// Coefficients of the next head over the same values.
    head_coefficients: Vec<F>,
    /// Each round's constant for the head, including what earlier tail constants contribute to it.
    head_constants: Vec<F>,
    /// What the tail constants contribute to the state after the last round.
    output_constants: Vec<F>,
}

impl<F: PoseidonField> PartialRounds<F> {
    /// Rewrites the rounds that add `round_constants`, apply the S-box to element 0 and multiply by `mds`.
    pub fn new(mds: &Matrix<F>, round_constants: &[Vec<F>]) -> Self {
        let (head_row, tail_rows) = mds.rows.split_first().expect("the MDS matrix is not empty");
        let transition = Matrix { rows: tail_rows.iter().map(|row| row[1..].to_vec()).collect() };
        let (mut term_coefficients, basis) =
            find_controller_basis(&transition, tail_rows.iter().map(|row| row[0]).collect());
        term_coefficients.push(F::ONE);
        let head_coefficients =
            basis.iter().map(|column| F::combine(&head_row[1..], column)).chain([head_row[0]]).collect();

        let mut head_constants = Vec::with_capacity(round_constants.len());
        let mut output_constants = vec![F::ZERO; head_row.len()];
        for constants in round_constants {
            output_constants.iter_mut().zip(constants).for_each(|(sum, constant)| *sum += constant);
            head_constants.push(std::mem::take(&mut output_constants[0]));
            output_constants = mds.apply(&output_constants);
        }

        let terms_to_tail = Matrix::from_columns(&basis);
        let tail_to_terms = terms_to_tail.invert().expect("the controller basis is a basis");
        Self { tail_to_terms, terms_to_tail, term_coefficients, head_coefficients, head_constants, output_constants }
    }

    /// Applies the rounds to `state`.
    pub fn apply<V: Linear<F>>(&self, state: Vec<V>, apply_sbox: &mut impl FnMut(V) -> V) -> Vec<V> {
        let mut head = state[0].clone();
        let mut terms = self.tail_to_terms.apply(&state[1..]);
        terms.reserve(self.head_constants.len());
        for (round, constant) in self.head_constants.iter().enumerate() {
            terms.push(apply_sbox(head.add_constant(*constant)));
            head = V::combine(&self.head_coefficients, &terms[round..]);
            let newest_index = terms.len() - 1;
            terms[newest_index] = V::combine(&self.term_coefficients, &terms[round..]);
        }
        let tail = self.terms_to_tail.apply(&terms[self.head_constants.len()..]);
        let state = std::iter::once(head).chain(tail);
        state.zip(&self.output_constants).map(|(value, constant)| value.add_constant(*constant)).collect()
    }
}

/// Returns the recurrence coefficients and basis vectors of the system `(transition, input)`, oldest term first.
fn find_controller_basis<F: PoseidonField>(transition: &Matrix<F>, input: Vec<F>) -> (Vec<F>, Vec<Vec<F>>) {
    let size = input.len();
    let krylov = transition.compute_krylov_sequence(input.clone(), size + 1);
    let inverse = Matrix::from_columns(&krylov[..size]).invert().expect("the S-box output reaches the whole state");
    let coefficients = inverse.apply(&krylov[size]);
    let mut basis = vec![input.clone()];
    for coefficient in coefficients[1..].iter().rev() {
        let image = transition.apply(&basis[0]);
        basis.insert(0, image.iter().zip(&input).map(|(entry, input)| *entry - *coefficient * input).collect());
    }
    (coefficients, basis)
}
