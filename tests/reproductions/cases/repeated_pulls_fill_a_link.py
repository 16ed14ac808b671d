"""One node's disk is replaced, and the link towards it carries 40 Mbit/s."""
import asyncio, os, shutil, time
import runnel
from cluster import Cluster, addr, ip, sh
from probes import connect
from verdict import judge, require, say

MBIT, MIB = int(os.environ.get("MBIT", 40)), 120


async def main():
    cluster = Cluster(3, shards=6)
    client, channels = await connect(cluster)
    for n in range(MIB * 16):
        await client.send(f"chat{n}", os.urandom(64 << 10))
    await asyncio.sleep(12)
    cluster.kill(3)
    shutil.rmtree(cluster.data(3))
    sh("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb && "
       f"tc class add dev lo parent 1: classid 1:1 htb rate {MBIT}mbit && tc qdisc add dev lo parent 1:1 bfifo limit 200k && "
       f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {ip(3)} flowid 1:1")
    cluster.start(3)
    began = time.time()
    await asyncio.sleep(3)
    is_rebuilt = await asyncio.to_thread(cluster.comes_to_rest, 180)
    await asyncio.to_thread(cluster.show_status)
    say(sh("tc -s class show dev lo"))
    counters = (await runnel.node_status(addr(3))).counters
    say({name: counters[name] for name in ["imported_bytes", "transfers"]})
    judge(is_rebuilt, f"After {time.time() - began:.0f} s, {MIB} MiB had {'' if is_rebuilt else 'not '}been copied. "
                      f"The link needs {MIB * 8.4 / MBIT:.0f} s for them.")

asyncio.run(main())
