//! A member without the client library's reservations and quota, which `fault_check/` drives as its offender.
//!
//! `raw_member NETWORK_FILE` reads one [`Request`] from each line of its standard input, and runs them concurrently. It answers
//! each with a line `{"request": N, "value": ...}` or `{"request": N, "error": ...}`. It refuses a network without a test key.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER;
use selkie_client::{Client, Environment, Error, Invite, MemberPath, MessageUid, Session};
use selkie_protocol::{Directory, Envelope, Epoch, RelayInfo, wire};
use serde::Deserialize;
use serde_json::{Value, json};

/// The library's own connections take admission slot 0.
const ADMISSION_SLOT: u16 = 1;

#[derive(Deserialize)]
struct Request {
    request: u64,
    #[serde(flatten)]
    command: Command,
}

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "snake_case")]
enum Command {
    /// Registers with the invitation code `credential`.
    Register { credential: String },
    /// Asks the network for the membership's state.
    RefreshMembership,
    /// Withdraws the stake.
    Withdraw,
    /// Fetches the directory, and the path against which all later proofs are made. A `relay` must have admitted the member.
    FetchPath { relay: Option<String> },
    /// Opens a member connection to `relay`.
    Admit { relay: String },
    /// Proves a message, and returns its uid and the names of its validators. With `is_forged`, the proof is another message's.
    Prove { invite: String, epoch: u64, message_id: u16, text: String, is_forged: bool },
    /// Sends the proved message `uid` through the admitted connection to `relay`.
    Publish { uid: String, relay: String, coordinator: Option<String> },
    /// Returns the uid of the text in the hexadecimal `payload`, or null if none of `invites` decrypts one.
    Decrypt { invites: Vec<String>, epoch: u64, payload: String },
}

#[derive(Default)]
struct State {
    tree: Option<(MemberPath, Arc<Directory>)>,
    sessions: HashMap<String, Arc<Session>>,
    messages: HashMap<String, wire::Publish>,
}

struct Member {
    environment: Environment,
    client: Client,
    state: Mutex<State>,
}

impl Member {
    async fn run_command(&self, command: Command) -> Result<Value> {
        match command {
            Command::Register { credential } => self.client.register(Some(&credential)).await?,
            Command::RefreshMembership => return Ok(self.client.refresh_membership().await?.name().into()),
            Command::Withdraw => return Ok(self.client.withdraw().await?.name().into()),
            Command::FetchPath { relay } => {
                let session = match relay {
                    Some(relay) => self.get_session(&relay)?,
                    None => Arc::new(Session::connect_any(&self.environment).await?),
                };
                let directory = session.refresh_view().await?.directory;
                let (identity, leaf_index) = self.client.get_identity()?;
                let path = session.fetch_path(leaf_index, None).await?;
                // A relay can lag behind the registration, and a proof from its path would be invalid.
                ensure!(path.leaf == identity.secret.compute_commitment().into(), "the path's root lacks the member");
                self.lock_state().tree = Some((path, directory));
            }
            Command::Admit { relay } => {
                let (path, directory) = self.get_tree()?;
                let session =
                    Session::connect_with_directory(&self.environment, self.find_relay(&relay)?, &directory).await?;
                session.admit(&self.client.get_identity()?.0.secret, &path, ADMISSION_SLOT).await?;
                self.lock_state().sessions.insert(relay, Arc::new(session));
            }
            Command::Prove { invite, epoch, message_id, text, is_forged } => {
                return self.prove_message(&invite.parse()?, Epoch(epoch), message_id, &text, is_forged).await;
            }
            Command::Publish { uid, relay, coordinator } => {
                let publish = self.lock_state().messages.get(&uid).cloned().context("uid has not been proved")?;
                let coordinator = coordinator.map(|name| self.find_relay(&name)).transpose()?;
                self.get_session(&relay)?.publish(&publish, coordinator.map(|relay| relay.id)).await?;
            }
            Command::Decrypt { invites, epoch, payload } => {
                let payload = HEXLOWER.decode(payload.as_bytes())?;
                let invites = invites.iter().map(|code| code.parse()).collect::<Result<Vec<Invite>, _>>()?;
                let text = invites.iter().find_map(|invite| invite.decrypt(Epoch(epoch), &payload));
                return Ok(text.map(|(uid, _)| uid.to_string()).into());
            }
        }
        Ok(Value::Null)
    }

    async fn prove_message(
        &self,
        invite: &Invite,
        epoch: Epoch,
        message_id: u16,
        text: &str,
        is_forged: bool,
    ) -> Result<Value> {
        let session = self.lock_state().sessions.values().next().cloned().context("no relay has admitted")?;
        let ((identity, _), (path, directory)) = (self.client.get_identity()?, self.get_tree()?);
        let build_publish = async |uid| {
            let payload = invite.encrypt(epoch, uid, text.as_bytes())?;
            session.build_publish(&identity.secret, &path, epoch, message_id, invite.derive_tag(epoch), payload).await
        };
        let uid = MessageUid(rand::random());
        let mut publish = build_publish(uid).await?;
        if is_forged {
            publish.proof = build_publish(MessageUid(rand::random())).await?.proof;
        }
        let nullifier = Envelope::from_wire(publish.envelope.clone())?.ballot().nullifier;
        let roster = directory.get_roster(epoch).context("the directory has no roster for epoch")?;
        let validators = roster.get_validators(&nullifier).ids().filter_map(|id| roster.get_relay(id));
        let validators = Vec::from_iter(validators.map(|relay| relay.name.clone()));
        self.lock_state().messages.insert(uid.to_string(), publish);
        Ok(json!({ "uid": uid.to_string(), "validators": validators }))
    }

    fn find_relay(&self, name: &str) -> Result<Arc<RelayInfo>> {
        let relay = self.get_tree()?.1.relays().find(|relay| relay.name == name).cloned();
        relay.with_context(|| format!("the directory has no relay named {name}"))
    }

    fn get_session(&self, relay: &str) -> Result<Arc<Session>> {
        self.lock_state().sessions.get(relay).cloned().with_context(|| format!("{relay} has not admitted the member"))
    }

    fn get_tree(&self) -> Result<(MemberPath, Arc<Directory>)> {
        self.lock_state().tree.clone().context("fetch_path has not succeeded")
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no panic occurs while the state is locked")
    }
}

fn main() -> Result<()> {
    let network_file = std::env::args().nth(1).context("usage: raw_member NETWORK_FILE")?;
    let environment = Environment::load(Path::new(&network_file))?;
    ensure!(environment.network.file.proof.is_test_key, "{network_file} has no test key");
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let _context = runtime.enter();
    let client = Client::open_with(None, environment.clone())?;
    client.suspend();
    let member = Arc::new(Member { environment, client, state: Mutex::default() });
    for line in std::io::stdin().lines() {
        let (Request { request, command }, member) = (serde_json::from_str(&line?)?, member.clone());
        runtime.spawn(async move {
            let reply = match member.run_command(command).await {
                Ok(value) => json!({ "request": request, "value": value }),
                Err(error) => match error.downcast_ref() {
                    Some(Error::Refused(rejection)) => json!({ "request": request, "error": rejection.code.name() }),
                    _ => json!({ "request": request, "error": format!("{error:#}") }),
                },
            };
            println!("{reply}");
        });
    }
    Ok(())
}
