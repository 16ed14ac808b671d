"""A backup tool leaves a list of checksums in each directory. Every restored node then sets its intact index aside."""
import asyncio, os, signal
import runnel
from cluster import sh
from ledger import Ledger
from operator_steps import founded_by_init, salvage
from verdict import judge, require, say

# With CONTROL=1 there is no such file in `index/tables`.
CONTROL = os.environ.get("CONTROL")


async def main():
    cluster = founded_by_init(3, shards=4)
    async with runnel.Client(cluster.servers) as client:
        # This is enough for a checkpoint.
        ledger = Ledger(client, [f"order{n}" for n in range(40)], size=30_000)
        for _ in range(60):
            require(await ledger.round() == 40, "The cluster did not serve.")
    await asyncio.sleep(3)
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)

    for node in cluster.ids:
        # To refuse to start, and to name the file, would do no harm.
        cluster.allow_exit(node, 1, "SHA256SUMS")
        for folder in ["", "log", "index"] + ([] if CONTROL else ["index/tables"]):
            sh(f"cd {cluster.data(node)}/{folder} && sha256sum * >../SUMS; mv ../SUMS SHA256SUMS")
        cluster.start(node)
    if not cluster.comes_to_rest(10):
        say("The operator removes the files, and starts the nodes again.")
        cluster.kill(*cluster.ids, sig=signal.SIGTERM)
        for node in cluster.ids:
            sh(f"find {cluster.data(node)} -name SHA256SUMS -delete")
            cluster.start(node)
    is_at_rest = cluster.comes_to_rest(10)
    if not is_at_rest:
        cluster.show_status()
        say(salvage(cluster).stderr)
        cluster.comes_to_rest(20)
    async with runnel.Client(cluster.servers) as client:
        lost, unreadable = await ledger.missing(client)
    judge(is_at_rest and not (lost or unreadable),
          f"The cluster came to rest unaided: {is_at_rest}. Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
