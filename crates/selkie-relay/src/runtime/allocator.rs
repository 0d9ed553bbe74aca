//! An allocator whose last freed block is the next one used.
//!
//! The event loop wakes with cold caches, and makes a dozen short-lived allocations for each frame. mimalloc cycles
//! through a page before it reuses a block, so each of them misses the cache. `journal/event-loop.md` has the gain.
#![expect(unsafe_code, reason = "GlobalAlloc is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

const BLOCK_ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 16 << 10;
/// Blocks of one size that a thread keeps. Those of all sizes take at most 1.7 MB.
const MAX_FREE_BLOCKS: usize = 16;
const CLASS_COUNT: usize = find_size_class(MAX_BLOCK_BYTES).0 + 1;

/// A stack of free blocks, each of which starts with the address of the next.
struct FreeList {
    top: Cell<*mut u8>,
    spare_count: Cell<usize>,
}

thread_local! {
    static FREE_LISTS: [FreeList; CLASS_COUNT] =
        const { [const { FreeList { top: Cell::new(null_mut()), spare_count: Cell::new(0) } }; CLASS_COUNT] };
}

/// A global allocator that wraps another, and lowers the CPU time of [`run`](super::run).
pub struct RecyclingAllocator<A>(pub A);

/// Has the calling thread keep freed blocks. They leak when it ends.
pub(super) fn start_recycling() {
    FREE_LISTS.with(|lists| lists.iter().for_each(|list| list.spare_count.set(MAX_FREE_BLOCKS)));
}

/// Returns the index and the block size of the class for `size`. Like mimalloc, it has four for each doubling.
const fn find_size_class(size: usize) -> (usize, usize) {
    let last_byte = size.saturating_sub(1);
    let step_bits = (last_byte | (4 * BLOCK_ALIGNMENT)).ilog2() as usize - 2;
    let step_count = last_byte >> step_bits;
    (4 * (step_bits - BLOCK_ALIGNMENT.ilog2() as usize) + step_count, (step_count + 1) << step_bits)
}

/// Returns the class of `layout`, if it has one, and the layout that the inner allocator sees.
#[inline]
fn round_layout(layout: Layout) -> (Option<usize>, Layout) {
    if layout.size() > MAX_BLOCK_BYTES || layout.align() > BLOCK_ALIGNMENT {
        return (None, layout);
    }
    let (class, size) = find_size_class(layout.size());
    // SAFETY: The alignment is a power of two, and `size` is at most `MAX_BLOCK_BYTES`.
    (Some(class), unsafe { Layout::from_size_align_unchecked(size, BLOCK_ALIGNMENT) })
}

// SAFETY: All blocks of a class come from the inner allocator with the same layout, which covers each layout of the class
// and a pointer. A block is in a free list only between its `dealloc` and its next `alloc`.
unsafe impl<A: GlobalAlloc> GlobalAlloc for RecyclingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, layout) = round_layout(layout);
        FREE_LISTS.with(|lists| match class.map(|class| &lists[class]) {
            Some(FreeList { top, spare_count }) if !top.get().is_null() => {
                spare_count.set(spare_count.get() + 1);
                // SAFETY: `dealloc` has written the address.
                top.replace(unsafe { top.get().cast::<*mut u8>().read() })
            }
            // SAFETY: The size is at least the caller's, which is not zero.
            _ => unsafe { self.0.alloc(layout) },
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, layout) = round_layout(layout);
        FREE_LISTS.with(|lists| match class.map(|class| &lists[class]) {
            Some(FreeList { top, spare_count }) if spare_count.get() > 0 => {
                spare_count.set(spare_count.get() - 1);
                // SAFETY: The block is unused, and has the size and alignment for an address.
                unsafe { block.cast::<*mut u8>().write(top.replace(block)) }
            }
            // SAFETY: The inner allocator has returned the block for `layout`.
            _ => unsafe { self.0.dealloc(block, layout) },
        });
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The size is at least the caller's, which is not zero.
        unsafe { self.0.alloc_zeroed(round_layout(layout).1) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller guarantees that `block` is allocated with `layout`, and that `new_layout` is valid.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (round_layout(layout).0, round_layout(new_layout).0) {
                (None, None) => self.0.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}
