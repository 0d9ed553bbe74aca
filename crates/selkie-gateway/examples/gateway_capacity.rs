//! Measures a gateway with many devices, between forwarders and a Web Push service that this program plays on loopback.
//!
//! `cargo run --release -p selkie-gateway --example gateway_capacity -- DIRECTORY DEVICES TOKENS_PER_S WAKE_SHARE SECONDS [RELAYS]`
//!
//! Each token is sent twice. `WAKE_SHARE` of them are for a random device, and the rest are padding. An existing
//! `DIRECTORY` keeps its devices. The times are those of the gateway's process, and need Linux.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use axum::http::Uri;
use parking_lot::Mutex;
use selkie_gateway::{Config, derive_handle, import_devices};
use selkie_protocol::push::{DeviceSecret, Hint, MAX_BATCH_TOKENS, Token, TokenContent};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{RelayKeys, Timestamp, hash_bytes, wire};
use selkie_transport::{Connection, Endpoint, FrameLimits};
use tokio::net::{TcpListener, TcpStream};

/// That of the `selkie` program.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// The stored endpoints name it.
const SERVICE_ADDRESS: &str = "127.0.0.1:7590";

/// The time of each device's oldest token without a push, and the delays of the pushes.
type Timings = Arc<Mutex<(BTreeMap<u32, Instant>, Vec<Duration>)>>;

fn derive_secret(index: u32) -> DeviceSecret {
    DeviceSecret::from_bytes(&hash_bytes(&index.to_le_bytes())).expect("a hash has 32 bytes")
}

fn create_devices(config: &Config, keys: &RelayKeys, device_count: u32) -> Result<()> {
    let (start_time, template) = (Instant::now(), derive_secret(0).build_web_push_endpoint(String::new()));
    let build_device = |index| {
        let mut endpoint = template.clone();
        if let Some(wire::push_endpoint::Service::WebPush(endpoint)) = &mut endpoint.service {
            endpoint.url = format!("http://{SERVICE_ADDRESS}/{index:077}");
        }
        (derive_secret(index), endpoint)
    };
    import_devices(&config.data_directory, keys, (0..device_count).map(build_device))?;
    let bytes = fs_err::metadata(config.data_directory.join("devices.sqlite"))?.len();
    println!(
        "import: {:.1?}, {} bytes per device with a URL of 99",
        start_time.elapsed(),
        bytes / u64::from(device_count)
    );
    Ok(())
}

/// Returns the seconds of CPU time by thread name.
fn read_cpu_times(pid: u32) -> Result<BTreeMap<String, f64>> {
    let mut times = BTreeMap::new();
    for thread in fs_err::read_dir(format!("/proc/{pid}/task"))? {
        let read_file =
            |name| thread.as_ref().map_or(Ok(String::new()), |thread| fs_err::read_to_string(thread.path().join(name)));
        let nanoseconds: f64 = read_file("schedstat")?.split(' ').next().unwrap_or_default().parse()?;
        *times.entry(read_file("comm")?.trim().into()).or_default() += nanoseconds / 1e9;
    }
    Ok(times)
}

async fn run_forwarder(
    mut link: Connection<selkie_transport::ClientStream<TcpStream>>,
    batches: Vec<Vec<(Token, Option<u32>)>>,
    start_time: Instant,
    timings: Timings,
) -> Result<()> {
    let mut unacknowledged_count = batches.len();
    let sender = link.sender().clone();
    let send_batches = async {
        for (index, batch) in (0..).zip(batches) {
            tokio::time::sleep_until((start_time + BATCH_INTERVAL * index).into()).await;
            for device in batch.iter().filter_map(|entry| entry.1) {
                timings.lock().0.entry(device).or_insert_with(Instant::now);
            }
            sender.send_frame(&wire::TokenBatch {
                tokens: batch.iter().flat_map(|entry| entry.0).collect(),
                has_lost_tokens: false,
            })?;
        }
        anyhow::Ok(())
    };
    let receive_acknowledgements = async {
        while unacknowledged_count > 0 {
            ensure!(
                link.receive_frame::<wire::TokenAcknowledgement>().await?.is_some(),
                "the gateway has closed a link"
            );
            unacknowledged_count -= 1;
        }
        Ok(())
    };
    tokio::try_join!(send_batches, receive_acknowledgements).map(drop)
}

