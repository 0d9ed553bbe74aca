//! Runs an MLS group of four members on a network that needs no invitation code, such as `selkie devnet`.
//!
//! `cargo run -p selkie-mls-example -- NETWORK_FILE` takes up to a minute, because the last text waits for a new epoch.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use selkie_client::{Client, Environment, Invite};
use selkie_mls_example::{Event, Member};

const CHANNEL: &str = "group";

struct Phone {
    name: &'static str,
    client: Client,
    member: Member,
}

impl Phone {
    async fn start(name: &'static str, environment: &Environment) -> Result<Self> {
        let client = Client::open_with(None, environment.clone())?;
        client.register(None).await?;
        Ok(Self { name, client, member: Member::new(name)? })
    }

    async fn send_payload(&self, payload: Vec<u8>) -> Result<()> {
        self.client.wait_until_settled(self.client.send(CHANNEL, &payload)?).await?;
        Ok(())
    }

    /// Handles all that the channel has accepted so far.
    async fn catch_up(&mut self) -> Result<()> {
        loop {
            self.client.wait_until_caught_up().await?;
            if self.client.get_status()?.unread_count == 0 {
                return Ok(());
            }
            let message = self.client.receive(Some(CHANNEL)).await?;
            for event in self.member.handle_message(message)? {
                match event {
                    Event::Text { sender, text } => println!("{} reads {text:?} from {sender:?}", self.name),
                    Event::Rotation(invite) => self.rotate_secret(&invite).await?,
                    Event::Removed => {
                        println!("{} was removed", self.name);
                        return Ok(self.client.archive_channel(CHANNEL)?);
                    }
                }
            }
        }
    }

    async fn rotate_secret(&self, invite: &Invite) -> Result<()> {
        while self.client.count_pending(None)? > 0 {
            self.client.wait_until_flushed(None).await?;
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
        Ok(self.client.apply_rotation(CHANNEL, invite)?)
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let network_file = PathBuf::from(std::env::args_os().nth(1).context("usage: selkie-mls-example NETWORK_FILE")?);
    let environment = Environment::load(&network_file)?;
    let start_phone = |name| Phone::start(name, &environment);
    let (mut alice, mut bob, mut carol, mut dave) =
        tokio::try_join!(start_phone("alice"), start_phone("bob"), start_phone("carol"), start_phone("dave"))?;

    let (invite, mut key_packages) = (alice.client.create_channel(CHANNEL)?, Vec::new());
    for phone in [&bob, &carol, &dave] {
        phone.client.join_channel(CHANNEL, &invite)?;
        key_packages.push(phone.member.create_key_package()?);
    }
    let welcome = alice.member.create_group(&key_packages)?;
    alice.send_payload(welcome).await?;
    dave.client.suspend();
    tokio::try_join!(bob.catch_up(), carol.catch_up())?;

    let commits = (bob.member.create_commit(None)?, carol.member.create_commit(None)?);
    tokio::try_join!(bob.send_payload(commits.0), carol.send_payload(commits.1))?;
    tokio::try_join!(alice.catch_up(), bob.catch_up(), carol.catch_up())?;
    let state = alice.member.get_state()?;
    ensure!(bob.member.get_state()? == state && carol.member.get_state()? == state, "the members disagree");
    println!("the commit {} has won", state.0[0]);

    let removal = alice.member.create_commit(Some("carol"))?;
    alice.send_payload(removal).await?;
    tokio::try_join!(alice.catch_up(), bob.catch_up(), carol.catch_up())?;
    let text = bob.member.encrypt_text("only three now")?;
    bob.send_payload(text).await?;

    dave.client.resume();
    tokio::try_join!(alice.catch_up(), dave.catch_up())?;
    ensure!(dave.member.get_state()? == alice.member.get_state()?, "the member who was offline disagrees");
    Ok(())
}
