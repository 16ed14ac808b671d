"""A blocking client is closed while a thread streams with a writer. The writer says "refused, and 0 are stored", though all are.

The promise (docs/reference/semantics.md, Writers): "After refused, exactly `stored` messages are stored, and a new writer can go on from
there." The trigger is a server's ordinary shutdown: one thread calls `close` or `abort`, and another is still writing. The
application then goes on from `stored` with a new client. With CONTROL=1 the client is a blocking view of an asyncio client,
whose event loop outlasts it.
"""

import asyncio
import os
import threading
import time

from cluster import Cluster
from verdict import judge, require, say

import runnel
import runnel.blocking

IS_CONTROL = bool(os.environ.get("CONTROL"))
WORDS = [f"word-{n}" for n in range(60)]


def new_client():
    if not IS_CONTROL:
        return runnel.blocking.Client(servers)
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()

    async def connect():
        return await runnel.Client(servers)

    return runnel.blocking.wrap(asyncio.run_coroutine_threadsafe(connect(), loop).result())


def stream(client, channel, failures):
    writer = client.writer(channel)
    try:
        with writer:
            for word in WORDS:
                writer.write(word)
                time.sleep(0.05)
    except runnel.Error as error:
        failures.append((error, writer.stored))


servers, wrong = Cluster(3, shards=3).servers, []
for ending in ["close", "abort"]:
    client, failures = new_client(), []
    client.ready()
    thread = threading.Thread(target=stream, args=(client, ending, failures))
    thread.start()
    time.sleep(1.025)
    getattr(client, ending)()
    thread.join()
    require(failures, "The writer did not fail.")
    ((error, stored),) = failures
    with runnel.blocking.Client(servers) as second:
        held = len(list(second.replay(ending)))
        say(
            f"After `{ending}` the writer raised {type(error).__name__} {error.code.name} with stored={stored}. The channel has {held}."
        )
        if isinstance(error, runnel.Refused):
            with second.writer(ending) as writer:
                for word in WORDS[stored:]:
                    writer.write(word)
            if doubled := len(list(second.replay(ending))) - len(WORDS):
                wrong.append(
                    f"After `{ending}` it was refused with stored={stored} while {held} were stored, so going on doubled {doubled}."
                )
judge(not wrong, " ".join(wrong) or "Each writer's `stored` was right, or its outcome unknown.")
