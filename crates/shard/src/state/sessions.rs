//! What a shard remembers of each client: the outcomes of the calls that it may yet retry.
//!
//! Every call says which is the oldest that its client still awaits, so a session holds about as
//! many outcomes as the client has calls in flight, however long it lives. An outcome is never dropped while it
//! is awaited. The memory is bounded by the leader instead, which refuses new calls by the [`Usage`] counted here.

use std::collections::VecDeque;

use bytes::Bytes;
use runnel_model::append::Receipt;
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::command::{ClientId, Origin};
use runnel_model::fingerprint::Fingerprint;
use runnel_model::ids::{Map, SessionId, SubjectId};
use runnel_model::storage::INDEX_ENTRY_BYTES;
use runnel_proto::limits::RESERVED_OUTCOMES;
use runnel_proto::wire::Paused;
use runnel_proto::{Code, Position, Token};

use crate::prefetch::{Stage, prefetch_after, prefetch_line};

/// About what a checkpoint writes for a session, and for each of its outcomes.
const SESSION_BYTES: u64 = INDEX_ENTRY_BYTES + 32;
pub const OUTCOME_BYTES: u64 = 16;

/// What came of a call. Every replica comes to the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    Sent(Position),
    Attached(Token),
    /// Not a [`Paused`], in whose padding the tag would lie in the way of a [`Receipt`].
    Paused {
        suspended_until: u64,
        retry_at: u64,
        attempts: u32,
        parked: bool,
    },
    Refused(Code),
    Appended(Receipt),
}

const _: () = assert!(size_of::<Outcome>() <= size_of::<Paused>());

impl From<Paused> for Outcome {
    fn from(Paused { suspended_until, retry_at, attempts, parked }: Paused) -> Outcome {
        Outcome::Paused { suspended_until, retry_at, attempts, parked }
    }
}

impl Outcome {
    #[inline]
    fn is_success(self) -> bool {
        match self {
            Outcome::Refused(_) => false,
            Outcome::Appended(receipt) => receipt.is_success(),
            _ => true,
        }
    }

    /// Whether the call took effect.
    #[inline]
    pub fn is_effective(self) -> bool {
        match self {
            Outcome::Refused(_) => false,
            Outcome::Appended(receipt) => receipt.is_accepted(),
            _ => true,
        }
    }
}

/// What a session knows about a call that arrives with a number which has been used before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recollection {
    /// This very call was applied.
    Applied(Outcome),
    /// A different call was applied under this number, so the client has been copied.
    OtherCall,
    /// The client has said that it no longer awaits this number, and any outcome has been dropped.
    GivenUp,
    /// No call has been applied under this number.
    NeverApplied,
}

/// The outcome of one call that may yet be retried.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Remembered {
    /// The low 32 bits of the call's number, which is at most `MAX_AWAITED` below the session's last.
    number: u32,
    fingerprint: Fingerprint,
    outcome: Outcome,
}

impl Remembered {
    const BLANK: Remembered =
        Remembered { number: 0, fingerprint: Fingerprint([0; 4]), outcome: Outcome::Done };

    /// How far this call's number lies below `last`, the highest in its session.
    fn distance_below(&self, last: u64) -> u64 {
        (last as u32).wrapping_sub(self.number).into()
    }
}

/// What some sessions take up in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub sessions: u64,
    /// The outcomes beyond the [`RESERVED_OUTCOMES`] of each session.
    pub outcomes: u64,
}

impl Usage {
    /// One session, with its reserved outcomes.
    pub const SESSION: Usage = Usage { sessions: 1, outcomes: 0 };
    pub const OUTCOME: Usage = Usage { sessions: 0, outcomes: 1 };

    /// A session is charged 512 bytes: half for the tables that find it, and half for its reserved outcomes.
    pub fn session_bytes(self) -> u64 {
        self.sessions * 512
    }

    pub fn outcome_bytes(self) -> u64 {
        self.outcomes * size_of::<Remembered>() as u64
    }

    pub fn bytes(self) -> u64 {
        self.session_bytes() + self.outcome_bytes()
    }
}

impl std::ops::Add for Usage {
    type Output = Usage;

    fn add(self, other: Usage) -> Usage {
        Usage { sessions: self.sessions + other.sessions, outcomes: self.outcomes + other.outcomes }
    }
}

impl std::ops::Sub for Usage {
    type Output = Usage;

