//! The working directory belongs to the process, so this program has only one test.

use std::env::set_current_dir;
use std::path::Path;
use std::time::Duration;

use selkie_client::{Client, Environment, Error};
use selkie_protocol::testing::TestNetwork;

#[tokio::test(start_paused = true)]
async fn relative_home_survives_a_change_of_the_working_directory() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    set_current_dir(&directories[0]).unwrap();
    let client = Client::open_with(Some(Path::new("home")), Environment::new(TestNetwork::new(5).network)).unwrap();
    set_current_dir(&directories[1]).unwrap();
    // The step after a suspension opens the database again.
    client.run_suspended(|| ());
    tokio::time::sleep(Duration::from_millis(100)).await;
    let result = client.wait_until_connected().await;
    assert!(matches!(result, Err(Error::Membership(_))), "{result:?}");
}
