//! The client core as a native addon for Node.js, to compare with WebAssembly.

use napi::bindgen_prelude::*;
use napi_derive::napi;

#[napi]
#[derive(Default)]
pub struct Core {
    inner: runnel_client_bridge::Core,
}

#[napi]
impl Core {
    #[napi(constructor)]
    pub fn new() -> Core {
        Core::default()
    }

    /// Writes the events into the host's buffer, and returns their length.
    #[napi]
    pub fn exchange(&mut self, now: f64, commands: &[u8], mut buffer: BufferSlice) -> u32 {
        let events = self.inner.exchange(now, commands).expect("the batch is well-formed");
        buffer[..events.len()].copy_from_slice(events);
        events.len() as u32
    }
}
