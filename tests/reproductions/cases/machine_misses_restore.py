"""A topic is deleted by mistake, a backup is restored while one machine is away, and that machine returns while the others serve."""
import asyncio, os, shutil, signal
import runnel
from cluster import addr
from ledger import Ledger
from operator_steps import empty, founded_by_init, restore_and_start
from verdict import judge, require, say

# How the machine is away: "off" or "frozen".
AWAY = os.environ.get("AWAY", "off")
# What else happens after the backup: "join" (the absent machine joins) or "remove" (node 1 is removed).
LATER = os.environ.get("LATER")
# With KEEP=1 the topic is not deleted. JOINERS is how many join, and RESTARTS how often each node restarts after the backup.
JOINERS, RESTARTS = int(os.environ.get("JOINERS", 1)), int(os.environ.get("RESTARTS", 0))
NODES, SHARDS = int(os.environ.get("NODES", 3)), int(os.environ.get("SHARDS", 6))


async def main():
    cluster = founded_by_init(NODES, shards=SHARDS)
    cluster.cli("topic", "create", "orders", check=True)
    async with runnel.Client(cluster.servers) as client:
        ledger = Ledger(client, [f"order{n}" for n in range(20)], topic="orders")
        require(await ledger.round() == 20, "The cluster did not serve.")
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    copies = {node: shutil.copytree(cluster.data(node), f"{cluster.root}/backup{node}") for node in cluster.ids}
    cluster.found()
    absent = int(os.environ.get("ABSENT", NODES + (LATER == "join")))
    for node in range(1, NODES + 2):
        cluster.allow_exit(node, 5) if node == absent or node == 1 and LATER == "remove" else None
    if LATER == "join":
        for node in range(absent, absent + JOINERS):
            cluster.start(node, join=True)
        await asyncio.sleep(3)
    if LATER == "remove":
        cluster.cli("node", "remove", addr(1), check=True)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
    for node in cluster.ids * RESTARTS:
        cluster.kill(node, sig=signal.SIGTERM)
        cluster.start(node)
        require(cluster.comes_to_rest(), "The cluster did not come to rest after a restart.")
    if not os.environ.get("KEEP"):
        cluster.cli("topic", "delete", "orders", "--yes", check=True)
    await asyncio.sleep(2)

    say(f"Machine {absent} is {AWAY}. The backup is restored on the others.")
    if AWAY == "frozen":
        cluster.processes[absent].send_signal(signal.SIGSTOP)
    else:
        cluster.kill(absent)
    restored = [node for node in copies if node != absent]
    cluster.kill(*[node for node in cluster.ids if node != absent])
    for node in restored:
        os.remove(f"{cluster.root}/log{node}")
    restore_and_start(cluster, *copies.values(), nodes=list(copies), without=[absent] if absent in copies else [])
    await asyncio.sleep(3)
    servers = ",".join(map(addr, restored))
    async with runnel.Client(servers) as ledger.client:
        for _ in range(5):
            require(await ledger.round() == 20, "The restored cluster did not serve.")
        require(await ledger.missing() == (0, 0), "The restore did not bring the topic back.")

    say("The machine is back.")
    if os.environ.get("CONTROL"):
        cluster.kill(absent)
        empty(cluster, absent)
    # PAUSE names a restored node that stalls for two seconds just then.
    if paused := cluster.processes.get(int(os.environ.get("PAUSE", 0))):
        paused.send_signal(signal.SIGSTOP)
        asyncio.get_running_loop().call_later(2, paused.send_signal, signal.SIGCONT)
    if cluster.processes[absent].poll() is None:
        cluster.processes[absent].send_signal(signal.SIGCONT)
    else:
        cluster.start(absent)
    await asyncio.sleep(12)
    cluster.show_status()
    lines = cluster.log(absent, 10_000).splitlines()
    print(*[f"{line} {after}" for line, after in zip(lines, lines[1:]) if "panicked" in line] or lines[-1:])
    say("A read:", cluster.cli("read", "order1", "--topic", "orders", "--deadline", "3s").stderr.strip() or "ok")
    discards = [node for node in restored if "Setting its data aside" in cluster.log(node, 10_000)]
    stopped = [node for node in restored if node in cluster.down()]
    say("Replicas deleted by restored nodes:", sum(cluster.log(node, 10_000).count("deleting its replica") for node in restored))
    if os.environ.get("MEND"):
        say("The machine is switched off, topics are changed until the description is newer than its own, and all nodes restart.")
        cluster.kill(absent)
        say(cluster.cli("topic", "list").stdout)
        for n in range(40):
            cluster.cli("topic", "create", f"other{n}", "--deadline", "1s")
        cluster.kill(*restored)
        for node in restored:
            cluster.start(node)
        await asyncio.sleep(8)
        cluster.show_status()
        say("A read:", cluster.cli("read", "order1", "--topic", "orders", "--deadline", "3s").stderr.strip() or "ok")
    has_topic = "orders" in cluster.cli("topic", "list", "--servers", servers).stdout
    async with runnel.Client(servers) as client:
        lost, unreadable = await ledger.missing(client)
    judge(has_topic and not (discards or stopped or lost or unreadable),
          f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read. The topic is listed: {has_topic}. "
          f"Restored nodes that set their data aside: {discards}, and that stopped: {stopped}. "
          f"The returned machine's exit status: {cluster.processes[absent].poll()}.")

asyncio.run(main())
