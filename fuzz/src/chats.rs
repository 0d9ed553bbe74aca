//! The plaintext that contacts, strangers, group members and the member's other devices can send to a phone.
//!
//! An input is a list of records: an [`Origin`], an item's kind, a 16-bit length and the content. No record may cause an error,
//! because the phone would then read its message again for ever.

use std::path::Path;

use ed25519_dalek::{Signer, SigningKey};
use prost::encoding::{bytes as bytes_field, uint32};
use rusqlite::Connection;
use rusqlite::types::Value;
use selkie_client::{
    ClientCore, Content, Environment, EstablishedContact, Identity, Invite, Item, ItemKind, MessageUid, Store,
};
use selkie_protocol::push::{GatewayId, Handle, PushAddress};
use selkie_protocol::{EPOCH_DURATION, InboxKey, Timestamp, hash_parts};

use crate::decoders::{push::SECRET, read_code};
use crate::fixture::{FIRST_EPOCH, TEST, create_rng};

const MAX_RECORDS: usize = 8;
const PUSH_RECORD_KIND: u8 = 2;
const PUSH_RECORD_BYTES: usize = 136;

#[derive(Clone, Copy)]
enum Origin {
    Group,
    Contact,
    Device,
    /// The content starts with a pair's seed and an inbox's location, and goes on as a plaintext.
    Invitee,
    Stranger,
}

const ORIGINS: [Origin; 5] = [Origin::Group, Origin::Contact, Origin::Device, Origin::Invitee, Origin::Stranger];

/// Has the same secrets in every process, so that a corpus stays valid.
struct Home {
    core: ClientCore,
    time: Timestamp,
    invite_code: Vec<u8>,
    address_code: Vec<u8>,
}

impl Home {
    fn new(store: Store) -> Self {
        let (time, environment) = (FIRST_EPOCH.end_time(), Environment::new(TEST.network.clone()));
        let mut core = ClientCore::new(store, environment, [0; 32], time).unwrap();
        core.adopt_identity(time, Identity::generate(&mut create_rng()), 0).unwrap();
        core.join_channel(time, "group", &Invite::from_bytes([2; 32]).with_start_time(time)).unwrap();
        core.adopt_inbox(time, &InboxKey::from_bytes([3; 32]), time).unwrap();
        core.link_devices(time, time).unwrap();
        let address = InboxKey::from_bytes([4; 32]).address();
        let contact = EstablishedContact { name: "contact".into(), pair_secret: [5; 32], is_inviter: true, address };
        core.adopt_contacts(time, [contact]).unwrap();
        core.adopt_push_registration(time, &SECRET, PushAddress { gateway_id: GatewayId(1), handle: Handle([6; 16]) })
            .unwrap();
        let decode = |code: String| read_code(&code[..=code.rfind('-').unwrap()], &code);
        let invite_code = decode(core.invite_contact(time, "invitee").unwrap());
        let address_code = decode(core.publish_address(time).unwrap());
        Self { core, time, invite_code, address_code }
    }

    fn apply_records(&mut self, mut input: &[u8]) {
        for index in 0..MAX_RECORDS as u8 {
            let Some((&[origin, kind, low, high], rest)) = input.split_first_chunk() else { return };
            let content;
            (content, input) = rest.split_at(rest.len().min(u16::from_le_bytes([low, high]).into()));
            let content = if kind == PUSH_RECORD_KIND { sign_push_records(content) } else { content.to_vec() };
            let item = Item { kind: ItemKind(kind), uid: MessageUid([index; 16]), content };
            self.apply_item(ORIGINS[usize::from(origin) % ORIGINS.len()], item).unwrap();
            self.time = self.time + EPOCH_DURATION / 2;
        }
    }

    fn apply_item(&mut self, origin: Origin, item: Item) -> selkie_client::Result<()> {
        let code = match origin {
            Origin::Group => return self.core.inject_item(self.time, Some("group"), item),
            Origin::Contact => return self.core.inject_item(self.time, Some("contact"), item),
            Origin::Device => return self.core.inject_item(self.time, None, item),
            Origin::Invitee => &self.invite_code,
            Origin::Stranger => &self.address_code,
        };
        let decode = || {
            let (&pair_seed, rest) = item.content.split_first_chunk()?;
            let (&location, plaintext) = rest.split_first_chunk()?;
            Some(((pair_seed, location), Content::decode(self.time.epoch(), plaintext)?))
        };
        decode().map_or(Ok(()), |(pair, content)| self.core.inject_introduction(self.time, code, pair, &content))
    }

    /// Whatever was stored must be readable. The calls that change the home may refuse.
    fn use_chats(&mut self) {
        let Self { core, time, .. } = self;
        for request in core.list_contact_requests().unwrap() {
            _ = core.accept_contact_request(*time, &request.id, &request.id);
        }
        for name in core.list_contacts().unwrap().into_iter().map(|contact| contact.name).chain(["group".into()]) {
            _ = (core.send(*time, &name, b"text"), core.list_history(&name, 9));
        }
        core.list_silent_items(None, 9).unwrap();
        core.take_message(None).unwrap();
        core.get_status(*time).unwrap();
        _ = core.change_inbox(*time);
        while core.poll_action().is_some() {}
    }
}

