"""A hundred agent servers return at once to backlogs on disks whose reads take 0.1 ms. Another client then resumes a conversation with one message."""
import asyncio, os, time
import runnel
from cluster import Cluster, Knob, scattered, shim
from verdict import judge, require, say

# With AGENTS=1 HOLDS=1600 the same backlogs are drained through one connection, and the case passes.
AGENTS, HOLDS = int(os.environ.get("AGENTS", 100)), int(os.environ.get("HOLDS", 16))
READ_MICROS, MESSAGES = int(os.environ.get("READ_MICROS", 100)), 500


async def timed(call):
    began = time.time()
    try:
        await asyncio.wait_for(call, 60)
        return round(time.time() - began, 2)
    except runnel.Error as error:
        return error.code.name
    except asyncio.TimeoutError:
        return "nothing in 60 s"


async def resume(client, name):
    async with client.attach(name) as hold:
        await hold.next()


async def main():
    delay = Knob()
    cluster = Cluster(3, shards=1, env=lambda node: scattered(shim(SHIM_READ=delay), 126))
    bystander = runnel.Client(cluster.servers)
    for name in ("before", "during", "transcript"):
        await bystander.send(name, b"hello")
    for agent in range(AGENTS):
        await asyncio.gather(*(bystander.append(f"backlog{agent}-{n}", [os.urandom(100)] * MESSAGES) for n in range(HOLDS)))
    # Until the backlogs have left the nodes' memory.
    await asyncio.sleep(11)
    agents = [runnel.Client(cluster.servers) for _ in range(AGENTS)]
    await asyncio.gather(*(agent.inspect("before") for agent in agents))
    delay.set(READ_MICROS)
    before = await timed(resume(bystander, "before")), await timed(bystander.read("transcript"))
    say("Before the drain, a resume and a read take", before)
    require(all(isinstance(took, float) and took < 1 for took in before), "The cluster was slow before the drain.")
    taken = 0

    async def drain(agent, name):
        nonlocal taken
        async with agent.attach(name) as hold:
            async for _ in hold:
                taken += 1

    drains = [asyncio.create_task(drain(agent, f"backlog{at}-{n}")) for at, agent in enumerate(agents) for n in range(HOLDS)]
    await asyncio.sleep(3)
    status = asyncio.create_task(asyncio.to_thread(lambda: time.sleep(11) or cluster.cli("cluster", "status").stdout.splitlines()[0]))
    resumed, read, sent = await asyncio.gather(timed(resume(bystander, "during")), timed(bystander.read("transcript")), timed(bystander.send("other", b"x")))
    say(f"During it, a resume gives {resumed}, a read {read} and a send {sent}. {taken} messages have been taken. Status: {await status}")
    require(isinstance(sent, float) and sent < 2, "The machine was too busy for a send.")
    is_well = all(isinstance(took, float) and took < 10 for took in (resumed, read))
    judge(is_well, f"Beside {AGENTS} clients with {HOLDS} backlogs each, another client's resume of one message gave {resumed}, and its read of one gave {read}.")

asyncio.run(main())
