"""A Claude store reaches its quota of stored bytes. The application then lists its sessions, to delete the oldest.

The listing may first name the session that the quota has kept out, which is then deleted.

docs/operate/quotas.md: "At its quota of stored bytes a subject can still attach, read, commit, close and delete."
"""

# CONTROL=1 lists through a new store of the same client. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
import asyncio
import glob
import os
import pathlib
import sys
import time
import uuid

from cluster import BIN, Cluster, sh
from verdict import judge, require, say

import runnel

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))
from claude_agent_sdk import list_sessions_from_store, project_key_for_directory

from runnel.adapters.claude import RunnelSessionStore


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    os.environ.update(cluster.access)
    token = sh(
        f"cd {cluster.root} && '{BIN}' token create app --admin --topic '*' --quota-stored-bytes 1MiB"
    ).strip()
    async with runnel.Client(cluster.servers, token=token) as client:
        store = RunnelSessionStore(client)
        try:
            for stored in range(40):  # noqa: B007
                key = {"project_key": project_key_for_directory("."), "session_id": str(uuid.uuid4())}
                message = {"role": "user", "content": "x" * 100_000}
                await store.append(
                    key, [{"type": "user", "uuid": str(uuid.uuid4()), "parentUuid": None, "message": message}]
                )
            require(False, "The quota was not reached.")
        except runnel.Refused as error:
            say(f"After {stored} sessions: {error}")
        try:
            await store.list_sessions(key["project_key"])
        except runnel.Refused as error:
            if key["session_id"] in str(error):
                await store.delete(key)
        began = time.time()
        try:
            listed = await list_sessions_from_store(
                RunnelSessionStore(client) if os.environ.get("CONTROL") else store, "."
            )
        except runnel.Refused as error:
            judge(
                False,
                f"Listing {stored} intact sessions failed after {time.time() - began:.0f} s with {error.code.name}.",
            )
        judge(len(listed) == stored, f"{len(listed)} of {stored} sessions are listed.")


asyncio.run(main())
