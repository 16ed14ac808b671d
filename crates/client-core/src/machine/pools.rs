//! Members of pools: keeping each in its shards, answering its offers, and handing its loans over.
//!
//! Every offer is answered at once. A shard that was told that the member is full is told again when it
//! has room, in its turn, so no shard is left out for good. The application hears only of loans that it got.

use std::collections::BTreeSet;

use runnel_proto::wire::{self, answer, request};
use runnel_proto::{Code, Error, ShardId};

use super::{Machine, Phase};
use crate::agenda::{CallNumber, HoldId, MemberId, Output};
use crate::call::Call;
use crate::member::{HeadStart, Member, Terms};
use crate::message::Held;
use crate::outcome::{Failure, Reply};
use crate::pool::{Lent, Pool};
use crate::reach::Reach;
use crate::session::{Session, State};
use crate::time::Instant;

/// These methods panic if given a member that has left.
impl Machine {
    /// Makes a member of a pool. It stays one through failovers, and waits for a cluster that is away.
    pub fn join(&mut self, now: Instant, pool: Pool) -> Result<MemberId, Error> {
        pool.check()?;
        if self.phase != Phase::Running {
            return Err(self.closed_by.clone());
        }
        self.last_member += 1;
        let id = MemberId(self.last_member);
        self.members.insert(id, Member::new(pool));
        self.spread_members(now);
        Ok(id)
    }

    /// Takes a member's next loan, or says why there will be no more. The loan is a hold, and takes up
    /// room until it is detached or released, even once it has ended.
    pub fn take_loan(&mut self, now: Instant, id: MemberId) -> Result<Option<(HoldId, Lent)>, Error> {
        self.member(id).announced = false;
        while let Some((hold, lent)) = self.member(id).waiting.pop_front() {
            if let Some(lost) = self.lost(hold) {
                if lost.code() == Code::LoanOverrun {
                    self.member(id).borrow_less();
                }
                self.release(now, hold);
                continue;
            }
            // Only by asking again can the application show that it has a use for withheld room.
            if self.member(id).note_taken() || !self.member(id).waiting.is_empty() {
                self.announce_member(id);
            }
            return Ok(Some((hold, lent)));
        }
        if self.member(id).note_demand() {
            self.tell_of_room(now, id);
        }
        self.member(id).ended.clone().map_or(Ok(None), Err)
    }

    /// Takes a member out of its pool. The loans that have been taken go on, and the rest are given back.
    pub fn leave(&mut self, now: Instant, id: MemberId) {
        self.dismiss(now, id, Code::Closed.into());
        self.members.remove(&id);
    }

    pub(super) fn live_members(&self) -> Vec<MemberId> {
        self.members.iter().filter(|(_, member)| member.ended.is_none()).map(|(&id, _)| id).collect()
    }

    /// Has the members join in the shards that they have not known of.
    pub(super) fn spread_members(&mut self, now: Instant) {
        let members = self.live_members();
        let Some(cluster) = self.cluster.clone().filter(|_| !members.is_empty()) else { return };
        let mut owners = Vec::from_iter(cluster.owners());
        owners.sort_unstable();
        let mut homes = Vec::new();
        for &id in &members {
            if self.member(id).head_start == HeadStart::Undrawn && !owners.is_empty() {
                let mut shuffled = owners.clone();
                self.connections.shuffle(&mut shuffled);
                self.member(id).reach = Reach::begin(now, &shuffled);
                homes.push((id, shuffled[0]));
            }
            self.member(id).reach.fit(owners.len());
        }
        for shard in cluster.owners() {
            if self.is_joined(shard)
                && !std::mem::replace(&mut self.sessions.get_or_begin(shard).has_members, true)
            {
                members.iter().for_each(|&id| self.ask_to_join(now, id, shard));
            }
        }
        for (id, shard) in homes {
            self.member(id).head_start = HeadStart::give(now, shard);
            self.ask_to_join(now, id, shard);
        }
    }

    fn is_joined(&self, shard: ShardId) -> bool {
        self.members.values().any(|member| member.belongs_in(shard))
    }

