//! What an installation needs of its build context and its host.

use std::path::Path;
use std::process::Command;

use selkie_voucher::{IssuerClient, IssuerSecretKey};

/// Expects success, and returns standard output.
fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn dockerfile_copies_everything_that_the_locked_workspace_needs() {
    let (repository, context) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), tempfile::tempdir().unwrap());
    let dockerfile = std::fs::read_to_string(repository.join("deploy/Dockerfile")).unwrap();
    for arguments in dockerfile.lines().filter_map(|line| line.strip_prefix("COPY ")) {
        let (sources, destination) = arguments.rsplit_once(' ').unwrap();
        if !sources.starts_with("--from") {
            let mut copy = Command::new("cp");
            copy.current_dir(&repository).arg("-R").args(sources.split(' ')).arg(context.path().join(destination));
            assert!(copy.status().unwrap().success());
        }
    }
    let mut resolve = Command::new(env!("CARGO"));
    resolve.current_dir(&context).args(["tree", "--locked", "--offline", "--package", "selkie-cli"]);
    run_command(&mut resolve);
}

#[test]
fn issuer_client_needs_no_system_certificates() {
    // Only a new process can safely get another environment.
    if std::env::var_os("SSL_CERT_FILE").is_none_or(|path| path != "/dev/null") {
        let directory = tempfile::tempdir().unwrap();
        let mut test = Command::new(std::env::current_exe().unwrap());
        test.arg("issuer_client").env("SSL_CERT_FILE", "/dev/null").env("SSL_CERT_DIR", directory.path());
        return assert!(run_command(&mut test).contains("1 passed"));
    }
    let key = IssuerSecretKey::generate(&mut rand::rng()).get_public_key().to_string();
    IssuerClient::new("https://issuer.invalid", &key, &[0; 32]).unwrap();
}

#[test]
fn relay_init_says_when_the_disk_falls_short() {
    let create_relay = |budget_mb: &str| {
        let directory = tempfile::tempdir().unwrap();
        let arguments = "relay init --dir relay --name a --address relay.invalid:7400 --region eu --disk-budget-mb";
        let mut command = Command::new(env!("CARGO_BIN_EXE_selkie"));
        run_command(command.current_dir(&directory).args(arguments.split(' ')).arg(budget_mb))
    };
    let text = create_relay("200");
    assert!(text.contains("200 MB store 0.2 messages/s") && text.contains("Mbit/s, 0.2 GB."), "{text}");
    assert!(!text.contains("file system"), "{text}");
    assert!(create_relay("4000000000").contains("less than the disk budget of 4000000000 MB"));
}
