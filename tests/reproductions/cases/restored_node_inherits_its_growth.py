"""A restored single node meets its former second machine once, and grows again. That machine is then let in."""
import asyncio, glob, os, shutil, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import founded_by_init, is_superseded, restore_and_start
from verdict import judge, require, say

# With CONTROL=1 the old machine stays off until the node has grown again.
CONTROL = os.environ.get("CONTROL")


async def main():
    cluster, names = founded_by_init(1, shards=4), [f"order{n}" for n in range(20)]
    cluster.allow_exit(2, 5)
    cluster.kill(1, sig=signal.SIGTERM)
    backup = shutil.copytree(cluster.data(1), f"{cluster.root}/backup")
    for node in (1, 2):
        cluster.start(node, join=True)
    cluster.vouch(1)
    await asyncio.sleep(5)
    require(cluster.comes_to_rest(), "The cluster did not grow.")
    for _ in range(int(os.environ.get("RESTARTS", 0))):
        cluster.kill(1, sig=signal.SIGTERM)
        cluster.start(1)
        await asyncio.sleep(1)
    async with runnel.Client(cluster.servers) as client:
        before = Ledger(client, names)
        for _ in range(300):
            await before.round()

    say("The backup is restored while machine 2 is off.")
    cluster.kill(1, 2)
    restore_and_start(cluster, backup, nodes=[1])
    if not CONTROL:
        say("Machine 2 returns, and stops. The operator deletes the file that keeps it stopped.")
        cluster.start(2)
        await asyncio.sleep(6)
        require(cluster.down() == [2], "Machine 2 did not stop, or node 1 did.")
        os.remove(f"{cluster.data(2)}/superseded")
    cluster.ids = [1]
    for node in (4, 5):
        cluster.start(node, join=True)
    await asyncio.sleep(7)
    require(cluster.comes_to_rest() and len(cluster.status()["nodes"]) == 3, "The cluster did not grow again.")
    ledger = Ledger(await runnel.Client(cluster.servers), names)
    ledger.count = 100_000
    require(await ledger.round() == 20, "The restored cluster did not serve.")

    say("Machine 2 returns.")
    servers = cluster.servers
    cluster.start(2)
    ledger.start(seconds=12)
    await asyncio.sleep(12)
    await ledger.stop()
    cluster.ids.remove(2)
    cluster.show_status()
    for node in (1, 2, 4):
        say(node, cluster.log(node, 6))
    is_refused = is_superseded(cluster.data(2))
    places = [place[len(cluster.root):] for place in glob.glob(f"{cluster.root}/d[145]/data/set-aside/*")]
    lost, unreadable = await ledger.missing(runnel.Client(servers, timeout=5))
    judge(is_refused and not (places or lost or unreadable),
          f"The old machine was refused: {is_refused}. Set aside: {places}. Down: {cluster.down()}. Sends: {dict(ledger.outcomes)}, "
          f"of which {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
