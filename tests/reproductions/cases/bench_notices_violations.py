"""`runnel bench` runs against a sound cluster, and then against clusters in which messages are forged, deleted or rolled back behind its back."""
import asyncio, json, pathlib, shutil, signal, subprocess
import runnel
from cluster import BIN, Cluster, sh
from verdict import judge, require, say

SCENARIO = pathlib.Path(__file__).resolve().parents[3] / "bench/scenarios" / "smoke.toml"


async def some_channels(client):
    return [it.name async for it in client.channels(topic="chat")][:200]


async def leave_alone(cluster, client):
    pass


async def forge(cluster, client):
    await asyncio.gather(*[client.send(name, b"nobody sent this", topic="chat") for name in await some_channels(client)])


async def delete(cluster, client):
    await asyncio.gather(*[client.delete(name, force=True, topic="chat") for name in await some_channels(client)])


async def roll_back(cluster, client):
    """A single node has no witness, so it serves from its old copy."""
    cluster.processes[1].send_signal(signal.SIGSTOP)
    sh(f"cp -a {cluster.data(1)} {cluster.root}/copy")
    cluster.processes[1].send_signal(signal.SIGCONT)
    await asyncio.sleep(2)
    cluster.kill(1)
    shutil.rmtree(cluster.data(1))
    shutil.move(f"{cluster.root}/copy", cluster.data(1))
    cluster.start(1)


async def bench(harm):
    """Gives the benchmark's exit status and its count of violations."""
    cluster = Cluster(1, shards=3)
    process = await asyncio.create_subprocess_exec(BIN, "bench", SCENARIO, "--servers", cluster.servers, "--set", "faults=[]", "--json",
                                                   stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    await asyncio.sleep(5)
    async with runnel.Client(cluster.servers) as client:
        await harm(cluster, client)
    lines = (await process.communicate())[0].splitlines()
    require(lines and lines[-1].startswith(b"{"), f"The benchmark gave no report for {harm.__name__}.")
    cluster.end()
    result = process.returncode, json.loads(lines[-1])["violations"]
    say(harm.__name__, "gave this status and so many violations:", *result)
    return result


async def main():
    require(await bench(leave_alone) == (0, 0), "The benchmark failed on a sound cluster.")
    missed = [harm.__name__ for harm in (forge, delete, roll_back) if not all(await bench(harm))]
    judge(not missed, f"Of three kinds of violation, the benchmark missed {missed or 'none'}.")

asyncio.run(main())
