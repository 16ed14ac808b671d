"""Hundreds of clients replay uncached conversations, more than disks whose reads take 0.5 ms can serve. Others talk, move and look at the last messages."""
import asyncio, os, random, struct, time
import runnel
from cluster import Cluster, Knob, scattered, shim
from verdict import judge, require, say

# REPLAYS=15 is a load that the disks can carry.
REPLAYS, READ_MICROS, SECONDS = (int(os.environ.get(*it)) for it in [("REPLAYS", 120), ("READ_MICROS", 500), ("SECONDS", 30)])
CLIENTS, CONVERSATIONS, LIVE = 200, 400, 50


def percentiles(waits):
    waits = sorted(waits)
    return [round(1000 * waits[int(share * (len(waits) - 1))]) for share in (0.5, 0.99, 1)] if waits else None


async def main():
    delay, chance = Knob(), random.Random()
    cluster = Cluster(3, shards=6, env=lambda node: scattered(shim(SHIM_READ=delay), 220))
    sender, viewer, *servers = (runnel.Client(cluster.servers) for _ in range(4))
    # Most conversations are short and a few are long, with about 250 messages on average.
    stored = [[os.urandom(200) for _ in range(min(3000, int(chance.lognormvariate(5, 1)) + 10))] for _ in range(CONVERSATIONS)]
    for at in range(0, 3010, 10):
        await asyncio.gather(*(sender.append(f"old{n}", it[at:at + 10]) for n, it in enumerate(stored) if it[at:]))
    clients = [runnel.Client(cluster.servers) for _ in range(CLIENTS)]
    await asyncio.gather(*(client.inspect(f"old{n}") for client in clients for n in range(12)))
    # Until the conversations have left the nodes' memory.
    await asyncio.sleep(11)
    delay.set(READ_MICROS)
    live, looks, replays, seen, wrong, tasks = [], [], [], set(), [], []
    failed = {"looks": 0, "replays": 0}
    sent = replayed = 0

    async def listen(server, name):
        try:
            async with server.attach(name) as hold:
                async for message in hold:
                    if message.body not in seen:
                        seen.add(message.body)
                        live.append(time.time() - struct.unpack("d", message.body[:8])[0])
                    if message.position.seq % 20 == 0:
                        await hold.commit(message)
        except runnel.Error as error:
            if error.code != runnel.Code.DISPLACED:
                raise

    async def talk():
        nonlocal sent
        sent += 1
        await sender.send(f"live{chance.randrange(LIVE)}", struct.pack("d", time.time()) + os.urandom(192))

    async def move():
        tasks.append(asyncio.create_task(listen(chance.choice(servers), f"live{chance.randrange(LIVE)}")))

    async def look():
        n, began = chance.randrange(CONVERSATIONS), time.time()
        try:
            page = await viewer.read(f"old{n}", last=5)
        except runnel.Error:
            failed["looks"] += 1
        else:
            looks.append(time.time() - began)
            wrong.extend([n] * ([it.body for it in page.messages] != stored[n][-5:]))

    async def replay():
        nonlocal replayed
        n, began = chance.randrange(CONVERSATIONS), time.time()
        try:
            bodies = [it.body async for it in clients[int(CLIENTS * chance.random() ** 2)].replay(f"old{n}")]
        except runnel.Error:
            failed["replays"] += 1
        else:
            replays.append(time.time() - began)
            replayed += len(bodies) * (end - SECONDS / 2 < time.time() < end)
            wrong.extend([n] * (bodies != stored[n]))

    async def offer(act, rate):
        calls, due = [], time.time()
        while (due := due + chance.expovariate(rate)) < end:
            await asyncio.sleep(due - time.time())
            calls.append(asyncio.create_task(act()))
        await asyncio.wait(calls, timeout=15)
        return len(calls)

    tasks += [asyncio.create_task(listen(servers[0], f"live{n}")) for n in range(LIVE)]
    await asyncio.sleep(1)
    end = time.time() + SECONDS
    *_, offered = await asyncio.gather(offer(talk, 300), offer(move, 5), offer(look, 5), offer(replay, REPLAYS))
    await asyncio.sleep(1)
    require(not wrong, f"Conversations {wrong} were read wrongly.")
    say(f"p50, p99 and the most, in ms: live {percentiles(live)}, last five {percentiles(looks)}, replays {percentiles(replays)}.")
    pace = round(replayed / (SECONDS / 2))
    # Nine threads read, and half of what they could do is no collapse.
    is_well = len(live) == sent and max(live) < 3 and not failed["looks"] and pace >= min(REPLAYS * 100, 4.5e6 / READ_MICROS / 2)
    judge(is_well, f"{sent - len(live)} of {sent} live messages did not come, and the slowest took {max(live):.1f} s. {failed['looks']} short reads failed. "
                   f"Of {offered} replays {len(replays)} ended, with {pace} messages a second in the second half.")

asyncio.run(main())
