//! Web Push through a real ntfy server, as a UnifiedPush distributor uses it.

use std::process::Stdio;
use std::time::Duration;

use data_encoding::BASE64;
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::fixture::*;

#[tokio::test]
#[ignore = "needs the ntfy of scripts/install-tools.sh in PATH"]
async fn ntfy_carries_the_test_push_and_wake_ups_and_its_rate_limit_loses_none() {
    let (fixture, (_socket, address), secret) = (Fixture::start().await, reserve_port(), create_secret(1));
    let config_file = fixture.directory.path().join("ntfy.yml");
    let config = format!(
        "listen-http: {address}\nbase-url: http://{address}\nvisitor-request-limit-burst: 3\nvisitor-request-limit-replenish: 2s\n"
    );
    std::fs::write(&config_file, config).unwrap();
    let mut command = Command::new("ntfy");
    let _server =
        command.args(["serve", "--config"]).arg(config_file).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let wait_for_server = async {
        while TcpStream::connect(address).await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    apply_timeout(wait_for_server).await;

    let (topic_url, client) =
        (format!("http://{address}/upAbCdEf123456"), selkie_voucher::configure_http_client().no_proxy());
    let (mut stream, mut buffer) =
        (client.build().unwrap().get(format!("{topic_url}/json")).send().await.unwrap(), Vec::new());
    let mut receive_push = async || loop {
        match buffer.iter().position(|&byte| byte == b'\n') {
            None => buffer.extend(apply_timeout(stream.chunk()).await.unwrap().unwrap()),
            Some(end) => {
                let event: serde_json::Value = serde_json::from_slice(buffer.drain(..=end).as_slice()).unwrap();
                if event["event"] == "message" {
                    return BASE64.decode(event["message"].as_str().unwrap().as_bytes()).unwrap();
                }
            }
        }
    };
    let endpoint = secret.build_web_push_endpoint(format!("{topic_url}?up=1"));
    fixture.test_endpoint(&secret, &endpoint).await.unwrap();
    let handle = fixture.finish_registration(&secret, &endpoint, &receive_push().await).await;
    for id in 1..=4 {
        fixture.wake_handle(handle, id).await;
        assert_eq!(summarize_wakes(&open_wakes(&secret, &receive_push().await)), (id.into(), vec![id]));
    }
}
