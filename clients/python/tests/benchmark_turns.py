"""Streams thousands of answers at once through turns and through bare channels, and checks every one.

docs/reference/benchmarks.md#turns describes the load and the report. All processes
read the same monotonic clock.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import json
import math
import multiprocessing
import os
import signal
import sys
import time
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import runnel
from runnel.testing import LocalCluster
from runnel.turns import Turn, Turns

# The topic of the questions on bare channels. Their answers go to the built-in topic `streams`.
QUESTIONS = "questions"
# A reader begins to watch this long before its question is sent, as a page that is already open would.
LEAD_SECONDS = 0.5
STOPS_PER_SECOND = 20
# The frozen server wakes once the target for a takeover has passed, and finds that it has been fenced.
FROZEN_SECONDS = 6.0
KILLED_SERVER, FROZEN_SERVER = 0, 1


@dataclass(frozen=True)
class Load:
    """What every process is told about the run."""

    servers: str
    answers: int
    tokens: int
    tokens_per_second: float
    processes: int
    grace: float

    @property
    def answer_seconds(self) -> float:
        return self.tokens / self.tokens_per_second


@dataclass(frozen=True)
class Phase:
    """Questions arrive from `start` to `end`. The first answer's duration is a warm-up, and is not timed."""

    name: str
    start: float
    end: float


class Token(NamedTuple):
    """A word of an answer. It carries all that its reader needs to check it and to time it."""

    conversation: str
    number: int
    server: int
    # When the model was due to produce the token, and how late its process was.
    due: float
    lag: float

    @property
    def produced(self) -> float:
        return self.due + self.lag

    def text(self) -> str:
        return f"{self.conversation}:{self.number}:{self.server}:{self.due:.4f}:{self.lag:.4f} "

    @classmethod
    def parse(cls, word: str) -> Token:
        conversation, number, server, due, lag = word.split(":")
        return cls(conversation, int(number), int(server), float(due), float(lag))


@dataclass
class Samples:
    """What the readers saw in one phase. Durations are in seconds."""

    answers: int = 0
    violations: list[str] = field(default_factory=list)
    first_token: list[float] = field(default_factory=list)
    between_tokens: list[float] = field(default_factory=list)
    token_delay: list[float] = field(default_factory=list)
    generator_lag: list[float] = field(default_factory=list)
    takeovers: int = 0
    # Each time that an answer changed servers or its model stalled: the token before, and when the next came.
    interruptions: list[tuple[Token, float]] = field(default_factory=list)

    def add(self, other: Samples) -> None:
        for name, value in vars(other).items():
            setattr(self, name, getattr(self, name) + value)


async def sleep_until(moment: float) -> None:
    await asyncio.sleep(max(0.0, moment - time.monotonic()))


async def model(load: Load, conversation: str, server: int, first: int) -> AsyncIterator[str]:
    """Produces the first token at once, and the others on a fixed schedule."""
    started = time.monotonic()
    for number in range(first, load.tokens):
        due = started + (number - first) / load.tokens_per_second
        await sleep_until(due)
        yield Token(conversation, number, server, due, time.monotonic() - due).text()


async def serve(load: Load, server: int) -> None:
    """An agent server, which answers both turns and the questions on bare channels."""

    async def answer_turn(turn: Turn) -> AsyncIterator[str]:
        if turn.content != "wait":
            async for text in model(load, turn.conversation, server, turn.resume().count(" ")):
                yield text
            return
        try:
            yield "waiting"
            await asyncio.Event().wait()
        finally:
            await client.send(f"cancelled/{turn.conversation}", str(time.monotonic()), topic="streams")

    async def answer_bare(loan: runnel.Loan) -> None:
        async for message in loan:
            texts = model(load, loan.channel, server, 0)
            await asyncio.gather(*[client.send(loan.channel, text, topic="streams") async for text in texts])
            await client.close_channel(loan.channel, topic="streams")
            await loan.commit(message)

    # A takeover must not wait for room, even on the last server and with a fault's backlog of answers.
    concurrency = 10 * load.answers
    parent = multiprocessing.parent_process()
    assert parent is not None
    asyncio.get_running_loop().add_reader(parent.sentinel, os._exit, 0)
    async with runnel.Client(load.servers, timeout=60) as client:
        turns = await Turns.open(client)
        await asyncio.gather(
            turns.serve(answer_turn, concurrency=concurrency, flush_interval=0),
            client.join(topic=QUESTIONS, concurrency=concurrency, deadline=120).run(answer_bare),
            client.send("ready", str(server), topic="streams"),
        )


