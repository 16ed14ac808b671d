//! Receiving a request's body, within bounds on its size, on its time, and on the memory of all of them together.

use std::cmp::Ordering;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::http::{HeaderMap, StatusCode, Version, header};
use futures_util::StreamExt;
use parking_lot::Mutex;
use runnel_client::limits::MAX_MESSAGE_BYTES;
use runnel_client::{Bytes, Code, Error, wire};
use runnel_node::{Shares, SubjectId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use crate::Problem;
use crate::listener::REQUEST_WINDOW_BYTES;

/// The most of a body that is one append. The stock producer ends a batch with the message that takes it past 1 MiB.
pub const WHOLE_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// The beginnings of bodies have a room of their own, so that callers who fill the other don't stop small appends.
const BEGINNING_BYTES: usize = 8 << 10;
/// Of each of the two.
const ROOM_BYTES: usize = 64 << 20;
/// A subject that has only one request in a room, or no more than one part in so many, is let in also when that is nearly full.
const MODEST_DIVISORS: [usize; 2] = [1_024, 32];
/// What a message of an array takes beside its bytes, with the copy that is kept for another try.
const MESSAGE_BYTES: usize = 2 * size_of::<wire::Send>();
pub const PATIENCE: Duration = Duration::from_secs(30);
/// An HTTP/2 caller waits a round trip for each window. That is the node's doing, so this much of it does not count.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(600);
/// So many streaming bodies may finish and store a line without room for it. Otherwise their lines could all wait for each other.
const OVERDRAFTS: usize = 8;

pub struct Bodies {
    rooms: Mutex<[Shares; 2]>,
    capacities: [usize; 2],
    pub overdrafts: Semaphore,
}

impl Default for Bodies {
    fn default() -> Bodies {
        Bodies::new(ROOM_BYTES)
    }
}

/// Keep it for as long as the bytes are in use.
pub struct Received<'b> {
    pub bytes: Bytes,
    bodies: &'b Bodies,
    subject: SubjectId,
    /// Of each room.
    taken: [usize; 2],
    /// How much of that is for `bytes` alone.
    own_bytes: usize,
}

impl Drop for Received<'_> {
    fn drop(&mut self) {
        for (room, taken) in self.bodies.rooms.lock().iter_mut().zip(self.taken) {
            room.count(self.subject, -(taken as isize));
        }
    }
}

impl Received<'_> {
    /// An array of digits takes fifty times its size once it is split.
    pub fn make_room_for(&mut self, messages: usize) -> Result<(), Error> {
        self.make_room_for_bytes(messages * MESSAGE_BYTES)
    }

    pub fn make_room_for_bytes(&mut self, bytes: usize) -> Result<(), Error> {
        let taken: usize = self.taken.iter().sum();
        self.grow_to(taken + bytes)
    }

    /// Gives back all room that has been made since the body was received.
    pub fn release_extra_room(&mut self) {
        self.shrink_to(self.own_bytes);
    }

    /// Takes or gives back room, so that it has so much. It keeps what it has if there is too little.
    pub fn resize(&mut self, bytes: usize) -> Result<(), Error> {
        match bytes.cmp(&self.taken.iter().sum()) {
            Ordering::Greater => return self.grow_to(bytes),
            Ordering::Less => self.shrink_to(bytes),
            Ordering::Equal => {}
        }
        Ok(())
    }

    fn shrink_to(&mut self, bytes: usize) {
        let beginning = bytes.min(BEGINNING_BYTES);
        let (mut rooms, kept) = (self.bodies.rooms.lock(), [beginning, bytes - beginning]);
        for (at, room) in rooms.iter_mut().enumerate() {
            room.count(self.subject, kept[at] as isize - self.taken[at] as isize);
        }
        self.taken = kept;
    }

    fn grow_to(&mut self, bytes: usize) -> Result<(), Error> {
        let full =
            || Error::new(Code::Overloaded, "the node is receiving all that it can; try again shortly");
        let beginning = bytes.min(BEGINNING_BYTES);
        let (mut rooms, wanted) = (self.bodies.rooms.lock(), [beginning, bytes - beginning]);
        for (at, room) in rooms.iter_mut().enumerate() {
            let (more, capacity) = (wanted[at] - self.taken[at], self.bodies.capacities[at]);
            let is_only_request = || room.of(self.subject) == self.taken[at];
            let admits = |modest| room.admits(self.subject, more, capacity, modest);
            if more > 0 && !(admits(capacity / MODEST_DIVISORS[at]) || is_only_request() && admits(capacity))
            {
                return Err(full());
            }
            room.count(self.subject, more as isize);
            self.taken[at] += more;
        }
        Ok(())
    }
}

