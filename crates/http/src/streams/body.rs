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
        if length > Some(MAX_MESSAGE_BYTES) {
            return Err(too_large());
        }
        if headers.get(header::CONTENT_ENCODING).is_some_and(|encoding| encoding != "identity") {
            return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "send the body uncompressed"));
        }
        let late =
            || Problem::new(StatusCode::REQUEST_TIMEOUT, format!("a body must arrive in {PATIENCE:?}"));
        timeout(PATIENCE, self.gather(body.into_data_stream())).await.map_err(|_| late())?
    }

    /// Room is taken for what has come, and not for what is announced, which costs the caller nothing.
    async fn gather(&self, mut pieces: BodyDataStream) -> Result<Received<'_>, Problem> {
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

fn too_large() -> Problem {
    Error::new(Code::MessageTooLarge, format!("a body may have {MAX_MESSAGE_BYTES} bytes; split it")).into()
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
    async fn stalled_bodies_keep_out_only_large_ones_and_only_for_a_while() {
        let (bodies, none) = (Bodies::default(), HeaderMap::new());
        let status =
            async |body| bodies.receive(&none, body).await.err().map(|problem| problem.status.as_u16());
        let sizes = [MAX_MESSAGE_BYTES; 64].into_iter().chain([65 * FREE_BYTES]);
        let mut hogs: Vec<_> = sizes.map(|bytes| Box::pin(status(stalled(bytes)))).collect();
        hogs.iter_mut().for_each(|hog| assert_eq!(hog.now_or_never(), None));

        assert_eq!(status(vec![0; FREE_BYTES + 1].into()).await, Some(503));
        assert_eq!(status(vec![0; FREE_BYTES].into()).await, None);
        for hog in hogs {
            assert_eq!(hog.await, Some(408));
        }
        assert_eq!(status(vec![0; MAX_MESSAGE_BYTES].into()).await, None);
        assert_eq!(status(stalled(MAX_MESSAGE_BYTES + 1)).await, Some(413));
    }
}
