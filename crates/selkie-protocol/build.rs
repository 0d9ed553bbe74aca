//! Generates the wire types from `proto/`.

use std::path::Path;

use protox::prost::Message;

/// Messages that hold nothing private. Every other message has no `Debug`, so it cannot be printed.
const PRINTABLE_MESSAGES: &[&str] = &[
    "Capacity",
    "Continent",
    "Credit",
    "FormerDomains",
    "FormerKey",
    "SeatRevision",
    "SeatEdits",
    "CellLayout",
    "VersionActivation",
    "Zone",
    "KeyList",
    "RootRecord",
    "Grants",
    "Delegate",
    "Suspension",
    "Refusal",
    "RelayEntry",
    "GatewayEntry",
    "Heartbeat",
    "SeatPressure",
    "EpochOpening",
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut paths = std::fs::read_dir("proto")?.map(|entry| entry.map(|e| e.path())).collect::<Result<Vec<_>, _>>()?;
    paths.sort();
    let descriptors = protox::compile(paths, ["proto"])?;
    let private_messages: Vec<String> = (descriptors.file.iter().flat_map(|file| &file.message_type))
        .filter(|message| !PRINTABLE_MESSAGES.contains(&message.name()))
        .map(|message| format!(".selkie.v1.{}", message.name()))
        .collect();
    std::fs::write(Path::new(&std::env::var("OUT_DIR")?).join("descriptors.bin"), descriptors.encode_to_vec())?;
    prost_build::Config::new().bytes(["."]).skip_debug(private_messages).compile_fds(descriptors)?;
    Ok(())
}
