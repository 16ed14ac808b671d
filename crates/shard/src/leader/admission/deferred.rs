//! Calls that wait for the clock to be checked, or for a shortage of room to pass.

use prost::Message;
use runnel_model::ids::ConnectionId;
use runnel_proto::wire::Call;

pub struct DeferredCall {
    pub connection: ConnectionId,
    /// That of the connection's binding when the call came.
    pub generation: u64,
    pub call: Call,
}

/// In the order in which they came.
#[derive(Default)]
pub struct DeferredCalls {
    calls: Vec<DeferredCall>,
    bytes: u64,
}

impl DeferredCalls {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Says whether the call fits in the `most_bytes` that all may take.
    pub fn push(&mut self, connection: ConnectionId, generation: u64, call: &Call, most_bytes: u64) -> bool {
        let bytes = self.bytes + (call.encoded_len() + size_of::<Call>()) as u64;
        if bytes <= most_bytes {
            self.bytes = bytes;
            self.calls.push(DeferredCall { connection, generation, call: call.clone() });
        }
        bytes <= most_bytes
    }

    pub fn take(&mut self) -> Vec<DeferredCall> {
        std::mem::take(self).calls
    }
}
