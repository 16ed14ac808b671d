"""Records HTTP, back-offs, workers' deaths, topics' limits, bystanders, erasure and a salvage, in storms of faults with calms between them."""

import asyncio
import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
import uuid
from types import SimpleNamespace

import cluster as cl
import more_promises_check as rules
import nemesis as nm
import operator_steps
from callers import client_at, events_of, request
from links import Links, both_ways, host
from machine import Machine
from verdict import SCRATCH, judge, require

import runnel

E = lambda name, value: type(value)(os.environ.get(name, value))
SEED, NODES, ROUNDS, WITH = E("SEED", 1), E("NODES", 3), E("ROUNDS", 3), set(E("WITH", "").split(","))
FAULTS = E(
    "ONLY",
    "kill,terminate,freeze,kill_all,isolate,cut_one_link,hide_from_clients,slow_links,hang_syncs,hang_reads,lose_disk",
)
ERASE_WITHIN, JSON = 20, {"Content-Type": "application/json"}
events, ids, now, rng = [], itertools.count(1), time.time, random.Random(SEED)
state = SimpleNamespace(is_going=True, ips=[], dead=[])
seq_of = lambda offset: int(offset[17:33])
nap = lambda mean: asyncio.sleep(rng.expovariate(1 / mean))
note = lambda k, **fields: events.append(SimpleNamespace(k=k, **fields)) or events[-1]
http = lambda *words, **more: request(rng.choice([2, 3]), rng.choice(state.ips), *words, **more)

# A server with holds that is frozen while its backlog grows, and a subject that sends without a pause.
FROZEN = """
import asyncio, runnel, sys
async def main():
    c, got = runnel.Client(timeout=60), set()
    async def hold(n):
        while True:
            try:
                async for m in (h := await c.attach(f"b{n}", topic="slow")):
                    got.add(m.body[:16]); h.commit(m).add_done_callback(lambda f: f.exception())
            except runnel.Error: await asyncio.sleep(0.2)
    tasks = [asyncio.create_task(hold(n)) for n in range(100)]
    await asyncio.to_thread(sys.stdin.readline)
    print(len(got), flush=True); c.abort()
asyncio.run(main())
"""
FLOOD = """
import asyncio, os, runnel
async def main():
    c = runnel.Client(timeout=3)
    while True:
        await asyncio.gather(*[c.send(f"f{os.urandom(2).hex()}", os.urandom(300), topic="flood") for _ in range(2000)], return_exceptions=True)
        await asyncio.sleep(0.15)
asyncio.run(main())
"""


async def tried(call):
    """Gives a call's result, and the fields of its event."""
    t0 = now()
    try:
        result, o, code = await call, "ok", None
    except runnel.Error as error:
        result, o, code = None, "unknown" if isinstance(error, runnel.Unknown) else "refused", error.code.name
    except KeyError as error:
        # HTTP has codes of its own for the verdicts of appends.
        result, o, code = None, "refused", error.args[0]
    except TimeoutError:
        result, o, code = None, "ok", None
    return result, {"t0": t0, "t1": now(), "o": o, "code": code}


async def insist(make, but=()):
    while (y := await tried(make()))[1]["o"] != "ok" and y[1]["code"] not in but:
        await asyncio.sleep(0.2)
    return y


async def poster(ch, kind):
    url, epoch, seq = f"/v1/stream/{ch}", 0, 0
    while state.is_going:
        await nap(0.05)
        batch, headers, expects, expected_id = (
            [next(ids) for _ in range(rng.choice([1, 1, 3]))],
            dict(JSON),
            None,
            None,
        )
        if kind == "racer":
            answer, _ = await tried(http("GET", f"{url}?offset={state.offsets.get(ch, '-1')}"))
            if not answer:
                state.offsets.pop(ch, None)
                continue
            offset = state.offsets[ch] = answer[0]["stream-next-offset"]
            expects, expected_id, headers["If-Match"] = (
                seq_of(offset),
                (json.loads(answer[1]) or [None])[-1],
                f'"{offset}"',
            )
            await asyncio.sleep(rng.choice([0] * 30 + [3]))
        if kind == "producer":
            headers |= {"Producer-Id": "p", "Producer-Epoch": epoch, "Producer-Seq": seq}
        post = lambda batch=batch, headers=headers: http(
            "POST", url, json.dumps(batch).encode(), headers, timeout=rng.choice([0.3, 12, 12])
        )
        answer, y = await tried(post())
        if kind == "producer":
            if y["o"] != "ok":
                answer, again = await insist(post, but=("GAP", "EPOCH_BEGUN_LATE"))
                y = again | {"t0": y["t0"], "o": "ok" if answer else "unknown"}
            epoch, seq = (epoch, seq + 1) if answer else (epoch + 1, 0)
        is_repeat = answer and kind == "producer" and answer[0]["status"] == 204
        end = seq_of(answer[0]["stream-next-offset"]) if answer and not is_repeat else None
        note("post", ch=ch, ids=batch, end=end, expects=expects, expected_id=expected_id, **y)


