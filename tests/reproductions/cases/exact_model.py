"""Every answer must be the one that an exact model of its channel gives, while faults overlap at random."""
# Each channel has one caller at a time, and nothing in it depends on the time, so each call has one right answer.
# After an unknown outcome the model keeps both states. It covers what overlapping_faults.py leaves out: skips, parking, limits,
# closure, producers, orders, headers, large bodies, odd names, reads of the last N, listings and counts of what is unread.
# SEED, NODES, CHANNELS, SECONDS_OF_FAULTS, GAP, FAULTS and KEEP are as they are there. FAULTS=none is the control.
# With PLANT=1 another client makes calls behind the model's back, and the run must fail.
import asyncio, collections, contextlib, copy, dataclasses, logging, math, os, random, shutil, signal, time, zlib

import runnel
from callers import BALANCER, client_at, start_balancer
from cluster import PORT, Cluster, ip
from links import Links, both_ways, host
from machine import Machine
from nemesis import USUAL, PowerNemesis
from probes import connect
from runnel import Position
from replicas import end_and_compare
from verdict import judge, require, say
from volatile_disk import VolatileDisk

SEED, NODES, CHANNELS, SECONDS = (int(os.environ.get(name, value)) for name, value in [
    ("SEED", 1), ("NODES", 3), ("CHANNELS", 300), ("SECONDS_OF_FAULTS", 90)])
GAP, FAULTS = float(os.environ.get("GAP", 2.5)), os.environ.get("FAULTS", ",".join(USUAL)).split(",")
# These faults come only if FAULTS names them.
DAMAGE = {"damage": 6, "damage_while_down": 3, "lose_unsynced": 5, "kill_in_a_sync": 3}
GROUPS, MAX_UNREAD, MAX_ATTEMPTS = ["a", "b"], 9, 2
TOPICS = {"kept": math.inf, "hour": 3600}
# These refusals say nothing about the channel, and the call must have had no effect.
PASSING = {"UNAVAILABLE", "OVERLOADED", "DISK_FULL"}
counts, violations, clients = collections.Counter(), [], []


class Group:
    def __init__(self, token=0):
        self.committed, self.suspended_by, self.token = 0, None, token
        self.attempts, self.reason, self.is_backing_off, self.is_parked = 0, "", False, False

    def advance(self, seq):
        """A commit clears the count, but only a resume, a skip or a delete ends a back-off or a parking."""
        if seq > self.committed:
            self.committed, self.attempts, self.reason = seq, 0, ""

    def pause(self):
        return bool(self.suspended_by), self.attempts, self.is_backing_off, self.is_parked


