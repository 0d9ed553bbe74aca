//! Tests of the paths to which a backup is written.

use std::os::unix::fs::{FileTypeExt, symlink};

use super::*;

#[test]
fn backup_follows_a_link_and_refuses_other_special_files() {
    let ((_home, store), directory) = (create_home(), tempdir().unwrap());
    let [target, link, socket, dangling_link] =
        ["target", "link", "socket", "dangling"].map(|name| directory.path().join(name));
    fs::write(&target, "older backup").unwrap();
    symlink(&target, &link).unwrap();
    store.write_backup(&link).unwrap();
    assert!(link.is_symlink() && fs::read(&target).unwrap().starts_with(b"SQLite"));

    let _listener = std::os::unix::net::UnixListener::bind(&socket).unwrap();
    symlink(directory.path().join("unmounted/backup"), &dangling_link).unwrap();
    assert!(store.write_backup(&socket).unwrap_err().to_string().contains("regular file"));
    assert!(store.write_backup(&dangling_link).is_err());
    assert!(socket.metadata().unwrap().file_type().is_socket() && dangling_link.is_symlink());
}

#[test]
fn backup_succeeds_while_another_is_written_to_its_path() {
    let ((home, store), directory) = (create_home(), tempdir().unwrap());
    let (path, (_other_home, other_store)) = (directory.path().join("backup"), create_home());
    let other_process = Connection::open(get_database_path(&home)).unwrap();
    other_process.execute_batch("BEGIN EXCLUSIVE").unwrap();
    std::thread::scope(|scope| {
        let path = &path;
        let blocked_backup = scope.spawn(move || store.write_backup(path));
        while directory.path().read_dir().unwrap().next().is_none() {
            std::thread::yield_now();
        }
        other_store.write_backup(path).unwrap();
        drop(other_process);
        blocked_backup.join().unwrap().unwrap();
    });
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}
