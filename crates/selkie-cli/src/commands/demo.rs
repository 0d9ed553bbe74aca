//! `selkie demo`: the whole system on this machine, with a check of every step that it prints.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use selkie_client::{Client, Environment, Error, Invite, MemberPath, Membership, MessageUid, SendState, Session};
use selkie_devnet::Devnet;
use selkie_protocol::{MESSAGE_LIMIT, RejectionCode, RetryClass, wire};
use selkie_rln::IdentitySecret;

use crate::output::{print_line, start_spinner};
use crate::shutdown::watch_signals;
use crate::timeout::apply_timeout;

const CHANNEL: &str = "harbor";
const STEP_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The spammer uses the next epoch if the current one ends sooner than this.
const MIN_EPOCH_REMAINDER: Duration = Duration::from_secs(10);

pub async fn run_demo() -> Result<()> {
    let directory = tempfile::Builder::new().prefix("selkie-demo-").tempdir()?;
    tokio::select! {
        result = run_network(directory.path()) => result?,
        () = watch_signals()? => bail!("interrupted"),
    }
    directory.close()?;
    Ok(print_line("Stopped the relays and removed their files. Every check passed.")?)
}

async fn run_network(directory: &Path) -> Result<()> {
    let logger = StepLogger { start_time: Instant::now() };
    let (network_directory, program) = (directory.join("network"), std::env::current_exe()?);
    let devnet =
        logger.run_step("Starting the network", Devnet::start(&network_directory, None, None, &program)).await?;
    logger.print_line(format_args!("{} relay processes are running.", devnet.get_relay_count()));
    let result = run_members(&logger, &devnet.get_layout().get_network_file()).await;
    result.and(devnet.stop().await)
}

async fn run_members(logger: &StepLogger, network_file: &Path) -> Result<()> {
    let register = async || {
        // A home on disk would leave its counter file behind.
        let client = Client::open_with(None, Environment::load(network_file)?)?;
        client.register(None).await.map(|()| client)
    };
    let register_all = async { tokio::try_join!(register(), register(), register()) };
    let (alice, bob, mallory) = logger.run_step("Registering", register_all).await?;
    logger.print_line("Alice, Bob and Mallory have each spent a blind-signed voucher to register.");

    let invite = alice.create_channel(CHANNEL)?;
    bob.join_channel(CHANNEL, &invite)?;
    logger.exchange_message("Alice to Bob", &alice, &bob, "Hello! No relay can tell who sent this.").await?;
    logger
        .exchange_message("Bob to Alice", &bob, &alice, "Yet each of our messages proves its sender a member.")
        .await?;

    let spammer = logger.run_step("Connecting Mallory", Spammer::connect(&mallory, network_file, invite)).await?;
    let spam_ids = logger.run_step("Mallory is using up her quota", spammer.use_quota()).await?;
    logger.print_line(format_args!("Mallory sends {} messages in one epoch: all are accepted.", spam_ids.len()));
    let code = logger.run_step("Mallory is exceeding her quota", spammer.exceed_quota()).await?;
    logger.print_line(format_args!("One more must reuse a nullifier. It is refused: {}.", code.name()));
    logger.run_step("Waiting for the slashing", wait_until_slashed(&mallory)).await?;
    logger.print_line("Her two shares revealed her secret, and the registry has slashed her.");
    let code = logger.run_step("Mallory is reconnecting", spammer.reconnect()).await?;
    logger.print_line(format_args!(
        "She reconnects with a root that still contains her. It is refused: {}.",
        code.name()
    ));

    let received_ids = logger.run_step("Receiving the spam", receive_messages(&bob, spam_ids.len())).await?;
    ensure!(received_ids == spam_ids, "Bob's messages differ from those that were accepted");
    logger.print_line(format_args!("Bob has received her first {} messages, each once.", received_ids.len()));
    logger.exchange_message("Alice to Bob", &alice, &bob, "Honest members carry on.").await
}

/// Prints each step with the time since the start.
struct StepLogger {
    start_time: Instant,
}

impl StepLogger {
    fn print_line(&self, text: impl Display) {
        // The last line reports a failed output, after the relays have stopped.
        _ = print_line(format_args!("[{:4.1} s] {text}", self.start_time.elapsed().as_secs_f64()));
    }