    fn sub(self, other: Usage) -> Usage {
        Usage { sessions: self.sessions - other.sessions, outcomes: self.outcomes - other.outcomes }
    }
}

/// [`Usage`] summed for each subject and for the whole shard.
#[derive(Debug, Default)]
pub struct UsageSums {
    total: Usage,
    /// Only the subjects that use something.
    by_subject: Map<SubjectId, Usage>,
}

impl UsageSums {
    pub fn total(&self) -> Usage {
        self.total
    }

    #[inline]
    pub fn of(&self, subject: SubjectId) -> Usage {
        self.by_subject.get(&subject).copied().unwrap_or_default()
    }

    #[inline]
    pub fn add(&mut self, subject: SubjectId, usage: Usage) {
        self.total = self.total + usage;
        let sum = self.by_subject.entry(subject).or_default();
        *sum = *sum + usage;
    }

    /// One of the subject's sessions has grown or shrunk.
    #[inline]
    fn replace(&mut self, subject: SubjectId, before: Usage, after: Usage) {
        self.total = self.total + after - before;
        let sum = self.by_subject.get_mut(&subject).expect("the session has been added");
        *sum = *sum + after - before;
    }

    #[inline]
    pub fn remove(&mut self, subject: SubjectId, usage: Usage) {
        self.total = self.total - usage;
        let sum = self.by_subject.get_mut(&subject).expect("only what was added is removed");
        *sum = *sum - usage;
        if *sum == Usage::default() {
            self.by_subject.remove(&subject);
        }
    }
}

/// The fields that each call needs fill one line of the processor's cache.
#[derive(Debug, Default, PartialEq)]
#[repr(C, align(64))]
struct Session {
    /// The highest call that has been applied.
    last: u64,
    /// The outcomes of calls below this one have been dropped.
    oldest_awaited: u64,
    subject: SubjectId,
    /// At least so many of the last outcomes are successes with consecutive numbers, which spares a look at them.
    streak: u32,
    dirty: bool,
    outcomes: VecDeque<Remembered>,
    client: ClientId,
}

#[derive(Default)]
pub struct Sessions {
    /// They are boxed, so that a lookup stays within a few kilobytes and can ask for the session ahead.
    by_id: Map<SessionId, Box<Session>>,
    by_client: Map<ClientId, SessionId>,
    sums: UsageSums,
    dirty: Vec<SessionId>,
    /// What the next checkpoint must write for those.
    dirty_bytes: u64,
}

impl Sessions {
    pub fn restore(saved: &[(SessionId, Bytes)]) -> Result<Sessions, Malformed> {
        let mut sessions = Sessions::default();
        for (id, bytes) in saved {
            let session = Session::decode(bytes)?;
            sessions.by_client.insert(session.client, *id);
            sessions.sums.add(session.subject, session.usage());
            sessions.by_id.insert(*id, Box::new(session));
        }
        Ok(sessions)
    }

    pub fn of_client(&self, client: &ClientId) -> Option<SessionId> {
        self.by_client.get(client).copied()
    }

    /// The highest call that has been applied.
    pub fn last(&self, id: SessionId) -> Option<u64> {
        self.by_id.get(&id).map(|session| session.last)
    }

    /// Looks up a call among those that have been applied. Only a call with the same fingerprint gets an outcome.
    pub fn recall(&self, id: SessionId, number: u64, fingerprint: Fingerprint) -> Recollection {
        let Some(session) = self.by_id.get(&id).filter(|session| number >= session.oldest_awaited) else {
            return Recollection::GivenUp;
        };
        match session.find(number) {
            Some(call) if call.fingerprint == fingerprint => Recollection::Applied(call.outcome),
            Some(_) => Recollection::OtherCall,
            None => Recollection::NeverApplied,
        }
    }

    /// Whether a call names no earlier one that must have succeeded, or that one has.
    #[inline]
    pub fn may_follow(&self, origin: Origin) -> bool {
        origin.previous == 0 || self.has_succeeded(origin.session, origin.previous)
    }

    /// Whether a call is known to have succeeded, which may have been earlier in the entry that is being applied.
    #[inline]
    fn has_succeeded(&self, id: SessionId, number: u64) -> bool {
        self.by_id.get(&id).is_some_and(|session| {
            let is_found = || session.find(number).is_some_and(|call| call.outcome.is_success());
            let is_in_streak = session.last.wrapping_sub(number) < session.streak.into();
            debug_assert!(!is_in_streak || is_found());
            is_in_streak || is_found()
        })
    }

