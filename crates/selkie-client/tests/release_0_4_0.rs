//! A home, its key file, a backup and an identity code that the program of release 0.4.0 wrote on a devnet.

use std::fs;
use std::path::{Path, PathBuf};

use selkie_client::{Client, ContactState, Environment, HomeKey, Membership, Store, find_database};
use tempfile::{TempDir, tempdir};

const ROTATED_INVITE: &str = "selkie-invite3-c7tqzy6pwr7fjpqjari4xlvsmcbl34s24tdynd4nhdi66jbd72q6nkgjaeh2lacscm";

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.4.0").join(name)
}

fn load_environment() -> Environment {
    Environment::load(&get_fixture_path("network.toml")).unwrap()
}

fn copy_home() -> TempDir {
    let home = tempdir().unwrap();
    for entry in get_fixture_path("home").read_dir().unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), home.path().join(entry.file_name())).unwrap();
    }
    home
}

fn open_client(home: &TempDir) -> Client {
    Client::open_suspended_with(Some(home.path()), load_environment()).unwrap()
}

#[track_caller]
fn check_chats(client: &Client) {
    assert_eq!(client.get_status().unwrap().membership, Membership::Active);
    assert_eq!(client.list_channels().unwrap(), ["friends", "rotated"]);
    assert_eq!(client.get_invite("rotated").unwrap().to_code(), ROTATED_INVITE);
    let contacts = client.list_contacts().unwrap();
    let states = Vec::from_iter(contacts.iter().map(|contact| (&*contact.name, contact.state)));
    assert_eq!(states, [("bob", ContactState::Active), ("mallory", ContactState::Blocked)]);
}

#[track_caller]
fn check_messages(client: &Client) {
    check_chats(client);
    let list_texts = |chat| {
        Vec::from_iter(
            client.list_history(chat, 9).unwrap().into_iter().map(|entry| String::from_utf8(entry.payload).unwrap()),
        )
    };
    assert_eq!(list_texts("friends"), ["read text", "sent text", "unread text", "queued text"]);
    assert_eq!(list_texts("bob"), ["direct text", "direct reply"]);
    let status = client.get_status().unwrap();
    assert_eq!((status.unread_count, status.pending_count), (2, 1));
    assert_eq!(client.list_archived_channels().unwrap(), ["archived"]);
    assert_eq!(client.get_history_retention().unwrap(), None);
}

#[tokio::test]
async fn home_opens_whole_and_leaves_no_database_to_a_process_of_that_release() {
    let home = copy_home();
    let former_path = find_database(home.path()).unwrap().unwrap();
    for _ in 0..2 {
        let client = open_client(&home);
        check_messages(&client);
        assert_eq!(client.get_rebuild_report().unwrap(), None);
    }
    assert!(!former_path.exists());
}

#[tokio::test]
async fn home_is_encrypted_whole() {
    let (home, key) = (copy_home(), HomeKey::from([1; 32]));
    Store::open_with_key(home.path(), &load_environment().network.id, Some(&key)).unwrap();
    fs::copy(get_fixture_path("network.toml"), home.path().join("network.toml")).unwrap();
    let options = selkie_client::HomeOptions { key: Some(key), is_suspended: true, ..Default::default() };
    check_messages(&Client::open_home(home.path(), &options).unwrap());
}

#[tokio::test]
async fn key_file_gives_the_chats() {
    let home = copy_home();
    fs::remove_file(find_database(home.path()).unwrap().unwrap()).unwrap();
    check_chats(&open_client(&home));
}

#[tokio::test]
async fn damaged_home_is_rebuilt_with_its_messages() {
    let home = copy_home();
    let path = find_database(home.path()).unwrap().unwrap();
    let sql = "SELECT (rootpage - 1) * 4096 FROM sqlite_schema WHERE name = 'admissions'";
    let offset: usize = rusqlite::Connection::open(&path).unwrap().query_row(sql, [], |row| row.get(0)).unwrap();
    let mut content = fs::read(&path).unwrap();
    content[offset] = 0xff;
    fs::write(path, content).unwrap();
    let client = open_client(&home);
    check_messages(&client);
    assert!(client.get_rebuild_report().unwrap().is_some());
}

#[tokio::test]
async fn backup_is_restored_whole_into_a_new_home_and_into_its_own() {
    for home in [tempdir().unwrap(), copy_home()] {
        fs::copy(get_fixture_path("backup.sqlite"), home.path().join("client.sqlite")).unwrap();
        check_messages(&open_client(&home));
    }
}

#[tokio::test]
async fn identity_code_gives_the_chats() {
    let client = Client::open_suspended_with(None, load_environment()).unwrap();
    client.import_identity(fs::read_to_string(get_fixture_path("identity.txt")).unwrap().trim()).unwrap();
    check_chats(&client);
}
