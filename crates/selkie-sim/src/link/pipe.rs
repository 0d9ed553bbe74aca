//! Delays both directions of a stream whose other end is not simulated.

use selkie_transport::BoxedStream;

use super::{Path, delay_reads};

const PIPE_BYTES: usize = 64 << 10;

/// Returns the delayed `stream`, and the task that moves its bytes until either end closes.
pub fn delay_both_ways(
    stream: BoxedStream,
    path: Path,
    is_write_cut: impl Fn() -> bool + Send + Unpin + 'static,
    is_read_cut: impl Fn() -> bool + Send + Unpin + 'static,
) -> (BoxedStream, impl Future<Output = ()>) {
    let (near_end, far_end) = tokio::io::duplex(PIPE_BYTES);
    let far_end = delay_reads(Box::new(far_end), path, is_write_cut);
    (Box::new(near_end), join_streams(far_end, delay_reads(stream, path, is_read_cut)))
}

/// Copies in both directions until either stream ends.
async fn join_streams(left: BoxedStream, right: BoxedStream) {
    let ((mut left_reader, mut left_writer), (mut right_reader, mut right_writer)) =
        (tokio::io::split(left), tokio::io::split(right));
    tokio::select! {
        _ = tokio::io::copy(&mut left_reader, &mut right_writer) => {}
        _ = tokio::io::copy(&mut right_reader, &mut left_writer) => {}
    }
}
