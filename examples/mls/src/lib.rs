//! An MLS group (RFC 9420) over a Selkie channel. It adds authenticated senders, and removals that need no private messages.
//!
//! MLS needs all members to apply the same commit in each of its epochs, but a channel delivers concurrent commits in any
//! order. A [`Member`] therefore keeps every valid commit as a branch, and follows the best: the one with the most removals, and
//! among those the one whose commits have the lowest [`SortKey`]s. That depends only on the set of messages, so members agree
//! as soon as they have the same messages, and no backdated commit can undo a removal.
//!
//! Only the founder adds and removes members. The example keeps all branches, and only in memory. An app must store them, and
//! delete old ones to get forward secrecy.

use std::cmp::Reverse;
use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use mls_rs::client_builder::{BaseConfig, WithCryptoProvider, WithIdentityProvider};
use mls_rs::group::proposal::Proposal;
use mls_rs::group::{CommitEffect, ReceivedMessage};
use mls_rs::identity::SigningIdentity;
use mls_rs::identity::basic::{BasicCredential, BasicIdentityProvider};
use mls_rs::{CipherSuite, CipherSuiteProvider, CryptoProvider, MlsMessage};
use mls_rs_crypto_rustcrypto::RustCryptoProvider;
use selkie_client::{Invite, Message, SortKey};

const CIPHER_SUITE: CipherSuite = CipherSuite::CURVE25519_CHACHA;
const FOUNDER_INDEX: u32 = 0;

type Config = WithIdentityProvider<BasicIdentityProvider, WithCryptoProvider<RustCryptoProvider, BaseConfig>>;
type Group = mls_rs::Group<Config>;

/// What a message of the channel has meant.
#[derive(Debug, PartialEq)]
pub enum Event {
    /// A text of another member.
    Text { sender: String, text: String },
    /// A member was removed. Pass the invite to `apply_rotation` once the outbox is empty, because a member who was offline
    /// needs all earlier commits under the former secret.
    Rotation(Invite),
    /// This member was removed, and should archive the channel.
    Removed,
}

/// The group's state after a sequence of commits.
#[derive(Clone)]
struct Branch {
    group: Group,
    removal_count: usize,
    commit_keys: Vec<SortKey>,
    /// Whether another branch continues it.
    has_successor: bool,
}

/// One member's view of the group. It returns payloads for the channel, and takes the channel's messages in any order.
pub struct Member {
    client: mls_rs::Client<Config>,
    branches: Vec<Branch>,
    /// By their payloads, the branches that this member's commits start once the channel has given those a key.
    own_commits: HashMap<Vec<u8>, (usize, Branch)>,
    /// The messages that no branch could process yet.
    waiting: Vec<Message>,
}

impl Member {
    /// Creates the keys of a member who is in no group yet.
    pub fn new(name: &str) -> Result<Self> {
        let provider = RustCryptoProvider::default();
        let suite = provider.cipher_suite_provider(CIPHER_SUITE).context("the provider lacks CIPHER_SUITE")?;
        let (secret_key, public_key) = suite.signature_key_generate()?;
        let identity = SigningIdentity::new(BasicCredential::new(name.into()).into_credential(), public_key);
        let builder = mls_rs::Client::builder().crypto_provider(provider).identity_provider(BasicIdentityProvider);
        let client = builder.signing_identity(identity, secret_key, CIPHER_SUITE).build();
        Ok(Self { client, branches: Vec::new(), own_commits: HashMap::new(), waiting: Vec::new() })
    }

    /// Returns what the founder needs to add this member. Pass it over a route that authenticates it, such as a direct chat.
    pub fn create_key_package(&self) -> Result<Vec<u8>> {
        Ok(self.client.generate_key_package_message(Default::default(), Default::default(), None)?.to_bytes()?)
    }

    /// Founds the group with the owners of `key_packages`, and returns the welcome to send to the channel.
    pub fn create_group(&mut self, key_packages: &[Vec<u8>]) -> Result<Vec<u8>> {
        let mut group = self.client.create_group(Default::default(), Default::default(), None)?;
        let mut builder = group.commit_builder();
        for key_package in key_packages {
            builder = builder.add_member(MlsMessage::from_bytes(key_package)?)?;
        }
        let welcome = builder.build()?.welcome_messages.pop().context("key_packages is empty")?;
        group.apply_pending_commit()?;
        self.add_first_branch(group);
        Ok(welcome.to_bytes()?)
    }

    /// Returns the payload for `text`.
    pub fn encrypt_text(&mut self, text: &str) -> Result<Vec<u8>> {
        let index = self.find_best_index()?;
        Ok(self.branches[index].group.encrypt_application_message(text.as_bytes(), Vec::new())?.to_bytes()?)
    }

    /// Returns the payload of a commit that renews this member's keys, and removes the member `removed_name` if that is given.
    pub fn create_commit(&mut self, removed_name: Option<&str>) -> Result<Vec<u8>> {
        let parent_index = self.find_best_index()?;
        let mut branch = self.branches[parent_index].clone();
        let (is_founder, members) =
            (branch.group.current_member_index() == FOUNDER_INDEX, branch.group.roster().members());
        let mut builder = branch.group.commit_builder();
        if let Some(name) = removed_name {
            ensure!(is_founder, "only the founder can remove a member");
            let removed = members.iter().find(|member| read_name(member) == name);
            builder = builder.remove_member(removed.with_context(|| format!("no member is named {name:?}"))?.index)?;
            branch.removal_count += 1;
        }
        let payload = builder.build()?.commit_message.to_bytes()?;
        branch.group.apply_pending_commit()?;
        self.own_commits.insert(payload.clone(), (parent_index, branch));
        Ok(payload)
    }

