"""The answer to an attach or a lease is lost, and the client's next token does not grant the channel. The retry must tell the truth."""
import asyncio, logging, os, time
import runnel
from callers import client_at
from cluster import BIN, Cluster, drop_packets, sh
from proxies import end_cut
from verdict import judge, require, say

HOST = 50
logging.disable(logging.CRITICAL)
cluster = Cluster(3, shards=3, secure=True)
os.environ |= cluster.access


def token(prefix, expires):
    return sh(f"cd {cluster.root} && '{BIN}' token create agent --consume --starts-with {prefix} --expires {expires}").strip()


async def outcome(admin, channel, next_prefix):
    """Gives what is wrong after an attach to `channel`, and a lease of its sibling, whose answers came late."""
    for name in (channel, channel + "-leased"):
        position = await admin.send(name, "read")
        async with admin.attach(name) as hold:
            await hold.commit(position)
    tokens = [token(next_prefix, "1h"), token("a", "4s")]
    async with client_at(HOST, cluster.servers, token=lambda: tokens.pop() if len(tokens) > 1 else tokens[0], timeout=30) as client:
        await asyncio.gather(client.inspect(channel), client.inspect(channel + "-leased"))
        drop_packets(f"ip daddr 127.0.0.{HOST} tcp flags psh")
        attaching, leasing = client.attach(channel), client.lease(channel + "-leased")
        await asyncio.sleep(6)
        require((await admin.inspect(channel + "-leased")).groups["default"].holder, "The lease did not take effect.")
        end_cut()
        hold, lease = await attaching, await leasing
        await asyncio.sleep(1)
        wrong = []
        for what, name, held in [("attach", channel, hold.held), ("lease", channel + "-leased", lease.held)]:
            committed = (await admin.inspect(name)).groups["default"].committed
            wrong += [f"the {what} gave {tuple(held.committed)} as committed, not {tuple(committed)}"] if held.committed != committed else []
        if hold.lost and hold.lost.code != runnel.Code.FORBIDDEN:
            wrong.append(f"the hold ended with {hold.lost.code.name}")
        hold.release()
        await admin.send(channel, "unread")
        async with admin.join(prefix=channel) as pool:
            started = time.time()
            try:
                await asyncio.wait_for(anext(pool), 30)
                say(f"A pool was lent {channel} after {time.time() - started:.1f} s.")
            except TimeoutError:
                holder = (await admin.inspect(channel)).groups["default"].holder
                wrong.append(f"no pool was lent the released channel in 30 s, and its holder is {holder}")
    return wrong


async def main():
    async with runnel.Client(cluster.servers) as admin:
        control = await outcome(admin, "a1", "a")
        require(not control, f"With the same rights too: {control}.")
        wrong = await outcome(admin, "a2", "b")
    judge(not wrong, f"With a narrower token: {'; '.join(wrong) or 'all was true'}.")

asyncio.run(main())
