"""A salvage takes back one exchange of a running Claude session, whose store then mirrors the next. Another server resumes it.

The promises: the store "refuses the rest of a session whose start is missing" (A30), and after a salvage an earlier client is "refused or
told" (G15). The first exchange has survived. With CONTROL=1 node 3 is up to date, so the salvage loses nothing.
Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
"""

import asyncio
import glob
import logging
import os
import pathlib
import sys
import uuid

from cluster import Cluster
from operator_steps import salvage
from verdict import judge, require

import runnel

TESTS = pathlib.Path(runnel.__file__).resolve().parents[2] / "adapter-tests"
sys.path += glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))
try:
    from claude_agent_sdk import get_session_messages_from_store, project_key_for_directory

    from runnel.adapters.claude import RunnelSessionStore
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")

KEY, ids = {"project_key": project_key_for_directory(os.getcwd()), "session_id": str(uuid.uuid4())}, [None]


def entry(role, text):
    ids.append(str(uuid.uuid4()))
    return {
        "type": role,
        "uuid": ids[-1],
        "parentUuid": ids[-2],
        "sessionId": KEY["session_id"],
        "message": {"role": role, "content": text},
    }


async def main():
    cluster = Cluster(3, shards=1)
    store = RunnelSessionStore(await runnel.Client(cluster.servers))
    await store.append(KEY, [entry("user", "Q1"), entry("assistant", "A1")])
    await asyncio.sleep(1)
    if not os.environ.get("CONTROL"):
        cluster.kill(3)
    await store.append(KEY, [entry("user", "Q2"), entry("assistant", "A2")])
    await asyncio.sleep(1)
    cluster.kill(1, 2, 3)
    cluster.start(3)
    await asyncio.sleep(5)
    result = await asyncio.to_thread(salvage, cluster, 1, 2)
    require(not result.returncode, f"The salvage failed: {result.stderr}")
    other = RunnelSessionStore(await runnel.Client(cluster.servers, timeout=30))
    require(await other.load(KEY), "The session has not survived.")
    await asyncio.sleep(3)
    try:
        await store.append(KEY, [entry("user", "Q3"), entry("assistant", "A3")])
        outcome = "ok"
    except runnel.Error as error:
        outcome = error.code.name
    resumed = [
        it.message["content"]
        for it in await get_session_messages_from_store(other, KEY["session_id"], os.getcwd())
    ]
    judge(
        resumed[:1] == ["Q1"], f"The append was {outcome}, and the SDK reads the session back as {resumed}."
    )


logging.disable(logging.ERROR)
asyncio.run(main())