def run_server(load: Load, server: int) -> None:
    asyncio.run(serve(load, server))


class Reader:
    """One process's share of the users. Each asks a question in a new conversation, and reads the answer."""

    def __init__(self, load: Load, phase: Phase, client: runnel.Client, turns: Turns) -> None:
        self._load, self._phase, self._client, self._turns = load, phase, client, turns
        self._is_bare = phase.name == "bare"
        self.samples = Samples()

    async def converse(self, conversation: str, scheduled: float) -> None:
        deadline = self._phase.end + self._load.answer_seconds + self._load.grace
        self.samples.answers += 1
        try:
            both = asyncio.gather(self._ask(conversation, scheduled), self._read(conversation, scheduled))
            await asyncio.wait_for(both, deadline - time.monotonic())
        except (asyncio.TimeoutError, runnel.Error, ValueError) as error:
            self.samples.violations.append(f"{conversation}: {error!r}")

    async def _ask(self, conversation: str, scheduled: float) -> None:
        await sleep_until(scheduled)
        if self._is_timed(scheduled):
            self.samples.generator_lag.append(time.monotonic() - scheduled)
        if self._is_bare:
            await self._client.send(conversation, "question", topic=QUESTIONS)
        else:
            await self._turns.send(conversation, "question")

    async def _read(self, conversation: str, scheduled: float) -> None:
        samples, count = self.samples, 0
        previous: tuple[Token, float] | None = None
        texts = self._bare_texts(conversation) if self._is_bare else self._turn_texts(conversation)
        try:
            async with contextlib.aclosing(texts):
                async for text in texts:
                    now = time.monotonic()
                    for token in map(Token.parse, text.split()):
                        if (token.conversation, token.number) != (conversation, count):
                            raise ValueError(f"token {count} was expected, and {token} came")
                        if self._is_timed(scheduled + count / self._load.tokens_per_second):
                            samples.token_delay.append(now - token.due)
                            samples.generator_lag.append(token.lag)
                            if previous:
                                samples.between_tokens.append(now - previous[1])
                            else:
                                samples.first_token.append(now - scheduled)
                        if previous:
                            self._note_interruption(previous[0], token, now)
                        previous, count = (token, now), count + 1
        finally:
            if count == 0 and self._is_timed(scheduled):
                samples.first_token.append(math.inf)
        if count != self._load.tokens:
            raise ValueError(f"the answer ended after {count} tokens")

    def _note_interruption(self, before: Token, token: Token, now: float) -> None:
        """An answer that waits for its frozen server to wake counts too, since it is the worst case."""
        has_moved = before.server != token.server
        self.samples.takeovers += has_moved
        if has_moved or token.produced - before.produced > FROZEN_SECONDS / 2:
            self.samples.interruptions.append((before, now))

    async def _bare_texts(self, conversation: str) -> AsyncGenerator[str, None]:
        async for message in self._client.tail(conversation, await_creation=True, topic="streams"):
            yield message.text

    async def _turn_texts(self, conversation: str) -> AsyncGenerator[str, None]:
        """Gives what a page would add to the answer, and then checks what a reloaded page would show."""
        shown = ""
        async with contextlib.aclosing(self._turns.watch(conversation)) as events:
            async for event in events:
                if event["type"] == "text":
                    shown += event["text"]
                    yield event["text"]
                # A snapshot has the turn only if this process fell behind, and began to watch late.
                elif turn := event.get("turn") or next(iter(event.get("turns", [])), None):
                    if turn["text"] != shown and event["type"] != "snapshot":
                        raise ValueError(f"the streamed text differs from the turn's: {turn}")
                    if turn["text"] != shown:
                        yield (shown := turn["text"])
                    if turn["status"] not in ("queued", "running"):
                        break
        stored = [(each["status"], each["text"]) for each in await self._turns.read(conversation)]
        if stored != [("completed", shown)]:
            raise ValueError(f"the stored turn is not the completed answer: {stored}")

    def _is_timed(self, moment: float) -> bool:
        return self._phase.start + self._load.answer_seconds <= moment < self._phase.end


