//! `selkie network create`: the keys and the network file of a new network.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER;
use selkie_groth16::snarkjs;
use selkie_protocol::{
    Epoch, IssuerSection, NETWORK_FILE_VERSION, Network, NetworkFile, Parameters, ProofSection, RelayKeys,
    RelaySection, Timestamp, check_replica_count, wire,
};
use selkie_relay::{create_secret_file, write_key_file};
use selkie_rln::{Prover, ProvingKey, RlnVerifier, VerifyingKey, ceremony};
use selkie_voucher::IssuerSecretKey;
use serde_json::json;

use crate::commands::cells::read_cells_file;
use crate::commands::declarations::RosterDeclarations;
use crate::commands::relay::{NETWORK_FILE, read_entry_file};
use crate::commands::roster::describe_standbys;
use crate::output::{Output, describe_epoch, start_spinner};

const PROVING_KEY_FILE: &str = "proving.key";
const OPERATOR_KEY_FILE: &str = "operator.key";
const SUCCESSOR_KEY_FILE: &str = "successor.key";
const DELEGATE_KEY_FILE: &str = "delegate.key";
const ISSUER_KEY_FILE: &str = "issuer.pem";

#[derive(clap::Args)]
pub struct Arguments {
    /// Receives network.toml and proving.key, which are public, and four secret keys
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// A label for the network
    #[arg(long)]
    name: String,
    /// Where members will reach `selkie issuer`
    #[arg(long, value_name = "URL")]
    issuer_url: String,
    /// The entry.toml of each relay that holds the registry: five to seven, preferably six, with distinct owners
    #[arg(long, value_name = "ENTRY", num_args = 1.., required = true)]
    replicas: Vec<PathBuf>,
    /// The entry.toml of each relay that may replace a failed replica, in order of preference
    #[arg(long, value_name = "ENTRY", num_args = 1..)]
    standbys: Vec<PathBuf>,
    /// The entry.toml of each other relay of the first roster
    #[arg(long, value_name = "ENTRY", num_args = 1..)]
    relays: Vec<PathBuf>,
    #[command(flatten)]
    declarations: RosterDeclarations,
    /// A TOML file with the [cells] table [default: cells without zones]
    #[arg(long, value_name = "FILE")]
    cells: Option<PathBuf>,
    /// The ceremony's proving key
    #[arg(long, value_name = "FILE", requires = "verifying_key", required_unless_present = "test_key")]
    proving_key: Option<PathBuf>,
    /// The ceremony's verifying key, as snarkjs JSON
    #[arg(long, value_name = "FILE", requires = "proving_key")]
    verifying_key: Option<PathBuf>,
    /// Generate the proof keys here instead. Relays then need allow_test_key, because this machine could forge proofs
    #[arg(long, conflicts_with = "proving_key")]
    test_key: bool,
    /// How far ahead the roster is fixed: how long messages flow without the registry, and how long a roster change takes
    #[arg(long, value_name = "SECONDS", default_value_t = Parameters::default().lease_s)]
    lease: u32,
    /// How long messages are kept
    #[arg(long, value_name = "SECONDS", default_value_t = Parameters::default().retention_s)]
    retention: u32,
    /// How long shares are kept: the longest partition after which an offender is still found
    #[arg(long, value_name = "SECONDS", default_value_t = Parameters::default().evidence_retention_s)]
    evidence_retention: u32,
    /// How long a withdrawn stake can still be slashed
    #[arg(long, value_name = "SECONDS", default_value_t = Parameters::default().unbonding_s)]
    unbonding: u32,
}

