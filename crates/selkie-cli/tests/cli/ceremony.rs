//! `selkie ceremony`, alone and with snarkjs, and the commands that write beside its keys.

use std::fs;
use std::path::{Path, PathBuf};

use selkie_devnet::PortReservations;
use selkie_groth16::snarkjs;
use tokio::process::Command;

use crate::harness::{Workspace, get_stdout, reserve_machine};
use crate::operations::{REPLICAS, init_relay};

/// The snarkjs that `tests/snarkjs/package-lock.json` pins, installed under the target directory.
struct Snarkjs {
    directory: PathBuf,
}

impl Snarkjs {
    async fn install() -> Self {
        let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("snarkjs");
        fs::create_dir_all(&directory).unwrap();
        for name in ["package.json", "package-lock.json"] {
            let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/snarkjs").join(name);
            fs::copy(source, directory.join(name)).unwrap();
        }
        let output = Command::new("npm").args(["ci", "--ignore-scripts"]).current_dir(&directory).output().await;
        get_stdout(&output.expect("npm is installed"));
        Self { directory }
    }

    /// Runs snarkjs with the words of `line`, expects success, and returns its output.
    async fn run(&self, workspace: &Workspace, line: &str) -> String {
        let mut command = Command::new(self.directory.join("node_modules/.bin/snarkjs"));
        command.args(line.split(' ')).current_dir(workspace.join(".")).kill_on_drop(true);
        get_stdout(&command.output().await.unwrap())
    }

    /// Writes `final.ptau`. Phase 1 takes most of the time and does not depend on the circuit, so later runs reuse it.
    async fn run_phase_1(&self, workspace: &Workspace) {
        let (cached_file, file) = (self.directory.join("final.ptau"), workspace.join("final.ptau"));
        if !cached_file.exists() {
            self.run(workspace, "powersoftau new bls12381 12 0.ptau").await;
            self.run(workspace, "powersoftau contribute 0.ptau 1.ptau --entropy=test").await;
            self.run(workspace, "powersoftau prepare phase2 1.ptau final.ptau").await;
            let partial_file = cached_file.with_extension("partial");
            fs::copy(&file, &partial_file).and_then(|_| fs::rename(&partial_file, &cached_file)).unwrap();
        }
        fs::copy(cached_file, file).unwrap();
    }
}

#[tokio::test]
#[ignore = "needs npm, and snarkjs takes about 8 minutes of CPU time"]
async fn a_snarkjs_ceremony_yields_a_key_whose_proofs_snarkjs_verifies() {
    let _machine = reserve_machine().await;
    let (workspace, snarkjs) = (&Workspace::new(), Snarkjs::install().await);
    snarkjs.run_phase_1(workspace).await;
    workspace.run("ceremony export-circuit --dir .").await;
    snarkjs.run(workspace, "groth16 setup circuit.r1cs final.ptau 0.zkey").await;
    workspace.expect_failure("ceremony import --zkey 0.zkey --dir keys", 1, "no phase 2 contribution").await;

    snarkjs.run(workspace, "zkey contribute 0.zkey 1.zkey --entropy=first").await;
    snarkjs.run(workspace, "zkey contribute 1.zkey 2.zkey --entropy=second").await;
    let proving_key = workspace.run("ceremony import --zkey 2.zkey --dir keys").await;
    workspace.run("ceremony prove --proving-key keys/proving.key --dir .").await;
    snarkjs.run(workspace, "zkey export verificationkey 2.zkey exported.json").await;
    for key in ["exported.json", "keys/verification_key.json"] {
        assert!(snarkjs.run(workspace, &format!("groth16 verify {key} public.json proof.json")).await.contains("OK!"));
    }

    let mut line = "network create --dir net --name test --issuer-url http://127.0.0.1:1 \
                    --proving-key keys/proving.key --verifying-key exported.json --replicas"
        .to_owned();
    for index in 1..=5 {
        workspace
            .run(&format!("relay init --dir r{index} --name r{index} --address 127.0.0.1:{index} --region a"))
            .await;
        line += &format!(" r{index}/entry.toml");
    }
    workspace.run(&line).await;
    let network: toml::Table = fs::read_to_string(workspace.join("net/network.toml")).unwrap().parse().unwrap();
    assert_eq!(network["proof"]["proving_key_hash"].as_str(), proving_key.split(' ').next());
    assert_eq!(network["proof"]["is_test_key"].as_bool(), Some(false));
}

#[tokio::test]
async fn a_sample_proof_verifies_and_no_command_overwrites_a_file() {
    let workspace = Workspace::new();
    let (proving_key, verifying_key) = selkie_rln::generate_keys(&mut rand::rng());
    fs::write(workspace.join("proving.key"), proving_key.to_bytes()).unwrap();
    fs::write(workspace.join("key.json"), snarkjs::write_key(&verifying_key)).unwrap();
    for line in ["ceremony prove --proving-key proving.key --dir out", "ceremony export-circuit --dir out"] {
        workspace.run(line).await;
        workspace.expect_failure(line, 1, "already exists").await;
    }
    assert_eq!(workspace.run("verify --key key.json --proof out/proof.json --public out/public.json").await, "valid");

    workspace.expect_failure("ceremony import --zkey out/circuit.r1cs --dir keys", 1, "not a snarkjs .zkey").await;
    workspace.expect_failure("ceremony prove --proving-key key.json --dir keys", 1, "not a Selkie proving key").await;
    assert!(!workspace.join("keys").exists());
}

#[tokio::test]
async fn setup_commands_refuse_to_overwrite_the_files_of_another_network() {
    let (workspace, mut ports) = (Workspace::new(), PortReservations::default());
    for name in ["a", "b", "c", "d", "e"] {
        init_relay(&workspace, &mut ports, name).await;
    }
    let create = format!("network create --name test --issuer-url http://127.0.0.1:1 --test-key {REPLICAS}");
    workspace.run(&format!("{create} --dir net")).await;
    let init = "relay init --name g --region local --address 127.0.0.1:1 --allow-test-key --network net/network.toml";
    for (index, (command, name)) in
        [(&create[..], "proving.key"), ("devnet", "proving.key"), (init, "network.toml"), (init, "relay.toml")]
            .iter()
            .enumerate()
    {
        let directory = workspace.join(format!("case-{index}"));
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join(name), "original").unwrap();
        workspace.expect_failure(&format!("{command} --dir case-{index}"), 1, "already exists").await;
        assert_eq!(fs::read_to_string(directory.join(name)).unwrap(), "original");
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1, "{command}");
    }
    workspace.run(&format!("{init} --dir net")).await;
}
