//! The client core as a WebAssembly module that imports nothing. One instance is one client.
//!
//! For each batch the host calls [`reserve`], writes its commands there, calls [`exchange`], and reads the events at
//! [`events`]. Either of the first two may grow the memory. A bug or a malformed batch traps, which ends the instance.

#![cfg(target_family = "wasm")]
#![expect(unsafe_code, reason = "exporting a function under its own name counts as unsafe")]

use std::cell::RefCell;

use runnel_client_bridge::Core;

#[derive(Default)]
struct Instance {
    core: Core,
    commands: Vec<u8>,
    events_address: usize,
}

thread_local! {
    static INSTANCE: RefCell<Instance> = RefCell::default();
}

/// Returns the address for a batch of `length` bytes.
#[unsafe(no_mangle)]
pub extern "C" fn reserve(length: usize) -> *mut u8 {
    INSTANCE.with_borrow_mut(|instance| {
        instance.commands.resize(length, 0);
        instance.commands.as_mut_ptr()
    })
}

/// Carries out the batch, and returns the length of its events.
#[unsafe(no_mangle)]
pub extern "C" fn exchange(now: f64) -> usize {
    INSTANCE.with_borrow_mut(|instance| {
        let events = instance.core.exchange(now, &instance.commands).expect("the batch is well-formed");
        instance.events_address = events.as_ptr().expose_provenance();
        events.len()
    })
}

/// Returns the address of the last batch's events.
#[unsafe(no_mangle)]
pub extern "C" fn events() -> usize {
    INSTANCE.with_borrow(|instance| instance.events_address)
}