async def reader(ch, mode, client):
    """A chain is what a reader has got since it last began at the start."""
    url, offset, chain = f"/v1/stream/{ch}", "-1", next(ids)
    page = lambda got, end, t0: note(
        "page", ch=ch, chain=chain, start=0, ids=got, end=end, t0=t0, t1=now(), mode=mode
    )
    while state.is_going:
        t0, code = now(), None
        if mode == "tail":
            try:
                async for m in client.tail(ch, None if offset == "-1" else offset, topic="streams"):
                    offset = m.position
                    page([int(m.body)], None, t0)
            except runnel.Error as error:
                code = error.code.name
        elif mode == "sse" and rng.random() < 0.7:
            async with contextlib.aclosing(
                events_of(2, rng.choice(state.ips), f"{url}?offset={offset}&live=sse")
            ) as source:
                async for event in source:
                    if event.get("event") == "data":
                        offset = event["id"]
                        page(json.loads(event["data"]), None, t0)
                    if rng.random() < 0.005:
                        break
        else:
            answer, y = await tried(
                http("GET", f"{url}?offset={offset}" + "&live=long-poll" * (mode == "poll"))
            )
            code = y["code"]
            if answer:
                offset = answer[0]["stream-next-offset"]
                page(
                    json.loads(answer[1] or "[]"),
                    seq_of(offset) if mode != "poll" and "stream-up-to-date" in answer[0] else None,
                    t0,
                )
        if code in ("NOT_HELD", "BEYOND_END", "NO_SUCH_CHANNEL"):
            note("told", ch=ch, t1=now(), code=code, mode=mode)
            offset, chain = "-1", next(ids)
        await nap(8 if mode == "lazy" else 0.1)


async def failer(ch, client, is_http):
    """The only caller on its channel: it takes a message, and then commits, fails or suspends."""
    url, hold, has_work = f"/v1/topics/retry/{ch}?group=default&", None, False
    log = lambda op, y, **more: note("hold", ch=ch, op=op, is_http=is_http, **y, **more)
    call = lambda query: http("POST", f"{url}call={query}&offset={hold}")

    def paused(result):
        if not result:
            return {}
        if is_http:
            it = json.loads(result[1])
            return {
                "attempts": it["attempts"],
                "parked": it["parked"],
                "retry_at": (it["retry_at"] or 0) / 1000,
            }
        return {"attempts": result.attempts, "parked": result.parked, "retry_at": result.retry_at_ms / 1000}

    while state.is_going:
        if not has_work:
            await insist(lambda: client.send(ch, "job", topic="retry"))
            has_work = True
        if hold is None:
            result, y = await tried(
                http("POST", f"{url}call=attach") if is_http else client.attach(ch, topic="retry")
            )
            hold = result and (json.loads(result[1])["offset"] if is_http else result)
            log("attach", y, seq=hold and (seq_of(hold) if is_http else hold.committed.seq))
            if hold is None:
                await asyncio.sleep(0.2)
                continue
        if is_http:
            result, y = await tried(
                http("GET", f"{url}offset={hold}&format=messages&live=long-poll", timeout=5)
            )
            first = result and result[1] and next(iter(json.loads(result[1])), None)
            hold = first["offset"] if first else hold
            position = first and runnel.Position(int(hold[:16]), seq_of(hold))
        else:
            result, y = await tried(asyncio.wait_for(hold.next(), 5))
            position = result and result.position
        log("next", y, seq=position.seq if position else 0)
        is_parked, x = False, rng.random()
        if not position:
            info, _ = await tried(client.inspect(ch, topic="retry"))
            is_parked, has_work = (
                info and info.groups["default"].paused.parked,
                not info or info.groups["default"].unread > 0,
            )
        elif x < 0.15:
            _, y = await tried(call("commit") if is_http else hold.commit(position))
            log("commit", y, seq=position.seq)
            has_work = False
        elif x < 0.3:
            span = rng.choice([0, 1, 2])
            result, y = await tried(call(f"suspend&for={span * 1000}") if is_http else hold.suspend(span))
            log("suspend", y, span=span, **paused(result))
        else:
            result, y = await tried(call("fail") if is_http else hold.fail())
            log("fail", y, **paused(result))
        if is_parked:
            is_skip, first = rng.random() < 0.5, info.groups["default"].committed
            first = runnel.Position(first.life, first.seq + 1)
            _, y = await tried(
                client.skip(ch, first, topic="retry", generation=info.generation)
                if is_skip
                else client.resume(ch, topic="retry")
            )
            log("skip" if is_skip else "resume", y, seq=first.seq)
            has_work = not is_skip
        if (
            y["o"] != "ok" and (position or y["code"] in ("HOLD_LOST", "DISPLACED", "SESSION_FORGOTTEN"))
        ) or rng.random() < 0.1:
            hold = None
        await nap(0.03)


