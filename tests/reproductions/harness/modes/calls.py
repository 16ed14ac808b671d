"""Waits for messages are cancelled, interrupted by signals and aborted, and nobody looks at the results of sends, while nodes fail.

Run as a program, this file is the blocking Python consumer. cases/aimed_faults.mjs does the same things in TypeScript.
"""
import asyncio, itertools, json, random, signal, subprocess, sys

import runnel.blocking
from modes import Base, Rule, now, outcome, usual
from typescript_client import next_report, start_script

WAYS = ["next", "tail", "blocking", "typescript"]


class Mode(Base):
    SECONDS = 50
    FAULTS = usual("kill", "terminate", "freeze", "isolate", "hide_from_clients", "slow_links", "hang_syncs")
    RULES = [
        Rule("B4 D6 a wait that is cut short skips and repeats nothing", "consumer", lambda it: it.first_wrong is None and it.count == it.sent,
             lambda it: {"count": it.count - 1}),
        Rule("B5 a send that nobody watches is stored, or its failure is reported", "sender", lambda it: not it.missing or it.complaints,
             lambda it: {"missing": 1, "complaints": 0}),
        Rule("B5 unwatched sends go through again after an outage", "sender", lambda it: it.is_last_stored, lambda it: {"is_last_stored": False}),
    ]

    def trials(self):
        return [self.consume(way) for way in WAYS] + [self.send_unwatched()]

    async def harm(self):
        """The outage is longer than a call's default timeout, so that unwatched sends do fail."""
        await super().harm()
        self.ending.clear()
        await asyncio.gather(*[self.stop(node, 13, signal.SIGKILL, "kill") for node in self.cluster.ids[1:]])

    async def produce(self, name):
        """Appends until the load ends, and then a message that says `end`. Gives that one's number."""
        while self.is_loading:
            await outcome(self.client.append(name, [b"m"] * random.choice([1, 1, 50]), timeout=2))
            await asyncio.sleep(random.uniform(0, 0.02))
        await asyncio.to_thread(self.cluster.comes_to_rest)
        await asyncio.sleep(15)
        return (await self.client.send(name, b"end", timeout=60)).seq

    async def consume(self, way):
        await self.client.send(way, b"m")
        consumer = asyncio.create_task({"blocking": self.block, "typescript": self.run_typescript}.get(way, self.cancel_waits)(way))
        sent = await self.produce(way)
        await asyncio.wait([consumer], timeout=40)
        seqs, cuts = consumer.result() if consumer.done() else ([], None)
        self.note("consumer", way=way, sent=sent, count=len(seqs), cuts=cuts,
                  first_wrong=next(((n, seq) for n, seq in enumerate(seqs, 1) if n != seq), None))

    async def cancel_waits(self, way):
        messages = aiter(await self.client.attach(way) if way == "next" else self.client.tail(way))
        seqs, cuts, last = [], 0, None
        while not last or last.body != b"end":
            try:
                async with asyncio.timeout(random.choice([0, 0.001, 0.01, 1])):
                    last = await anext(messages)
                seqs.append(last.position.seq)
            except TimeoutError:
                cuts += 1
            except StopAsyncIteration:
                break
            except runnel.Error:
                messages = aiter(self.client.tail(way, last and last.position)) if way == "tail" else messages
                await asyncio.sleep(0.1)
        return seqs, cuts

    async def block(self, way):
        process = await asyncio.create_subprocess_exec(sys.executable, "-m", "modes.calls", self.cluster.servers, stdout=subprocess.PIPE)
        return json.loads((await process.communicate())[0])

    async def run_typescript(self, way):
        report = await asyncio.to_thread(next_report, start_script("aimed_faults.mjs", self.cluster.servers))
        await self.note_sender("typescript-unwatched", report["sent"], report["complaints"])
        return report["seqs"], report["cuts"]

    async def send_unwatched(self):
        complaints, client, end = [], runnel.Client(self.cluster.servers), None
        asyncio.get_running_loop().set_exception_handler(lambda _, context: complaints.append(context["message"]))
        for sent in itertools.count(1):
            client.send("python-unwatched", str(sent))
            end = end or not self.is_loading and now() + 20
            if end and now() > end:
                break
            await asyncio.sleep(0.01)
        await client.close()
        await self.note_sender("python-unwatched", sent, len(complaints))

    async def note_sender(self, name, sent, complaints):
        stored = set(map(int, await self.bodies_in("default", name)))
        self.note("sender", name=name, sent=sent, missing=sent - len(stored), complaints=complaints, is_last_stored=sent in stored)


class Interrupted(Exception):
    pass


def consume_with_signals(servers):
    """The handler raises only while the library is asleep, so no message has been returned yet."""
    def on_alarm(_, frame):
        if is_in_next and frame.f_code.co_name == "wait" and frame.f_code.co_filename.endswith("threading.py"):
            raise Interrupted

    hold, seqs, cuts, is_in_next, message = runnel.blocking.Client(servers).attach("blocking"), [], 0, False, None
    signal.signal(signal.SIGALRM, on_alarm)
    signal.setitimer(signal.ITIMER_REAL, 0.02, 0.02)
    while not message or message.body != b"end":
        try:
            is_in_next = True
            message = hold.next()
            is_in_next = False
            seqs.append(message.position.seq)
        except Interrupted:
            cuts += 1
    signal.setitimer(signal.ITIMER_REAL, 0)
    print(json.dumps([seqs, cuts]))

if __name__ == "__main__":
    consume_with_signals(sys.argv[1])