/// Gives each push record a valid key and signature.
fn sign_push_records(content: &[u8]) -> Vec<u8> {
    let mut content = content.to_vec();
    for record in content.chunks_exact_mut(PUSH_RECORD_BYTES) {
        let key = SigningKey::from_bytes(&[record[0]; 32]);
        let (signed, signature) = record.split_at_mut(PUSH_RECORD_BYTES - 64);
        signed[..32].copy_from_slice(key.verifying_key().as_bytes());
        signature.copy_from_slice(&key.sign(&hash_parts("selkie push record v1", &[signed])).to_bytes());
    }
    content
}

/// Applies the records of `input`.
pub fn run_script(input: &[u8]) {
    let mut home = Home::new(Store::open_in_memory(&TEST.network.id).unwrap());
    home.apply_records(input);
    home.use_chats();
}

fn open_home(directory: &Path) -> (Home, Connection) {
    let home = Home::new(Store::open(directory, &TEST.network.id).unwrap());
    (home, Connection::open(selkie_client::find_database(directory).unwrap().unwrap()).unwrap())
}

fn encode_record(origin: Origin, kind: u8, content: &[u8]) -> Vec<u8> {
    [&[origin as u8, kind], &(content.len() as u16).to_le_bytes(), content].concat()
}

/// Returns valid records of each kind. The updates are those that a twin of the home sends.
fn list_seeds() -> Vec<Vec<u8>> {
    let directory = tempfile::tempdir().unwrap();
    let (Home { mut core, time, .. }, database) = open_home(directory.path());
    database.execute("DELETE FROM outbox_items", []).unwrap();
    core.change_inbox(time).unwrap();
    core.apply_rotation(time, "group", &Invite::from_bytes([7; 32]).with_first_epoch(time.epoch().next())).unwrap();
    core.archive_channel(time, "group").unwrap();
    core.invite_contact(time, "other").unwrap();
    core.block_contact(time, "contact").unwrap();
    core.withdraw_address(time).unwrap();
    let mut updates = database.prepare("SELECT kind, content FROM outbox_items WHERE kind IN (18, 20)").unwrap();
    let updates =
        updates.query_map([], |row| Ok(encode_record(Origin::Device, row.get(0)?, row.get_ref(1)?.as_blob()?)));
    let mut seeds = Vec::from_iter(updates.unwrap().map(Result::unwrap));

    let (mut copy, sql) = (Vec::new(), "SELECT substr(max(hint_key), 1, 8) FROM contacts");
    let pair_id: Vec<u8> = database.query_row(sql, [], |row| row.get(0)).unwrap();
    [(3, FIRST_EPOCH.0 as u32), (4, 4), (5, 0), (8, 1)]
        .iter()
        .for_each(|(tag, value)| uint32::encode(*tag, value, &mut copy));
    [(2, vec![7; 16]), (6, b"text".into()), (7, pair_id)]
        .iter()
        .for_each(|(tag, value)| bytes_field::encode(*tag, value, &mut copy));
    let location = [&0xf000_0000u32.to_be_bytes()[..], InboxKey::from_bytes([8; 32]).address().as_bytes()].concat();
    let push_record = [&[1; 32][..], &time.0.to_le_bytes(), &[2; PUSH_RECORD_BYTES - 40]].concat();
    let plaintext = Content::from_text(MessageUid([9; 16]), b"text").encode(time.epoch()).unwrap();
    let introduction = [&[1; 32][..], &location, &plaintext].concat();
    let records = [
        (Origin::Device, 19, &copy),
        (Origin::Contact, 16, &location),
        (Origin::Contact, 17, &location),
        (Origin::Contact, PUSH_RECORD_KIND, &push_record),
        (Origin::Group, PUSH_RECORD_KIND, &push_record),
        (Origin::Group, 3, &plaintext),
        (Origin::Invitee, 0, &introduction),
        (Origin::Stranger, 0, &introduction),
    ];
    seeds.extend(records.map(|(origin, kind, content)| encode_record(origin, kind, content)));
    seeds
}

/// Writes the seeds into the target's default corpus.
pub fn write_seeds() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus/chats");
    std::fs::create_dir_all(&directory).unwrap();
    for (index, seed) in list_seeds().into_iter().enumerate() {
        std::fs::write(directory.join(index.to_string()), seed).unwrap();
    }
}

/// Asserts that each seed changes what the home knows of its chats. The fuzzer would reach little from any other.
pub fn check_seeds() {
    const TABLES: [&str; 7] =
        ["channels", "contacts", "inboxes", "push_records", "received", "received_items", "requests"];
    let dump_tables = |input: &[u8]| {
        let directory = tempfile::tempdir().unwrap();
        let (mut home, database) = open_home(directory.path());
        home.apply_records(input);
        let rows = TABLES.map(|table| {
            let mut statement = database.prepare(&format!("SELECT * FROM {table}")).unwrap();
            let column_count = statement.column_count();
            let rows =
                statement.query_map([], |row| (0..column_count).map(|index| row.get::<_, Value>(index)).collect());
            rows.unwrap().map(Result::unwrap).collect::<Vec<Vec<_>>>()
        });
        home.use_chats();
        rows
    };
    let [unchanged, repeated] = [(); 2].map(|()| dump_tables(&encode_record(Origin::Group, 255, &[])));
    assert!(unchanged == repeated, "the home depends on more than its seed");
    for seed in list_seeds() {
        assert!(dump_tables(&seed) != unchanged, "the seed of origin {} and kind {} changes nothing", seed[0], seed[1]);
    }
}
