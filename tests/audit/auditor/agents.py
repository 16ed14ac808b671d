"""The trials of the act `agents`, in which workers die as well as nodes: poisonous messages, and the turns layer.

The rules and their plants follow the trials.
"""

import asyncio
import signal
import subprocess
import sys

from . import wire
from .cluster import PATIENCE
from .libraries import DRIVERS, Driver
from .planted import change, first
from .pool import Member
from .record import now
from .trials import TOPIC, Trials

MAX_ATTEMPTS = 3
# A death counts only under a leader that is well, so amid faults it can take many more than four to use up the attempts.
MOST_DEATHS = 20
# docs/build/pools.md, "When a worker dies", less the tenth by which clocks may differ.
RECONNECT_GRACE = 0.45
# Longer than any wait after which a leader takes a worker's loan.
ABSENCE = 4
TURN_SERVERS = [(sys.executable, DRIVERS / "turn_server.py"), ("node", DRIVERS / "turn_server.mjs")] * 2


def is_used_up(paused):
    return paused.get("parked") or paused.get("attempts", 0) > MAX_ATTEMPTS


class Borrower(Member):
    """A worker for one channel. `lent` has the first loan that delivers anything, with the position that it got."""

    def __init__(self, trials, place):
        self.lent = asyncio.get_running_loop().create_future()
        pool, terms = (TOPIC, "default", place[1]), {"deadline": 30_000, "turn": 64}
        super().__init__(f"{trials.prefix}-borrower", trials.cluster, trials.deliveries, pool, terms, self.work)

    def needs(self, session):
        return session.shard == self.shard_of(self.topic, self.prefix)

    async def work(self, loan):
        if (position := await loan.take()) and not self.lent.done():
            self.lent.set_result((loan, position))

    async def wait(self, seconds):
        await asyncio.wait([self.lent], timeout=seconds)
        return self.lent.result() if self.lent.done() else (None, None)


class Agents(Trials):
    async def prepare(self):
        await super().prepare()
        settings = {"name": TOPIC, "max_attempts": MAX_ATTEMPTS, "backoff": 200, "max_backoff": 400}
        await self.operator.call("admin", ("", "", ""), {"set_topic": settings}, shard=0)
        self.driver = await Driver().start(self.addresses, sys.executable, DRIVERS / "driver.py")
        await self.driver.ask("open_turns", self.place("turns"))
        self.servers = [await self.start_server(command) for command in TURN_SERVERS]
        self.harming = asyncio.Lock()

    async def backlog(self, name):
        """A channel with two messages, whose name is the prefix of no other."""
        topic, channel, group = self.place(name)
        place = topic, channel + ".", group
        return place, [(await self.send(self.operator, place))["position"] for _ in range(2)]

    async def paused(self, place):
        return (await self.operator.call("inspect", place))["groups"]["default"]["paused"]

    async def poison(self):
        """Every worker that gets the first message dies, until the attempts are more than used up. An operator then skips it."""
        (place, sent), loans, paused = await self.backlog("poison"), [], {}
        while len(loans) < MOST_DEATHS and not is_used_up(paused):
            worker, deadline = Borrower(self, place), now() + PATIENCE
            while not worker.lent.done() and not is_used_up(paused) and now() < deadline:
                await worker.wait(0.5)
                paused = await self.paused(place)
            if not worker.lent.done() or is_used_up(paused):
                break
            loans.append({"position": worker.lent.result()[1], "attempts": paused.get("attempts", 0)})
            worker.die()
        worker.die()
        await asyncio.sleep(ABSENCE)
        await self.operator.call("skip", place, wire.from_position(sent[0]))
        worker = Borrower(self, place)
        _, after = await worker.wait(PATIENCE)
        worker.die()
        self.finish("poison", place, sent=sent, loans=loans, paused=paused, after=after)

    async def survive(self):
        """A worker closes its connections without dying: it has let go first, or it connects again at once."""
        (place, _), how = await self.backlog("survivor"), self.random.choice(("detaches", "reconnects"))
        worker = Borrower(self, place)
        loan, _ = await worker.wait(PATIENCE)
        worker.leave()
        # An earlier loss of a connection may have counted already.
        before = await self.paused(place)
        start = now()
        if how == "detaches":
            call = await loan.call("detach")
            worker.die()
        else:
            worker.drop_connections()
            await asyncio.sleep(0.01)
            call = await loan.call("extend", 30_000)
            await loan.call("detach")
        took = now() - start
        await asyncio.sleep(ABSENCE)
        worker.die()
        self.finish("survivor", place, how=how, call=call, took=took, before=before, after=await self.paused(place))

    async def start_server(self, command):
        return await asyncio.create_subprocess_exec(*command, ",".join(self.addresses), stdin=subprocess.DEVNULL)

    async def harm_server(self):
        """Kills one server of turns, or freezes it beyond its deadline. One that has ended by itself is replaced too."""
        if self.harming.locked():
            return
        async with self.harming:
            index = self.random.randrange(len(self.servers))
            server = self.servers[index]
            if server.returncode is None and self.random.random() < 0.3:
                server.send_signal(signal.SIGSTOP)
                await asyncio.sleep(6)
                return server.send_signal(signal.SIGCONT)
            if server.returncode is None:
                server.kill()
            self.servers[index] = await self.start_server(TURN_SERVERS[index])

    async def converse(self):
        """Three messages are queued at once, and a reader watches until all are answered."""
        place = self.place("conversation")
        contents = [{"words": self.random.randint(5, 40), "resumes": self.random.random() < 0.6} for _ in range(3)]
        self.finish("turns", place, contents=contents, **await self.driver.ask("converse", place, contents=contents))

    async def settle(self):
        for server in self.servers:
            if server.returncode is None:
                server.kill()
        await super().settle()


