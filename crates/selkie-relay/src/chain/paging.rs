//! Splits bulk data into frames that are too small to delay the votes behind them on a link.

use std::iter::Peekable;

use prost::Message;

pub const MAX_PAGE_BYTES: usize = 256 * 1024;

/// Takes the items that fit beside `used_bytes` in one page. An item of any size fits an empty page.
pub fn take_page<M: Message>(items: &mut Peekable<impl Iterator<Item = M>>, mut used_bytes: usize) -> Vec<M> {
    let mut page = Vec::new();
    while let Some(item) = items.next_if(|item| used_bytes == 0 || used_bytes + item.encoded_len() <= MAX_PAGE_BYTES) {
        used_bytes += item.encoded_len();
        page.push(item);
    }
    page
}