    async fn run_step<T, E>(&self, name: &'static str, step: impl Future<Output = Result<T, E>>) -> Result<T>
    where
        anyhow::Error: From<E>,
    {
        let _spinner = start_spinner(name);
        apply_timeout(Some(STEP_TIMEOUT), step).await.context(name)?.map_err(anyhow::Error::from).context(name)
    }

    /// Checks that `text` is accepted, and that it is the next message that `receiver` gets.
    async fn exchange_message(&self, name: &'static str, sender: &Client, receiver: &Client, text: &str) -> Result<()> {
        let exchange = async {
            let id = sender.send(CHANNEL, text.as_bytes())?;
            let state = sender.wait_until_settled(id).await?;
            ensure!(matches!(state, SendState::Accepted { .. }), "the message is {state:?}");
            ensure!(receive_messages(receiver, 1).await? == [id].into(), "the receiver got another message");
            Ok(())
        };
        self.run_step(name, exchange).await?;
        self.print_line(format_args!("{name}: {text:?}"));
        Ok(())
    }
}

/// Returns the ids of the next `count` messages from other members.
async fn receive_messages(client: &Client, count: usize) -> Result<BTreeSet<MessageUid>> {
    let mut ids = BTreeSet::new();
    while ids.len() < count {
        let message = client.receive(Some(CHANNEL)).await?;
        ensure!(message.is_own || ids.insert(message.id), "message {} arrived twice", message.id);
    }
    Ok(ids)
}

async fn wait_until_slashed(client: &Client) -> Result<()> {
    while client.refresh_membership().await? != Membership::Slashed {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// A member who bypasses the client library's quota.
struct Spammer {
    environment: Environment,
    session: Session,
    secret: IdentitySecret,
    path: MemberPath,
    /// The quota of one epoch, and then one that reuses `message_id` 0.
    messages: Vec<(MessageUid, wire::Publish)>,
}

impl Spammer {
    async fn connect(client: &Client, network_file: &Path, invite: Invite) -> Result<Self> {
        let (identity, leaf_index) = client.get_identity()?;
        let environment = Environment::load(network_file)?;
        let session = Session::connect_any(&environment).await?;
        let path = session.fetch_path(leaf_index, None).await?;
        session.admit(&identity.secret, &path, 1).await?;
        // The proofs come first and are repeated if necessary, because on a slow machine they can outlast the epoch.
        loop {
            let (epoch, mut messages) = ((session.get_time() + MIN_EPOCH_REMAINDER).epoch(), Vec::new());
            tokio::time::sleep((epoch.open_time() + POLL_INTERVAL).duration_since(session.get_time())).await;
            for message_id in (0..MESSAGE_LIMIT).chain([0]) {
                let id = MessageUid(rand::random());
                let (tag, payload) = (invite.derive_tag(epoch), invite.encrypt(epoch, id, b"Buy now!")?);
                messages
                    .push((id, session.build_publish(&identity.secret, &path, epoch, message_id, tag, payload).await?));
            }
            if (session.get_time() + MIN_EPOCH_REMAINDER / 2).epoch() <= epoch {
                return Ok(Self { environment, session, secret: identity.secret.clone(), path, messages });
            }
        }
    }

    async fn use_quota(&self) -> Result<BTreeSet<MessageUid>> {
        let mut ids = BTreeSet::new();
        for index in 0..MESSAGE_LIMIT {
            ids.insert(self.send_message(index).await?);
        }
        Ok(ids)
    }

    async fn exceed_quota(&self) -> Result<RejectionCode> {
        expect_refusal(self.send_message(MESSAGE_LIMIT).await, &[RejectionCode::NullifierUsed, RejectionCode::Slashed])
    }

    async fn reconnect(&self) -> Result<RejectionCode> {
        let session = Session::connect_any(&self.environment).await?;
        expect_refusal(session.admit(&self.secret, &self.path, 1).await, &[RejectionCode::Slashed])
    }

    async fn send_message(&self, index: u16) -> Result<MessageUid, Error> {
        let (id, publish) = &self.messages[usize::from(index)];
        loop {
            match self.session.publish(publish, None).await {
                Err(Error::Refused(rejection)) if rejection.code.retry_class() == RetryClass::Same => {}
                result => return result.map(|()| *id),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn expect_refusal<T>(result: Result<T, Error>, expected_codes: &[RejectionCode]) -> Result<RejectionCode> {
    match result {
        Err(Error::Refused(rejection)) if expected_codes.contains(&rejection.code) => Ok(rejection.code),
        Err(error) => Err(error.into()),
        Ok(_) => bail!("the request succeeded, expected one of {expected_codes:?}"),
    }
}