impl Bodies {
    /// With so many bytes for what follows the bodies' beginnings.
    pub fn new(room_bytes: usize) -> Bodies {
        Bodies {
            rooms: Mutex::default(),
            capacities: [ROOM_BYTES, room_bytes],
            overdrafts: Semaphore::new(OVERDRAFTS),
        }
    }

    /// An empty body, through which its owner can make room.
    pub fn nothing(&self, subject: SubjectId) -> Received<'_> {
        Received { bytes: Bytes::new(), bodies: self, subject, taken: [0; 2], own_bytes: 0 }
    }

    pub async fn receive(
        &self,
        subject: SubjectId,
        (version, headers): (Version, &HeaderMap),
        body: Body,
        max_bytes: usize,
    ) -> Result<Received<'_>, Problem> {
        let length =
            headers.get(header::CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
        if length > Some(max_bytes) {
            return Err(too_large(max_bytes));
        }
        check_codings(headers)?;
        let per_window = if version == Version::HTTP_2 { LONGEST_ROUND_TRIP } else { Duration::ZERO };
        self.gather(subject, body.into_data_stream(), max_bytes, per_window).await
    }

    /// Room is taken for what has come, and not for what is announced, which costs the caller nothing.
    async fn gather(
        &self,
        subject: SubjectId,
        mut pieces: BodyDataStream,
        max_bytes: usize,
        per_window: Duration,
    ) -> Result<Received<'_>, Problem> {
        let (mut bytes, mut received, began) = (Vec::new(), self.nothing(subject), Instant::now());
        let due = |bytes: usize| {
            let excused = per_window * (bytes as u32 / REQUEST_WINDOW_BYTES);
            (began + excused).min(Instant::now()) + PATIENCE
        };
        while let Some(piece) = timeout_at(due(bytes.len()), pieces.next()).await.map_err(|_| late())? {
            let piece = piece.map_err(|_| Problem::bad_request("the body broke off"))?;
            if bytes.len() + piece.len() > max_bytes {
                return Err(too_large(max_bytes));
            }
            bytes.extend_from_slice(&piece);
            received.grow_to(bytes.capacity())?;
        }
        received.own_bytes = bytes.capacity();
        received.bytes = bytes.into();
        Ok(received)
    }
}

/// It takes no room, which those who may only consume could otherwise fill.
pub async fn is_empty(body: Body) -> Result<bool, Problem> {
    timeout(PATIENCE, axum::body::to_bytes(body, 0)).await.map(|bytes| bytes.is_ok()).map_err(|_| late())
}

/// Refuses a compressed body.
pub fn check_codings(headers: &HeaderMap) -> Result<(), Problem> {
    if headers.get_all(header::CONTENT_ENCODING).iter().any(|encoding| encoding != "identity") {
        return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "send the body uncompressed"));
    }
    if has_other_transfer_coding(headers) {
        let why = "Transfer-Encoding can only be chunked; send the body uncompressed";
        return Err(Problem::new(StatusCode::NOT_IMPLEMENTED, why));
    }
    Ok(())
}

/// hyper accepts any list of transfer codings that ends in `chunked`, and decodes only that last one.
fn has_other_transfer_coding(headers: &HeaderMap) -> bool {
    let mut codings = headers.get_all(header::TRANSFER_ENCODING).iter();
    codings.next().is_some_and(|first| !first.as_bytes().eq_ignore_ascii_case(b"chunked"))
        || codings.next().is_some()
}

pub fn late() -> Problem {
    Problem::new(StatusCode::REQUEST_TIMEOUT, format!("a body must arrive in {PATIENCE:?}"))
}

