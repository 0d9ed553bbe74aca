//! Seeded sequences of every membership call over three homes, with kills, copies, late answers and outages.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selkie_client::{Client, Clock, Error, Membership};
use selkie_protocol::EPOCH_DURATION;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::network::{Home, Network};
use crate::registry::{Entry, UNBONDING_PERIOD};

const STEP_COUNT: usize = 50;
const SEEDS_PER_TEST: u64 = 8;

#[derive(Clone, Copy, Debug)]
enum Call {
    Register,
    Refresh,
    Withdraw,
    ClaimRefund,
}

async fn run_call(client: Client, call: Call, code: String) {
    // Any call can fail. The invariants judge what it has left behind.
    _ = match call {
        Call::Register => client.register(Some(&code)).await,
        Call::Refresh => client.refresh_membership().await.map(drop),
        Call::Withdraw => client.withdraw().await.map(drop),
        Call::ClaimRefund => client.claim_refund().await,
    };
}

fn check_invariants(network: &Network, homes: &[Home], requested: &BTreeSet<bytes::Bytes>, context: &str) {
    let is_requested = network.lock_state().withdrawn.iter().all(|commitment| requested.contains(commitment));
    assert!(is_requested, "an identity was withdrawn without a call to withdraw: {context}");
    for home in homes.iter().filter(|home| home.get_membership() == Membership::Refunded) {
        assert_eq!(network.get_membership(home), Membership::Refunded, "{context}");
    }
}

async fn run_sequence(seed: u64) {
    let (network, mut rng) = (Network::start(seed).await, StdRng::seed_from_u64(seed));
    network.lock_state().max_delay = Duration::from_secs(6);
    // The first registration is killed at a random point, and the other homes start as copies.
    let (first, code) = (network.create_home(), network.create_code());
    _ = timeout(Duration::from_millis(rng.random_range(1..600)), first.register(Some(&code))).await;
    let mut homes = vec![network.copy_home(&first), network.copy_home(&first), first];
    let mut calls: [JoinSet<()>; 3] = Default::default();
    let (mut identity_codes, mut requested, mut steps) = (Vec::new(), BTreeSet::new(), Vec::new());
    for _ in 0..STEP_COUNT {
        let (index, choice) = (rng.random_range(0..homes.len()), rng.random_range(0..20));
        steps.push((index, choice));
        let call = match choice {
            0..3 => Some(Call::Register),
            3..8 => Some(Call::Refresh),
            8..10 => Some(Call::Withdraw),
            10..14 => Some(Call::ClaimRefund),
            _ => None,
        };
        match choice {
            8..10 => requested.extend(homes[index].get_commitment()),
            14 => identity_codes.extend(homes[index].export_identity()),
            15 if !identity_codes.is_empty() => {
                _ = homes[index].import_identity(&identity_codes[rng.random_range(0..identity_codes.len())]);
            }
            16 => {
                calls[index].shutdown().await;
                let home = homes.remove(index);
                homes.insert(index, network.restart_home(home));
            }
            17 => {
                calls[index].shutdown().await;
                homes[index] = network.copy_home(&homes[(index + 1) % homes.len()]);
            }
            18 if network.lock_state().cut_off_head.is_none() => network.cut_off_registry(),
            _ if choice >= 18 || rng.random_bool(0.4) => network.heal_cut(rng.random()),
            _ => {}
        }
        if let Some(call) = call {
            // Polled once, so that it reads the identity before any other call can replace that.
            let mut future = Box::pin(run_call(homes[index].clone(), call, code.clone()));
            if futures_util::FutureExt::now_or_never(&mut future).is_none() {
                calls[index].spawn(future);
            }
        }
        for _ in 0..[1, 2, 10, 40][rng.random_range(0..4)] {
            sleep(Duration::from_millis(250)).await;
            check_invariants(&network, &homes, &requested, &format!("seed {seed}, steps {steps:?}"));
        }
    }

    for calls in &mut calls {
        calls.shutdown().await;
    }
    network.heal_cut(true);
    network.lock_state().max_delay = Duration::ZERO;
    sleep(2 * EPOCH_DURATION + UNBONDING_PERIOD).await;
    for (index, home) in homes.iter().enumerate() {
        let context = format!("seed {seed}, home {index}, steps {steps:?}");
        match home.register(None).await {
            Err(Error::Membership(Membership::Refunded)) => home.claim_refund().await.expect(&context),
            Ok(()) => {}
            Err(error) => panic!("{error}: {context}"),
        }
        check_invariants(&network, &homes, &requested, &context);
        let (commitment, leaf_index) = home.get_sending_leaf().expect(&context);
        let state = network.lock_state();
        assert_eq!(state.registry.members[&commitment], Entry::Active { leaf_index }, "{context}");
        let is_active =
            |commitment| state.registry.get_membership(commitment, network.get_time()) == Membership::Active;
        assert_eq!(state.registry.members.keys().filter(|commitment| is_active(commitment)).count(), 1, "{context}");
    }
}

fn run_seeds(first_seed: u64) {
    for seed in first_seed..first_seed + SEEDS_PER_TEST {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
        runtime.block_on(run_sequence(seed));
    }
}

#[test]
fn every_device_reaches_the_stake_and_all_have_one_leaf() {
    std::thread::scope(|scope| {
        for index in 0..4 {
            scope.spawn(move || run_seeds(index * SEEDS_PER_TEST));
        }
    });
}