async def dier(client, servers):
    while state.is_going:
        ch = f"job{next(ids)}/"
        await insist(lambda ch=ch: client.send(ch, "job", topic="deadly"))
        for ending in [*rng.choices(["abort", "abort", "close"], k=3), "commit"]:
            worker, t0 = client_at(4, servers), now()
            loan, _ = await tried(asyncio.wait_for(anext(worker.join(topic="deadly", prefix=ch)), 45))
            if not loan:
                info, _ = await insist(lambda ch=ch: client.inspect(ch, topic="deadly"))
                note("job", ch=ch, parked=info.groups["default"].paused.parked)
                worker.abort()
                break
            event = note(
                "loan", ch=ch, t0=t0, t1=now(), attempt=loan.attempt, ending=ending, ended=now() + 0.1
            )
            message, _ = await tried(asyncio.wait_for(loan.next(), 5))
            await asyncio.sleep(0.1)
            if ending == "commit" and message:
                await tried(loan.commit(message))
            event.ended = now()
            worker.abort() if ending == "abort" else await worker.close()
            if info := (await tried(client.inspect(ch, topic="deadly")))[0]:
                note("job", ch=ch, parked=info.groups["default"].paused.parked)


async def filler(topic, client):
    """Fills a topic with a channel for each message, keeps on for a while, and empties it."""
    while state.is_going:
        made, refusals = [], 0
        while state.is_going and refusals < 100:
            await asyncio.sleep(0.03)
            ch = f"c{next(ids)}"
            _, y = await tried(client.send(ch, os.urandom(rules.BODY), topic=topic, timeout=20))
            note("fill", topic=topic, ch=ch, **y)
            made += [ch] * (y["o"] != "refused")
            refusals += y["o"] == "refused"
        for ch in made:
            _, y = await insist(
                lambda ch=ch: client.delete(ch, force=True, topic=topic), but=("NO_SUCH_CHANNEL",)
            )
            note("free", topic=topic, ch=ch, **y | {"t0": y["t0"] - 30 * (y["o"] != "ok")})
        await asyncio.sleep(rng.choice([0, 3.5]))


async def bystander(promise, ch, client):
    hold = None
    while state.is_going:
        hold = hold or (await insist(lambda: client.attach(ch)))[0]

        async def echo(hold=hold):
            position = await client.send(ch, "ping")
            while (await hold.next()).position < position:
                pass
            await hold.commit(position)

        note("echo", promise=promise, **(y := (await tried(echo()))[1]))
        hold = hold if y["o"] == "ok" else None
        await nap(0.1)


async def backlog(client):
    sent = 0
    while state.is_going and sent < 12_000:
        calls = [tried(client.send(f"b{n}", os.urandom(8000), topic="slow")) for n in range(100)]
        sent += sum(y["o"] == "ok" for _, y in await asyncio.gather(*calls))
        await asyncio.sleep(0.5)
    return sent