async def read_share(load: Load, phase: Phase, reader_number: int) -> Samples:
    # By Little's law, this rate of questions keeps `load.answers` answers in progress.
    rate = load.answers / load.answer_seconds
    async with runnel.Client(load.servers, timeout=60) as client:
        reader = Reader(load, phase, client, await Turns.open(client))
        tasks = []
        for number in range(reader_number, round(rate * (phase.end - phase.start)), load.processes):
            scheduled = phase.start + number / rate
            await sleep_until(scheduled - LEAD_SECONDS)
            tasks.append(asyncio.create_task(reader.converse(f"{phase.name}-{number}", scheduled)))
        await asyncio.gather(*tasks)
        client.abort()
        return reader.samples


def run_reader(load: Load, phase: Phase, reader_number: int) -> Samples:
    return asyncio.run(read_share(load, phase, reader_number))


async def time_a_stop(client: runnel.Client, turns: Turns, conversation: str, scheduled: float) -> float:
    """Stops a handler that has gone silent. Returns the time from that call to the handler's cancellation."""
    await sleep_until(scheduled)
    await turns.send(conversation, "wait")
    async with contextlib.aclosing(turns.watch(conversation)) as events:
        async for event in events:
            if "waiting" in json.dumps(event):
                break
        stopped = time.monotonic()
        await turns.stop(conversation)
        async for event in events:
            if event["type"] == "turn" and event["turn"]["status"] == "stopped":
                break
    report = await client.follow(f"cancelled/{conversation}", wait=30, await_creation=True, topic="streams")
    return float(report.messages[0].text) - stopped


def percentiles(seconds: Sequence[float]) -> dict[str, float | None]:
    """Gives milliseconds. JSON has no infinity, so what never happened is null."""
    ordered = sorted(seconds) or [math.inf]
    shares = {"p50": 0.5, "p99": 0.99, "max": 1.0}
    values = {name: ordered[math.ceil(share * len(ordered)) - 1] for name, share in shares.items()}
    return {name: round(1000 * value, 1) if value < math.inf else None for name, value in values.items()}


class Run:
    """Runs the phases one after another, and collects the report."""

    def __init__(self, load: Load, readers: ProcessPoolExecutor) -> None:
        self._load, self._readers = load, readers
        self.violations: list[str] = []
        self.report: dict[str, Any] = {}

    async def bare(self, seconds: float) -> None:
        await self._measure(self._phase("bare", seconds))

    async def turns(self, seconds: float, client: runnel.Client, turns: Turns) -> None:
        phase = self._phase("turns", seconds)
        moments = [phase.end - (n + 1) / STOPS_PER_SECOND for n in range(round(seconds * STOPS_PER_SECOND))]
        stops = [
            asyncio.create_task(time_a_stop(client, turns, f"stop-{number}", moment))
            for number, moment in enumerate(moments)
        ]
        await self._measure(phase)
        deadline = phase.end + self._load.answer_seconds + self._load.grace
        await asyncio.wait(stops, timeout=max(0.0, deadline - time.monotonic()))
        times = [math.inf if stop.cancel() else stop.result() for stop in stops]
        self.violations += ["a stop did not cancel its handler" for each in times if not 0 <= each < math.inf]
        self.report["stop_ms"] = {"count": len(times), **percentiles(times)}

    async def takeovers(self, pids: list[int]) -> None:
        # The killed server's answers have time to finish before the freeze, so that none meets both faults.
        calm = self._load.answer_seconds + 1.5
        phase = self._phase("faults", calm + FROZEN_SECONDS)
        reading = asyncio.create_task(self._read(phase))
        await sleep_until(phase.start + self._load.answer_seconds)
        killed = time.monotonic()
        os.kill(pids[KILLED_SERVER], signal.SIGKILL)
        await asyncio.sleep(calm)
        frozen = time.monotonic()
        os.kill(pids[FROZEN_SERVER], signal.SIGSTOP)
        await asyncio.sleep(FROZEN_SECONDS)
        os.kill(pids[FROZEN_SERVER], signal.SIGCONT)
        samples = await reading
        for fault, server, moment in [("kill", KILLED_SERVER, killed), ("freeze", FROZEN_SERVER, frozen)]:
            # A signal takes a moment to arrive, so the server may produce a token just after it was sent.
            times = [
                resumed - moment
                for last, resumed in samples.interruptions
                if last.server == server and last.produced < moment + 0.1 and resumed > moment
            ]
            self.report[f"takeover_after_{fault}_ms"] = {"count": len(times), **percentiles(times)}
        self.report["faults"] = {
            "answers": samples.answers,
            "takeovers": samples.takeovers,
            "first_token_ms": percentiles(samples.first_token),
        }

    def _phase(self, name: str, timed_seconds: float) -> Phase:
        start = time.monotonic() + 2 * LEAD_SECONDS
        return Phase(name, start, start + self._load.answer_seconds + timed_seconds)

    async def _measure(self, phase: Phase) -> None:
        samples = await self._read(phase)
        self.report[phase.name] = {
            "answers": samples.answers,
            "takeovers": samples.takeovers,
            "first_token_ms": percentiles(samples.first_token),
            "between_tokens_ms": percentiles(samples.between_tokens),
            "token_delay_ms": percentiles(samples.token_delay),
            "generator_lag_p99_ms": percentiles(samples.generator_lag)["p99"],
        }

    async def _read(self, phase: Phase) -> Samples:
        print(f"Running the phase `{phase.name}`", file=sys.stderr)
        loop, load, samples = asyncio.get_running_loop(), self._load, Samples()
        shares = [
            loop.run_in_executor(self._readers, run_reader, load, phase, n) for n in range(load.processes)
        ]
        for share in await asyncio.gather(*shares):
            samples.add(share)
        self.violations += samples.violations
        return samples