pub fn create_network(arguments: &Arguments, output: Output) -> Result<()> {
    let paths =
        [NETWORK_FILE, PROVING_KEY_FILE, OPERATOR_KEY_FILE, ISSUER_KEY_FILE].map(|name| arguments.dir.join(name));
    let [network_file, proving_key_file, operator_key_file, issuer_key_file] = &paths;
    let [successor_key_file, delegate_key_file] =
        &[SUCCESSOR_KEY_FILE, DELEGATE_KEY_FILE].map(|name| arguments.dir.join(name));
    for path in [network_file, operator_key_file, successor_key_file, delegate_key_file, issuer_key_file] {
        ensure!(!path.exists(), "{} already exists", path.display());
    }
    let url = &arguments.issuer_url;
    ensure!(url.starts_with("https://") || url.starts_with("http://"), "--issuer-url {url} is not an HTTP(S) URL");
    let mut relays = read_relays(arguments)?;
    arguments.declarations.apply_to(&mut relays)?;
    let cells = arguments.cells.as_deref().map(read_cells_file).transpose()?.unwrap_or_default();

    let spinner = start_spinner("Preparing the keys");
    let (proving_key, verifying_key) = obtain_proof_keys(arguments)?;
    let [operator_keys, successor_keys, delegate_keys] = [(); 3].map(|()| RelayKeys::generate(&mut rand::rng()));
    let issuer_key = IssuerSecretKey::generate(&mut rand::rng());
    let network = Network::new(NetworkFile {
        cells: Some(cells),
        version: NETWORK_FILE_VERSION,
        name: arguments.name.clone(),
        first_epoch: Timestamp::from(SystemTime::now()).epoch().previous().0,
        operator_key: HEXLOWER.encode(operator_keys.public_key().as_bytes()),
        keys: None,
        restore_time_ms: None,
        restore_hash: None,
        first_uncertain_epoch: None,
        first_directory: None,
        gateways: Vec::new(),
        proof: ProofSection::new(&verifying_key, &proving_key, Path::new(PROVING_KEY_FILE), arguments.test_key),
        issuer: IssuerSection { url: url.clone(), public_key: issuer_key.get_public_key().to_string() },
        parameters: Parameters {
            lease_s: arguments.lease,
            retention_s: arguments.retention,
            evidence_retention_s: arguments.evidence_retention,
            unbonding_s: arguments.unbonding,
        },
        relays,
    })?;
    let delegate = wire::Delegate { public_key: delegate_keys.public_key().to_wire(), controls_registry: false };
    let keys = network.keys.commit_successor(&operator_keys, successor_keys.public_key())?;
    let keys = keys.edit_grants(&operator_keys, |grants| grants.delegates.push(delegate))?;
    let network = network.replace_keys(Some(&keys))?.sign_first_directory(&operator_keys);
    drop(spinner);

    // --dir may be the directory of --proving-key.
    let has_proving_key = proving_key_file.exists();
    ensure!(
        !has_proving_key || fs_err::read(proving_key_file)? == proving_key,
        "{} already exists, and holds another key",
        proving_key_file.display()
    );
    fs_err::create_dir_all(&arguments.dir)?;
    write_key_file(operator_key_file, &operator_keys)?;
    write_key_file(successor_key_file, &successor_keys)?;
    write_key_file(delegate_key_file, &delegate_keys)?;
    create_secret_file(issuer_key_file, &issuer_key.to_pem())?;
    if !has_proving_key {
        fs_err::write(proving_key_file, proving_key)?;
    }
    fs_err::write(network_file, network.to_toml())?;

    let directory = network.plan_first_directory();
    let roster = directory.get_roster(Epoch(network.file.first_epoch)).context("the network has no first roster")?;
    let shortfalls = String::from_iter(roster.list_shortfalls().iter().map(|it| format!("\nPlacement: {it}")));
    let standbys = describe_standbys(&directory, |_| true);
    let start = describe_epoch(Epoch(network.file.first_epoch));
    let id = HEXLOWER.encode(&network.id.0);
    let text = format!(
        "Created network {id}.\nBy this machine's clock, it starts in {start}.\n\
         Publish {} and {}.\nMove {} and {} offline, to two different locations.\n\
         Keep secret, and back up, {} and {}.\nStandbys: {standbys}.{shortfalls}",
        network_file.display(),
        proving_key_file.display(),
        operator_key_file.display(),
        successor_key_file.display(),
        delegate_key_file.display(),
        issuer_key_file.display()
    );
    Ok(output.print_result(text, json!({ "id": id, "network_file": network_file }))?)
}

fn read_relays(arguments: &Arguments) -> Result<Vec<RelaySection>> {
    let replica_count = arguments.replicas.len();
    check_replica_count(replica_count).context("--replicas")?;
    let paths = arguments.replicas.iter().chain(&arguments.standbys).chain(&arguments.relays).enumerate();
    let standby_indices = replica_count..replica_count + arguments.standbys.len();
    paths
        .map(|(index, path)| {
            Ok(RelaySection {
                is_replica: index < replica_count,
                is_standby: standby_indices.contains(&index),
                ..read_entry_file(path)?
            })
        })
        .collect()
}

/// Returns the encoded proving key and the verifying key.
fn obtain_proof_keys(arguments: &Arguments) -> Result<(Vec<u8>, VerifyingKey)> {
    let Some((proving_key_file, verifying_key_file)) =
        arguments.proving_key.as_ref().zip(arguments.verifying_key.as_ref())
    else {
        let (proving_key, verifying_key) = selkie_rln::generate_keys(&mut rand::rng());
        return Ok((proving_key.to_bytes(), verifying_key));
    };
    let encoded = fs_err::read(proving_key_file)?;
    let proving_key = ProvingKey::from_bytes(&encoded).context("--proving-key")?;
    let verifying_key = snarkjs::read_key(&fs_err::read(verifying_key_file)?).context("--verifying-key")?;
    check_key_pair(proving_key, &verifying_key).context("--proving-key and --verifying-key are not one pair")?;
    Ok((encoded, verifying_key))
}

fn check_key_pair(proving_key: ProvingKey, verifying_key: &VerifyingKey) -> Result<()> {
    let (inputs, proof) = ceremony::prove_sample(&Prover::new(proving_key), &mut rand::rng());
    Ok(RlnVerifier::new(verifying_key).verify(&inputs, &proof)?)
}
