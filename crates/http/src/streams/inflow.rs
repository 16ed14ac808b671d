//! The part of a streaming body that has arrived and is not yet stored.
//!
//! It has room for just that. Where room is short, it stops reading until there is some, and the caller's window then fills.

use std::future::poll_fn;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::http::StatusCode;
use futures_util::StreamExt;
use runnel_client::{Bytes, Code, Error};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, sleep_until};

use super::asked::Asked;
use super::body::{self, Bodies, Received};
use super::seam;
use crate::Problem;

/// About this much is received while a step is stored.
const AHEAD_BYTES: usize = 64 << 10;
/// A model may think for minutes between two pieces.
const SILENCE: Duration = Duration::from_secs(600);
/// How often a body that waits for room asks again.
pub const ROOM_PAUSE: Duration = Duration::from_millis(100);

/// Where a body may be cut.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cuts {
    Lines,
    Characters,
    Anywhere,
}

pub struct Inflow<'a> {
    asked: &'a Asked,
    bodies: &'a Bodies,
    pieces: BodyDataStream,
    pub cuts: Cuts,
    waiting: Vec<u8>,
    /// How much of `waiting` can be stored, which is all but an unfinished line or character.
    ready_bytes: usize,
    /// The memory of what was last taken, which is being stored.
    taken_bytes: usize,
    /// The most that one piece has added to what can be stored.
    pub largest_piece: usize,
    end: Option<Result<(), Problem>>,
    room: Received<'a>,
    /// Leave to finish a line without room for it, and by when.
    overdraft: Option<(SemaphorePermit<'a>, Instant)>,
}

impl<'a> Inflow<'a> {
    pub fn new(asked: &'a Asked, bodies: &'a Bodies, body: Body, cuts: Cuts) -> Inflow<'a> {
        Inflow {
            asked,
            bodies,
            pieces: body.into_data_stream(),
            cuts,
            waiting: Vec::new(),
            ready_bytes: 0,
            taken_bytes: 0,
            largest_piece: 0,
            end: None,
            room: bodies.nothing(asked.caller.subject_id()),
            overdraft: None,
        }
    }

    /// Waits for something to store. Gives `None` once the body has ended properly. What it gave before must have been dropped.
    pub async fn take(&mut self) -> Result<Option<Bytes>, Problem> {
        (self.taken_bytes, self.overdraft) = (0, None);
        while self.ready_bytes == 0 {
            if let Some(end) = &self.end {
                return end.clone().map(|()| None);
            }
            self.wait_for_room().await?;
            self.receive().await;
        }
        let rest = self.waiting.split_off(std::mem::take(&mut self.ready_bytes));
        let taken = std::mem::replace(&mut self.waiting, rest);
        self.taken_bytes = taken.capacity();
        Ok(Some(taken.into()))
    }

    /// Receives until there is enough for the next step. It never returns, and loses nothing when it is dropped.
    pub async fn read_ahead<T>(&mut self) -> T {
        while self.fit_room()
            && self.end.is_none()
            && self.ready_bytes < AHEAD_BYTES
            && self.overdraft.is_none()
        {
            self.receive().await;
        }
        std::future::pending().await
    }

    /// Whether what was last taken may be stored without room.
    pub fn has_overdraft(&self) -> bool {
        self.overdraft.is_some()
    }

    /// Says whether there is room for all that it has.
    fn fit_room(&mut self) -> bool {
        self.room.resize(self.taken_bytes + self.waiting.capacity()).is_ok()
    }

    async fn wait_for_room(&mut self) -> Result<(), Problem> {
        if self.fit_room() {
            self.overdraft = None;
        } else if self.overdraft.is_none() {
            let (mut permit, exchange) = (Box::pin(self.bodies.overdrafts.acquire()), &self.asked.exchange);
            while self.overdraft.is_none() && !self.fit_room() {
                tokio::select! {
                    error = poll_fn(|context| exchange.poll_over(context)) => return Err(error.into()),
                    permit = &mut permit => {
                        self.overdraft = Some((permit.expect("it is never closed"), Instant::now() + body::PATIENCE));
                    }
                    () = sleep(ROOM_PAUSE) => {}
                }
            }
        }
        Ok(())
    }

    async fn receive(&mut self) {
        let due = self.overdraft.as_ref().map(|&(_, due)| due);
        let silent =
            || Problem::new(StatusCode::REQUEST_TIMEOUT, format!("nothing has arrived for {SILENCE:?}"));
        let piece = tokio::select! {
            biased;
            error = poll_fn(|context| self.asked.exchange.poll_over(context)) => Err(error.into()),
            piece = self.pieces.next() => piece.transpose().map_err(|_| Problem::bad_request("the body broke off")),
            () = sleep_until(due.unwrap_or_else(|| Instant::now() + SILENCE)) => match due {
                Some(_) if self.fit_room() => return,
                Some(_) => Err(body::late()),
                None => Err(silent()),
            },
        };
        match piece {
            Ok(Some(piece)) => self.end = self.add(&piece).err().map(Err),
            Ok(None) => (self.end, self.ready_bytes) = (Some(Ok(())), self.waiting.len()),
            Err(problem) => self.end = Some(Err(problem)),
        }
    }

    fn add(&mut self, piece: &[u8]) -> Result<(), Problem> {
        let (before, was_ready) = (self.waiting.len(), self.ready_bytes);
        self.waiting.extend_from_slice(piece);
        self.ready_bytes = match self.cuts {
            Cuts::Lines => memchr::memrchr(b'\n', piece).map_or(was_ready, |at| before + at + 1),
            Cuts::Characters => was_ready + seam::whole_characters(&self.waiting[was_ready..]).len(),
            Cuts::Anywhere => self.waiting.len(),
        };
        self.largest_piece = self.largest_piece.max(self.ready_bytes - was_ready);
        if self.waiting.len() - self.ready_bytes > body::WHOLE_BYTES {
            let why = format!("a line may have {} bytes", body::WHOLE_BYTES);
            return Err(Error::new(Code::MessageTooLarge, why).into());
        }
        Ok(())
    }
}
