"""A client written from docs/reference/protocol.md, which records every call, delivery and interrupt as the wire has it."""

import asyncio
import bisect
import collections
import functools
import itertools
import os

from . import credentials, wire
from .link import Link, balancer, source
from .record import digest, now, summary

DEADLINE = 90
TICK = 0.05
PING_AFTER = 1
GIVE_UP_AFTER = 4
# The protocol does not say how long to wait for an answer to `Open` from a node that answers pings.
OPEN_TIMEOUT = 2
ENDS_A_HOLD = ("DISPLACED", "HOLD_LOST", "LOAN_OVERRUN", "LOAN_ENDED")
RENEWS_A_LOAN = ("attach", "commit", "extend")

_call_ids = itertools.count(1)


class Session:
    """A client's state in one shard. It is closed without a link, and opening until `is_open`."""

    def __init__(self, shard):
        self.shard, self.nodes, self.turn = shard, [], 0
        self.link, self.is_open, self.since = None, False, 0
        self.id, self.term, self.opened_term, self.leader, self.attempt, self.number = None, 0, 0, 0, 0, 0
        self.calls, self.holds = {}, {}

    def close(self):
        self.link, self.is_open = None, False

    def transmit(self, call):
        call.entry["tries"] += 1
        number = call.request["number"]
        if "reattach" in call.request and call.hold and call.hold.terms:
            # The record keeps the least that a leader may have been told.
            elapsed = call.request["reattach"]["elapsed"] = call.hold.elapsed()
            call.entry["elapsed"] = min(elapsed, call.entry.get("elapsed", elapsed))
        self.link.send({"call": {**call.request, "awaited": number - next(iter(self.calls))}})


Call = collections.namedtuple("Call", "entry request deadline future hold")


class Hold:
    """A hold. Its `stream` is the attach or reattach whose answer began the present run of deliveries."""

    def __init__(self, client, session, place, window):
        self.client, self.session, self.place, self.window = client, session, place, window
        self.token = self.round = self.stream = self.restarting = None
        self.taken, self.uncredited, self.ended, self.forgotten = (0, 0), 0, False, False
        self.terms, self.renewed = {}, now()
        self.buffer, self.changed = collections.deque(), asyncio.Event()

    def call(self, operation, argument=None, **notes):
        return self.client.call(operation, self.place, argument, hold=self, **notes)

    def commit(self, position):
        return self.call("commit", wire.from_position(position), position=position)

    def elapsed(self):
        awaited = (call.entry["operation"] for call in self.session.calls.values() if call.hold is self)
        return 0 if any(operation in RENEWS_A_LOAN for operation in awaited) else int((now() - self.renewed) * 1000)

    def reattach(self):
        argument = {"window": self.window, "round": self.round, "taken": wire.from_position(self.taken)}
        if self.terms:
            argument["deadline"] = self.terms["deadline"]
        return self.call("reattach", argument, window=self.window, asked_round=self.round, taken=self.taken)

    def restart(self):
        if self.ended:
            return
        self.buffer.clear()
        self.stream, self.uncredited = None, 0
        self.client.finish(self.session, self.restarting, "unknown")
        self.reattach()
        self.restarting = self.session.number

    def end(self):
        self.ended = True
        self.buffer.clear()
        self.session.holds.pop(self.token, None)
        self.changed.set()

    async def take(self):
        """The next position, or None once the hold is over."""
        while not self.buffer:
            if self.ended:
                return None
            self.changed.clear()
            await self.changed.wait()
        self.taken, cost = self.buffer.popleft()
        self.uncredited += cost
        if self.uncredited * 2 >= self.window and self.session.is_open:
            topic, channel, _ = self.place
            self.note("credit", cost=self.uncredited)
            credit = {"shard": self.session.shard, "topic": topic, "channel": channel, "token": self.token}
            self.session.link.send({"credit": {**credit, "cost": self.uncredited}})
            self.uncredited = 0
        return self.taken

    def note(self, kind, **fields):
        topic, channel, group = self.place
        place = {"topic": topic, "channel": channel, "group": group}
        self.client.record.write(kind, client=self.client.name, token=self.token, stream=self.stream, **place, **fields)