class State:
    """One channel. Each method is a call: it changes the state, and gives the right answer or the code of the refusal."""

    def __init__(self, generation=0, tokens=(0, 0)):
        self.generation, self.exists, self.messages = generation, False, ()
        self.closed, self.content_type, self.order, self.producers = False, "", b"", {}
        self.groups = {name: Group(token) for name, token in zip(GROUPS, tokens)}

    def copy(self):
        other = copy.copy(self)
        other.producers, other.groups = dict(self.producers), {name: copy.copy(it) for name, it in self.groups.items()}
        return other

    def key(self):
        return repr({**vars(self), "groups": [vars(it) for it in self.groups.values()]})

    def unread(self):
        return len(self.messages) - min(it.committed for it in self.groups.values())

    def append(self, messages, mode="any", close=False, content_type="", order=b"", producer=None, expected=None):
        is_expected = expected in (None, (self.generation, len(self.messages)) if self.exists else (0, 0))
        if mode == "existing" and not self.exists:
            return "NO_SUCH_CHANNEL"
        known = producer and self.producers.get(producer[0])
        if known and producer[1] < known[0]:
            return "STALE_EPOCH"
        if known and producer[1] == known[0] and producer[2] <= known[1]:
            return "repeated"
        if self.closed:
            if close and not messages and not producer:
                return "repeated" if is_expected else "WRONG_POSITION"
            return "CHANNEL_CLOSED"
        if messages and content_type and self.content_type and content_type != self.content_type:
            return "OTHER_FORM"
        if known and producer[1] > known[0] and producer[2]:
            return "EPOCH_BEGUN_LATE"
        if producer and producer[2] != (known[1] + 1 if known and producer[1] == known[0] else 0):
            return "GAP"
        if order and order <= self.order:
            return "OUT_OF_ORDER"
        if not is_expected:
            return "WRONG_POSITION"
        if messages and self.unread() + len(messages) > MAX_UNREAD:
            return "LIMIT_REACHED"
        if not self.exists:
            self.exists, self.generation, self.content_type = True, self.generation + 1, content_type
        self.messages, self.closed, self.order = self.messages + messages, close, order or self.order
        if producer:
            self.producers[producer[0]] = producer[1:]
        return len(self.messages)

    def lease(self, group, number):
        self.groups[group].token = number
        return self.groups[group].committed, self.groups[group].pause()

    def commit(self, group, seq):
        """If the channel has gone, the position is from an earlier life, and changes nothing."""
        seq = seq if self.exists else 0
        if seq > len(self.messages):
            return "BEYOND_END"
        self.groups[group].advance(seq)

    def detach(self, group):
        self.groups[group].token = 0

    def fail(self, group, reason):
        it = self.groups[group]
        if it.committed == len(self.messages):
            return "NOTHING_UNREAD"
        if it.is_parked and not it.attempts:
            return "WRONG_POSITION"
        it.attempts, it.reason = it.attempts + 1, reason
        it.is_backing_off, it.is_parked = True, it.is_parked or it.attempts >= MAX_ATTEMPTS
        return it.pause()

    def skip(self, group, seq):
        it = self.groups[group]
        if it.committed == len(self.messages):
            return "NOTHING_UNREAD"
        if seq != it.committed + 1:
            return "WRONG_POSITION"
        if it.is_parked and not it.attempts:
            return "SUSPENDED_BY_OPERATOR"
        it.advance(seq)
        it.is_backing_off = it.is_parked = False

    def suspend(self, groups, by, seq=0):
        seq = seq if self.exists else 0
        if seq > len(self.messages):
            return "BEYOND_END"
        for it in map(self.groups.get, groups):
            it.advance(seq)
            it.suspended_by = "operator" if "operator" in (by, it.suspended_by) else by

    def resume(self, groups, by):
        for it in map(self.groups.get, groups):
            if by == "holder" and (it.suspended_by == "operator" or it.is_parked and it.attempts):
                return "SUSPENDED_BY_OPERATOR"
            it.suspended_by, it.attempts, it.reason, it.is_backing_off, it.is_parked = None, 0, "", False, False

    def delete(self, force):
        if not self.exists and not any(it.suspended_by for it in self.groups.values()):
            return "NO_SUCH_CHANNEL"
        if self.unread() and not force:
            return "UNREAD"
        self.__init__(self.generation, [it.token for it in self.groups.values()])

    def take(self, group):
        it = self.groups[group]
        return () if it.suspended_by or it.is_backing_off else self.numbered(it.committed)

    def numbered(self, after, limit=1000):
        return tuple(enumerate(self.messages, 1))[after:after + limit]

    def read(self, seq=None, last=None, limit=1000):
        if not self.exists:
            return "NO_SUCH_CHANNEL"
        return self.numbered(max(0, len(self.messages) - last) if last else (seq or 1) - 1, limit)

    def inspect(self, with_holders=True):
        return self.exists, len(self.messages), self.closed, self.content_type, self.unread() > 0, [
            (it.committed, len(self.messages) - it.committed, it.pause(), it.reason, with_holders and bool(it.token)) for it in self.groups.values()]


def pause_of(paused):
    return paused.suspended_until_ms > 0, paused.attempts, paused.retry_at_ms > 0, paused.parked


def info_of(info, with_holders=True):
    return info.exists, info.last.seq if info.last else 0, info.form.closed, info.form.content_type, info.unread_bytes > 0, [
        (it.committed.seq, it.unread, pause_of(it.paused), it.failure_reason, with_holders and it.holder == "lease") for it in map(info.groups.get, GROUPS)]


