//! Registers, creates a channel and sends each line of standard input to it.
//!
//! `cargo run -p selkie-client --example send -- NETWORK_FILE HOME`

use std::error::Error;
use std::path::Path;

use selkie_client::Client;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

const CHANNEL: &str = "example";

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, network_file, home] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: send NETWORK_FILE HOME".into());
    };
    let client = Client::create(Path::new(home), Path::new(network_file))?;
    client.register(None).await?;
    let invite = client.get_invite(CHANNEL).or_else(|_| client.create_channel(CHANNEL))?;
    println!("{}", invite.to_code());

    let mut lines = BufReader::new(stdin()).lines();
    // The proof is made while the user types.
    client.prepare_for(CHANNEL)?;
    while let Some(line) = lines.next_line().await? {
        let id = client.send(CHANNEL, line.as_bytes())?;
        client.prepare_for(CHANNEL)?;
        let state = client.wait_until_settled(id).await?;
        eprintln!("{state:?}; {} messages are left in this epoch", client.get_quota()?.remaining);
    }
    Ok(())
}
