"""A restored node crashes during the salvage. Old machines that get power again are not recognised as having missed the restore."""
import asyncio, glob, os, time
import runnel
from cluster import PORT, Knob, ip, sh, shim
from ledger import Ledger
from operator_steps import founded_by_init, is_superseded, put_back, salvage, snapshot
from verdict import judge, require, say

# With CONTROL=1 the node crashes only once the salvage is over.
CONTROL = os.environ.get("CONTROL")
RETURNING = [int(node) for node in os.environ.get("RETURNING", "2,3").split(",")]
host = "runnel-{}.cluster.test".format
real = {node: ip(node) for node in (1, 2, 3)}


def refresh_dns():
    with open("hosts", "w") as file:
        file.write("127.0.0.1 localhost\n" + "".join(f"{address} {host(node)}\n" for node, address in real.items()))


async def main():
    refresh_dns()
    sh("mount --bind hosts /etc/hosts")
    sync = Knob()
    cluster = founded_by_init(3, shards=4, env=lambda node: shim(SHIM_SYNC=sync),
                              listen=lambda node: f"{real[node]}:{PORT}", advertise=lambda node: f"{host(node)}:{PORT}")
    cluster.cli("send", "first", "before the snapshot", check=True)
    copy = snapshot(cluster, 1, "snapshot")
    async with runnel.Client(cluster.servers) as client:
        undone_sends = Ledger(client, [f"other{n}" for n in range(20)])
        for _ in range(int(os.environ.get("ROUNDS", 300))):
            await undone_sends.round()

    for _ in range(int(os.environ.get("RESTARTS", 2))):
        for node in (2, 3):
            cluster.kill(node)
            cluster.start(node)
            require(cluster.comes_to_rest(), "A node did not return.")

    say("All machines lose power. Three new ones are salvaged from the snapshot.")
    cluster.kill(*cluster.ids)
    old_folder = cluster.data
    new_folder = cluster.data = lambda node: old_folder(node) + "-new"
    real.update({node: ip(node + 20) for node in cluster.ids})
    refresh_dns()
    put_back(cluster, 1, copy)
    for node in cluster.ids:
        cluster.start(node)
    await asyncio.sleep(5)
    sync.set(int(os.environ.get("SYNC_MS", 100)))
    command, end = asyncio.create_task(asyncio.to_thread(salvage, cluster)), time.time() + 20
    while "salvaging the shard" not in cluster.log(1, 30):
        require(time.time() < end, "The salvage did not begin.")
        await asyncio.sleep(0.002)
    await (command if CONTROL else asyncio.sleep(float(os.environ.get("DELAY", 0.05))))
    cluster.kill(1)
    sync.set(0)
    cluster.start(1)
    result = await command
    say(result.stdout.strip())
    if not cluster.comes_to_rest(10):
        cluster.show_status()
        result = salvage(cluster)
        say("The operator runs the command again:", result.stdout, result.stderr)
    require(cluster.comes_to_rest(20), "The restore failed.")
    for node in (2, 3):
        cluster.kill(node)
        cluster.start(node)
        require(cluster.comes_to_rest(), "A restored node did not return.")
    ledger = Ledger(await runnel.Client(cluster.servers), [f"order{n}" for n in range(20)])
    require(await ledger.round() == 20, "The restored cluster did not serve.")

    say(f"The old machines {RETURNING} have power again.")
    servers = ",".join(f"{ip(node + 20)}:{PORT}" for node in cluster.ids)
    cluster.data = old_folder
    for node in RETURNING:
        real[node] = ip(node)
        cluster.start(node)
        cluster.allow_exit(node, 5)
    await asyncio.sleep(20)
    cluster.show_status()
    lines = [f"{node}: {line}" for node in cluster.ids for line in cluster.log(node, 5_000).splitlines() if "can't be trusted" in line or "error:" in line]
    say("\n".join(lines))
    kept = [node for node in cluster.ids if glob.glob(f"{new_folder(node)}/set-aside/*")]
    discarded = sorted({line[0] for line in lines if "Setting its data aside" in line})
    superseded = [node for node in RETURNING if is_superseded(old_folder(node))]
    lost, unreadable = await ledger.missing(runnel.Client(servers, timeout=5))
    judge(superseded == RETURNING and not (discarded or lost or unreadable),
          f"Old machines that stopped as superseded: {superseded}. Nodes that set their data aside: {discarded}, and still have it: {kept}. "
          f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.")

asyncio.run(main())