def digest(body, headers):
    return zlib.crc32(repr(tuple(headers)).encode(), zlib.crc32(body))


async def follow_to_the_end(lease: runnel.Lease, timeout: float) -> runnel.Followed:
    """A follow may stop short, as before a damaged message, and then says that there is more."""
    page = await lease.follow(timeout=timeout)
    messages = list(page.messages)
    while page.messages and page.next_after != page.end:
        page = await lease.follow(page.next_after, round=page.held.round, timeout=timeout)
        messages += page.messages
    return dataclasses.replace(page, messages=messages)


class Channel:
    def __init__(self, topic, name):
        self.topic, self.name, self.random = topic, name, random.Random(f"{SEED}{topic}{name}")
        self.states, self.lives, self.tokens, self.story = [State()], {0: 0}, {0: 0}, collections.deque(maxlen=12)
        self.client, self.is_broken, self.is_in_doubt, self.is_calling = clients[0], False, False, False

    def violate(self, kind, words):
        self.is_broken = True
        violations.append(kind)
        if violations.count(kind) <= 2:
            say(f"{kind} in {self.topic}/{self.name[:30]!r}: {words}", *[f"\n      {line[:300]}" for line in self.story])

    def note_life(self, life):
        """All positions of one generation have one life, which is above those before it."""
        generations = {it.generation for it in self.states}
        if life and len(generations) == 1 and not self.is_broken:
            [generation] = generations
            if self.lives.setdefault(generation, life) != life or any(it >= life for at, it in self.lives.items() if at < generation):
                self.violate("life", f"{life} for generation {generation}, after {self.lives}")

    async def call(self, kind, arguments, make, describe=lambda answer: None, holder=None, timeout=None):
        """Makes a call, and keeps the states that can explain its outcome. It gives the answer, or None."""
        def step(state):
            if holder and state.groups[holder[0]].token != holder[1]:
                return "not the holder"
            return getattr(state, kind)(*arguments)
        answer, self.seen_life, self.is_calling = None, 0, True
        try:
            answer = await make(timeout or self.random.choice([0.003, 0.3, 2, 10, 10, 10]))
            got = describe(answer)
        except runnel.Refused as error:
            got = "not the holder" if error.code.name in ("DISPLACED", "HOLD_LOST") else error.code.name
        except runnel.Unknown:
            got = "unknown"
        self.is_calling = False
        self.story.append(f"{time.monotonic():.2f} client {clients.index(self.client)} {kind}{arguments} {holder or ''} -> {got}")
        counts[kind, got if isinstance(got, str) else "ok"] += 1
        if isinstance(got, str) and got in PASSING or self.is_broken:
            return None
        steps = [(step(after := it.copy()), after) for it in self.states]
        self.is_in_doubt = got == "unknown"
        states = self.states + [it for _, it in steps] if self.is_in_doubt else [it for right, it in steps if self.agrees(kind, got, right)]
        if not states:
            return self.violate(kind, f"got {got!r:.300}, where the model has {[right for right, _ in steps]!r:.400}")
        self.states = list({it.key(): it for it in states}.values())
        self.note_life(self.seen_life)
        return answer

    def agrees(self, kind, got, right):
        """A page may stop short once it has 256 KiB."""
        return got == right or kind in ("read", "take") and isinstance(got, tuple) and self.page_bytes >= 1 << 18 and got == right[:len(got)]

    def page(self, answer):
        self.page_bytes = sum(len(it.body) for it in answer.messages)
        self.seen_life = answer.messages[0].position.life if answer.messages else 0
        return tuple((it.position.seq, digest(it.body, it.headers)) for it in answer.messages)

    def ended(self, position):
        self.seen_life = position.life
        return position.seq

    def message(self):
        draw = self.random
        size = draw.choice([0, 1, 30, 30, 500, 4000]) if draw.random() < 0.997 else draw.randint(60_000, 330_000)
        return draw.randbytes(size), [(draw.choice(["k", "k", "é"]), draw.randbytes(draw.randint(0, 9))) for _ in range(draw.choice([0, 0, 1, 3]))]

    async def inspect(self, **options):
        def describe(info):
            self.seen_life = info.last.life if info.last else 0
            return info_of(info)
        return await self.call("inspect", (), lambda t: self.client.inspect(self.name, topic=self.topic, timeout=t), describe, **options)

    async def read(self, seq=None, last=None, limit=1000, **options):
        start = seq and Position(self.lives[self.states[0].generation], seq)
        return await self.call("read", (seq, last, limit), lambda t: self.client.read(
            self.name, start, last=last, limit=limit, topic=self.topic, timeout=t), self.page, **options)

    async def write(self, state, life):
        draw, where = self.random, {"topic": self.topic}
        if draw.random() < 0.4:
            body, headers = self.message()
            return await self.call("append", ((digest(body, headers),),), lambda t: self.client.send(
                self.name, body, headers=headers, timeout=t, **where), self.ended)
        messages, end = [self.message() for _ in range(draw.choice([0, 1, 1, 2, 3]))], len(state.messages)
        mode, close, content_type = draw.choice(["any", "any", "existing"]), draw.random() < 0.04, draw.choice(["", "", "", "a/a", "a/a", "b/b"])
        order = draw.choice([b"", b"", b"", state.order, b"%012d" % (time.monotonic() * 1000), b"0"])
        name = draw.choice([None, None, "p", "q"])
        epoch, seq = state.producers.get(name, (1, -1))
        producer = name and (name, *draw.choice([(epoch, seq + 1)] * 4 + [(epoch, max(0, seq)), (epoch, seq + 2), (epoch + 1, 0), (epoch + 1, 1), (max(0, epoch - 1), 0)]))
        expected = draw.choice([None] * 4 + [(0, 0)] + [(state.generation, end), (state.generation, end + 1)] * bool(life))
        await self.call("append", (tuple(digest(*it) for it in messages), mode, close, content_type, order, producer, expected), lambda t: self.client.append(
            self.name, messages, mode=mode, close=close, content_type=content_type, order=order, producer=producer and runnel.Producer(*producer),
            expected_last="any" if expected is None else Position(expected[0] and life, expected[1]), timeout=t, **where),
            lambda it: "repeated" if it.verdict.name == "REPEATED" else self.ended(it.end))

    async def act(self):
        draw, state = self.random, self.states[0]
        if len({it.generation for it in self.states}) > 1 or len(self.states) > 4 or state.exists and state.generation not in self.lives:
            if await self.inspect() is None or len({it.generation for it in self.states}) > 1 or self.states[0].generation not in self.lives and self.states[0].exists:
                return
            state = self.states[0]
        if len({it.messages for it in self.states}) > 2:
            return await self.read()
        # Only the same client's later calls are ordered behind one that ended as unknown.
        if not self.is_in_doubt:
            self.client = draw.choice(clients)
        client, group, end = self.client, draw.choice(GROUPS), len(state.messages)
        it, life, where = state.groups[group], self.lives.get(state.generation, 0), {"topic": self.topic}
        number = it.token if draw.random() < 0.93 else draw.choice(list(self.tokens))
        kind = draw.choices(["write", "lease", "commit", "take", "fail", "skip", "suspend", "resume", "detach", "delete", "read", "inspect"],
                            [10, 1, 6, 3, 2, 1.5, 1, 2, 1.5, 2 if state.closed else 0.3, 3, 3])[0]
        by = draw.choice(["holder", "operator"]) if kind in ("suspend", "resume") else "holder"
        if kind in ("commit", "take", "fail", "suspend", "resume", "detach") and by == "holder":
            if self.tokens.get(number) and self.tokens[number][0] == group:
                lease, holder = client.leased(self.name, self.tokens[number][1], group=group, **where), (group, number)
            else:
                kind = "lease"
        seq = draw.choice([end, end, end, draw.randint(1, end + 1)]) if life and state.exists else 0
        groups = draw.choice([[group], [group], GROUPS])
        if kind == "write":
            await self.write(state, life)
        elif kind == "lease":
            self.tokens[number := len(self.tokens)] = None
            if answer := await self.call(kind, (group, number), lambda t: client.lease(self.name, 3600, group=group, timeout=t, **where),
                                         lambda it: (it.held.committed.seq, pause_of(it.held.paused))):
                if any(it[1] >= answer.token for it in self.tokens.values() if it):
                    self.violate("token", f"{answer.token} after {self.tokens}")
                self.tokens[number] = group, answer.token
        elif kind == "commit" and seq:
            await self.call(kind, (group, seq), lambda t: lease.commit(Position(life, seq), timeout=t), holder=holder)
        elif kind in ("take", "fail"):
            answer = await self.call("take", (group,), lambda t: follow_to_the_end(lease, t), self.page, holder)
            if answer and kind == "fail":
                reason = draw.choice(["", "x", "why " * 20])
                await self.call(kind, (group, reason), lambda t: lease.fail(reason, round=answer.held.round, timeout=t), pause_of, holder)
        elif kind == "skip" and seq:
            seq = draw.choice([it.committed + 1, it.committed + 1, seq])
            await self.call(kind, (group, seq), lambda t: client.skip(self.name, Position(life, seq), group=group, timeout=t, **where))
        elif kind == "suspend" and by == "holder":
            seq = draw.choice([0, seq])
            await self.call(kind, ([group], by, seq), lambda t: lease.suspend(math.inf, commit=Position(life, seq) if seq else None, timeout=t), holder=holder)
        elif kind == "suspend":
            await self.call(kind, (groups, by), lambda t: client.suspend(self.name, math.inf, group=None if groups is GROUPS else group, timeout=t, **where))
        elif kind == "resume" and by == "holder":
            await self.call(kind, ([group], by), lambda t: lease.resume(timeout=t), holder=holder)
        elif kind == "resume":
            await self.call(kind, (groups, by), lambda t: client.resume(self.name, group=None if groups is GROUPS else group, timeout=t, **where))
        elif kind == "detach":
            await self.call(kind, (group,), lambda t: lease.detach(timeout=t), holder=holder)
        elif kind == "delete":
            force = draw.random() < 0.5
            await self.call(kind, (force,), lambda t: client.delete(self.name, force=force, timeout=t, **where))
        elif kind == "read":
            await self.read(**draw.choice([{"last": draw.randint(1, 12)}, {"seq": min(seq, end) or None, "limit": draw.randint(1, 9)}, {"limit": 3}]))
        elif kind == "inspect":
            await self.inspect()

    async def run(self, is_over):
        while not is_over.is_set() and not self.is_broken:
            for _ in range(self.random.randint(1, 15)):
                if not self.is_broken:
                    await self.act()
            await asyncio.sleep(self.random.choice([0.05, 0.5, 1, 6]))

    async def verify(self):
        for _ in range(3):
            if self.is_broken or await self.inspect(timeout=20):
                return self.is_broken or await self.read(timeout=20)
        self.violate("no answer", "three inspections of 20 s failed")


