//! A home without a network, for the commands' unit tests.

use std::path::Path;
use std::sync::Arc;

use selkie_client::{Client, DialFuture, Dialer, Environment};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{RelayId, hash_parts};

struct OfflineDialer;

impl Dialer for OfflineDialer {
    fn dial(&self, _: RelayId, _: &str) -> DialFuture {
        Box::pin(std::future::pending())
    }
}

/// Opens `home` and creates its one channel, `chat`.
pub fn create_client(home: &Path) -> Client {
    let environment = Environment { dialer: Arc::new(OfflineDialer), ..Environment::new(TestNetwork::new(5).network) };
    let client = Client::open_with(Some(home), environment).unwrap();
    client.create_channel("chat").unwrap();
    client
}

/// Stores `texts` as unread messages of `epoch`.
pub fn insert_messages(home: &Path, epoch: u32, texts: impl IntoIterator<Item = String>) {
    insert_payloads(home, epoch, texts.into_iter().map(String::into_bytes));
}

/// Like [`insert_messages`], for any bytes.
pub fn insert_payloads(home: &Path, epoch: u32, payloads: impl IntoIterator<Item = Vec<u8>>) {
    let mut database = rusqlite::Connection::open(selkie_client::find_database(home).unwrap().unwrap()).unwrap();
    let transaction = database.transaction().unwrap();
    for payload in payloads {
        let digest = hash_parts("selkie inbox digest v1", &[&[0; 16], &payload]);
        let sql = "INSERT INTO received (channel_id, digest, uid, epoch, time_ms, is_own, payload, tiebreak)
                   SELECT id, ?1, zeroblob(16), ?2, ?2 * 60000, FALSE, ?3, (SELECT ifnull(max(sequence), 0) + 1 FROM received)
                   FROM channels WHERE name = 'chat'";
        transaction.execute(sql, (&digest[..16], epoch, &payload)).unwrap();
    }
    transaction.commit().unwrap();
}