pub fn too_large(max_bytes: usize) -> Problem {
    Error::new(Code::MessageTooLarge, format!("this body may have {max_bytes} bytes; split it")).into()
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, stream};

    use super::*;

    /// So many bytes, and then silence.
    fn stalled(bytes: usize) -> Body {
        Body::from_stream(stream::iter([Ok::<_, Error>(vec![0; bytes])]).chain(stream::pending()))
    }

    #[tokio::test(start_paused = true)]
    async fn one_subjects_stalled_bodies_leave_room_for_anothers() {
        let (bodies, none) = (Bodies::default(), HeaderMap::new());
        let is_taken = async |subject, body| {
            bodies.receive(SubjectId(subject), (Version::HTTP_11, &none), body, WHOLE_BYTES).await.is_ok()
        };
        let sizes = [MAX_MESSAGE_BYTES; 70].into_iter().chain([BEGINNING_BYTES; 9_000]);
        let mut hogs: Vec<_> = sizes.map(|bytes| Box::pin(is_taken(1, stalled(bytes)))).collect();
        hogs.retain_mut(|hog| hog.now_or_never().is_none());
        assert!(!is_taken(1, "more".into()).await);
        assert!(is_taken(2, vec![0; MAX_MESSAGE_BYTES].into()).await);
        drop(hogs);
        assert!(is_taken(1, "more".into()).await);
    }

    #[test]
    fn a_subject_s_only_request_is_let_in_beside_one_that_fills_the_room() {
        let bodies = Bodies::default();
        let (mut hogs, mut only) = (Vec::new(), bodies.nothing(SubjectId(2)));
        while hogs.push_mut(bodies.nothing(SubjectId(1))).resize(MAX_MESSAGE_BYTES).is_ok() {}
        assert!(only.resize(ROOM_BYTES / 10).is_ok());
        assert!(bodies.nothing(SubjectId(2)).resize(MAX_MESSAGE_BYTES).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_far_caller_s_waits_for_its_window_do_not_count() {
        let (bodies, none) = (Bodies::default(), HeaderMap::new());
        let is_taken = async |version, round_trip| {
            let windows = futures_util::stream::iter(0..128).then(move |_| async move {
                tokio::time::sleep(round_trip).await;
                Ok::<_, std::io::Error>(vec![0; REQUEST_WINDOW_BYTES as usize])
            });
            let body = Body::from_stream(windows);
            bodies.receive(SubjectId::NO_TOKEN, (version, &none), body, 8 << 20).await.is_ok()
        };
        assert!(is_taken(Version::HTTP_2, LONGEST_ROUND_TRIP).await);
        assert!(!is_taken(Version::HTTP_2, 2 * LONGEST_ROUND_TRIP).await);
        assert!(!is_taken(Version::HTTP_11, LONGEST_ROUND_TRIP).await);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_bodies_keep_out_only_large_ones_and_only_for_a_while() {
        let (bodies, none) = (Bodies::default(), HeaderMap::new());
        let status = async |body| {
            bodies
                .receive(SubjectId::NO_TOKEN, (Version::HTTP_11, &none), body, WHOLE_BYTES)
                .await
                .err()
                .map(|problem| problem.status.as_u16())
        };
        let sizes = [MAX_MESSAGE_BYTES; 64].into_iter().chain([65 * BEGINNING_BYTES]);
        let mut hogs: Vec<_> = sizes.map(|bytes| Box::pin(status(stalled(bytes)))).collect();
        hogs.iter_mut().for_each(|hog| assert_eq!(hog.now_or_never(), None));

        assert_eq!(status(vec![0; BEGINNING_BYTES + 1].into()).await, Some(503));
        assert_eq!(status(vec![0; BEGINNING_BYTES].into()).await, None);
        let mut array = bodies
            .receive(SubjectId::NO_TOKEN, (Version::HTTP_11, &none), "[1,2,3]".into(), WHOLE_BYTES)
            .await
            .unwrap();
        assert!(array.make_room_for(3).is_ok() && array.make_room_for(4_000).is_err());
        for hog in hogs {
            assert_eq!(hog.await, Some(408));
        }
        assert_eq!(status(vec![0; MAX_MESSAGE_BYTES].into()).await, None);
        assert_eq!(status(stalled(WHOLE_BYTES + 1)).await, Some(413));
    }
}
