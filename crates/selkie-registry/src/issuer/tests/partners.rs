//! Two issuers side by side.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::task::JoinHandle;

use super::*;
use crate::issuer::Topology;

/// One issuer's address and disks, which outlast its process.
struct Host {
    address: SocketAddr,
    disks: [Arc<MemoryDisk>; 2],
    /// Keeps the port while no issuer runs.
    listener: std::net::TcpListener,
    task: Option<JoinHandle<std::io::Result<()>>>,
}

impl Host {
    fn new() -> Self {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Self { address: listener.local_addr().unwrap(), disks: Default::default(), listener, task: None }
    }

    fn to_partner(&self) -> Topology {
        Topology::Partner(format!("http://{}", self.address).parse().unwrap())
    }

    async fn restart(&mut self, topology: Topology) -> Result<(), OpenError> {
        if let Some(task) = self.task.take() {
            task.abort();
            _ = task.await;
        }
        let (storage, options) = (open_copies(self.disks.each_ref()), IssuerOptions { topology, ..Default::default() });
        let issuer =
            Issuer::open_with(make_network(5).network, ISSUER_KEY.clone(), storage, Policy::Invitations, options)?;
        let listener = TcpListener::from_std(self.listener.try_clone().unwrap()).unwrap();
        self.task = Some(tokio::spawn(issuer.serve(listener, std::future::pending())));
        Ok(())
    }

    fn create_client(&self) -> IssuerClient {
        let (network, url) = (make_network(5).network, format!("http://{}", self.address));
        IssuerClient::new(&url, &network.file.issuer.public_key, &network.id.0).unwrap()
    }

    async fn request_voucher(&self, seed: u8, code: &str) -> u16 {
        get_status(self.create_client().request_voucher(&make_key(seed), Some(code)).await)
    }

    async fn fetch_health(&self) -> u16 {
        let client = selkie_voucher::configure_http_client().build().unwrap();
        client.get(format!("http://{}/health", self.address)).send().await.unwrap().status().as_u16()
    }

    /// Repeats the request while the issuer is unavailable, as a phone does.
    async fn wait_for_answer(&self, seed: u8, code: &str) -> u16 {
        for _ in 0..600 {
            match self.request_voucher(seed, code).await {
                503 => tokio::time::sleep(Duration::from_millis(50)).await,
                status => return status,
            }
        }
        panic!("the issuers do not merge their ledgers")
    }
}

fn generate_code() -> String {
    InvitationKey::new(&ISSUER_KEY).generate_code(&mut rand::rng())
}

async fn pair_hosts(first: &mut Host, second: &mut Host) {
    first.restart(second.to_partner()).await.unwrap();
    second.restart(first.to_partner()).await.unwrap();
    assert_eq!(first.wait_for_answer(1, &generate_code()).await, 200);
}

#[tokio::test]
async fn code_that_two_members_send_to_both_issuers_at_once_buys_one_voucher() {
    let (mut first, mut second) = (Host::new(), Host::new());
    pair_hosts(&mut first, &mut second).await;
    for _ in 0..10 {
        let code = generate_code();
        let statuses = tokio::join!(first.wait_for_answer(1, &code), second.wait_for_answer(2, &code));
        assert!([(200, 409), (409, 200)].contains(&statuses), "{statuses:?}");
        // The winner's retry can reach the other issuer.
        assert_eq!((second.request_voucher(1, &code).await, first.request_voucher(2, &code).await), statuses);
    }
}

#[tokio::test]
async fn takeover_stops_the_former_partner_and_keeps_every_spent_code_in_both_directions() {
    let (mut first, mut second, codes) = (Host::new(), Host::new(), [(); 4].map(|()| generate_code()));
    first.restart(Topology::Single).await.unwrap();
    assert_eq!(first.request_voucher(1, &codes[0]).await, 200);
    second.restart(first.to_partner()).await.unwrap();
    assert_eq!(second.request_voucher(2, &codes[0]).await, 503);
    assert_eq!((first.fetch_health().await, second.fetch_health().await), (200, 503));
    assert!(matches!(second.restart(Topology::TakeOver).await, Err(OpenError::UnmergedLedger)));
    pair_hosts(&mut first, &mut second).await;
    assert_eq!((first.request_voucher(1, &codes[1]).await, first.fetch_health().await), (200, 200));

    // The first keeps running, as behind a partition that heals.
    assert!(matches!(second.restart(Topology::Single).await, Err(OpenError::MissingPartner)));
    second.restart(Topology::TakeOver).await.unwrap();
    assert_eq!(second.request_voucher(1, &codes[2]).await, 200);
    assert_eq!(second.request_voucher(1, &codes[3]).await, 200);
    assert_eq!(first.request_voucher(2, &codes[3]).await, 503);
    let error = first.create_client().request_voucher(&make_key(2), Some(&codes[3])).await.err().unwrap();
    assert!(error.to_string().contains("until the issuer's partner answers"), "{error}");
    for code in &codes {
        assert_eq!(second.request_voucher(2, code).await, 409);
    }

    second.restart(first.to_partner()).await.unwrap();
    assert_eq!(second.wait_for_answer(1, &generate_code()).await, 200);
    first.restart(Topology::TakeOver).await.unwrap();
    for code in &codes {
        assert_eq!(first.request_voucher(2, code).await, 409);
    }
    assert_eq!(first.request_voucher(1, &codes[2]).await, 200);
}

#[tokio::test]
async fn issuer_that_is_its_own_partner_issues_nothing() {
    let mut host = Host::new();
    host.restart(host.to_partner()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(host.request_voucher(1, &generate_code()).await, 503);
    let request =
        selkie_voucher::configure_http_client().build().unwrap().post(format!("http://{}/v1/partner", host.address));
    assert_eq!(request.body(vec![0; 80]).send().await.unwrap().status(), 403);
}
