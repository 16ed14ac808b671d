"""A leader freezes while a hundred agent servers drain backlogs from disks whose reads take 0.1 ms. Another client holds conversations that are caught up."""
import asyncio, os, signal, struct, time
import runnel
from cluster import Cluster, Knob, scattered, shim
from verdict import judge, require, say

# With AGENTS=1 HOLDS=1600 the same backlogs are drained through one connection, and the case passes.
AGENTS, HOLDS = int(os.environ.get("AGENTS", 100)), int(os.environ.get("HOLDS", 16))
READ_MICROS, MESSAGES, LIVE = int(os.environ.get("READ_MICROS", 100)), 500, 100


async def main():
    delay = Knob()
    cluster = Cluster(3, shards=1, env=lambda node: scattered(shim(SHIM_READ=delay), 126))
    sender, holder = runnel.Client(cluster.servers), runnel.Client(cluster.servers)
    for agent in range(AGENTS):
        await asyncio.gather(*(sender.append(f"backlog{agent}-{n}", [os.urandom(100)] * MESSAGES) for n in range(HOLDS)))
    # Until the backlogs have left the nodes' memory.
    await asyncio.sleep(11)
    leader = next(shard["leader"] for shard in cluster.status()["shards"] if shard["shard"] == 1)
    agents, waits, acknowledged = [runnel.Client(cluster.servers) for _ in range(AGENTS)], [], []
    await asyncio.gather(*(agent.inspect("x") for agent in agents))

    async def drain(agent, name):
        async with agent.attach(name) as hold:
            async for _ in hold:
                pass

    async def listen(name):
        async with holder.attach(name) as hold:
            async for message in hold:
                waits.append(time.time() - struct.unpack("d", message.body[:8])[0])

    async def say_one(name):
        began = time.time()
        await sender.send(name, struct.pack("d", began).ljust(2000))
        acknowledged.append(time.time() - began)

    async def talk(seconds):
        sends = []
        for n in range(seconds * 50):
            sends += [asyncio.create_task(say_one(f"live{(n * 10 + at) % LIVE}")) for at in range(10)]
            await asyncio.sleep(0.02)
        await asyncio.gather(*sends)

    tasks = [asyncio.create_task(listen(f"live{n}")) for n in range(LIVE)]
    await asyncio.sleep(1)
    delay.set(READ_MICROS)
    tasks += [asyncio.create_task(drain(agent, f"backlog{at}-{n}")) for at, agent in enumerate(agents) for n in range(HOLDS)]
    await talk(2)
    await asyncio.sleep(0.5)
    require(len(waits) == len(acknowledged) and max(waits) < 3, "Live messages were late before the failover.")
    say(f"During the drain, the slowest live message took {max(waits):.2f} s.")
    talking = asyncio.create_task(talk(5))
    await asyncio.sleep(0.5)
    # A kill shows it too, but only when the failover is slow enough for 32 KiB of messages to gather.
    cluster.processes[leader].send_signal(signal.SIGSTOP)
    await talking
    end = time.time() + 25
    while len(waits) < len(acknowledged) and time.time() < end:
        await asyncio.sleep(0.2)
    require(max(acknowledged) < 5, "The machine was too busy for sends.")
    late, missing = sum(wait > 10 for wait in waits), len(acknowledged) - len(waits)
    judge(not late and not missing, f"Of {len(acknowledged)} messages to caught-up holders, {late} took over 10 s and {missing} had not come after 25 s. "
                                    f"The slowest that came took {max(waits):.1f} s, and the slowest acknowledgment {max(acknowledged):.1f} s.")

asyncio.run(main())