    /// Acts on a member's new reach. It joins again where it stays, since it may stand for another number of members.
    fn follow_reach(&mut self, now: Instant, id: MemberId, before: Reach, cluster: &wire::Cluster) {
        let (member, mut covered) = (self.member(id), Vec::new());
        for shard in cluster.owners() {
            if member.reach.covers(shard) {
                covered.push(shard);
            } else if before.covers(shard) {
                member.former_shards.push(shard);
            }
        }
        self.connections.shuffle(&mut covered);
        for &shard in &covered {
            self.sessions.get_or_begin(shard).has_members = true;
            self.ask_to_join(now, id, shard);
        }
        if let Some(&shard) = covered.last() {
            self.member(id).reach.survey(now, shard);
        }
    }

    /// Leaves the shards that are out of a member's reach and have none of its loans.
    fn leave_former_shards(&mut self, id: MemberId) {
        let former_shards = std::mem::take(&mut self.member(id).former_shards);
        if former_shards.is_empty() {
            return;
        }
        let loans = self.loans.iter().filter(|(_, terms)| terms.member == id);
        let lenders = loans.map(|(hold, _)| self.holds[hold.0 as usize].shard);
        let lenders = BTreeSet::from_iter(lenders.chain(self.members[&id].borrowing_in()));
        let reach = self.member(id).reach;
        for shard in former_shards.into_iter().filter(|&shard| !reach.covers(shard)) {
            let member = self.member(id);
            if lenders.contains(&shard) {
                member.former_shards.push(shard);
                continue;
            }
            member.passed.retain(|&other| other != shard);
            if let Some((number, _)) = member.joins.remove(&shard) {
                self.withdraw(shard, number);
            }
            self.leave_shard(id, shard);
        }
    }

    fn leave_shard(&mut self, id: MemberId, shard: ShardId) {
        self.sessions.get_or_begin(shard).has_members = self.is_joined(shard);
        self.pass(wire::Pass { shard: shard.0, member: id.0, leave: true, ..wire::Pass::default() });
    }

    /// Asks one of a member's open shards for the size of its pool, if it is time to.
    fn survey(&mut self, now: Instant, id: MemberId) {
        let member = self.member(id);
        if member.free() == 0 {
            member.reach.note_full(now);
        }
        let reach = member.reach;
        if member.head_start == HeadStart::Over && reach.is_survey_due(now) {
            let is_fit = |shard: &ShardId| reach.covers(*shard) && self.sessions[shard].is_open();
            let mut fit =
                Vec::from_iter(self.shards_where(|session| session.has_members).into_iter().filter(is_fit));
            self.connections.shuffle(&mut fit);
            if let Some(&shard) = fit.first() {
                self.member(id).reach.survey(now, shard);
                self.ask_to_join(now, id, shard);
            }
        }
    }

    fn shuffled_shards(&mut self) -> Vec<ShardId> {
        let mut shards = self.shards_where(|session| session.has_members);
        self.connections.shuffle(&mut shards);
        shards
    }

    /// Has a live member join the other shards, if it has waited for `first`.
    fn end_head_start(&mut self, now: Instant, id: MemberId, first: ShardId) {
        if matches!(self.member(id).head_start, HeadStart::Given { shard, .. } if shard == first) {
            self.member(id).head_start = HeadStart::Over;
            for shard in self.shuffled_shards().into_iter().filter(|&shard| shard != first) {
                self.ask_to_join(now, id, shard);
            }
        }
    }

    /// A shard has been opened, which ends every membership there.
    pub(super) fn rejoin_all(&mut self, now: Instant, shard: ShardId) {
        for id in self.live_members() {
            self.handle_rejoin(now, id, shard);
        }
    }

    pub(super) fn handle_rejoin(&mut self, now: Instant, id: MemberId, shard: ShardId) {
        let has_members = self.session(shard).has_members;
        if let Some(member) = self.live_member(id).filter(|_| has_members) {
            member.passed.retain(|&other| other != shard);
            self.ask_to_join(now, id, shard);
        }
    }

    pub(super) fn handle_offer(&mut self, now: Instant, offer: wire::Offer) {
        let (id, shard, window) = (MemberId(offer.member), ShardId(offer.shard), self.config.window);
        let is_taker =
            self.live_member(id).is_some_and(|member| member.reach.covers(shard) && member.free() > 0);
        let least_deaths = if is_taker { self.isolation.admit(now, &offer).err() } else { None };
        let number = self.session(shard).next_number();
        let leave = match self.live_member(id) {
            Some(member) if !member.reach.covers(shard) => !member.belongs_in(shard),
            Some(_) if least_deaths.is_some() => false,
            Some(member) if is_taker => {
                member.borrowing(now, (shard, number));
                let borrow = member.pool.borrow(&offer, window);
                return self.enqueue(now, shard, Call::new(borrow, None));
            }
            Some(member) => {
                member.reach.note_full(now);
                if !member.passed.contains(&shard) {
                    member.passed.push_back(shard);
                }
                false
            }
            None => true,
        };
        let wire::Offer { shard, member, channel, offer, .. } = offer;
        self.pass(wire::Pass {
            shard,
            member,
            channel,
            offer,
            leave,
            least_deaths: least_deaths.unwrap_or(0),
        });
    }

