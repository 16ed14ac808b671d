//! What a caller is told of one append: as an answer's status and headers, or as an outcome in a batch.

use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use runnel_client::{Append, Appended, Code, Error, Verdict};

use super::asked::Family;
use super::offset::Bookmark;
use super::{headers, preconditions};
use crate::Problem;

/// What the receipt needs to know of the append that was asked for.
#[derive(Clone, Copy)]
pub struct Posted {
    family: Family,
    /// The producer's epoch and seq.
    producer: Option<(u64, u64)>,
    has_body: bool,
}

impl Posted {
    pub fn new(family: Family, terms: &Append, has_body: bool) -> Posted {
        Posted { family, producer: terms.producer.as_ref().map(|it| (it.epoch, it.seq)), has_body }
    }
}

pub struct Receipt {
    pub verdict: Result<StatusCode, Problem>,
    pub end: Option<Bookmark>,
    pub is_closed: bool,
    pub producer_epoch: Option<u64>,
    pub producer_seq: Option<u64>,
    /// The seq that is due, and the one that came.
    pub gap: Option<(u64, u64)>,
}

impl From<Problem> for Receipt {
    fn from(problem: Problem) -> Receipt {
        Receipt { verdict: Err(problem), ..Receipt::of_end(&Appended::default()) }
    }
}

impl Receipt {
    /// One that only tells where the stream ends.
    pub fn of_end(appended: &Appended) -> Receipt {
        Receipt {
            verdict: Ok(StatusCode::NO_CONTENT),
            end: appended.end.map(|position| Bookmark { position, generation: appended.generation }),
            is_closed: appended.closed,
            producer_epoch: None,
            producer_seq: None,
            gap: None,
        }
    }

    pub fn new(posted: Posted, outcome: Result<Appended, Problem>) -> Receipt {
        match outcome {
            Ok(appended) => Receipt::of_verdict(posted, &appended),
            // Under `/v1/topics/`, only `If-Match: *` keeps a POST from creating the channel.
            Err(problem)
                if problem.status == StatusCode::NOT_FOUND
                    && problem.code == Code::NoSuchChannel.as_str_name()
                    && posted.family == Family::Topics =>
            {
                preconditions::failed("the channel does not exist").into()
            }
            Err(problem) => problem.into(),
        }
    }

    fn of_verdict(Posted { producer, has_body, .. }: Posted, appended: &Appended) -> Receipt {
        let (verdict, mut receipt) = (appended.verdict(), Receipt::of_end(appended));
        let (status, why) = match verdict {
            Verdict::Added | Verdict::Created | Verdict::Exists | Verdict::Repeated => {
                (receipt.producer_epoch, receipt.producer_seq) =
                    producer.map(|(epoch, _)| (epoch, appended.producer)).unzip();
                // That is how a producer tells new data from a repeat.
                if producer.is_some() && has_body && verdict != Verdict::Repeated {
                    receipt.verdict = Ok(StatusCode::OK);
                }
                return receipt;
            }
            Verdict::IsClosed => {
                return Receipt { verdict: Err(Error::from(Code::ChannelClosed).into()), ..receipt };
            }
            Verdict::OtherForm => (StatusCode::CONFLICT, "the stream has another content type"),
            Verdict::OutOfOrder => (StatusCode::CONFLICT, "Stream-Seq must sort above the last one accepted"),
            Verdict::WrongPosition => {
                (StatusCode::PRECONDITION_FAILED, "the stream does not end where the precondition requires")
            }
            Verdict::EpochBegunLate => {
                (StatusCode::BAD_REQUEST, "a new epoch must begin with Producer-Seq 0")
            }
            Verdict::StaleEpoch => {
                receipt.producer_epoch = Some(appended.producer);
                let why = "this producer has begun a later epoch, or may have been forgotten; stop, or check what is stored \
                           and begin the epoch after this answer's Producer-Epoch";
                (StatusCode::FORBIDDEN, why)
            }
            Verdict::Gap => {
                receipt.gap = Some((appended.producer, producer.map_or(0, |(_, seq)| seq)));
                (StatusCode::CONFLICT, "an earlier append of this producer is missing; send that first")
            }
        };
        Receipt { verdict: Err(Problem::new(status, why).with_code(verdict.as_str_name())), ..receipt }
    }

    pub fn headers(&self) -> HeaderMap {
        // With room for those that the guards add.
        let mut all = HeaderMap::with_capacity(12);
        all.extend(self.end.map(|offset| (headers::NEXT_OFFSET, headers::value(offset))));
        all.extend(self.is_closed.then_some((headers::CLOSED, headers::TRUE)));
        all.extend(self.producer_epoch.map(|epoch| (headers::PRODUCER_EPOCH, epoch.into())));
        all.extend(self.producer_seq.map(|seq| (headers::PRODUCER_SEQ, seq.into())));
        if let Some((expected, received)) = self.gap {
            all.extend([(headers::EXPECTED_SEQ, expected.into()), (headers::RECEIVED_SEQ, received.into())]);
        }
        all
    }
}

impl IntoResponse for Receipt {
    fn into_response(self) -> Response {
        let (headers, mut response) = (self.headers(), self.verdict.into_response());
        // To extend the response's own map would lose the room that this one has.
        let of_verdict = std::mem::replace(response.headers_mut(), headers);
        response.headers_mut().extend(of_verdict);
        response
    }
}
