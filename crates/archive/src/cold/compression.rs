//! Compresses an extent's messages as one stream, which is flushed after each. So a message has a **piece** of its own, which
//! depends on the messages before it in the stream, and on none after it.

use std::io;

use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress};
use zstd::stream::raw::{Decoder, Encoder, InBuffer, Operation, OutBuffer};

/// Every flush of DEFLATE ends with these bytes, so a piece leaves them out, as WebSockets do (RFC 7692).
const DEFLATE_TRAILER: [u8; 4] = [0, 0, 0xFF, 0xFF];
const DEFLATE_LEVEL: u32 = 7;
const ZSTD_LEVEL: i32 = 3;
/// A step gets at least this much room beyond the size of its input.
const SPARE_BYTES: usize = 512;

/// `journal/3460-chained-keys.md` has the sizes that each gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    /// Has the cheaper flush, which is most of what a token takes.
    Deflate = 1,
    /// Finds repeats that lie more than 32 KiB back.
    Zstd = 2,
}

impl Codec {
    pub const ALL: [Codec; 2] = [Codec::Deflate, Codec::Zstd];
}

/// Has `step` append to `out` until it has taken all of `input` and leaves room. It says how much it has taken and written.
fn pump(
    mut input: &[u8],
    out: &mut Vec<u8>,
    mut step: impl FnMut(&[u8], &mut [u8]) -> io::Result<(usize, usize)>,
) -> io::Result<()> {
    let mut room = input.len() + SPARE_BYTES;
    loop {
        let start = out.len();
        out.resize(start + room, 0);
        let (taken, written) = step(input, &mut out[start..])?;
        out.truncate(start + written);
        input = &input[taken..];
        match (taken, written) {
            _ if written == room => room *= 2,
            _ if input.is_empty() => return Ok(()),
            (0, 0) => return Err(io::ErrorKind::InvalidData.into()),
            _ => {}
        }
    }
}

/// An empty message has an empty piece.
#[derive(Default)]
pub struct Pieces {
    pub bytes: Vec<u8>,
    pub lengths: Vec<usize>,
}

/// Keeps the libraries' tables from one extent to the next.
pub struct PieceWriter {
    deflate: Compress,
    zstd: Encoder<'static>,
}

impl PieceWriter {
    pub fn new() -> PieceWriter {
        PieceWriter {
            deflate: Compress::new(Compression::new(DEFLATE_LEVEL), false),
            zstd: Encoder::new(ZSTD_LEVEL).expect("zstd has that level"),
        }
    }

    pub fn compress<'a>(
        &mut self,
        codec: Codec,
        messages: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<Pieces> {
        match codec {
            Codec::Deflate => self.deflate.reset(),
            Codec::Zstd => self.zstd.reinit()?,
        }
        let mut pieces = Pieces::default();
        for message in messages {
            let start = pieces.bytes.len();
            match codec {
                _ if message.is_empty() => {}
                Codec::Deflate => self.deflate(message, &mut pieces.bytes)?,
                Codec::Zstd => self.zstd(message, &mut pieces.bytes)?,
            }
            pieces.lengths.push(pieces.bytes.len() - start);
        }
        Ok(pieces)
    }

    fn deflate(&mut self, message: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        let stream = &mut self.deflate;
        pump(message, out, |input, out| {
            let (taken, written) = (stream.total_in(), stream.total_out());
            stream.compress(input, out, FlushCompress::Sync)?;
            Ok(((stream.total_in() - taken) as usize, (stream.total_out() - written) as usize))
        })?;
        assert!(out.ends_with(&DEFLATE_TRAILER), "the stream has been flushed");
        out.truncate(out.len() - DEFLATE_TRAILER.len());
        Ok(())
    }

    fn zstd(&mut self, message: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        pump(message, out, |input, out| {
            let (mut input, mut out) = (InBuffer::around(input), OutBuffer::around(out));
            self.zstd.run(&mut input, &mut out)?;
            self.zstd.flush(&mut out)?;
            Ok((input.pos(), out.pos()))
        })
    }
}

/// Takes one stream's pieces in their order.
pub enum PieceReader {
    Deflate(Decompress),
    Zstd(Decoder<'static>),
}

impl PieceReader {
    pub fn new(codec: Codec) -> io::Result<PieceReader> {
        Ok(match codec {
            Codec::Deflate => PieceReader::Deflate(Decompress::new(false)),
            Codec::Zstd => PieceReader::Zstd(Decoder::new()?),
        })
    }

    /// Appends a piece's message to `out`.
    pub fn read(&mut self, piece: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        match self {
            _ if piece.is_empty() => Ok(()),
            PieceReader::Deflate(stream) => pump(&[piece, &DEFLATE_TRAILER].concat(), out, |input, out| {
                let (taken, written) = (stream.total_in(), stream.total_out());
                stream.decompress(input, out, FlushDecompress::Sync)?;
                Ok(((stream.total_in() - taken) as usize, (stream.total_out() - written) as usize))
            }),
            PieceReader::Zstd(stream) => pump(piece, out, |input, out| {
                stream.run_on_buffers(input, out).map(|status| (status.bytes_read, status.bytes_written))
            }),
        }
    }
}
