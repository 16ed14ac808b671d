"""A Claude subagent's batch fails in an outage, and another server continues that subagent. The old batch must not hide that."""
# OUTAGE=0 is the control. It needs `claude-agent-sdk`, in the Python that A2A_PYTHON names.
import asyncio, os, pathlib, signal, subprocess, sys, uuid
import runnel


async def run(servers, *pids):
    from claude_agent_sdk import get_subagent_messages_from_store, project_key_for_directory
    from runnel.adapters.claude import RunnelSessionStore

    # The batch must still be kept when the second server comes, as if the first were cut off for longer.
    runnel.adapters.claude.RETRY_PAUSE = 3600
    main = {"project_key": project_key_for_directory("/"), "session_id": str(uuid.uuid4())}
    subagent = main | {"subpath": "subagents/agent-1"}

    def batch(name, parent=None):
        return [{"type": "user", "uuid": name, "parentUuid": parent, "message": {"role": "user", "content": name}}]

    async def shown():
        return [each.uuid for each in await get_subagent_messages_from_store(second, main["session_id"], "1", "/")]

    async with runnel.Client(servers, timeout=2) as hasty, runnel.Client(servers, timeout=30) as patient:
        first, second = RunnelSessionStore(hasty), RunnelSessionStore(patient)
        await first.append(main, batch("1"))
        await first.append(subagent, batch("a"))
        if os.environ.get("OUTAGE") != "0":
            for pid in pids:
                os.kill(int(pid), signal.SIGSTOP)
            await asyncio.sleep(2)
            try:
                await first.append(subagent, batch("given up", "a"))
            except runnel.Error:
                pass
            for pid in pids:
                os.kill(int(pid), signal.SIGCONT)
            await asyncio.sleep(6)
        await second.append(main, batch("2", "1"))
        await second.append(subagent, batch("b", (await shown())[-1]) + batch("c", "b"))
        before = await shown()
        await first.load(main)
        await first.append(main, batch("3", "2"))
        print(before, await shown(), sep="\n")


if len(sys.argv) > 1:
    sys.exit(asyncio.run(run(*sys.argv[1:])))

from cluster import Cluster
from verdict import judge, require

cluster = Cluster(3, shards=3)
python = os.environ.get("A2A_PYTHON", pathlib.Path(runnel.__file__).parents[2] / "adapter-tests/.venv/bin/python")
pids = [str(cluster.processes[node].pid) for node in cluster.ids]
before, after = subprocess.check_output([python, __file__, cluster.servers, *pids], text=True).splitlines()
require(before == "['a', 'b', 'c']", f"The second server's subagent has {before}.")
judge(after == before, f"The subagent's messages were {before}. After the first server's next turn they are {after}.")