# ---- Rules ----


def poison(trial, require):
    poisonous, following = map(tuple, trial["sent"])
    for deaths, loan in enumerate(trial["loans"]):
        require("agents", "a death counts at most once", loan["attempts"] <= deaths, trial["loans"])
        require("agents", "the broker skips no message", tuple(loan["position"]) == poisonous, trial["loans"])
    have_counted = MAX_ATTEMPTS < trial["paused"].get("attempts", 0) <= len(trial["loans"])
    require("agents", "deaths count as attempts, beyond `max_attempts` too", have_counted, trial)
    require("agents", "no death parks a channel", not trial["paused"].get("parked"), trial)
    require("agents", "after `skip` the next message is lent", tuple(trial["after"] or ()) == following, trial)


def is_in_time(trial):
    return trial["call"]["outcome"] == "ok" and (trial["how"] == "detaches" or trial["took"] < RECONNECT_GRACE)


def survivor(trial, require):
    if is_in_time(trial):
        same = trial["after"].get("attempts") == trial["before"].get("attempts")
        require("agents", "a worker that lets go, or reconnects in time, costs no attempt", same, trial)
    if trial["took"] < RECONNECT_GRACE and not trial["before"]:
        require("agents", "a worker that reconnects in time keeps its loan", trial["call"]["outcome"] == "ok", trial)


def turns(trial, require):
    """Each word has its turn's number, which the handler takes from the history, and its own."""
    contents = list(trial["contents"])
    answers = ["".join(f"{n}.{word} " for word in range(content["words"])) for n, content in enumerate(contents)]
    final = [(turn["content"], turn["status"], turn["text"]) for turn in trial["final"]]
    wanted = [(content, "completed", answer) for content, answer in zip(contents, answers)]
    require("agents", "each turn is answered once, whole and in order", final == wanted, trial["error"], final)
    seen = {}
    for number, text in trial["seen"]:
        require("agents", "a reader sees only the start of the answer", answers[number].startswith(text), number, text)
        if contents[number]["resumes"]:
            kept = text.startswith(seen.get(number, ""))
            require("agents", "a turn that resumes loses no word that a reader has seen", kept, seen, text)
        seen[number] = text
    require("agents", "a reader gets every answer to its end", seen == dict(enumerate(answers)), trial["error"], seen)


RULES = {rule.__name__: rule for rule in (poison, survivor, turns)}


def count(trial, found):
    if trial["story"] == "poison":
        found["channels whose attempts just four deaths used up"] += len(trial["loans"]) == MAX_ATTEMPTS + 1
        found["poisonous messages"] += 1
    if trial["story"] == "turns":
        found["turns"] += len(trial["final"])
        found["turns taken over"] += sum(turn["attempt"] > 1 for turn in trial["final"])


# ---- Plants, in the form of planted_trials.py ----


def count_twice(trial):
    return change(trial["loans"][1], attempts=2)


def skip_unasked(trial):
    return change(trial["loans"][-1], position=trial["sent"][1])


def park(trial):
    return change(trial["paused"], parked=True)


def count_too_few(trial):
    return change(trial["paused"], attempts=MAX_ATTEMPTS)


def ignore_the_skip(trial):
    return change(trial, after=trial["sent"][0])


def count_a_survivor(trial):
    return is_in_time(trial) and change(trial, after={"attempts": 9})


def recall_from_a_survivor(trial):
    return trial["took"] < RECONNECT_GRACE and not trial["before"] and change(trial["call"], outcome="refused")


def repeat_a_word(trial):
    return change(trial["final"][0], text="0.0 " + trial["final"][0]["text"])


def show_a_stale_word(trial):
    return change(trial, seen=[(0, "0.0 0.0 "), *trial["seen"]])


def take_a_word_back(trial):
    number = first(n for n, content in enumerate(trial["contents"]) if content["resumes"])
    return number is not None and change(trial, seen=[*trial["seen"], (number, "")])


def fall_silent(trial):
    return change(trial, seen=trial["seen"][:1])


PLANTS = [
    ("poison", count_twice, "a death counts at most once"),
    ("poison", skip_unasked, "the broker skips no message"),
    ("poison", park, "no death parks a channel"),
    ("poison", count_too_few, "deaths count as attempts, beyond `max_attempts` too"),
    ("poison", ignore_the_skip, "after `skip` the next message is lent"),
    ("survivor", count_a_survivor, "a worker that lets go, or reconnects in time, costs no attempt"),
    ("survivor", recall_from_a_survivor, "a worker that reconnects in time keeps its loan"),
    ("turns", repeat_a_word, "each turn is answered once, whole and in order"),
    ("turns", show_a_stale_word, "a reader sees only the start of the answer"),
    ("turns", take_a_word_back, "a turn that resumes loses no word that a reader has seen"),
    ("turns", fall_silent, "a reader gets every answer to its end"),
]