    /// What the sessions take up.
    pub fn sums(&self) -> &UsageSums {
        &self.sums
    }

    /// Whose a session is.
    #[inline]
    pub fn subject(&self, id: SessionId) -> SubjectId {
        self.by_id.get(&id).map_or(SubjectId::NO_TOKEN, |session| session.subject)
    }

    /// Whose a session is, and what it takes up.
    pub fn usage(&self, id: SessionId) -> Option<(SubjectId, Usage)> {
        self.by_id.get(&id).map(|session| (session.subject, session.usage()))
    }

    /// How many more outcomes a session could take without using more than it does now, once it had dropped
    /// those of the calls below `oldest_awaited`.
    pub fn room_in(&self, id: SessionId, oldest_awaited: u64) -> usize {
        let Some(session) = self.by_id.get(&id) else { return 0 };
        session.len().max(RESERVED_OUTCOMES as usize) - session.len_from(oldest_awaited)
    }

    /// How many outcomes a session would keep if it dropped those of the calls below `oldest_awaited`.
    pub fn outcomes_from(&self, id: SessionId, oldest_awaited: u64) -> usize {
        self.by_id.get(&id).map_or(0, |session| session.len_from(oldest_awaited))
    }

    /// Whether the next checkpoint will write a session.
    pub fn is_dirty(&self, id: SessionId) -> bool {
        self.by_id.get(&id).is_some_and(|session| session.dirty)
    }

    /// About the most that [`Sessions::take_changed`] will add to the index.
    pub fn unsaved_bytes(&self) -> u64 {
        self.dirty_bytes
    }

    pub fn open(&mut self, id: SessionId, client: ClientId, subject: SubjectId) {
        self.dirty_bytes += SESSION_BYTES;
        self.sums.add(subject, Usage::SESSION);
        self.by_client.insert(client, id);
        self.by_id.insert(id, Box::new(Session { client, subject, dirty: true, ..Session::default() }));
        self.dirty.push(id);
    }

    pub fn forget(&mut self, id: SessionId) {
        if let Some(session) = self.by_id.remove(&id) {
            self.by_client.remove(&session.client);
            self.sums.remove(session.subject, session.usage());
            self.dirty_bytes = self.dirty_bytes - session.unsaved_bytes() + INDEX_ENTRY_BYTES;
            if !session.dirty {
                self.dirty.push(id);
            }
        }
    }

    /// Brings a session into the processor's cache, and then the place of its next outcome.
    #[inline(always)]
    pub fn warm(&self, stage: Stage, id: SessionId) {
        match stage {
            Stage::First => self.by_id.get(&id).into_iter().for_each(|session| prefetch_line(&**session)),
            Stage::Second => {}
            Stage::Third => {
                let last = self.by_id.get(&id).and_then(|session| session.outcomes.back());
                last.into_iter().for_each(prefetch_after);
            }
        }
    }

    /// Remembers a call's outcome, and drops those that the call says are no longer awaited.
    #[inline(always)]
    pub fn record(&mut self, origin: Origin, outcome: Outcome) {
        // A leader begins only once all earlier entries are applied, and keeps track from there.
        let session = self.by_id.get_mut(&origin.session).expect("a leader proposes only for open sessions");
        assert!(origin.number > session.last, "a leader proposes no call twice");
        let usage_before = session.usage();
        self.dirty_bytes -= session.unsaved_bytes();
        session.drop_before(origin.number.saturating_sub(origin.awaited.into()));
        let is_next = origin.number == session.last + 1;
        // Passed to the queue, it would be read back from the stack, which waits for every store before it.
        *session.outcomes.push_back_mut(Remembered::BLANK) =
            Remembered { number: origin.number as u32, fingerprint: origin.fingerprint, outcome };
        session.last = origin.number;
        let streak = if is_next { session.streak + 1 } else { 1 };
        session.streak = if outcome.is_success() { streak.min(session.len() as u32) } else { 0 };
        if session.usage() != usage_before {
            self.sums.replace(session.subject, usage_before, session.usage());
        }
        if !std::mem::replace(&mut session.dirty, true) {
            self.dirty.push(origin.session);
        }
        self.dirty_bytes += session.unsaved_bytes();
    }

