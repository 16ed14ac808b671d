//! Bounds the memory of what has been read for clients, and that the engine has yet to take.
//!
//! The threads that read are faster than the engine, and one token can have thousands of large reads queued.
//! The engine limits what connections leave unread only between its turns, so each turn must bring only so much.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use runnel_model::storage::{Done, Job, Read};
use runnel_proto::limits::message_bytes;
use runnel_proto::wire::{Header, Message};

/// Each worker copies what it takes twice more, before the limit on unread answers counts it.
const MAX_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Untaken {
    bytes: Mutex<usize>,
    has_room: Condvar,
}

/// Counts one result until it is dropped.
pub struct Counted(Arc<Untaken>, usize);

impl Untaken {
    /// Waits until there is room for a result. Only messages and listings count, so no other work ever waits.
    pub fn admit(self: &Arc<Self>, done: &Done) -> Option<Counted> {
        let memory = |it: &Message| {
            size_of::<Message>()
                + it.headers.len() * size_of::<Header>()
                + message_bytes(&it.body, &it.headers)
        };
        let size = match done {
            Done::Read(_, Ok(messages))
            | Done::Fetched(_, Ok(Read { so_far: messages, .. }))
            | Done::Unfinished(_, Job::Read(_, Read { so_far: messages, .. })) => {
                messages.iter().map(memory).sum()
            }
            Done::Listed(_, records) => records.bytes(),
            _ => return None,
        };
        let mut bytes = self.bytes.lock();
        self.has_room.wait_while(&mut bytes, |bytes| *bytes >= MAX_BYTES);
        *bytes += size;
        Some(Counted(self.clone(), size))
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        *self.0.bytes.lock() -= self.1;
        self.0.has_room.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use runnel_model::storage::JobId;

    use super::*;

    #[test]
    fn a_reader_waits_while_the_engine_has_too_much_to_take_and_no_other_work_does() {
        let untaken = Arc::new(Untaken::default());
        let message = Message { body: vec![0; MAX_BYTES].into(), ..Message::default() };
        let read = Done::Read(JobId(1), Ok(vec![message]));
        let first = untaken.admit(&read);
        assert!(untaken.admit(&Done::Checkpointed).is_none());
        let (sender, second) = crossbeam_channel::unbounded();
        std::thread::spawn(move || sender.send(untaken.admit(&read).is_some()));
        assert!(second.recv_timeout(Duration::from_millis(200)).is_err());
        drop(first);
        assert_eq!(second.recv(), Ok(true));
    }
}
