//! Receiving a request's body, within bounds on its size, on its time, and on the memory of all of them together.

use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::http::{HeaderMap, StatusCode, header};
use futures_util::StreamExt;
use runnel_client::limits::MAX_MESSAGE_BYTES;
use runnel_client::{Bytes, Code, Error};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::Problem;

const ALL_BYTES: usize = 64 << 20;
/// So much of each body is not counted, so that callers who hold all the room don't stop small appends.
const FREE_BYTES: usize = 8 << 10;
const PATIENCE: Duration = Duration::from_secs(30);
/// A caller that is still sending when its connection closes sees a reset instead of the refusal, and has to take the
/// outcome for unknown. So this much more is read and dropped.
const MAX_DROPPED_BYTES: usize = 16 << 20;

pub struct Bodies(Semaphore);

/// Keep it for as long as the bytes are in use.
pub struct Received<'b> {
    pub bytes: Bytes,
    _room: SemaphorePermit<'b>,
}

impl Default for Bodies {
    fn default() -> Bodies {
        Bodies(Semaphore::new(ALL_BYTES))
    }
}

impl Bodies {
    pub async fn receive(&self, headers: &HeaderMap, body: Body) -> Result<Received<'_>, Problem> {
        let length =
            headers.get(header::CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
        if headers.contains_key(header::EXPECT) && length > Some(MAX_MESSAGE_BYTES) {
            return Err(too_large());
        }
        let mut pieces = body.into_data_stream();
        let receive = async {
            let received = self.gather(&mut pieces).await;
            if received.is_err() {
                drop_rest(pieces).await;
            }
            received
        };
        let late =
            || Problem::new(StatusCode::REQUEST_TIMEOUT, format!("a body must arrive in {PATIENCE:?}"));
        let received = timeout(PATIENCE, receive).await.map_err(|_| late())??;
        if headers.get(header::CONTENT_ENCODING).is_some_and(|encoding| encoding != "identity") {
            return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "send the body uncompressed"));
        }
        Ok(received)
    }

    /// Room is taken for what has come, and not for what is announced, which costs the caller nothing.
    async fn gather(&self, pieces: &mut BodyDataStream) -> Result<Received<'_>, Problem> {
        let (mut bytes, mut room) = (Vec::new(), self.take(0)?);
        while let Some(piece) = pieces.next().await {
            let piece = piece.map_err(|_| Problem::bad_request("the body broke off"))?;
            if bytes.len() + piece.len() > MAX_MESSAGE_BYTES {
                return Err(too_large());
            }
            bytes.extend_from_slice(&piece);
            room.merge(self.take(bytes.capacity().saturating_sub(FREE_BYTES) - room.num_permits())?);
        }
        Ok(Received { bytes: bytes.into(), _room: room })
    }

    fn take(&self, bytes: usize) -> Result<SemaphorePermit<'_>, Error> {
        let full =
            || Error::new(Code::Overloaded, "the node is receiving all that it can; try again shortly");
        self.0.try_acquire_many(bytes as u32).map_err(|_| full())
    }
}

async fn drop_rest(mut pieces: BodyDataStream) {
    let mut dropped = 0;
    while dropped < MAX_DROPPED_BYTES
        && let Some(Ok(piece)) = pieces.next().await
    {
        dropped += piece.len();
    }
}

fn too_large() -> Problem {
    Error::new(Code::MessageTooLarge, format!("a body may have {MAX_MESSAGE_BYTES} bytes; split it")).into()
}
