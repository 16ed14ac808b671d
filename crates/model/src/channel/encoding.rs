//! A record's bytes, which are the same in the channel table and in the index.
//!
//! ```text
//! record  2 * era + uncounted | life | last | active_at | aged | counts | (stamp | bytes)* | part* | gaps? | writers? | groups | extras? | run
//! gaps    124 | gaps_since_activity, only if that is not 0
//! writers 126 | see [`Writers::encode`], only if some token's subject has written it
//! groups  count, cursor*, or else 127 | suspended_without_groups_until, if that is not 0,
//!         or 125 | overtime | the same, if it is a time of day
//! counts  stamps + 16 * parts + 128 if it has [extras](super::form)
//! part    messages | bytes | active_at - since
//! stamp   last - seq | active_at - time
//! cursor  group | last - committed | token | session | lease | served? | before? | skip? | failure? | timed? | rare
//! lease   span | lapses_at, only if there is a token and the session is 0
//! served  10 | active_at - served_at, only if served_at is not 0
//! before  11 | active_at - served_before_loan, likewise
//! skip    7 | 2 * round_after_skip + may_fail_late, only if that is not 0
//! failure 6 | deaths | reason, only if there is either
//! deaths  from the lowest byte up: worker_deaths, doubtful_deaths, awaits_parking + 2 * is_crash_looping, repeated_deaths,
//!         and four bytes of lasted
//! timed   12 + is_operator_s_time | until_time | overtime, only if a suspension is until a time of day
//! rare    0, or 1 + parked | round | suspended_until | retry_at | attempts,
//!         or under an operator's suspension 4 + parked | the same | operator_suspended_until,
//!         with 8 in place of 4 if that is for every group,
//!         or for a loan 3 | round | until | attempts
//! run     (address - previous address | length)*
//! ```

use runnel_proto::Token;

use super::form::Extras;
use super::writers::Writers;
use super::{Cursor, Lease, Loan, NO_SESSION, Owner, RUN_LENGTH, Record, Run, Stamp, Tenure};
use crate::codec::{Malformed, Put, Reader};
use crate::ids::{GroupId, SessionId, SubjectId};
use crate::message::{Address, Location};

/// A loan ends when its channel is paused, so it has none of those fields.
const LOAN: u8 = 3;
/// The first tag of a cursor that an operator has suspended. It is one higher if the cursor is parked too.
const SUSPENDED_BY_OPERATOR: u8 = 4;
/// Precedes the other tags of a cursor that has a failure's reason, or a count of workers' deaths.
const FAILURE: u8 = 6;
/// Precedes the other tags of a cursor whose holder has had a message skipped or deleted.
const SKIP: u8 = 7;
/// Like [`SUSPENDED_BY_OPERATOR`], if the operator named no group.
const SUSPENDED_WITH_EVERY_GROUP: u8 = 8;
/// Precedes a cursor's `served_at`.
const SERVED: u8 = 10;
/// Precedes a cursor's `served_before_loan`.
const SERVED_BEFORE_LOAN: u8 = 11;
/// Precedes the last tag of a cursor that is suspended until a time of day. It is one higher if an operator gave one.
const UNTIL_TIME: u8 = 12;
/// Stands in place of the count of cursors, which is 0, in a record that is suspended while its topic has no groups.
const SUSPENDED_WITHOUT_GROUPS: u8 = 127;
/// Stands in place of the count of cursors, and is followed by the record's writers and then by that count.
const WRITERS: u8 = 126;
/// Precedes [`SUSPENDED_WITHOUT_GROUPS`], if that suspension is until a time of day.
const UNTIL_TIME_WITHOUT_GROUPS: u8 = 125;
/// Like [`WRITERS`], and before those, for the span by which gaps have put `active_at` off.
const GAPS: u8 = 124;
/// Above any count of stamps and parts, so that only a record with extras takes a second byte for it.
const HAS_EXTRAS: u8 = 128;

