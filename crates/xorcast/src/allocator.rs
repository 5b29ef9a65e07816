//! The process's allocator: the system's, until a command selects mimalloc (journal/message-cost.md).
//!
//! mimalloc is faster, and backs its heap with huge pages. That needs too much memory for 1,000 phones on one host.

#![expect(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use mimalloc::MiMalloc;

static IS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);

#[global_allocator]
static ALLOCATOR: SelectableAllocator = SelectableAllocator;

/// Serves all later allocations from mimalloc.
pub fn enable_mimalloc() {
    IS_MIMALLOC_ENABLED.store(true, Ordering::Relaxed);
}

struct SelectableAllocator;

/// A thread that has received a block of mimalloc also sees the flag that preceded its allocation.
fn is_mimalloc_block(pointer: *mut u8) -> bool {
    // SAFETY: the function accepts any address.
    IS_MIMALLOC_ENABLED.load(Ordering::Relaxed) && unsafe { mimalloc::sys::mi_any_heap_contains(pointer.cast()) }
}

// SAFETY: each method passes its arguments unchanged, and a block always returns to the allocator that has created it.
unsafe impl GlobalAlloc for SelectableAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if IS_MIMALLOC_ENABLED.load(Ordering::Relaxed) { MiMalloc.alloc(layout) } else { System.alloc(layout) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if IS_MIMALLOC_ENABLED.load(Ordering::Relaxed) {
                MiMalloc.alloc_zeroed(layout)
            } else {
                System.alloc_zeroed(layout)
            }
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe {
            if is_mimalloc_block(pointer) { MiMalloc.dealloc(pointer, layout) } else { System.dealloc(pointer, layout) }
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe {
            if is_mimalloc_block(pointer) {
                MiMalloc.realloc(pointer, layout, new_size)
            } else {
                System.realloc(pointer, layout, new_size)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_from_before_the_selection_stays_with_the_system() {
        let mut earlier = vec![1_u8; 100];
        enable_mimalloc();
        let mut later = [8, 100 << 10, 80 << 20].map(|length| vec![0_u8; length]);
        earlier.resize(1 << 20, 1);
        assert!(!is_mimalloc_block(earlier.as_mut_ptr()) && earlier.iter().all(|&byte| byte == 1));
        assert!(later.iter_mut().all(|block| is_mimalloc_block(block.as_mut_ptr())));
    }
}