async def mortal(client):
    """Leaves a random word in a name, a header and a body. The channel is deleted, or is read and expires."""
    while state.is_going:
        words, way = [uuid.uuid4().hex for _ in range(3)], rng.choice(["delete", "expire", "lease"])
        body = os.urandom(200) + bytes.fromhex(words[2]) + os.urandom(200)
        results = [
            await tried(client.send(words[0], body, headers={"h": bytes.fromhex(words[1])}, topic="mortal"))
            for _ in range(rng.choice([1, 3, 12]))
        ]
        if way == "delete":
            results.append(await tried(client.delete(words[0], force=True, topic="mortal")))
        elif all(it for it, _ in results):
            results.append(
                held := await tried(
                    client.attach(words[0], topic="mortal")
                    if way == "expire"
                    else client.lease(words[0], 3, topic="mortal")
                )
            )
            if held[0]:
                results.append(await tried(held[0].commit(results[-2][0], generation=runnel.ANY_GENERATION)))
                results += [await tried(held[0].detach())] if way == "expire" else []
        if all(y["o"] == "ok" for _, y in results):
            state.dead.append(words)
        await nap(0.2)


def search(folders, alive):
    data = []
    for folder in folders:
        for root, _, names in os.walk(folder):
            for name in names:
                with contextlib.suppress(OSError):
                    data.append(open(f"{root}/{name}", "rb").read().rstrip(b"\0"))
    patterns = lambda words: [words[0].encode(), bytes.fromhex(words[1]), bytes.fromhex(words[2])]
    for words in [*rng.sample(state.dead, min(40, len(state.dead))), alive]:
        for part, pattern in zip(("name", "header", "body"), patterns(words), strict=True):
            note(
                "searched",
                part=part,
                name=words[0],
                is_dead=words is not alive,
                is_found=any(pattern in it for it in data),
            )


class Rebooting(cl.Cluster):
    def start(self, node, join=False):
        if not os.path.exists(f"{self.root}/boot{node}") or "reboots" in WITH:
            open(f"{self.root}/boot{node}", "w").write(f"{uuid.uuid4()}\n")
        super().start(node, join)


