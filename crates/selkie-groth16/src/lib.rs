//! Groth16 verification on BLS12-381.
