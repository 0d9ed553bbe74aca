//! `selkie verify`: checks a snarkjs proof with the verifier that relays use.

use std::path::PathBuf;

use anyhow::{Context, Result};
use selkie_groth16::{Verifier, snarkjs};
use serde_json::json;

use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The verifying key (snarkjs verification_key.json; Groth16 on BLS12-381).
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The proof (snarkjs proof.json).
    #[arg(long, value_name = "FILE")]
    proof: PathBuf,
    /// The public inputs (snarkjs public.json).
    #[arg(long, value_name = "FILE")]
    public: PathBuf,
}

pub fn run_command(arguments: &Arguments, output: Output) -> Result<()> {
    let verdict = verify_files(arguments);
    output.print_result(if verdict.is_ok() { "valid" } else { "invalid" }, json!({ "valid": verdict.is_ok() }))?;
    verdict
}

fn verify_files(arguments: &Arguments) -> Result<()> {
    let key = snarkjs::read_key(&fs_err::read(&arguments.key)?).context("--key")?;
    let proof = snarkjs::read_proof(&fs_err::read(&arguments.proof)?).context("--proof")?;
    let public_inputs = snarkjs::read_public_inputs(&fs_err::read(&arguments.public)?).context("--public")?;
    Ok(Verifier::new(&key).verify(&proof, &public_inputs)?)
}