    /// Only a member's latest join in a shard is awaited, so this is the answer to that one.
    pub(super) fn handle_joined(
        &mut self,
        now: Instant,
        id: MemberId,
        shard: ShardId,
        answer: Option<answer::Kind>,
    ) {
        let cluster = self.cluster.clone().expect("a shard is open");
        let Some(member) = self.live_member(id) else { return };
        member.joins.remove(&shard);
        member.head_start.note_joined(now, shard);
        let before = member.reach;
        let (has_new_reach, outcome) = match answer {
            Some(answer::Kind::PoolSize(size)) => (member.reach.learn(now, shard, size), Ok(())),
            other => (false, Reply::from_wire(other).map(drop)),
        };
        let may_pass = |code| match code {
            // One node that has yet to hear of the group must not end a member that all the others serve.
            Code::UnknownTopic | Code::UnknownGroup => member.pool.is_in(&cluster),
            other => other == Code::Overloaded,
        };
        match outcome {
            Ok(()) => {}
            Err(Failure::Refused(error)) if may_pass(error.code()) => member.postponed.push(shard),
            Err(failure) => return self.dismiss(now, id, failure.error().clone()),
        }
        if has_new_reach {
            self.follow_reach(now, id, before, &cluster);
        }
        // Offers come ahead of the answer, so the borrows for them have been made by now.
        if !self.member(id).is_borrowing() {
            self.end_head_start(now, id, shard);
        }
        self.tell_of_room(now, id);
    }

    pub(super) fn handle_borrowed(
        &mut self,
        now: Instant,
        id: MemberId,
        borrow: &Call,
        answer: Option<answer::Kind>,
    ) {
        let call = (ShardId(borrow.wire.shard), CallNumber(borrow.wire.number));
        if self.live_member(id).is_some() {
            self.end_head_start(now, id, call.0);
        }
        let asked = self.live_member(id).and_then(|member| member.borrowed(call));
        let asked = asked.filter(|&asked| now - asked < self.config.borrow_timeout);
        if let Some(answer::Kind::Held(held)) = answer {
            let held = Held::from_wire(call.0, held);
            let hold = self.add_hold(&borrow.wire, &held);
            self.isolation.borrowed(id, &borrow.wire.channel, asked.and(Some(hold)));
            let Some(asked) = asked else {
                self.release_untaken(now, hold);
                return self.tell_of_room(now, id);
            };
            let member = self.member(id);
            let (channel, terms) =
                (member.pool.channel(borrow.wire.channel.clone()), Terms::new(now, asked, id, &member.pool));
            member.loans += 1;
            member.waiting.push_back((hold, Lent { channel, held, asked }));
            self.loans.insert(hold, terms);
            self.announce_member(id);
        } else {
            self.isolation.borrowed(id, &borrow.wire.channel, None);
        }
        self.tell_of_room(now, id);
    }

    /// A call has ended, which may have started a loan's deadline afresh.
    pub(super) fn note_renewal(&mut self, now: Instant, call: &Call) {
        if call.is_renewal()
            && !self.loans.is_empty()
            && let Some(hold) = self.hold_by_token(ShardId(call.wire.shard), call.token())
            && let Some(terms) = self.loans.get_mut(&hold)
        {
            terms.end_renewal(now);
        }
    }

    /// Call before a hold ends or its shard is opened. If the client has been frozen, no `Open` may take that death back.
    pub(super) fn note_neglect(&mut self, now: Instant, id: HoldId) {
        if self.loans.get(&id).is_some_and(|terms| terms.is_neglected(now)) && self.lost(id).is_none() {
            let hold = &self.holds[id.0 as usize];
            let (shard, token) = (hold.shard, hold.token);
            let session = self.session(shard);
            session.neglected = session.neglected.max(token.0);
        }
    }