class Client:
    """A `stubborn` one ignores news of other leaders, as if it were late, and so keeps asking deposed ones.

    Nor does it give up on a node that has been removed, or on a shard's former places.
    """

    def __init__(self, name, cluster, record, stubborn=False):
        self.name, self.record, self.stubborn, self.id = name, record, stubborn, os.urandom(16)
        owners = [shard for shard in cluster["shards"][1:] if not shard.get("is_pending")]
        self.ranges = [(shard.get("first_hash", 0), shard["id"]) for shard in owners]
        self.sessions = {0: Session(0)} | {shard["id"]: Session(shard["id"]) for shard in owners}
        self.links, self.connections, self.diallers, self.frozen, self.alive = {}, set(), {}, False, True
        self.cluster = {}
        self.on_cluster(cluster)
        self.clock = asyncio.create_task(self.keep_time())

    def addresses(self):
        return [member["address"].decode() for member in self.cluster["members"]]

    def servers(self):
        """What a command is given as `--servers`."""
        return [balancer()] if balancer() else self.addresses()

    def on_cluster(self, cluster):
        if cluster.get("version", 0) <= self.cluster.get("version", -1):
            return
        self.cluster = cluster
        for shard in cluster["shards"]:
            if session := self.sessions.get(shard.get("id", 0)):
                self.place(session, shard["nodes"] + shard.get("leaving", []))
            elif not shard.get("is_pending"):
                self.fork(shard)
        for address in self.addresses():
            if address not in self.diallers:
                self.diallers[address] = asyncio.create_task(self.stay_connected(address))
        for link in self.connections:
            if self.shuns(link.node):
                self.hang_up(link)

    def place(self, session, nodes):
        session.nodes = list(dict.fromkeys(nodes + session.nodes * self.stubborn))

    def fork(self, shard: dict) -> None:
        """Begins the session of a shard that has been split off, with the calls and holds of its channels."""
        parent, child = self.sessions[self.owner_of(shard["first_hash"])], Session(shard["id"])
        child.id, child.number, child.attempt = parent.id, parent.number, parent.attempt
        self.sessions[child.shard] = child
        self.place(child, shard["nodes"] + shard.get("leaving", []))
        bisect.insort(self.ranges, (shard["first_hash"], child.shard))
        for number, call in list(parent.calls.items()):
            if call.entry["channel"] and self.shard_of(call.entry["topic"], call.entry["channel"]) == child.shard:
                call.request["shard"] = call.entry["shard"] = child.shard
                child.calls[number] = parent.calls.pop(number)
        for token, hold in list(parent.holds.items()):
            if self.shard_of(*hold.place[:2]) == child.shard:
                hold.session, child.holds[token] = child, parent.holds.pop(token)
        parent.close()

    def learn_splits(self, parent: Session, end_hash: int) -> None:
        link = parent.link
        for shard in self.cluster["shards"]:
            is_split_off = shard.get("parent") == parent.shard and shard["first_hash"] >= end_hash
            if is_split_off and shard["id"] not in self.sessions:
                self.fork(shard)
        if self.owner_of(end_hash) == parent.shard:
            link.send({"cluster": {}})
        parent.close()

    def shuns(self, node):
        member = any(member["id"] == node for member in self.cluster["members"])
        return node and node <= self.cluster["last_node"] and not member and not self.stubborn

    def die(self):
        """Ends as a killed process does, without a word."""
        self.alive = False
        for task in (self.clock, *self.diallers.values()):
            task.cancel()
        self.drop_connections()
        for session in self.sessions.values():
            session.close()
            for hold in list(session.holds.values()):
                hold.end()
            for number in list(session.calls):
                self.finish(session, number, "unknown")

    def shard_of(self, topic, channel):
        return self.owner_of(wire.channel_hash(topic, channel))

    def owner_of(self, channel_hash: int) -> int:
        return self.ranges[bisect.bisect(self.ranges, (channel_hash, wire.NEVER)) - 1][1]

    def call(self, operation, place, argument=None, hold=None, deadline=DEADLINE, shard=None, **notes):
        """Returns a future of the call's entry in the record, and never raises.

        A `salt`, or a lease's `token`, among the notes is also put in the call.
        """
        topic, channel, group = place
        if shard is None:
            shard = self.shard_of(topic, channel)
        session = self.sessions[shard]
        session.number += 1
        token = hold.token if hold and hold.token else 0
        names = {"topic": topic, "channel": channel, "group": group, "token": token}
        entry = {"id": next(_call_ids), "client": self.name, "operation": operation, **names, **notes}
        entry.update(start=now(), tries=0, shard=shard)
        request = {"shard": shard, "number": session.number, **names, operation: argument or {}}
        request |= {field: notes[field] for field in ("salt", "token") if field in notes}
        call = Call(entry, request, now() + deadline, asyncio.get_running_loop().create_future(), hold)
        session.calls[session.number] = call
        if session.is_open:
            session.transmit(call)
        elif not self.alive:
            self.finish(session, session.number, "unknown")
        return call.future

    async def attach(self, place, window):
        hold = Hold(self, None, place, window)
        entry = await self.call("attach", place, {"window": window}, hold=hold, window=window)
        return hold if entry["outcome"] == "ok" else None

    def finish(self, session, number, outcome, **result):
        if call := session.calls.pop(number, None):
            call.entry.update(end=now(), outcome=outcome, opening=session.attempt, **result)
            if call.hold and call.entry["operation"] in RENEWS_A_LOAN:
                call.hold.renewed = now()
            if call.hold and call.hold.forgotten:
                call.entry["forgotten"] = True
            self.record.write("call", **call.entry)
            if not call.future.cancelled():
                call.future.set_result(call.entry)

    def drop_connections(self):
        for link in self.connections:
            self.hang_up(link)

    def hang_up(self, link):
        """Closes a connection from this end, which its node may take for a worker's death."""
        self.record.write("hang_up", client=self.name)
        link.transport.abort()

    def freeze(self, frozen):
        self.frozen = frozen
        for link in self.connections:
            link.heard = now()
            (link.transport.pause_reading if frozen else link.transport.resume_reading)()

    async def stay_connected(self, address):
        host, port = (balancer() or address).rsplit(":", 1)
        relay_to = balancer() and self.cluster["members"][self.addresses().index(address)]["id"]
        while self.alive and (self.stubborn or address in self.addresses()):
            try:
                loop, new_link = asyncio.get_running_loop(), functools.partial(Link, self, host, now(), relay_to)
                connecting = loop.create_connection(new_link, host, port, ssl=credentials.tls(), local_addr=source())
                _, link = await asyncio.wait_for(connecting, 1)
            except (OSError, asyncio.TimeoutError):
                await asyncio.sleep(0.1)
                continue
            self.connections.add(link)
            if not self.alive:
                return link.transport.abort()
            await link.closed.wait()
            self.connections.remove(link)
            if self.links.get(link.node) is link:
                del self.links[link.node]
            for session in self.sessions.values():
                if session.link is link:
                    session.close()
            await asyncio.sleep(TICK)
        del self.diallers[address]

    async def keep_time(self):
        while True:
            await asyncio.sleep(TICK)
            time = now()
            for link in self.connections:
                link.renew(time)
                link.watch_hello()
            for link in () if self.frozen else self.connections:
                if time - link.heard > GIVE_UP_AFTER:
                    self.hang_up(link)
                elif time - link.pinged > PING_AFTER:
                    link.pinged = time
                    link.send({"ping": {}})
            for session in self.sessions.values():
                for number in [number for number, call in session.calls.items() if call.deadline < time]:
                    self.finish(session, number, "unknown")
                if session.link and not session.is_open and time - session.since > OPEN_TIMEOUT:
                    session.close()
                if not session.link and self.needs(session):
                    self.open(session)

    def needs(self, session):
        return session.calls or session.holds

    def open(self, session):
        session.link = self.links.get(session.leader)
        if not session.link:
            session.link = self.links.get(session.nodes[session.turn % len(session.nodes)])
            session.turn += 1
        session.leader, session.since = 0, now()
        if session.link:
            session.attempt += 1
            request = {"shard": session.shard, "term": session.opened_term, "attempt": session.attempt}
            session.link.send({"open": request})

    def handle(self, link, kind, event):
        if not self.alive:
            link.transport.abort()
        elif kind == "welcome":
            link.node = event["node"]
            self.on_cluster(event.get("cluster", self.cluster))
            if self.shuns(link.node):
                return link.transport.abort()
            self.links[link.node] = link
            for route in event.get("routes", ()):
                self.handle(link, "route", route)
        elif kind == "fatal":
            link.note_fatal(event)
        elif kind == "renewed":
            self.record.expect("access", "a good token renews a connection", None, event.get("refused"))
        elif kind == "cluster":
            self.on_cluster(event)
        elif kind == "newest":
            link.send({"cluster": {}})
        elif kind in ("pong", "slow_down", "unheard") or not (session := self.sessions.get(event.get("shard", 0))):
            pass
        elif kind == "placed":
            self.place(session, event["nodes"] + session.nodes)
        else:
            if kind == "closed" and session.link is link:
                session.close()
            if kind in ("route", "closed"):
                self.on_route(session, event)
            elif session.link is link and session.is_open != (kind == "opened"):
                getattr(self, "on_" + kind)(session, event)

    def on_route(self, session, route):
        if route.get("leader") and route["term"] > session.term and not (self.stubborn and session.is_open):
            session.term, session.leader = route["term"], route["leader"]
            if session.link and (session.is_open or session.link.node != session.leader):
                session.close()

    def on_opened(self, session, opened):
        if opened.get("attempt") != session.attempt:
            return
        if opened["term"] < session.term:
            return session.close()
        if opened.get("end_hash") and self.owner_of(opened["end_hash"]) == session.shard:
            return self.learn_splits(session, opened["end_hash"])
        if session.id not in (None, opened["session"]):
            self.forget(session)
        session.id, session.is_open = opened["session"], True
        session.term = session.opened_term = opened["term"]
        for call in session.calls.values():
            session.transmit(call)
        for hold in list(session.holds.values()):
            hold.restart()

    def forget(self, session):
        """Only a salvage is a cause for this. Each hold then presents its token once more, which must be refused."""
        self.record.write("forgetting", client=self.name, shard=session.shard)
        for number in [number for number, call in session.calls.items() if call.entry["tries"]]:
            self.finish(session, number, "unknown")
        for hold in list(session.holds.values()):
            hold.note("forgotten")
            hold.forgotten = True
            hold.end()
            hold.reattach()

    def on_answer(self, session, answer):
        number = answer.pop("number")
        answer.pop("shard", None)
        if not (call := session.calls.get(number)):
            return
        ((kind, value),) = answer.items()
        hold = call.hold
        if kind == "refused":
            code = wire.CODES[value.get("code", 0)]
            self.finish(session, number, "refused", code=code)
            if hold and code in ENDS_A_HOLD:
                hold.end()
            elif hold and number == hold.restarting:
                asyncio.get_running_loop().call_later(0.1, hold.restart)
            return
        self.finish(session, number, "ok", **summary(kind, value))
        if kind == "held" and hold and not hold.ended:
            if hold.round != value.get("round", 0):
                hold.taken = (0, 0)
            hold.session, hold.token, hold.round = session, value["token"], value.get("round", 0)
            hold.stream = call.entry["id"]
            session.holds[hold.token] = hold

    def on_delivery(self, session, delivery):
        if hold := session.holds.get(delivery["token"]):
            message = delivery["message"]
            position, cost = wire.position(message["position"]), wire.cost(message)
            hold.note("delivery", position=position, digest=digest(message), cost=cost)
            if hold.stream:
                hold.buffer.append((position, cost))
                hold.changed.set()

    def on_interrupt(self, session, interrupt):
        if hold := session.holds.get(interrupt["token"]):
            lost = wire.CODES[interrupt["lost"].get("code", 0)] if "lost" in interrupt else None
            hold.note("interrupt", lost=lost)
            if lost:
                hold.end()
            else:
                hold.restart()