    /// Every session as a checkpoint stores it.
    pub fn encode_all(&self) -> Vec<(SessionId, Bytes)> {
        self.by_id.iter().map(|(&id, session)| (id, session.encode())).collect()
    }

    /// The sessions that have changed, for a checkpoint. One that was forgotten has no bytes.
    pub fn take_changed(&mut self) -> Vec<(SessionId, Bytes)> {
        self.dirty_bytes = 0;
        let encode = |session: &mut Box<Session>| {
            session.dirty = false;
            session.outcomes.shrink_to(session.outcomes.len() * 5 / 4 + 4);
            session.encode()
        };
        self.dirty.drain(..).map(|id| (id, self.by_id.get_mut(&id).map(encode).unwrap_or_default())).collect()
    }
}

impl Session {
    /// How many outcomes it has.
    #[inline]
    fn len(&self) -> usize {
        self.outcomes.len()
    }

    /// How many of those are of the calls from `number` on.
    fn len_from(&self, number: u64) -> usize {
        let earlier =
            self.outcomes.partition_point(|call| self.last - call.distance_below(self.last) < number);
        self.outcomes.len() - earlier
    }

    #[inline]
    fn drop_before(&mut self, oldest_awaited: u64) {
        if oldest_awaited <= self.oldest_awaited {
            return;
        }
        self.oldest_awaited = oldest_awaited;
        // The streak's numbers follow from `last`, which spares a miss in the processor's cache.
        let kept = match (self.last + 1).saturating_sub(oldest_awaited) {
            kept if kept <= self.streak.into() => kept as usize,
            _ => self.len_from(oldest_awaited),
        };
        for _ in kept..self.len() {
            self.outcomes.pop_front();
        }
        // The budget counts outcomes and not capacity, so a burst's room is given back as soon as its outcomes go.
        if self.outcomes.capacity() > 4 * kept.max(RESERVED_OUTCOMES as usize) {
            self.outcomes.shrink_to(2 * kept.max(RESERVED_OUTCOMES as usize));
        }
    }

    #[inline]
    fn unsaved_bytes(&self) -> u64 {
        if self.dirty { SESSION_BYTES + self.len() as u64 * OUTCOME_BYTES } else { 0 }
    }

    #[inline]
    fn usage(&self) -> Usage {
        Usage { sessions: 1, outcomes: (self.len() as u64).saturating_sub(RESERVED_OUTCOMES.into()) }
    }
}

/// `client (16) | subject | last | oldest_awaited | (last - number | fingerprint (4) | kind | fields)*`
impl Session {
    /// Few calls take a number and no entry, so a call's place can mostly be guessed.
    #[inline]
    fn guess(&self, number: u64) -> Option<&Remembered> {
        let from_end = usize::try_from(self.last.checked_sub(number)?).ok()?;
        self.outcomes.get(self.outcomes.len().checked_sub(1)?.checked_sub(from_end)?)
    }

    /// The call that was applied under a number, unless its outcome has been dropped.
    fn find(&self, number: u64) -> Option<Remembered> {
        let number_of = |call: &Remembered| self.last - call.distance_below(self.last);
        if let Some(&call) = self.guess(number).filter(|call| number_of(call) == number) {
            return Some(call);
        }
        self.outcomes.binary_search_by_key(&number, number_of).ok().map(|at| self.outcomes[at])
    }

    fn encode(&self) -> Bytes {
        let mut out = self.client.to_vec();
        out.number(self.subject.0);
        out.number(self.last);
        out.number(self.oldest_awaited);
        for call in &self.outcomes {
            out.number(call.distance_below(self.last));
            out.extend_from_slice(&call.fingerprint.0);
            let fields: &[u64] = match call.outcome {
                Outcome::Done => &[0],
                Outcome::Sent(position) => &[1, position.life, position.seq],
                Outcome::Attached(token) => &[2, token.0],
                Outcome::Paused { suspended_until, retry_at, attempts, parked } => {
                    &[3, suspended_until, retry_at, attempts.into(), parked.into()]
                }
                Outcome::Refused(code) => &[4, code as u64],
                Outcome::Appended(receipt) => {
                    out.push(5);
                    &receipt.to_numbers()
                }
            };
            fields.iter().for_each(|&field| out.number(field));
        }
        out.into()
    }