async def measure(load: Load, seconds: float) -> Run:
    context = multiprocessing.get_context("spawn")
    async with contextlib.AsyncExitStack() as stack:
        client = await runnel.Client(load.servers, timeout=60)
        stack.callback(client.abort)
        await client.admin.create_topic(QUESTIONS)
        turns = await Turns.open(client)
        readers = stack.enter_context(ProcessPoolExecutor(load.processes, mp_context=context))
        # This starts the readers' processes now, so that the first phase does not wait for them.
        started = [asyncio.wrap_future(readers.submit(time.sleep, 0.1)) for _ in range(load.processes)]
        pids = []
        for number in range(load.processes):
            server = context.Process(target=run_server, args=(load, number))
            server.start()
            stack.callback(server.kill)
            assert server.pid is not None
            pids.append(server.pid)
        ready = client.tail("ready", await_creation=True, topic="streams")
        for _ in pids:
            await asyncio.wait_for(anext(ready), 60)
        await asyncio.gather(*started)

        run = Run(load, readers)
        await run.bare(seconds)
        await run.turns(seconds, client, turns)
        await run.takeovers(pids)
        return run


def main() -> None:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    parser = argparse.ArgumentParser(
        prog="benchmark-turns", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("program", help="the path of `runnel`")
    add("--answers", type=int, default=2000, help="how many answers are in progress at once")
    add("--tokens", type=int, default=100, help="the length of an answer")
    add("--tokens-per-second", type=float, default=20, help="the pace of each answer")
    add("--seconds", type=float, default=10, help="the timed part of the phases `bare` and `turns`")
    add("--processes", type=int, default=max(3, cores * 3 // 8), help="agent servers, and as many readers")
    add("--grace", type=float, default=6, help="how many seconds late a phase's last answer may end")
    options = vars(parser.parse_args())
    if options["processes"] < 3:
        parser.error("one server is killed and one is frozen, so --processes must be at least 3")
    program, seconds = options.pop("program"), options.pop("seconds")
    with LocalCluster(program=program) as cluster:
        run = asyncio.run(measure(Load(cluster.servers, **options), seconds))
    for violation in run.violations[:10]:
        print(violation[:300], file=sys.stderr)
    report = {"cores": cores, **options, **run.report, "violations": len(run.violations)}
    print(json.dumps(report, separators=(",", ":")))
    sys.exit(1 if run.violations else 0)


if __name__ == "__main__":
    main()