async def check_listing(channels, client):
    """A channel that no call touched during a listing must be in it, or not, as its state says, and with that state."""
    topic, prefix, group = random.choice(list(TOPICS)), random.choice(["", "", "c1", "c2\0", "é"]), random.choice([None, *GROUPS])
    ours = [it for it in channels if it.topic == topic]
    before = {it.name: (it.states, it.story[-1]) for it in ours if it.story and len(it.states) == 1 and not it.is_in_doubt}
    try:
        listed = [it async for it in client.channels(prefix, topic=topic, unread=bool(group), group=group, timeout=5)]
    except runnel.Error:
        return
    infos = {it.name: it for it in listed}
    if len(infos) < len(listed) or not set(infos) <= {it.name for it in ours if it.name.startswith(prefix)}:
        ours[0].violate("list", f"a listing of {prefix!r} has a name twice, or one that does not belong")
    for it in ours:
        if before.get(it.name) == (it.states, it.story and it.story[-1]) and not it.is_calling and not it.is_broken and it.name.startswith(prefix):
            [state] = it.states
            is_due = state.groups[group].committed < len(state.messages) if group else state.exists or any(
                each.suspended_by or each.token for each in state.groups.values())
            got, right = it.name in infos and info_of(infos[it.name], False), bool(is_due) and state.inspect(False)
            counts["list", "ok"] += 1
            if got != right:
                it.violate("list", f"for unread of {group}, got {got}, where the model has {right}")