    /// Takes a message of the channel, this member's own ones too. After a time offline, catch up first, so that a removal
    /// precedes what the removed member has written since.
    pub fn handle_message(&mut self, message: Message) -> Result<Vec<Event>> {
        let mut events = Vec::new();
        self.waiting.push(message);
        // A new branch can make any waiting message valid.
        let mut first_index = self.waiting.len() - 1;
        while first_index < self.waiting.len() {
            let branch_count = self.branches.len();
            for message in self.waiting.split_off(first_index) {
                if !self.try_message(&message, &mut events)? {
                    self.waiting.push(message);
                }
            }
            first_index = if self.branches.len() > branch_count { 0 } else { self.waiting.len() };
        }
        Ok(events)
    }

    /// Returns the keys of the winning commits, and a value that is equal exactly for members with the same group secrets.
    pub fn get_state(&self) -> Result<(Vec<SortKey>, Vec<u8>)> {
        let branch = &self.branches[self.find_best_index()?];
        Ok((branch.commit_keys.clone(), branch.group.epoch_authenticator()?.to_vec()))
    }

    fn find_best_index(&self) -> Result<usize> {
        let ends = self.branches.iter().enumerate().filter(|(_, branch)| !branch.has_successor);
        let best = ends.min_by_key(|(_, branch)| (Reverse(branch.removal_count), &branch.commit_keys));
        Ok(best.context("the welcome has not arrived yet")?.0)
    }

    fn add_first_branch(&mut self, group: Group) {
        self.branches.push(Branch { group, removal_count: 0, commit_keys: Vec::new(), has_successor: false });
    }

    /// Returns `false` if `message` has to wait for another one. Anyone with the channel's secret can have written it.
    fn try_message(&mut self, message: &Message, events: &mut Vec<Event>) -> Result<bool> {
        if let Some((parent_index, branch)) = self.own_commits.remove(&message.payload) {
            return self.add_branch(parent_index, branch, message.sort_key, events).map(|()| true);
        }
        let Some(mls_message) = MlsMessage::from_bytes(&message.payload).ok().filter(|_| !message.is_own) else {
            return Ok(true);
        };
        if self.branches.is_empty() {
            let joined = self.client.join_group(None, &mls_message, None);
            return Ok(joined.map(|(group, _)| self.add_first_branch(group)).is_ok());
        }
        for index in 0..self.branches.len() {
            if mls_message.epoch() != Some(self.branches[index].group.current_epoch()) {
                continue;
            }
            let mut branch = self.branches[index].clone();
            match branch.group.process_incoming_message(mls_message.clone()) {
                Ok(ReceivedMessage::ApplicationMessage(text)) => {
                    let sender = branch.group.member_at_index(text.sender_index).context("the sender is no member")?;
                    // A removed member still has the keys of the earlier branches.
                    let current = self.branches[self.find_best_index()?].group.member_at_index(text.sender_index);
                    if current.is_some_and(|current| current.signing_identity == sender.signing_identity) {
                        events.push(Event::Text {
                            sender: read_name(&sender),
                            text: String::from_utf8_lossy(text.data()).into(),
                        });
                    }
                    self.branches[index] = branch;
                }
                Ok(ReceivedMessage::Commit(commit)) => match commit.effect {
                    CommitEffect::Removed { .. } if commit.committer == FOUNDER_INDEX => events.push(Event::Removed),
                    CommitEffect::NewEpoch(epoch)
                        if commit.committer == FOUNDER_INDEX
                            || epoch.applied_proposals.is_empty() && !commit.is_external =>
                    {
                        let proposals = epoch.applied_proposals.iter();
                        branch.removal_count +=
                            proposals.filter(|info| matches!(info.proposal, Proposal::Remove(_))).count();
                        self.add_branch(index, branch, message.sort_key, events)?;
                    }
                    _ => {}
                },
                Ok(_) => {}
                Err(_) => continue,
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Adds `branch`, which the commit with `sort_key` has made of the one at `parent_index`.
    fn add_branch(
        &mut self,
        parent_index: usize,
        mut branch: Branch,
        sort_key: SortKey,
        events: &mut Vec<Event>,
    ) -> Result<()> {
        let parent = &mut self.branches[parent_index];
        (parent.has_successor, branch.has_successor) = (true, false);
        branch.commit_keys.push(sort_key);
        if branch.removal_count > parent.removal_count {
            let secret = branch.group.export_secret(b"selkie channel secret", b"", 32)?;
            let invite = Invite::from_bytes(secret.as_bytes().try_into()?);
            events.push(Event::Rotation(invite.with_first_epoch(sort_key.time.epoch().next())));
        }
        self.branches.push(branch);
        Ok(())
    }
}

fn read_name(member: &mls_rs::group::Member) -> String {
    let name = member.signing_identity.credential.as_basic().map(BasicCredential::identifier);
    String::from_utf8_lossy(name.unwrap_or_default()).into()
}
