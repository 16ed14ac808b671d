"""One subject without a quota makes random mixes of calls at their documented limits, on nodes of 2 and of 4 GiB. Others' calls must go on.

No node may pass its memory, no leader may move, and no call of a bystander may fail or take over 2 s.
The nodes find their limit in the case's own view of the control groups, and the case compares their peaks with it.
SEED chooses the mixes, MEMORY_MIB the nodes' sizes, and ROUNDS, SECONDS and AT_ONCE their number, length and width.
KINDS names the kinds of harness/heavy_calls.py to draw from. READ_MICROS slows the disks' reads, and DISK_MIB makes them small and fills the subject's share.
"""

import collections
import os
import random
import re
import time

from cluster import Knob, sh, shim
from heavy_calls import KINDS, NAMES, PREFIX, TOPICS, Caller, large_sends, long_appends, name
from verdict import judge, require, say
from wire import TURNED_AWAY, Bystander, crowd, processes, require_calm, secure_cluster, terms, token

from runnel.wire import runnel_pb2 as pb

SEED = int(os.environ.get("SEED", random.randrange(1 << 32)))
SIZES = [int(it) for it in os.environ.get("MEMORY_MIB", "2048,4096").split(",")]
ROUNDS, SECONDS, AT_ONCE = (
    int(os.environ.get(*it)) for it in (("ROUNDS", 12), ("SECONDS", 10), ("AT_ONCE", 3))
)
DISK_MIB = int(os.environ.get("DISK_MIB", 100_000))
kinds = [it for it in KINDS if it.__name__ in os.environ.get("KINDS", it.__name__).split(",")]
chance, defects, peaks = random.Random(SEED), [], {}


def access() -> str:
    return token("alice", "send consume admin", "*", prefix=PREFIX.decode())


def make_channels(index: int) -> None:
    caller = Caller(access(), chance, collections.Counter())
    names = [(topic, name(number)) for topic in TOPICS for number in range(index, NAMES[topic] // 2, 3)]
    while names:
        batch, names = names[:2_000], names[2_000:]
        answers = caller.ask([caller.on(*it, send=pb.Send(body=b"hi")) for it in batch])
        names += [it for it, answer in zip(batch, answers, strict=True) if not answer.HasField("sent")]
    for _ in range(4 if index == 0 else 0):
        large_sends(caller, b"chat")
        long_appends(caller)
    while index == 0 and "DISK_MIB" in os.environ and not caller.outcomes["DISK_FULL"]:
        large_sends(caller, b"chat")


def keep_calling(index: int, mix: list, seed: int, end: float, results) -> None:
    own_chance, outcomes = random.Random(seed + index), collections.Counter()
    while time.time() < end:
        try:
            caller = Caller(access(), own_chance, outcomes)
            while time.time() < end:
                mix[index](caller)
        except (*TURNED_AWAY, KeyError) as error:
            outcomes[type(error).__name__] += 1
            time.sleep(0.1)
    results.put((mix[index].__name__, dict(outcomes)))


def peak_mib(cluster) -> int:
    statuses = (open(f"/proc/{process.pid}/status").read() for process in cluster.processes.values())
    return max(int(re.search(r"VmHWM:\s*(\d+)", it)[1]) >> 10 for it in statuses)


def play(memory_mib: int) -> None:
    sh(f"mount -t tmpfs none /sys/fs/cgroup && echo {memory_mib << 20} > /sys/fs/cgroup/memory.max")
    reads = Knob()
    cluster = secure_cluster(disk_mib=DISK_MIB, shards=18, env=lambda node: shim(SHIM_READ=reads))
    cluster.cli("topic", "create", "wide", *(f"--group=g{number}" for number in range(32)), check=True)
    cluster.cli("topic", "create", "brief", "--no-groups", "--history", "1s", check=True)
    for maker in crowd(3, make_channels):
        maker.join()
        require(maker.exitcode == 0, "The channels could not be made.")
    reads.set(os.environ.get("READ_MICROS", 0))
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
    require_calm(live=True)
    deck = []
    for _ in range(ROUNDS):
        # Every kind comes up before any comes again.
        deck += chance.sample(kinds, len(kinds)) * AT_ONCE if len(kinds) < AT_ONCE else []
        deck += chance.sample(kinds, len(kinds)) if len(deck) < AT_ONCE else []
        mix, deck = deck[:AT_ONCE], deck[AT_ONCE:]
        label = f"{memory_mib} MiB, {', '.join(it.__name__ for it in mix)}"
        before, bystander, results = terms(), Bystander(live=True), processes.Queue()
        callers = crowd(AT_ONCE, keep_calling, mix, chance.getrandbits(32), time.time() + SECONDS, results)
        for _ in callers:
            say("   ", *results.get(timeout=SECONDS + 120))
        bystander.end(label)
        require(not cluster.down(), "A node has ended.")
        elections, peaks[memory_mib] = terms() - before, peak_mib(cluster)
        say(
            f"    {elections} elections. MiB of memory: {cluster.rss_mib()}, and of disk: {cluster.used_mib()}"
        )
        if bystander.failed or bystander.worst > 2 or elections or peaks[memory_mib] > memory_mib:
            defects.append(f"{label}: {elections} elections. {bystander.summary}")
            say(
                "The nodes have logged:",
                sh(f"grep -hv '^{{' {cluster.root}/log? | sort | tail -8 | cut -c-300"),
            )
    cluster.end()


say(f"SEED={SEED}")
for size in SIZES:
    play(size)
judge(not defects, f"With SEED={SEED}, the nodes' peaks in MiB were {peaks}. {' '.join(defects[:4])}")
