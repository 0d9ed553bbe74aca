//! What one attempt of each kind does. A script draws one of its variants, and returns the name of the result.

use std::time::Duration;

use anyhow::{Result, bail};
use rand::random_range;
use selkie_protocol::RequestKind;
use selkie_protocol::wire::{self, client_frame};
use selkie_rln::PROOF_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use super::bot::{Bot, Request};
use super::requests::{RequestFactory, draw_bytes};
use crate::attacks::ActiveAttack;
use crate::workload::AttackKind;

const HOLD_DURATION: Duration = Duration::from_secs(5);
/// The most requests of one kind that a relay lets an unauthenticated connection have open.
const PIPELINED_REQUESTS: usize = 8;

pub(super) async fn run_script(attack: &ActiveAttack, factory: &RequestFactory, bot: Bot) -> Result<String> {
    let repeat_request =
        |build: &(dyn Fn() -> Result<Request> + Sync)| (0..PIPELINED_REQUESTS).map(|_| build()).collect();
    match attack.spec.kind {
        // A forged admission costs the relay a verification, so most attempts are that. A message is refused unopened.
        AttackKind::InvalidProof if random_range(0..16) > 0 => {
            bot.send_requests(|| Ok(vec![factory.forge_admit(|_| {})])).await
        }
        AttackKind::InvalidProof => {
            let build_requests = || {
                attack.edit_totals(|totals| totals.invalid_message_count += 1);
                Ok(vec![factory.forge_publish()?])
            };
            bot.send_requests(build_requests).await
        }
        AttackKind::ConnectionFlood => open_connection(&bot).await,
        AttackKind::Malformed => send_malformed_input(factory, &bot).await,
        AttackKind::SubscriptionFlood => {
            let build_requests = || match random_range(0..4) {
                0 => repeat_request(&|| factory.build_subscribe()),
                1 => repeat_request(&|| factory.build_read()),
                2 => repeat_request(&|| factory.build_get_tree()),
                _ => repeat_request(&|| Ok(Request(client_frame::Body::GetView(wire::GetView::default()), None))),
            };
            bot.send_requests(build_requests).await
        }
        AttackKind::RegistrationFlood => bot.send_requests(|| Ok(vec![factory.forge_register()?])).await,
        kind => bail!("the attack kind {kind:?} needs members"),
    }
}

async fn open_connection(bot: &Bot) -> Result<String> {
    match random_range(0..4) {
        0 => bot.connect_tcp().await.map(|_| "dropped".into()),
        1 => bot.connect_tls().await.map(|_| "dropped".into()),
        2 => hold_stream(bot.connect_tcp().await?, &[]).await,
        _ => hold_stream(bot.connect_tls().await?, &[]).await,
    }
}

async fn send_malformed_input(factory: &RequestFactory, bot: &Bot) -> Result<String> {
    let prefix_length = |claimed_length: u32, body: &[u8]| [&claimed_length.to_be_bytes(), body].concat();
    let request = match random_range(0..7) {
        0 => return hold_stream(bot.connect_tcp().await?, &draw_bytes(512)).await,
        1 => return hold_stream(bot.connect_tls().await?, &prefix_length(4000, &draw_bytes(3999))).await,
        2 => return hold_stream(bot.connect_tls().await?, &prefix_length(u32::MAX, &draw_bytes(64))).await,
        3 => return hold_stream(bot.connect_tls().await?, &prefix_length(64, &[0xff; 64])).await,
        4 => factory.forge_admit(|admit| admit.nullifier = vec![0xff; 32].into()),
        5 => factory.forge_admit(|admit| admit.proof.get_or_insert_default().proof = draw_bytes(PROOF_BYTES)),
        _ => {
            let (relay_id, kind) = (bot.proxy.relay.id.0, RequestKind::Tree.into());
            let forward =
                wire::Forward { relay_id, kind, sealed: draw_bytes(random_range(0..128)), ..Default::default() };
            Request(client_frame::Body::Forward(forward), None)
        }
    };
    bot.send_requests(|| Ok(vec![request])).await
}

/// Writes `bytes`, and keeps the stream open until the relay closes it or `HOLD_DURATION` has passed.
async fn hold_stream(mut stream: impl AsyncRead + AsyncWrite + Unpin, bytes: &[u8]) -> Result<String> {
    stream.write_all(bytes).await?;
    stream.flush().await?;
    let is_closed = timeout(HOLD_DURATION, stream.read_to_end(&mut Vec::new())).await.is_ok();
    Ok(if is_closed { "closed" } else { "held" }.into())
}
