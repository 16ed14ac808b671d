"""The cluster is away for 15 s while Go handlers of a pool stream their answers with a `Writer`, or read with `Replay`.

The promise (`Pool.Run`): "An error that comes from an outage of the cluster counts as no attempt". With a `max_attempts` of 1, a job that
is counted is parked until an operator resumes it. With CONTROL=1 the handlers use `Send` and `Read` through the same outage.
"""

import asyncio
import os
import pathlib
import shutil
import subprocess

from cluster import Cluster
from turn_servers import until
from verdict import SCRATCH, judge, require

import runnel

require(shutil.which("go"), "The program `go` is missing.")
module, source = (
    pathlib.Path(runnel.__file__).resolve().parents[3] / "go",
    pathlib.Path(__file__).resolve().with_suffix(".go"),
)
built = subprocess.run(
    ["go", "build", "-o", f"{SCRATCH}/member", source], cwd=module, capture_output=True, text=True
)
require(built.returncode == 0, f"The Go program could not be built: {built.stderr}")
JOBS = {
    f"{kind}-{number}": kind
    for kind in (("send", "read") if os.environ.get("CONTROL") else ("writer", "replay"))
    for number in range(3)
}


async def main():
    cluster = Cluster(3, shards=3)
    client = await runnel.Client(cluster.servers)
    await client.admin.create_topic("jobs", max_attempts=1)
    await client.send("history", "Earlier")
    await asyncio.gather(*(client.send(name, kind, topic="jobs") for name, kind in JOBS.items()))
    env = os.environ | {"XDG_CACHE_HOME": os.getcwd()}
    worker = subprocess.Popen(
        [f"{SCRATCH}/member", *cluster.servers.split(",")], stdout=subprocess.PIPE, env=env
    )
    require(all(worker.stdout.readline() for _ in JOBS), "The worker ended early.")
    cluster.kill(2, 3)
    await asyncio.sleep(15)
    cluster.start(2), cluster.start(3)
    require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not return.")

    async def left():
        groups = {name: (await client.inspect(name, topic="jobs")).groups["default"] for name in JOBS}
        return {name: group for name, group in groups.items() if group.unread}

    async def has_settled():
        return all(it.paused.parked for it in (await left()).values())

    require(await until(has_settled, 60), "The jobs were neither done nor parked.")
    parked = await left()
    judge(
        not parked,
        f"{len(parked)} of {len(JOBS)} jobs are parked: { {name: it.failure_reason[:60] for name, it in parked.items()} }",
    )


asyncio.run(main())
