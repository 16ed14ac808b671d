//! Gives a busy worker the memory that it has just freed, which is still in its processor's cache.
//!
//! The allocator goes through a whole page before it hands out a freed block again, and returns one that another thread
//! has freed to the thread that made it. So each of a worker's short-lived buffers began with cache misses. Journal 1821 has
//! the figures.

#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::marker::PhantomData;
use std::mem::ManuallyDrop;
use std::ptr::null_mut;

/// Larger blocks are left to the allocator.
const LARGEST: usize = 64 << 10;
const ALIGNMENT: usize = 8;
const CLASSES: usize = Class::of_size(LARGEST).index + 1;
/// A thread keeps at most so many blocks of each class, and so many bytes. That is under 3 MiB in all.
const MOST_BLOCKS: usize = 63;
const MOST_BYTES: usize = 96 << 10;

thread_local! {
    /// It has no destructor, so to use it neither allocates nor fails while a thread ends.
    static SHELVES: Cell<Option<ManuallyDrop<Box<[Shelf; CLASSES]>>>> = const { Cell::new(None) };
}

/// Blocks that can stand in for each other. The sizes are those to which `mimalloc` rounds anyway.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Class {
    index: usize,
    bytes: usize,
}

impl Class {
    /// There are four classes up to 64 bytes, and four more for each doubling.
    #[inline]
    const fn of_size(size: usize) -> Class {
        let doublings = ((size - 1) | 64).ilog2() as usize - 6;
        let steps = (size - 1) >> (doublings + 4);
        Class { index: 4 * doublings + steps, bytes: (steps + 1) << (doublings + 4) }
    }

    #[inline]
    fn of(layout: Layout) -> Option<Class> {
        (layout.size() <= LARGEST && layout.align() <= ALIGNMENT).then(|| Class::of_size(layout.size()))
    }

    #[inline]
    fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(self.bytes, ALIGNMENT) }
    }
}

/// What the inner allocator is asked for. That is the same on every thread, since any may free the block.
#[inline]
fn rounded(layout: Layout) -> Layout {
    Class::of(layout).map_or(layout, Class::layout)
}

/// The free blocks of one class, with the newest last.
struct Shelf {
    count: usize,
    blocks: [*mut u8; MOST_BLOCKS],
}

impl Shelf {
    #[inline]
    fn take(&mut self) -> Option<*mut u8> {
        self.count = self.count.checked_sub(1)?;
        self.blocks.get(self.count).copied()
    }

    #[inline]
    fn put(&mut self, block: *mut u8, class: Class) -> Option<()> {
        *self.blocks.get_mut(self.count).filter(|_| (self.count + 1) * class.bytes <= MOST_BYTES)? = block;
        self.count += 1;
        Some(())
    }
}

#[inline]
fn with_shelf<T>(layout: Layout, act: impl FnOnce(&mut Shelf, Class) -> Option<T>) -> Option<T> {
    let (class, mut shelves) = (Class::of(layout)?, SHELVES.take()?);
    let result = shelves.get_mut(class.index).and_then(|shelf| act(shelf, class));
    SHELVES.set(Some(shelves));
    result
}

/// Wraps the program's global allocator, of which there must be no second wrapped one. It changes nothing for a node's
/// other threads, or for a node with one worker.
pub struct Recycler<A>(A);

impl<A> Recycler<A> {
    /// # Safety
    ///
    /// The result must be the global allocator, because blocks that it has kept are freed through that.
    pub const unsafe fn new(allocator: A) -> Recycler<A> {
        Recycler(allocator)
    }
}

// SAFETY: each block comes from the inner allocator with its rounded layout, which is at least as large and as aligned as
// any of its class, and goes back with the same. A block on a shelf is free, and only that thread can take it.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycler<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        with_shelf(layout, |shelf, _| shelf.take()).unwrap_or_else(|| unsafe { self.0.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { self.0.alloc_zeroed(rounded(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if with_shelf(layout, |shelf, class| shelf.put(block, class)).is_none() {
            unsafe { self.0.dealloc(block, rounded(layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (Class::of(layout), Class::of(wanted)) {
            (None, None) => unsafe { self.0.realloc(block, layout, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(size));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

/// The thread that has this keeps some of what it frees.
pub(crate) struct Recycling(PhantomData<*const ()>);

impl Recycling {
    pub fn begin() -> Recycling {
        let shelves = Box::new([const { Shelf { count: 0, blocks: [null_mut(); MOST_BLOCKS] } }; CLASSES]);
        assert!(SHELVES.replace(Some(ManuallyDrop::new(shelves))).is_none(), "a thread begins only once");
        Recycling(PhantomData)
    }
}

impl Drop for Recycling {
    fn drop(&mut self) {
        let mut class = Class::of_size(1);
        for shelf in ManuallyDrop::into_inner(SHELVES.take().expect("it has begun")).iter_mut() {
            while let Some(block) = shelf.take() {
                // SAFETY: only the global allocator puts blocks there, and these are of this class.
                unsafe { std::alloc::dealloc(block, class.layout()) }
            }
            class = Class::of_size(class.bytes + 1);
        }
    }
}
