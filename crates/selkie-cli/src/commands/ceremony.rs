//! `selkie ceremony`: the steps of a multi-party setup that snarkjs does not do.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER;
use selkie_groth16::snarkjs;
use selkie_protocol::hash_bytes;
use selkie_rln::ceremony::{self, ExportedProof};
use selkie_rln::{Prover, ProvingKey};
use serde_json::json;

use crate::output::{Output, start_spinner};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the circuit for `snarkjs groth16 setup`
    ExportCircuit {
        /// Receives circuit.r1cs
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
    },
    /// Convert a ceremony's final key for `selkie network create`. Check it with `snarkjs zkey verify` first
    Import {
        /// The key after the last contribution
        #[arg(long, value_name = "FILE")]
        zkey: PathBuf,
        /// Receives proving.key and verification_key.json
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
    },
    /// Prove a message of a random identity, for `snarkjs groth16 verify` or `selkie verify`
    Prove {
        /// A network's proving.key
        #[arg(long, value_name = "FILE")]
        proving_key: PathBuf,
        /// Receives proof.json and public.json
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
    },
}

pub fn run_command(command: Command, output: Output) -> Result<()> {
    match command {
        Command::ExportCircuit { dir } => write_files(&dir, &[("circuit.r1cs", &ceremony::export_r1cs())], output),
        Command::Import { zkey, dir } => import_key(&zkey, &dir, output),
        Command::Prove { proving_key, dir } => write_sample_proof(&proving_key, &dir, output),
    }
}

fn import_key(zkey_file: &Path, directory: &Path, output: Output) -> Result<()> {
    let spinner = start_spinner("Checking the key");
    let keys = ceremony::import_zkey(&fs_err::read(zkey_file)?, &mut rand::rng()).context("--zkey")?;
    drop(spinner);
    let (proving_key, verifying_key) = (keys.proving_key.to_bytes(), snarkjs::write_key(&keys.verifying_key));
    write_files(
        directory,
        &[("proving.key", &proving_key), ("verification_key.json", verifying_key.as_bytes())],
        output,
    )
}

fn write_sample_proof(proving_key_file: &Path, directory: &Path, output: Output) -> Result<()> {
    let prover = Prover::new(ProvingKey::from_bytes(&fs_err::read(proving_key_file)?).context("--proving-key")?);
    let (inputs, proof) = ceremony::prove_sample(&prover, &mut rand::rng());
    let ExportedProof { proof_json, public_json } = ceremony::export_proof(&inputs, &proof);
    write_files(directory, &[("proof.json", proof_json.as_bytes()), ("public.json", public_json.as_bytes())], output)
}

/// Writes `files` unless one of them exists, and prints their BLAKE3 hashes, which participants compare.
fn write_files(directory: &Path, files: &[(&str, &[u8])], output: Output) -> Result<()> {
    for path in files.iter().map(|(name, _)| directory.join(name)) {
        ensure!(!path.exists(), "{} already exists", path.display());
    }
    fs_err::create_dir_all(directory)?;
    for (name, content) in files {
        let (path, hash) = (directory.join(name), HEXLOWER.encode(&hash_bytes(content)));
        fs_err::write(&path, content)?;
        output.print_result(format!("{hash}  {}", path.display()), json!({ "file": path, "blake3": hash }))?;
    }
    Ok(())
}
