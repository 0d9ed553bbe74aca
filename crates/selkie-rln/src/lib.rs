//! Rate-limiting nullifiers: circuit, prover and membership tree.
