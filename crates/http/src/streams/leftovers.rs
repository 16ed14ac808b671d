//! A caller that is still sending when its connection closes sees a reset instead of the refusal, and has to take the
//! outcome for unknown. So the rest of a body that nobody wants is read and dropped, within bounds.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::{Extensions, header};
use futures_util::{Stream, StreamExt};

const MAX_BYTES: usize = 16 << 20;
const PATIENCE: Duration = Duration::from_secs(5);

pub fn clear_away(request: Request) -> Request {
    if request.body().is_end_stream() {
        return request;
    }
    let is_coming = !request.headers().contains_key(header::EXPECT);
    let extensions = request.extensions().clone();
    request
        .map(|body| Body::from_stream(Watched { rest: Some(body.into_data_stream()), is_coming, extensions }))
}

struct Watched {
    rest: Option<BodyDataStream>,
    /// A caller that has said `Expect` sends nothing until the body is first asked for.
    is_coming: bool,
    /// With the exchange, so that the listener counts the request until its body is done with.
    extensions: Extensions,
}

impl Stream for Watched {
    type Item = Result<Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        self.is_coming = true;
        let piece =
            ready!(self.rest.as_mut().map_or(Poll::Ready(None), |rest| rest.poll_next_unpin(context)));
        if !matches!(piece, Some(Ok(_))) {
            self.rest = None;
        }
        Poll::Ready(piece)
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        let Some(mut rest) = self.rest.take().filter(|_| self.is_coming) else { return };
        let extensions = std::mem::take(&mut self.extensions);
        tokio::spawn(tokio::time::timeout(PATIENCE, async move {
            let (_extensions, mut dropped) = (extensions, 0);
            while dropped < MAX_BYTES
                && let Some(Ok(piece)) = rest.next().await
            {
                dropped += piece.len();
            }
        }));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_is_under_way_for_as_long_as_its_body_is_awaited() {
        let exchange = Arc::new(());
        let endless = Body::from_stream(futures_util::stream::pending::<Result<Bytes, axum::Error>>());
        drop(clear_away(Request::builder().extension(exchange.clone()).body(endless).unwrap()));
        assert_eq!(Arc::strong_count(&exchange), 2);
        tokio::time::sleep(2 * PATIENCE).await;
        assert_eq!(Arc::strong_count(&exchange), 1);
    }
}