    fn decode(bytes: &[u8]) -> Result<Session, Malformed> {
        let mut reader = Reader(bytes);
        let (client, subject) = (reader.array()?, SubjectId(reader.number()?));
        let mut session = Session { client, subject, last: reader.number()?, ..Session::default() };
        session.oldest_awaited = reader.number()?;
        while !reader.is_empty() {
            let number = session.last.checked_sub(reader.number()?).ok_or(Malformed)? as u32;
            let fingerprint = Fingerprint(reader.array()?);
            let outcome = match reader.number::<u8>()? {
                0 => Outcome::Done,
                1 => Outcome::Sent(Position::new(reader.number()?, reader.number()?)),
                2 => Outcome::Attached(Token(reader.number()?)),
                3 => Outcome::Paused {
                    suspended_until: reader.number()?,
                    retry_at: reader.number()?,
                    attempts: reader.number()?,
                    parked: reader.number::<u8>()? != 0,
                },
                4 => Outcome::Refused(Code::try_from(reader.number::<i32>()?).map_err(|_| Malformed)?),
                5 => Outcome::Appended(Receipt::from_numbers([
                    reader.number()?,
                    reader.number()?,
                    reader.number()?,
                    reader.number()?,
                ])),
                _ => return Err(Malformed),
            };
            session.outcomes.push_back(Remembered { number, fingerprint, outcome });
        }
        Ok(session)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use proptest::prelude::*;
    use runnel_proto::wire::Appended;

    const PRINT: Fingerprint = Fingerprint([1, 2, 3, 4]);

    proptest! {
        #[test]
        fn a_call_may_follow_exactly_the_successes_that_are_still_awaited(
            calls in prop::collection::vec((1..3u64, 0..8u32, prop::bool::weighted(0.8)), 1..30),
        ) {
            let (session, mut sessions, mut number) = (SessionId(1), Sessions::default(), 0);
            sessions.open(session, [9; 16], SubjectId(3));
            for (gap, awaited, succeeds) in calls {
                number += gap;
                let origin = Origin { session, number, awaited, fingerprint: PRINT, previous: 0 };
                sessions.record(origin, if succeeds { Outcome::Done } else { Outcome::Refused(Code::Unread) });
                for previous in 1..=number + 1 {
                    let is_known = sessions.recall(session, previous, PRINT) == Recollection::Applied(Outcome::Done);
                    prop_assert_eq!(sessions.may_follow(Origin { previous, ..origin }), is_known);
                }
            }
        }

        #[test]
        fn sessions_have_exactly_the_outcomes_that_are_awaited(
            seed: u64, most_awaited in prop_oneof![1..12u64, 60..5_000u64], rarity in prop_oneof![2..30u64, Just(1 << 20)],
        ) {
            let mut random = seed;
            let mut below = |limit: u64| {
                random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                (random >> 33) % limit
            };
            let (mut sessions, mut models) = (Sessions::default(), [(); 3].map(|()| (0, BTreeMap::new())));
            (0..3).for_each(|at| sessions.open(SessionId(at), [at as u8; 16], SubjectId(at % 2)));
            for _ in 0..4_596 {
                let session = SessionId(below(3));
                let (last, model) = &mut models[session.0 as usize];
                *last += 1 + u64::from(below(rarity) == 0);
                let (number, awaited) = (*last, most_awaited - below(2));
                let outcome = if below(rarity) == 0 { Outcome::Refused(Code::Unread) } else { Outcome::Sent(Position::new(session.0, number)) };
                sessions.record(Origin { session, number, awaited: awaited as u32, fingerprint: PRINT, previous: 0 }, outcome);
                *model = model.split_off(&number.saturating_sub(awaited));
                model.insert(number, outcome);

                let asked = (number + 1).saturating_sub(below(most_awaited.min(100) + 3)).max(1);
                let recalled = match sessions.recall(session, asked, PRINT) { Recollection::Applied(it) => Some(it), _ => None };
                prop_assert_eq!(recalled, model.get(&asked).copied());
                prop_assert_eq!(sessions.may_follow(Origin { session, previous: asked, ..Origin::default() }), recalled.is_some_and(Outcome::is_success));
                prop_assert_eq!(sessions.outcomes_from(session, asked), model.range(asked..).count());
                prop_assert_eq!(sessions.usage(session).unwrap().1.outcomes, model.len().saturating_sub(RESERVED_OUTCOMES as usize) as u64);
                if below(20 * rarity) == 0 {
                    sessions = Sessions::restore(&sessions.encode_all()).unwrap();
                }
            }
        }

        #[test]
        fn a_verdict_survives_a_checkpoint(
            verdict in 0..=10, closed: bool, life: u64, seq in 0..=1u64 << 53, producer in 0..=1u64 << 53,
        ) {
            let appended = Appended { verdict, end: (life != 0).then(|| Position::new(life, seq)), closed, producer, generation: 0 };
            let call = Remembered { number: 1, fingerprint: PRINT, outcome: Outcome::Appended(appended.into()) };
            let session = Session { last: 1, outcomes: [call].into(), ..Session::default() };
            let Outcome::Appended(receipt) = Session::decode(&session.encode()).unwrap().outcomes[0].outcome else { panic!() };
            prop_assert_eq!(Appended::from(receipt), appended);
        }
    }

    #[test]
    fn outcomes_survive_a_checkpoint_until_the_client_stops_awaiting_them() {
        let paused = Paused { suspended_until: u64::MAX, retry_at: 2, attempts: 3, parked: true };
        let outcomes = [
            Outcome::Done,
            Outcome::Sent(Position::new(4, 5)),
            Outcome::Attached(Token(6)),
            paused.into(),
            Outcome::Refused(Code::Unread),
        ];
        let (session, mut sessions) = (SessionId(1), Sessions::default());
        sessions.open(session, [9; 16], SubjectId(3));
        for (number, outcome) in (1..).zip(outcomes) {
            sessions.record(
                Origin { session, number, awaited: number as u32 - 1, fingerprint: PRINT, previous: 0 },
                outcome,
            );
        }

        let mut restored = Sessions::restore(&sessions.take_changed()).unwrap();
        assert_eq!(restored.of_client(&[9; 16]), Some(session));
        assert_eq!(
            [1, 2, 3, 4, 5].map(|number| restored.recall(session, number, PRINT)),
            outcomes.map(Recollection::Applied)
        );
        assert_eq!(restored.recall(session, 2, Fingerprint::default()), Recollection::OtherCall);

        restored.record(
            Origin { session, number: 7, awaited: 2, fingerprint: PRINT, previous: 0 },
            Outcome::Done,
        );
        assert_eq!(
            [4, 5, 6].map(|number| restored.recall(session, number, PRINT)),
            [Recollection::GivenUp, Recollection::Applied(outcomes[4]), Recollection::NeverApplied]
        );

        // Call 4 took effect and call 6 did not, so only 6 may be refused if it comes again.
        let restored = Sessions::restore(&restored.take_changed()).unwrap();
        assert_eq!(
            [4, 6].map(|number| restored.recall(session, number, PRINT)),
            [Recollection::GivenUp, Recollection::NeverApplied]
        );
    }

    #[test]
    fn numbers_that_share_their_low_32_bits_are_different_calls() {
        let (session, mut sessions) = (SessionId(1), Sessions::default());
        sessions.open(session, [9; 16], SubjectId(3));
        let sent = |number| Outcome::Sent(Position::new(1, number));
        let wrap = 1 << 32;
        for number in [1, wrap - 1, wrap + 1] {
            sessions.record(
                Origin { session, number, awaited: 5, fingerprint: PRINT, previous: 0 },
                sent(number),
            );
        }
        let applied = |number| Recollection::Applied(sent(number));
        assert_eq!(
            [1, wrap - 1, wrap, wrap + 1].map(|number| sessions.recall(session, number, PRINT)),
            [Recollection::GivenUp, applied(wrap - 1), Recollection::NeverApplied, applied(wrap + 1)]
        );
    }

    #[test]
    fn the_debt_covers_what_a_checkpoint_writes() {
        let (mut sessions, session) = (Sessions::default(), SessionId(1));
        sessions.open(session, [7; 16], SubjectId(u64::MAX));
        for number in 1..=1_000 {
            let origin =
                Origin { session, number, awaited: 1_000, fingerprint: Fingerprint([0; 4]), previous: 0 };
            sessions.record(origin, Outcome::Sent(Position::new(number, number)));
            // One small call makes a checkpoint write all of its session's outcomes again.
            let debt = sessions.unsaved_bytes();
            let written: usize = sessions.take_changed().iter().map(|(_, bytes)| bytes.len()).sum();
            assert!(
                (1..=debt).contains(&(written as u64)),
                "{written} bytes were written for a debt of {debt}"
            );
            assert_eq!(sessions.unsaved_bytes(), 0);
        }
    }
}
