"""SIGTERM's handler raises while the asyncio client handles events. A writer's flush then says "refused" with too low a count.

The promises: "After refused, exactly `stored` messages are stored, and a new writer can go on from there" (docs/reference/semantics.md,
Writers), and after such a signal "unanswered calls end as unknown" (docs/internals/client-core.md, Limits). The trigger is the usual
`signal(SIGTERM, lambda *_: sys.exit())` in an importer that flushes in a `finally`, to note how far it has got. With CONTROL=1
the handler cancels the importer's task instead.
"""

import asyncio
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time

import runnel
import runnel.blocking

IS_CONTROL = bool(os.environ.get("CONTROL"))
ROUNDS = 50


async def importer(servers, channel):
    if IS_CONTROL:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    else:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    async with runnel.Client(servers) as client:
        writer = client.writer(channel)
        print("{}", flush=True)
        try:
            for row in range(10**9):
                await writer.write(f"row {row:01000}")
                if row % 100 == 0:
                    await asyncio.sleep(0)
        finally:
            try:
                await writer.flush()
                outcome = "ok"
            except runnel.Error as error:
                outcome = type(error).__name__
            print(json.dumps({"outcome": outcome, "stored": writer.stored}), flush=True)


if len(sys.argv) > 1:
    asyncio.run(importer(*sys.argv[1:]))
    sys.exit()

from cluster import Cluster
from verdict import judge, require, say

servers, wrong, reports = Cluster(3, shards=3).servers, [], 0
with runnel.blocking.Client(servers) as client:
    for channel in (f"import-{n}" for n in range(ROUNDS)):
        process = subprocess.Popen(
            [sys.executable, __file__, servers, channel],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        require(process.stdout.readline(), "The importer did not start.")
        time.sleep(random.uniform(0.05, 0.1))
        process.terminate()
        # Such a signal can also wedge asyncio itself.
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(15)
        process.kill()
        if not (line := process.communicate()[0]):
            continue
        time.sleep(0.2)
        report, last, reports = json.loads(line), client.inspect(channel).last, reports + 1
        held = last.seq if last else 0
        if report["outcome"] != "Unknown" and report["stored"] != held:
            say(f"The flush was {report['outcome']} with stored={report['stored']}. The channel has {held}.")
            wrong.append(held - report["stored"])
        if held:
            client.delete(channel, force=True)
require(reports > ROUNDS // 2, "Too few importers reported.")
judge(
    not wrong,
    f"{len(wrong)} of {reports} flushes were certain of a wrong count. Going on from `stored` would double so many messages: {wrong}",
)
