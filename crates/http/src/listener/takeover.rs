//! Writes an event stream over HTTP/1.1 in the library's place, once that has written its head and first piece.
//!
//! The library keeps its buffers for as long as a connection lasts, and they would be most of a reader's memory.
//! Nothing is left to do but to put a length before each piece, and to notice when the caller goes.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;

use hyper::body::{Body, Buf};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::outflow::Paced;

pub async fn write_rest(mut stream: impl AsyncRead + AsyncWrite + Unpin, mut body: Paced) -> io::Result<()> {
    loop {
        let (next, mut unwanted) = (poll_fn(|context| Pin::new(&mut body).poll_frame(context)), [0]);
        let frame = tokio::select! {
            biased;
            frame = next => frame,
            // It has been told that the connection serves no further request.
            _ = stream.read(&mut unwanted) => return Ok(()),
        };
        let frame = frame.transpose().map_err(io::Error::other)?;
        let Some(mut piece) = frame.and_then(|frame| frame.into_data().ok()) else {
            return Box::pin(finish(stream, body)).await;
        };
        // A length of 0 would mean the end.
        if piece.has_remaining() {
            let length = format!("{:x}\r\n", piece.remaining());
            stream.write_all_buf(&mut Buf::chain(length.as_bytes(), &mut piece).chain(&b"\r\n"[..])).await?;
            stream.flush().await?;
        }
        piece.written();
    }
}

/// The body is kept, so that a node which is stopping waits for this.
async fn finish(mut stream: impl AsyncWrite + Unpin, _body: Paced) -> io::Result<()> {
    let finish = async {
        stream.write_all(b"0\r\n\r\n").await?;
        stream.shutdown().await
    };
    tokio::time::timeout(super::outflow::PATIENCE, finish).await?
}