async fn start_service(timings: Timings) -> Result<()> {
    let record_push = async move |uri: Uri| {
        let (start_times, delays) = &mut *timings.lock();
        delays.extend(
            uri.path()[1..].parse().ok().and_then(|device| start_times.remove(&device)).map(|time| time.elapsed()),
        );
    };
    tokio::spawn(
        axum::serve(TcpListener::bind(SERVICE_ADDRESS).await?, axum::Router::new().fallback(record_push)).into_future(),
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (arguments, keys) = (Vec::from_iter(std::env::args().skip(1)), RelayKeys::from_seed(&[255; 32]));
    let (directory, device_count, rate, wake_share, duration_s, relay_count): (_, u32, usize, f64, usize, usize) =
        match &arguments[..] {
            [config_file] => {
                return selkie_gateway::run(Config::load(config_file.as_ref())?, keys, std::future::pending()).await;
            }
            [directory, devices, rate, share, duration, relays @ ..] => {
                let relay_count = relays.first().map_or(Ok(100), |text| text.parse())?;
                (Path::new(directory), devices.parse()?, rate.parse()?, share.parse()?, duration.parse()?, relay_count)
            }
            _ => bail!("expected DIRECTORY DEVICES TOKENS_PER_S WAKE_SHARE SECONDS [RELAYS]"),
        };
    let bind_any = || std::net::TcpListener::bind("127.0.0.1:0")?.local_addr();
    let (listen_address, metrics_address): (SocketAddr, _) = (bind_any()?, bind_any()?);
    // The gateway asks the relays for the directory, and gets no answer.
    let silent_relay = TcpListener::bind("127.0.0.1:0").await?;
    let relay_address = silent_relay.local_addr()?.to_string();
    let network = TestNetwork::with_edit(relay_count, |file| {
        file.relays.iter_mut().for_each(|relay| relay.address.clone_from(&relay_address))
    });
    let config_file = directory.join("gateway.toml");
    fs_err::create_dir_all(directory)?;
    fs_err::write(directory.join("network.toml"), network.network.to_toml())?;
    fs_err::write(&config_file, Config::for_loopback(listen_address, metrics_address).to_toml()?)?;
    let config = Config::load(&config_file)?;
    if !config.data_directory.exists() {
        create_devices(&config, &keys, device_count)?;
    }

    let (epoch, batch_count) = (Timestamp::from(SystemTime::now()).epoch().next(), duration_s * 20);
    let mut batches = vec![vec![Vec::new(); batch_count + 1]; relay_count];
    for index in 0..rate * duration_s {
        let device = rand::random_bool(wake_share).then(|| rand::random_range(0..device_count));
        let seal_token = |device| {
            let (handle, hint) = (derive_handle(&keys, &derive_secret(device).derive_id(), 0, 0), Hint(rand::random()));
            TokenContent { handle, epoch, hint }.seal(&keys.sealing_key(), &mut rand::rng())
        };
        let token = device.and_then(seal_token).unwrap_or_else(|| std::array::from_fn(|_| rand::random()));
        // The second copy comes one interval later.
        for (device, batch_index) in [(device, index % batch_count), (None, index % batch_count + 1)] {
            batches[rand::random_range(0..relay_count)][batch_index].push((token, device));
        }
    }
    ensure!(batches.iter().flatten().all(|batch| batch.len() <= MAX_BATCH_TOKENS), "the rate needs more RELAYS");

    let (timings, mut links, start_time) = (Timings::default(), Vec::new(), Instant::now());
    start_service(timings.clone()).await?;
    let gateway = tokio::process::Command::new(std::env::current_exe()?).arg(config_file).kill_on_drop(true).spawn()?;
    while TcpStream::connect(listen_address).await.is_err() {
        ensure!(start_time.elapsed() < Duration::from_secs(120), "the gateway does not start");
        tokio::time::sleep(BATCH_INTERVAL).await;
    }
    println!("start: {:.1?}", start_time.elapsed());
    for relay_keys in &network.relay_keys {
        let socket = selkie_transport::connect_tcp(&listen_address.to_string()).await?;
        let stream = Endpoint::new(relay_keys.expose_seed()).connect(socket, keys.public_key().as_bytes()).await?;
        links.push(Connection::new(stream, FrameLimits::PEER));
    }
    let pid = gateway.id().unwrap_or_default();
    let (initial_times, start_time) = (read_cpu_times(pid)?, Instant::now());
    let start_forwarder = |(link, batches)| {
        tokio::spawn(run_forwarder(link, batches, start_time + BATCH_INTERVAL.mul_f64(rand::random()), timings.clone()))
    };
    for forwarder in Vec::from_iter(links.into_iter().zip(batches).map(start_forwarder)) {
        forwarder.await??;
    }
    let token_rate = (rate * duration_s) as f64 / start_time.elapsed().as_secs_f64();
    tokio::time::sleep(Duration::from_secs(2)).await;

    println!("acknowledged: {token_rate:.0} distinct tokens/s");
    for (name, seconds) in read_cpu_times(pid)? {
        let seconds = seconds - initial_times.get(&name).unwrap_or(&0.0);
        println!(
            "{name}: {:.2} cores, {:.1} µs per token",
            seconds / duration_s as f64,
            seconds * 1e6 / (rate * duration_s) as f64
        );
    }
    let status = fs_err::read_to_string(format!("/proc/{pid}/status"))?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    let (start_times, delays) = &mut *timings.lock();
    delays.sort();
    if let [Some(median), Some(p99)] = [50, 99].map(|percent| delays.get(delays.len() * percent / 100)) {
        println!("pushes: {} timed, {} missing, p50 {median:.0?}, p99 {p99:.0?}", delays.len(), start_times.len());
    }
    Ok(())
}