    /// A hold has been let go of, which makes room if it was a loan.
    pub(super) fn free_room(&mut self, now: Instant, hold: HoldId) {
        self.isolation.released(hold);
        if let Some(Terms { member: id, .. }) = self.loans.remove(&hold)
            && let Some(member) = self.live_member(id)
        {
            member.loans -= 1;
            self.tell_of_room(now, id);
        }
    }

    /// Whether a hold is the loan of a member that can take no other until one has ended.
    pub(super) fn is_awaited_back(&self, hold: HoldId) -> bool {
        let member = self.loans.get(&hold).and_then(|terms| self.members.get(&terms.member));
        member.is_some_and(|member| member.free() == 0)
    }

    pub(super) fn sweep_members(&mut self, now: Instant) {
        for id in self.live_members() {
            let member = self.members.get_mut(&id).expect("it is live");
            member.lose_patience(now, |shard, number| self.sessions[&shard].awaits(number));
            for shard in
                std::mem::take(&mut member.postponed).into_iter().chain(member.take_misled_shards(now))
            {
                self.ask_to_join(now, id, shard);
            }
            let is_leaderless = |shard| self.sessions.get(&shard).is_none_or(|it| it.search.refusals > 1);
            if let Some(shard) = self.members[&id].head_start.late_shard(now, is_leaderless) {
                self.end_head_start(now, id, shard);
            }
            self.leave_former_shards(id);
            self.survey(now, id);
            self.tell_of_room(now, id);
        }
    }

    /// Ends a membership, unless it has ended.
    pub(super) fn dismiss(&mut self, now: Instant, id: MemberId, reason: Error) {
        let Some(member) = self.live_member(id) else { return };
        member.ended = Some(reason);
        let (joins, waiting) = (std::mem::take(&mut member.joins), std::mem::take(&mut member.waiting));
        for (shard, (number, _)) in joins {
            self.withdraw(shard, number);
        }
        for shard in self.shards_where(|session| session.has_members) {
            self.leave_shard(id, shard);
        }
        waiting.into_iter().for_each(|(hold, _)| self.release_untaken(now, hold));
        self.announce_member(id);
    }

    /// Ends every membership of a machine that sends nothing more.
    pub(super) fn abort_members(&mut self) {
        for id in self.live_members() {
            self.member(id).ended = Some(self.closed_by.clone());
            self.announce_member(id);
        }
    }

    fn tell_of_room(&mut self, now: Instant, id: MemberId) {
        loop {
            let is_open = |shard| self.sessions.get(&shard).is_some_and(Session::is_open);
            let member = self.members.get_mut(&id).filter(|member| member.ended.is_none());
            let Some(shard) = member.and_then(|member| member.next_to_tell(now, is_open)) else { return };
            self.ask_to_join(now, id, shard);
        }
    }

    /// An earlier join may have reached the shard ahead of a `Pass`, so it does not stand in for this one.
    pub(super) fn ask_to_join(&mut self, now: Instant, id: MemberId, shard: ShardId) {
        let member = self.member(id);
        match member.head_start {
            _ if !member.belongs_in(shard) => return,
            HeadStart::Undrawn => return,
            HeadStart::Given { shard: first, .. } if first != shard => return,
            HeadStart::Given { .. } | HeadStart::Over => {}
        }
        if let Some((earlier, _)) = self.member(id).joins.remove(&shard) {
            self.withdraw(shard, earlier);
        }
        let number = self.session(shard).next_number();
        let member = self.member(id);
        member.joining(now, shard, number);
        let join = member.pool.join(id.0, member.free(), member.reach.stands_for());
        self.enqueue(now, shard, Call::new(join, None));
    }

    fn pass(&mut self, pass: wire::Pass) {
        if let State::Open(id) = self.session(ShardId(pass.shard)).state()
            && let Some(connection) = self.connections.get_mut(id)
        {
            connection.send(request::Kind::Pass(pass), &mut self.agenda);
        }
    }

    fn announce_member(&mut self, id: MemberId) {
        if !std::mem::replace(&mut self.member(id).announced, true) {
            self.agenda.emit(Output::Lent(id));
        }
    }

    fn live_member(&mut self, id: MemberId) -> Option<&mut Member> {
        self.members.get_mut(&id).filter(|member| member.ended.is_none())
    }

    fn member(&mut self, id: MemberId) -> &mut Member {
        self.members.get_mut(&id).expect("the member has not left")
    }
}
