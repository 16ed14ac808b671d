"""All three machines go dark, a backup is restored on new ones under the same names, and one old machine is powered on again."""
import asyncio, os, shutil, signal
import runnel
from cluster import PORT, ip, sh
from operator_steps import founded_by_init, restore_and_start, snapshot
from probes import connect
from verdict import judge, require, say

# With STOPPED=1 the backup is of the stopped cluster, and otherwise a snapshot of one running node.
STOPPED = bool(os.environ.get("STOPPED"))
RESTARTS = int(os.environ.get("RESTARTS", 0 if STOPPED else 3))
# With QUICK_RESTARTS=180 and STOPPED=1, hundreds of starts lie between the backup and the restore. That needs LIMIT=900.
QUICK_RESTARTS = int(os.environ.get("QUICK_RESTARTS", 0))
host = "runnel-{}.cluster.test".format
real = {node: ip(node) for node in (1, 2, 3)}


def refresh_dns():
    with open("hosts", "w") as file:
        file.write("127.0.0.1 localhost\n" + "".join(f"{address} {host(node)}\n" for node, address in real.items()))


async def main():
    refresh_dns()
    sh("mount --bind hosts /etc/hosts")
    cluster = founded_by_init(3, shards=6, listen=lambda node: f"{real[node]}:{PORT}", advertise=lambda node: f"{host(node)}:{PORT}")
    client, channels = await connect(cluster)
    await client.close()
    if STOPPED:
        cluster.kill(*cluster.ids, sig=signal.SIGTERM)
        copies = {node: shutil.copytree(cluster.data(node), f"{cluster.root}/backup{node}") for node in cluster.ids}
        cluster.found()
        async with runnel.Client(cluster.servers) as client:
            for n in range(2_000):
                await client.send(f"later{n % 10}", "after the backup")
    else:
        copies = {2: snapshot(cluster, 2, "snapshot")}
    for node in cluster.ids * RESTARTS:
        cluster.kill(node, sig=signal.SIGTERM)
        cluster.start(node)
        require(cluster.comes_to_rest(), "The cluster did not come to rest after a restart.")
    for node in cluster.ids * QUICK_RESTARTS:
        cluster.kill(node)
        cluster.start(node)
        for _ in range(500):
            if cluster.cli("node", "status", cluster.advertise(node), "--check").returncode == 0:
                break
            await asyncio.sleep(0.02)

    say("All machines lose power. The backup is restored on three new ones.")
    cluster.kill(*cluster.ids)
    old_folder = cluster.data
    cluster.data = lambda node: old_folder(node) + "-new"
    real.update({node: ip(node + 20) for node in real})
    refresh_dns()
    for node in cluster.ids:
        os.remove(f"{cluster.root}/log{node}")
    restore_and_start(cluster, *copies.values())
    require(cluster.comes_to_rest(), "The restore failed.")
    async with runnel.Client(cluster.servers) as client:
        for name in channels.values():
            await client.send(name, "after the restore")
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")

    if not os.environ.get("CONTROL"):
        say("The old machine of node 1 has power again.")
        successor = cluster.processes[1]
        os.rename(f"{cluster.root}/log1", f"{cluster.root}/log-of-successor")
        cluster.data, real[1] = old_folder, ip(1)
        cluster.start(1)
        # docs/operate/disasters.md says that it stops.
        cluster.processes[1].explained.add(5)
    await asyncio.sleep(20)
    logs = [name for name in sorted(os.listdir(cluster.root)) if name.startswith("log")]
    distrust = [f"{name}: {line.strip()[:260]}" for name in logs for line in open(f"{cluster.root}/{name}") if "Setting its data aside" in line or "replaced" in line]
    print(*distrust, sep="\n")
    cluster.show_status()
    readable = lambda: sum("after the restore" in cluster.cli("read", name, "--deadline", "3s").stdout for name in channels.values())
    held, discards = readable(), sum("Setting its data aside" in line for line in distrust)
    if held < len(channels):
        print(cluster.cli("cluster", "salvage").stderr)
    judge(held == len(channels) and not discards,
          f"Nodes set their data aside {discards} times, and {held} of {len(channels)} messages that were acknowledged after the restore can be read.")

asyncio.run(main())
