//! What the data directory exposes, and its backup and restore.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use axum::http::StatusCode;
use rusqlite::Connection;
use selkie_protocol::RejectionCode::Unauthorized;
use selkie_protocol::wire::{self, gateway_request};

use crate::fixture::*;

fn list_database_files(fixture: &Fixture) -> Vec<PathBuf> {
    let paths = fs::read_dir(&fixture.config.data_directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.file_name().unwrap().to_str().unwrap().contains(".sqlite")).collect()
}

fn is_text_stored(fixture: &Fixture, text: &str) -> bool {
    let has_text = |path| fs::read(path).unwrap().windows(text.len()).any(|window| window == text.as_bytes());
    list_database_files(fixture).into_iter().any(has_text)
}

async fn wait_until_erased(fixture: &Fixture, text: &str) {
    let wait = async {
        while is_text_stored(fixture, text) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    apply_timeout(wait).await;
}

#[tokio::test]
async fn databases_are_private_in_an_open_directory_and_after_an_upgrade() {
    let mut fixture = Fixture::create();
    fs::create_dir(&fixture.config.data_directory).unwrap();
    for _ in 0..2 {
        fixture.restart_gateway().await;
        let paths = list_database_files(&fixture);
        assert!(paths.len() >= 3);
        for path in paths {
            assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600, "{}", path.display());
            fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap();
        }
    }
}

#[tokio::test]
async fn unregistered_gone_and_replaced_endpoints_leave_the_files() {
    let (fixture, secrets) = (Fixture::start().await, [1, 2, 3].map(create_secret));
    let (mut services, mut handles) = (Vec::new(), Vec::new());
    for secret in &secrets {
        let service = services.push_mut(MockService::start().await);
        handles.push(fixture.register_device(secret, service).await);
        assert!(is_text_stored(&fixture, &format!("{}/", service.url)));
    }
    fixture.call(&secrets[0], gateway_request::Body::Unregister(wire::Unregister {})).await.unwrap();
    services[1].queue_response(StatusCode::GONE);
    fixture.wake_handle(handles[1], 1).await;
    fixture.register_device(&secrets[2], &mut MockService::start().await).await;
    for service in &services {
        wait_until_erased(&fixture, &format!("{}/", service.url)).await;
    }
}

/// `is_compacted` selects a copy by `VACUUM INTO`. The other has the database's pages, as that of `.backup` has.
async fn check_restore_after_crash(is_compacted: bool) {
    let (mut fixture, mut service) = (Fixture::start().await, MockService::start().await);
    let (secrets, backup_path) = ([1, 2, 3].map(create_secret), fixture.directory.path().join("backup"));
    let [path, log_path] =
        ["devices.sqlite", "devices.sqlite-wal"].map(|name| fixture.config.data_directory.join(name));
    let handle = fixture.register_device(&secrets[0], &mut service).await;
    fixture.stop_gateway().await;
    match is_compacted {
        true => _ = Connection::open(&path).unwrap().execute("VACUUM INTO ?", [backup_path.to_str()]).unwrap(),
        false => {
            // Unlike `.backup`, a copy of the file lacks the commits that are only in the log.
            let connection = Connection::open(&path).unwrap();
            while connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0)).unwrap() {}
            fs::copy(&path, &backup_path).unwrap();
        }
    }
    fixture.restart_gateway().await;
    fixture.register_device(&secrets[1], &mut service).await;
    fixture.restart_gateway().await;
    fixture.register_device(&secrets[2], &mut service).await;
    fixture.stop_gateway().await;
    // A crash leaves the log of the last commits.
    let connection = Connection::open(&path).unwrap();
    connection.execute("UPDATE devices SET gone_time_ms = 1 << 50", []).unwrap();
    let log = fs::read(&log_path).unwrap();
    drop(connection);
    fs::write(&log_path, log).unwrap();

    fs::copy(&backup_path, &path).unwrap();
    for id in 1..=2 {
        fixture.restart_gateway().await;
        expect_refusal(fixture.set_handles(&secrets[1], &[[0; 3]]).await, Unauthorized, "not registered");
        fixture.wait_for_metric("devices 1").await;
        fixture.wake_handle(handle, id).await;
        assert_eq!(summarize_wakes(&service.receive_wakes(&secrets[0]).await), (id.into(), vec![id]));
        fixture.wait_for_metric("delivered_pushes_total 1").await;
        // Its answer follows the commit of the delivery.
        fixture.set_handles(&secrets[0], &[[0; 3]]).await.unwrap();
    }
    fixture.stop_gateway().await;
    let connection = Connection::open(&path).unwrap();
    for (name, expected) in [("integrity_check", "ok"), ("journal_mode", "wal")] {
        assert_eq!(connection.pragma_query_value(None, name, |row| row.get::<_, String>(0)).unwrap(), expected);
    }
}

#[tokio::test]
async fn compacted_backup_is_restored_after_a_crash() {
    check_restore_after_crash(true).await;
}

#[tokio::test]
async fn page_backup_is_restored_after_a_crash() {
    check_restore_after_crash(false).await;
}

#[tokio::test]
async fn log_of_a_crash_is_applied_to_its_own_database() {
    let (mut fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let [path, log_path] =
        ["devices.sqlite", "devices.sqlite-wal"].map(|name| fixture.config.data_directory.join(name));
    fixture.register_device(&secret, &mut service).await;
    fixture.stop_gateway().await;
    let connection = Connection::open(&path).unwrap();
    connection.execute("INSERT INTO devices (id, push_key) VALUES (x'01', x'02')", []).unwrap();
    let contents = [&path, &log_path].map(|path| (path, fs::read(path).unwrap()));
    drop(connection);
    contents.into_iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    fixture.restart_gateway().await;
    fixture.wait_for_metric("devices 2").await;
}

#[tokio::test]
async fn unchanged_handles_cause_no_commit() {
    let (mut fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let handle = fixture.register_device(&secret, &mut service).await;
    fixture.restart_gateway().await;
    let connection = Connection::open(fixture.config.data_directory.join("devices.sqlite")).unwrap();
    let sql = "CREATE TABLE writes (slot); CREATE TRIGGER audit AFTER INSERT ON handles BEGIN INSERT INTO writes VALUES (0); END;";
    connection.execute_batch(sql).unwrap();
    for (min_interval_s, expected_count) in [(0, 0), (60, 1), (60, 1)] {
        assert!(fixture.set_handles(&secret, &[[0, 0, min_interval_s]]).await.unwrap().0 == [handle]);
        let count: u32 = connection.query_row("SELECT count(*) FROM writes", [], |row| row.get(0)).unwrap();
        assert_eq!(count, expected_count);
    }
}