async def main():
    links, machines = Links(), {n: Machine() for n in range(1, NODES + 1)}
    cl.sh(f"cc -O1 -shared -fPIC -o {SCRATCH}/reboot.so {os.path.dirname(cl.__file__)}/reboot.c -ldl")
    cluster = Rebooting(NODES, shards=6, start=False, secure="tokens" in WITH)
    small = {"RUNNEL_CACHE_BYTES": "64KiB"} if "small" in WITH else {}
    boot = lambda n: {
        "LD_PRELOAD": f"{SCRATCH}/reboot.so {SCRATCH}/machine.so",
        "BOOT_ID": f"{cluster.root}/boot{n}",
    }
    cluster.env = lambda n: machines[n].env | small | boot(n) | {"RUNNEL_HTTP": f"{cl.ip(n)}:{cl.HTTP_PORT}"}
    cluster.found()
    os.environ.update(cluster.access, RUNNEL_SERVERS=cluster.servers)
    state.ips, state.offsets = [cl.ip(n) for n in cluster.ids], {}
    for topic in (
        f"retry --backoff {int(rules.BACKOFF * 1000)}ms --max-backoff {int(rules.MAX_BACKOFF)}s --max-attempts {rules.MAX_ATTEMPTS}",
        "deadly --backoff 1s --max-backoff 3s",
        f"few --max-channels {rules.MAX_CHANNELS}",
        f"heavy --max-topic-unread-bytes {rules.MAX_BYTES}",
        "slow --history 1s",
        "mortal --idle 2s",
        "flood --no-groups --idle 2s --history 1s",
    ):
        cluster.cli("topic", "create", *topic.split(), check=True)
    cluster.cli("cluster", "set", "--erase-within", f"{ERASE_WITHIN}s", check=True)
    a, b = client_at(2, cluster.servers), client_at(3, cluster.servers)
    streams = [f"s{n}" for n in range(4)]
    for ch in streams:
        await insist(lambda ch=ch: http("PUT", f"/v1/stream/{ch}", b"", JSON))
    frozen = subprocess.Popen(
        [sys.executable, "-c", FROZEN],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    await asyncio.sleep(1.5)
    frozen.send_signal(signal.SIGSTOP)
    jobs = [poster(ch, kind) for ch in streams for kind in ("plain", "producer", "racer")]
    jobs += [failer(f"r{n}", a, n % 2 == 0) for n in range(24)] + [dier(b, cluster.servers) for _ in range(6)]
    jobs += [filler("few", a), filler("heavy", b), mortal(b), bystander("G9", "near", a)]
    if cluster.secure:
        token = cl.sh(
            f"cd {cluster.root} && '{cl.BIN}' token create flooder --send --topic flood --quota-messages-per-second 4000"
        ).strip()
        flooder = subprocess.Popen(
            [sys.executable, "-c", FLOOD], env=os.environ | {"RUNNEL_TOKEN": token}, stderr=subprocess.DEVNULL
        )
        jobs.append(bystander("G13", "other", b))
    tasks, piling = [asyncio.create_task(it) for it in jobs], asyncio.create_task(backlog(a))
    readers = [
        asyncio.create_task(reader(ch, mode, b))
        for ch in streams
        for mode in ("plain", "poll", "sse", "tail", "lazy")
    ]
    for task in tasks + readers:
        task.add_done_callback(
            lambda it: (
                it.cancelled()
                or not it.exception()
                or (it.print_stack(), note("stuck", why=repr(it.exception())))
            )
        )
    nem = nm.Nemesis(cluster, links, machines, SEED, {it: nm.USUAL[it] for it in FAULTS.split(",")})
    for n in range(ROUNDS):
        await nem.run(14, 2, scale=0.4)
        if "splits" in WITH:
            await asyncio.to_thread(cluster.cli, "cluster", "split", n + 1, "--deadline", "3s")
        require(await asyncio.to_thread(cluster.comes_to_rest, 90), "The cluster did not come to rest.")
        await asyncio.sleep(2)
        t0 = now()
        await asyncio.sleep(14)
        note("calm", t0=t0, t1=now())
        note("memory", mib=max(cluster.rss_mib().values()))
    members = cluster.ids
    if "salvage" in WITH:
        # The survivor misses the last seconds.
        t0, members = now(), [3]
        mend = links.cut(both_ways([host(3)], [host(1), host(2)]))
        await asyncio.sleep(rng.choice([1, 4]))
        nem.kept_down |= {1, 2}
        cluster.kill(1, 2)
        mend()
        await asyncio.sleep(4)
        result = await asyncio.to_thread(operator_steps.salvage, cluster, 1, 2)
        require(not result.returncode, f"The salvage failed: {result.stderr}")
        note("salvage", t0=t0 - 0.5, t1=now())
        state.ips = [cl.ip(3)]
        await asyncio.sleep(20)
    state.is_going = False
    if cluster.secure:
        flooder.kill()
    frozen.send_signal(signal.SIGCONT)
    for task in (await asyncio.wait(tasks, timeout=70))[1]:
        note("stuck", why=repr(task))
    for task in readers:
        task.cancel()
    sent = await piling
    for ch in streams:
        note("final", ch=ch, ids=[int(m.body) async for m in b.replay(ch, topic="streams")])
    alive = [uuid.uuid4().hex for _ in range(3)]
    await a.send(alive[0], os.urandom(200) + bytes.fromhex(alive[2]), headers={"h": bytes.fromhex(alive[1])})
    # A lease of 3 s lapses within 5 s.
    await asyncio.sleep(ERASE_WITHIN + 7)
    got = int(frozen.communicate(b"\n")[0])
    if "salvage" not in WITH:
        note("backlog", sent=sent, got=got)
        cluster.show_status()
        search(map(cluster.data, members), alive)
    nem.supervisor.cancel()
    if keep := E("KEEP", ""):
        open(f"{keep}/more{SEED}.jsonl", "w").writelines(json.dumps(vars(e)) + "\n" for e in events)
        open(f"{keep}/more{SEED}.faults", "w").writelines(
            f"{t + now() - time.monotonic():.2f} {span:.1f} {words}\n" for t, span, words in nem.history
        )
        cl.sh(f"tail -n 3000 {cluster.root}/log* > {keep}/more{SEED}.logs")
    cluster.kill(*cluster.ids)
    bad = rules.run(events)
    judge(not bad, f"{len(nem.history)} faults, {len(events)} events and {len(bad)} violations.")


asyncio.run(main())