/// Appends the encoding of a run.
pub fn encode_run(out: &mut Vec<u8>, run: &[Location]) {
    let mut previous = 0;
    for location in run {
        out.number(location.address.0.wrapping_sub(previous));
        out.number(location.length);
        previous = location.address.0;
    }
}

/// See [`encode_run`].
#[inline]
pub fn decode_run(bytes: &[u8]) -> Result<Run, Malformed> {
    let mut run = Run::new();
    read_run(bytes, &mut run).map(|()| run)
}

#[inline]
fn read_run(bytes: &[u8], run: &mut Run) -> Result<(), Malformed> {
    let (mut reader, mut address) = (Reader(bytes), 0u64);
    while !reader.is_empty() {
        if run.len() == RUN_LENGTH as usize {
            return Err(Malformed);
        }
        address = address.wrapping_add(reader.number()?);
        run.push(Location { address: Address(address), length: reader.number()? });
    }
    Ok(())
}

impl Record {
    /// Appends the record's encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        // Not as loops over arrays: those are stored by the number and copied whole, which stalls the processor.
        out.number(2 * u64::from(self.era) + u64::from(self.is_uncounted));
        out.number(self.life);
        out.number(self.last);
        out.number(self.active_at);
        self.encode_stamp(out, self.aged);
        let flag = if self.extras.is_some() { HAS_EXTRAS } else { 0 };
        out.number((self.stamps.len() + 16 * self.backlog.parts()) as u64 + u64::from(flag));
        for &stamp in &self.stamps {
            self.encode_stamp(out, stamp);
            out.number(stamp.bytes);
        }
        self.backlog.encode(self.active_at, out);
        if self.gaps_since_activity != 0 {
            out.push(GAPS);
            out.number(self.gaps_since_activity);
        }
        if !self.writers.is_only(SubjectId::NO_TOKEN) {
            out.push(WRITERS);
            self.writers.encode(out);
        }
        if self.suspended_without_groups_until == 0 {
            out.number(self.cursors.len() as u64);
        } else {
            if let Some(overtime) = self.overtime_without_groups {
                out.push(UNTIL_TIME_WITHOUT_GROUPS);
                out.number(overtime);
            }
            out.push(SUSPENDED_WITHOUT_GROUPS);
            out.number(self.suspended_without_groups_until);
        }
        for cursor in &self.cursors {
            out.number(cursor.group.0);
            out.number(self.last - cursor.committed);
            out.number(cursor.token().0);
            out.number(cursor.session().0);
            if let Some(lease) = cursor.lease() {
                out.number(lease.span);
                out.number(lease.lapses_at);
            }
            if cursor.served_at != 0 {
                out.push(SERVED);
                out.number(self.active_at - cursor.served_at);
            }
            if cursor.served_before_loan != 0 {
                out.push(SERVED_BEFORE_LOAN);
                out.number(self.active_at - cursor.served_before_loan);
            }
            if cursor.round_after_skip != 0 {
                out.push(SKIP);
                out.number(2 * cursor.round_after_skip + u64::from(cursor.may_fail_late));
            }
            let reason = self.failure_reason(cursor);
            if cursor.worker_deaths != 0 || !reason.is_empty() {
                out.push(FAILURE);
                let flags = u8::from(cursor.awaits_parking) + 2 * u8::from(cursor.is_crash_looping);
                let deaths = [cursor.worker_deaths, cursor.doubtful_deaths, flags, cursor.repeated_deaths];
                out.number(u64::from(u32::from_le_bytes(deaths)) | u64::from(cursor.lasted) << 32);
                out.string(reason.as_bytes());
            }
            if cursor.until_time != 0 {
                out.push(UNTIL_TIME + u8::from(cursor.is_operator_s_time));
                out.number(cursor.until_time);
                out.number(cursor.overtime);
            }
            let rare = [cursor.round, cursor.suspended_until, cursor.retry_at, cursor.attempts.into()];
            if let Some(loan) = cursor.loan() {
                out.push(LOAN);
                [cursor.round, loan.until, cursor.attempts.into()]
                    .into_iter()
                    .for_each(|number| out.number(number));
            } else if rare[0] | rare[1] | rare[2] | rare[3] == 0 && !cursor.parked {
                out.push(0);
            } else if cursor.operator_suspended_until != 0 {
                let tag = if cursor.suspends_new_groups {
                    SUSPENDED_WITH_EVERY_GROUP
                } else {
                    SUSPENDED_BY_OPERATOR
                };
                out.push(tag + u8::from(cursor.parked));
                rare.into_iter().for_each(|number| out.number(number));
                out.number(cursor.operator_suspended_until);
            } else {
                out.push(1 + u8::from(cursor.parked));
                rare.into_iter().for_each(|number| out.number(number));
            }
        }
        self.extras.iter().for_each(|extras| extras.encode(self.active_at, out));
        encode_run(out, &self.tail);
    }

    /// About how much its encoding will grow before the tail becomes a run.
    pub fn growth(&self) -> usize {
        const LOCATION_BYTES: usize = 8;
        (RUN_LENGTH as usize - 1).saturating_sub(self.tail.len()) * LOCATION_BYTES
    }

    fn encode_stamp(&self, out: &mut Vec<u8>, stamp: Stamp) {
        out.number(self.last - stamp.seq);
        if self.last != 0 {
            out.number(self.active_at - stamp.time);
        }
    }

    /// See [`Record::encode`]. No bytes at all are the record of a name that was never used.
    pub fn decode(bytes: &[u8]) -> Result<Record, Malformed> {
        let mut record = Record::default();
        record.read(bytes).map(|()| record)
    }

    /// The life of an encoded record as it was written, or 0 if it has none or is malformed.
    pub fn stored_life(bytes: &[u8]) -> u64 {
        let mut reader = Reader(bytes);
        reader.number::<u32>().and_then(|_era| reader.number()).unwrap_or(0)
    }

    /// Decodes in place. A record is large, and to move it costs as much as to decode it.
    #[inline]
    pub fn read(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        if bytes.is_empty() {
            *self = Record::default();
            return Ok(());
        }
        self.stamps.clear();
        self.cursors.clear();
        self.tail.clear();
        self.reasons.clear();
        let record = self;
        let reader = &mut Reader(bytes);
        let era: u32 = reader.number()?;
        (record.era, record.is_uncounted, record.life) = (era / 2, era % 2 == 1, reader.number()?);
        (record.last, record.active_at) = (reader.number()?, reader.number()?);
        record.aged = record.decode_stamp(reader)?;
        let counts = reader.number::<u8>()?;
        for _ in 0..counts % 16 {
            let stamp = record.decode_stamp(reader)?;
            record.stamps.push(Stamp { bytes: reader.number()?, ..stamp });
        }
        record.backlog.read(usize::from(counts % HAS_EXTRAS / 16), record.active_at, reader)?;
        let mut cursors = reader.number::<u8>()?;
        record.gaps_since_activity = 0;
        if cursors == GAPS {
            (record.gaps_since_activity, cursors) = (reader.number()?, reader.number()?);
        }
        record.writers = Writers::default();
        if cursors == WRITERS {
            record.writers = Writers::decode(reader)?;
            cursors = reader.number()?;
        }
        record.overtime_without_groups = None;
        if cursors == UNTIL_TIME_WITHOUT_GROUPS {
            (record.overtime_without_groups, cursors) = (Some(reader.number()?), reader.number()?);
        }
        (cursors, record.suspended_without_groups_until) = match cursors {
            SUSPENDED_WITHOUT_GROUPS => (0, reader.number()?),
            count => (count, 0),
        };
        for _ in 0..cursors {
            let mut cursor = Cursor {
                group: GroupId(reader.number()?),
                committed: below(record.last, reader)?,

                ..Cursor::default()
            };
            cursor.owner = read_owner(reader)?;
            let mut paused = reader.number::<u8>()?;
            if paused == SERVED {
                cursor.served_at = below(record.active_at, reader)?;
                paused = reader.number()?;
            }
            if paused == SERVED_BEFORE_LOAN {
                cursor.served_before_loan = below(record.active_at, reader)?;
                paused = reader.number()?;
            }
            if paused == SKIP {
                let skip = reader.number::<u64>()?;
                (cursor.round_after_skip, cursor.may_fail_late) = (skip / 2, skip % 2 == 1);
                paused = reader.number()?;
            }
            if paused == FAILURE {
                let [deaths, doubtful, flags, repeated, lasted @ ..] = reader.number::<u64>()?.to_le_bytes();
                (cursor.worker_deaths, cursor.doubtful_deaths) = (deaths, doubtful);
                (cursor.awaits_parking, cursor.is_crash_looping) = (flags & 1 != 0, flags & 2 != 0);
                (cursor.repeated_deaths, cursor.lasted) = (repeated, u32::from_le_bytes(lasted));
                let reason = str::from_utf8(reader.string()?).map_err(|_| Malformed)?;
                record.set_failure_reason(cursor.group, reason);
                paused = reader.number()?;
            }
            if paused == UNTIL_TIME || paused == UNTIL_TIME + 1 {
                cursor.is_operator_s_time = paused != UNTIL_TIME;
                (cursor.until_time, cursor.overtime) = (reader.number()?, reader.number()?);
                paused = reader.number()?;
            }
            if paused == LOAN {
                cursor.round = reader.number()?;
                let loan = Loan { session: cursor.session(), until: reader.number()? };
                cursor.owner.as_mut().ok_or(Malformed)?.tenure = Tenure::Loan(loan);
                cursor.attempts = reader.number()?;
            } else if paused != 0 {
                (cursor.round, cursor.suspended_until) = (reader.number()?, reader.number()?);
                (cursor.retry_at, cursor.attempts) = (reader.number()?, reader.number()?);
                cursor.parked =
                    [2, SUSPENDED_BY_OPERATOR + 1, SUSPENDED_WITH_EVERY_GROUP + 1].contains(&paused);
                cursor.suspends_new_groups = paused >= SUSPENDED_WITH_EVERY_GROUP;
                if paused >= SUSPENDED_BY_OPERATOR {
                    cursor.operator_suspended_until = reader.number()?;
                }
            }
            record.cursors.push(cursor);
        }
        record.extras = None;
        if counts >= HAS_EXTRAS {
            let (extras, rest) = Extras::decode(record.active_at, reader.0)?;
            (record.extras, reader.0) = (Some(extras), rest);
        }
        read_run(reader.0, &mut record.tail)?;
        if record.last == u64::MAX || record.tail.len() as u64 > record.last {
            return Err(Malformed);
        }
        Ok(())
    }

    fn decode_stamp(&self, reader: &mut Reader) -> Result<Stamp, Malformed> {
        let seq = below(self.last, reader)?;
        Ok(Stamp { seq, time: if self.last == 0 { 0 } else { below(self.active_at, reader)? }, bytes: 0 })
    }
}

/// A loan looks like an attach here. A later tag tells them apart.
#[inline]
fn read_owner(reader: &mut Reader) -> Result<Option<Owner>, Malformed> {
    let (token, session) = (Token(reader.number()?), SessionId(reader.number()?));
    if token == Token(0) {
        return Ok(None);
    }
    if session != NO_SESSION {
        return Ok(Some(Owner { token, tenure: Tenure::Attached(session) }));
    }
    let lease = Lease { span: reader.number()?, lapses_at: reader.number()? };
    if lease.span == 0 { Err(Malformed) } else { Ok(Some(Owner { token, tenure: Tenure::Lease(lease) })) }
}

fn below(base: u64, reader: &mut Reader) -> Result<u64, Malformed> {
    base.checked_sub(reader.number()?).ok_or(Malformed)
}
