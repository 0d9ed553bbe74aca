//! Registers, joins a channel and prints its messages: first those that arrived while it was not running, then live.
//!
//! `cargo run -p selkie-client --example receive -- NETWORK_FILE HOME INVITE`

use std::error::Error;
use std::path::Path;

use selkie_client::Client;

const CHANNEL: &str = "example";

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, network_file, home, invite] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: receive NETWORK_FILE HOME INVITE".into());
    };
    let client = Client::create(Path::new(home), Path::new(network_file))?;
    client.register(None).await?;
    client.join_channel(CHANNEL, &invite.parse()?)?;
    loop {
        // A message is marked as read only after it was printed, so a crash in between loses nothing.
        let message = client.peek(Some(CHANNEL)).await?;
        println!("epoch {}: {:?}", message.epoch, String::from_utf8_lossy(&message.payload));
        client.mark_read(&message)?;
    }
}
