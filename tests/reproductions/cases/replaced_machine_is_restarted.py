"""A machine freezes, its node is started on an empty folder elsewhere under the same name, and systemd keeps starting the old one after it wakes."""
import asyncio, os, signal, subprocess
from cluster import PORT, ip, sh
from ledger import Ledger
from operator_steps import founded_by_init
from probes import connect
from verdict import judge, require, say

NODE = 1
host = "runnel-{}.cluster.test".format
real = {node: ip(node) for node in (1, 2, 3)}


def refresh_dns():
    with open("hosts", "w") as file:
        file.write("127.0.0.1 localhost\n" + "".join(f"{address} {host(node)}\n" for node, address in real.items()))


async def main():
    refresh_dns()
    sh("mount --bind hosts /etc/hosts")
    cluster = founded_by_init(3, shards=12, listen=lambda node: f"{real[node]}:{PORT}", advertise=lambda node: f"{host(node)}:{PORT}")
    client, channels = await connect(cluster)
    ledger = Ledger(client, channels.values())
    ledger.start()

    frozen = cluster.processes[NODE]
    frozen.send_signal(signal.SIGSTOP)
    await asyncio.sleep(5)
    real[NODE] = ip(NODE + 20)
    refresh_dns()
    usual_folder = cluster.data
    cluster.data = lambda node: usual_folder(node) + ("-new" if node == NODE else "")
    os.rename(f"{cluster.root}/log{NODE}", f"{cluster.root}/log-of-frozen")
    cluster.start(NODE)
    require(await asyncio.to_thread(cluster.comes_to_rest), "The new machine was not rebuilt.")

    say("The cluster is at rest with the new machine. The old one wakes up.")
    # docs/operate/failures.md says that the old machine stops when it finds its successor. The new one must not.
    frozen.explained.update((1, 5))
    frozen.send_signal(signal.SIGCONT)
    old = [frozen]

    async def supervise():
        """Does what `Restart=on-failure`, `RestartSec=1` and `RestartPreventExitStatus=5` in deploy/runnel.service do."""
        while not os.environ.get("CONTROL"):
            while old[-1].poll() is None:
                await asyncio.sleep(0.05)
            if old[-1].returncode in (0, 5):
                return
            await asyncio.sleep(1)
            with open(f"{cluster.root}/log-of-frozen", "a") as log:
                old.append(subprocess.Popen(frozen.args, stdout=log, stderr=log))

    supervisor = asyncio.create_task(supervise())
    await asyncio.sleep(20)
    say(f"The old machine's node has run {len(old)} times. Sends: {dict(ledger.outcomes)}")
    say("The new machine is restarted, which takes 5 s.")
    await asyncio.to_thread(cluster.kill, NODE, sig=signal.SIGTERM)
    await asyncio.sleep(5)
    cluster.start(NODE)
    await asyncio.sleep(15)
    is_at_rest = await asyncio.to_thread(cluster.comes_to_rest, 20)
    cluster.show_status()
    supervisor.cancel()
    discards = cluster.log(NODE, 100_000).count("Setting its data aside")
    await ledger.stop()
    lost, _ = await ledger.missing()
    judge(not discards and is_at_rest and not lost and set(ledger.outcomes) == {"ok"},
          f"The old machine's node ran {len(old)} times, and the new machine threw its data away {discards} times. Sends: {dict(ledger.outcomes)}. "
          f"The cluster {'came' if is_at_rest else 'did not come'} to rest, and {lost} acknowledged messages were lost.")

asyncio.run(main())