async def check_pools(channels):
    """A pool is lent just the channels that have unread messages, no pause and no lease."""
    for topic in TOPICS:
        ours = {it.name: it for it in channels if it.topic == topic}
        due = {name for name, it in ours.items() if any(not each.groups["b"].token and each.take("b") for each in it.states)}
        loans = {}
        async with clients[0].join(topic=topic, group="b", concurrency=len(ours), deadline=60) as pool:
            try:
                async with asyncio.timeout(10):
                    async for loan in pool:
                        loans[loan.channel] = loan
            except TimeoutError:
                counts["loan", "ok"] += len(loans)
            for loan in loans.values():
                loan.release()
        for name in due ^ set(loans):
            if not ours[name].is_broken and len(ours[name].states) == 1:
                ours[name].violate("loan", "it was not lent" if name in due else "it was lent")


class DamagingNemesis(PowerNemesis):
    """It also harms the files of the one bad disk."""

    def harm_a_file(self, ways):
        sizes = {}
        for folder, _, names in os.walk(self.cluster.data(self.bad_disk)):
            for path in (f"{folder}/{name}" for name in names if "set-aside" not in folder and "reserve" not in name):
                with contextlib.suppress(OSError):
                    sizes[path] = os.path.getsize(path)
        if paths := sorted(path for path, size in sizes.items() if size):
            path, way = self.random.choice(paths), self.random.choice(ways)
            self.history.append((time.monotonic(), 0, f"{way} {os.path.relpath(path, self.cluster.root)}"))
            with contextlib.suppress(OSError, IndexError), open(path, "r+b", buffering=0) as file:
                for at in [self.random.randrange(sizes[path]) for _ in range(1 + min(20, sizes[path] >> 18))]:
                    if way == "flip":
                        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << self.random.randrange(8)]), at)
                    elif way == "zero":
                        os.pwrite(file.fileno(), bytes(min(512, sizes[path] - at // 512 * 512)), at // 512 * 512)
                if way == "truncate":
                    file.truncate(at)
                elif way == "remove":
                    os.remove(path)

    async def damage(self, node, span):
        self.harm_a_file(["flip", "flip", "zero"])

    async def damage_while_down(self, node, span):
        await self.stop(self.bad_disk, span / 3, signal.SIGKILL, "damage", lambda: self.harm_a_file(["flip", "zero", "truncate", "remove"]))


async def keep_listing(channels):
    while True:
        await check_listing(channels, random.choice(clients))
        await asyncio.sleep(0.3)


async def ballast(client):
    """Writes about 6 MiB a second that nobody reads, so that nodes take checkpoints and reclaim segments."""
    body = os.urandom(60_000)
    while True:
        for _ in range(5):
            client.send(f"ballast{random.randrange(97)}", body, topic="ballast", timeout=2).add_done_callback(lambda it: it.cancelled() or it.exception())
        await asyncio.sleep(0.05)


async def main():
    links, machines = Links(), {node: Machine() for node in range(1, NODES + 1)}
    is_volatile = "lose_unsynced" in FAULTS
    require(not (is_volatile and "fill_disk" in FAULTS), "The record of what is synced lies on the disk that would be filled.")
    cluster = Cluster(NODES, shards=6, disk_mib=3000 if is_volatile else 1300, start=False)
    disks = {node: VolatileDisk(cluster.disk(node)) for node in cluster.ids if is_volatile}
    cluster.env = lambda node: (disks[node].env(machines[node].env) if is_volatile else machines[node].env) | {"RUNNEL_CACHE_BYTES": "32KiB"}
    cluster.found()
    client, _ = await connect(cluster)
    for name, span in TOPICS.items():
        await client.admin.create_topic(name, groups=GROUPS, idle=span, history=span, backoff=3600, max_backoff=3600,
                                        max_attempts=MAX_ATTEMPTS, max_unread_messages=MAX_UNREAD)
    await client.admin.create_topic("ballast", groups=[], idle=5, history=1)
    if NODES > 3:
        await client.admin.set_heal_after(6)
    links.cut(both_ways([5], [host(it) for it in cluster.ids]))
    balancer = await start_balancer([ip(node) for node in cluster.ids])
    clients.extend([client_at(it, cluster.servers) for it in (2, 3, 4)] + [client_at(5, f"127.0.0.{BALANCER}:{PORT}")])
    # The names are prefixes of each other, and both topics have the same ones.
    names = [name for n in range(CHANNELS // 10) for name in (f"c{n}", f"c{n}\0", f"c{n}\0\0\1", f"é{n}/\U0010ffff", f"c{n}-".ljust(255, "x"))]
    channels, is_over = [Channel(topic, name) for topic in TOPICS for name in names], asyncio.Event()
    nemesis = DamagingNemesis(cluster, links, machines, SEED, {name: (USUAL | DAMAGE)[name] for name in FAULTS if name != "none"})
    nemesis.volatile_disks = disks
    stories = [asyncio.create_task(it.run(is_over)) for it in channels]
    others = [asyncio.create_task(it) for it in (ballast(client), keep_listing(channels))]
    await asyncio.sleep(1)
    nemesis.copy_bad_disk()
    await asyncio.sleep(4)
    if os.environ.get("PLANT"):
        await asyncio.gather(*[client.delete(it.name, force=True, topic=it.topic) for it in channels[:10]], return_exceptions=True)
    await (asyncio.sleep(SECONDS) if FAULTS == ["none"] else nemesis.run(SECONDS, GAP, scale=min(1, GAP / 2)))
    is_over.set()
    require(not any(it.done() for it in others), f"A task of the load has failed: {others}")
    for it in others:
        it.cancel()
    for node in cluster.ids if NODES > 3 else []:
        await asyncio.to_thread(cluster.cli, "node", "undrain", node)
    await asyncio.gather(*stories)
    await client.admin.set_heal_after(3600, timeout=60)
    # Each node is stopped in turn, so that other replicas have to give the same answers.
    for node in cluster.ids:
        if not await asyncio.to_thread(cluster.comes_to_rest, 75):
            violations.append("rest")
            await asyncio.to_thread(cluster.show_status)
            break
        nemesis.kept_down.add(node)
        cluster.kill(node)
        await asyncio.gather(*[it.verify() for it in channels])
        for _ in range(12):
            await check_listing(channels, client)
        nemesis.kept_down.remove(node)
        await asyncio.sleep(1)
    else:
        await check_pools(channels)
    for node in cluster.ids:
        is_sound = node != nemesis.bad_disk or not {"damage", "damage_while_down", "fail_reads", "roll_back"} & set(FAULTS)
        if is_sound and os.path.exists(f"{cluster.data(node)}/set-aside"):
            violations.append("a sound disk was set aside")
    for kind in sorted({kind for kind, _ in counts}):
        print(f"    {kind}:", ", ".join(f"{count} {outcome}" for (each, outcome), count in sorted(counts.items()) if each == kind))
    if violations or cluster.crashes:
        if keep := os.environ.get("KEEP"):
            shutil.copytree(cluster.root, f"{keep}/seed{SEED}", ignore=shutil.ignore_patterns("d[0-9]", "data-copy"), dirs_exist_ok=True)
        for time_of, span, words in nemesis.history:
            print(f"    {time_of:.2f} for {span:.1f} s: {words}")
    else:
        require(counts["append", "ok"] > 1000 and counts["list", "ok"] and counts["loan", "ok"], "Too few calls succeeded.")
        end_and_compare(cluster)
    judge(not violations, f"The model disagreed about {dict(collections.Counter(violations))}." if violations else
          f"All {sum(counts.values())} outcomes fitted the model, through {len(nemesis.history)} faults.")

logging.disable(logging.ERROR)
asyncio.run(main())
