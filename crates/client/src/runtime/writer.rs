//! The application's side of a writer.

use std::time::Duration;

use bytes::Bytes;
use runnel_proto::Position;
use runnel_proto::wire::Header;

use super::client::SENT;
use super::clock::{Patience, now};
use super::handle::Handle;
use super::pending::{DONE, Finish, Pending};
use crate::protocol::{Channel, Outcome, Until, WriterId};

/// Streams messages to one channel, with one outcome for all of them.
///
/// What is stored is always the start of what was written. Once a message has failed the writer sends no more, and
/// its calls fail as that message did. [`stored`](Self::stored) then says where a new writer can go on.
///
/// ```no_run
/// # async fn answer(client: runnel_client::Client) -> runnel_client::Outcome<()> {
/// let mut writer = client.writer("chat-1");
/// for token in ["Hel", "lo"] {
///     writer.write(token).await?;
/// }
/// writer.flush().await?;
/// # Ok(()) }
/// ```
///
/// Dropping it calls off nothing. A failure that nobody has looked at for a second is logged as a warning.
#[derive(Debug)]
pub struct Writer {
    handle: Handle,
    id: WriterId,
    patience: Patience,
}

impl Writer {
    pub(super) fn new(handle: Handle, patience: Patience, channel: Channel) -> Writer {
        Writer { id: handle.turn(|state| state.machine.open_writer(channel)), handle, patience }
    }

    /// Has messages wait up to `interval`, and 1 s at most, so that several leave and reach their readers together.
    /// The first goes at once, and so does the first after a pause. That saves CPU on the nodes and in readers, and
    /// is off because it adds to the other messages' waits (journal 3841).
    pub fn flush_interval(self, interval: Duration) -> Writer {
        self.handle.turn(|state| state.machine.set_flush_interval(now(), self.id, interval));
        self
    }

    /// Sends a message. The future waits only until there is room for the next, which is usually at once.
    /// So ok does not mean stored, and a failure may be an earlier message's.
    pub fn write<B: Into<Bytes>>(&mut self, body: B) -> impl Future<Output = Outcome<()>> + use<B> {
        self.write_with_headers(body, Vec::new())
    }

    /// Like [`write`](Self::write), with headers.
    pub fn write_with_headers<B: Into<Bytes>>(
        &mut self,
        body: B,
        headers: Vec<Header>,
    ) -> impl Future<Output = Outcome<()>> + use<B> {
        let body = body.into();
        let must_wait = self.handle.turn(|state| {
            let (now, deadline) = self.patience.starting_now();
            state.machine.write(now, deadline, self.id, body, headers);
            state.machine.must_wait(self.id)
        });
        let room = must_wait.then(|| self.wait(Until::Room, DONE));
        async { if let Some(room) = room { room.await } else { Ok(()) } }
    }

    /// Like [`write_with_headers`](Self::write_with_headers), but answers with the message's own outcome and position, and
    /// does not wait for room. Unlike a client's send, it is refused behind one whose outcome was unknown.
    #[must_use = "bound the messages under way by awaiting them"]
    pub fn send(&mut self, body: impl Into<Bytes>, headers: Vec<Header>) -> Pending<Position> {
        let body = body.into();
        Pending::new(&self.handle, self.patience, SENT, |state, now, deadline| {
            state.machine.write_as_call(now, deadline, self.id, body, headers)
        })
    }

    /// Answers once all that has been written is synced on 2 of 3 replicas, with the last message's position.
    /// That is [`Position::START`] if there was none.
    #[must_use = "only this says whether the messages were stored"]
    pub fn flush(&mut self) -> Pending<Position> {
        self.wait(Until::Stored, SENT)
    }

    /// How many of the first messages are known to be stored. After a refusal no others are, and after an unknown
    /// outcome some of the next may be.
    pub fn stored(&self) -> u64 {
        self.handle.turn(|state| state.machine.stored(self.id))
    }

    fn wait<T>(&self, until: Until, finish: Finish<T>) -> Pending<T> {
        Pending::new(&self.handle, self.patience, finish, |state, _, _| {
            state.machine.await_writer(self.id, until)
        })
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.handle.turn(|state| state.machine.release_writer(self.id));
    }
}
