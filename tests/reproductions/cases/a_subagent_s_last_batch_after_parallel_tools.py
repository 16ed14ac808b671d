"""A subagent made two tool calls at once, and its last batch failed between their results. That batch must be written later."""
# It needs `claude-agent-sdk`, in the Python that A2A_PYTHON names.
import asyncio, os, pathlib, signal, subprocess, sys, uuid
import runnel


async def run(servers, *pids):
    from claude_agent_sdk import get_subagent_messages_from_store, project_key_for_directory
    from runnel.adapters.claude import RunnelSessionStore

    main = {"project_key": project_key_for_directory("/"), "session_id": str(uuid.uuid4())}
    subagent = main | {"subpath": "subagents/agent-1"}

    def batch(name, parent=None):
        role = "assistant" if name.startswith(("use", "answer")) else "user"
        content = [{"type": "tool_result", "tool_use_id": parent, "content": name}] if name.startswith("result") else name
        return [{"type": role, "uuid": name, "parentUuid": parent, "message": {"role": role, "content": content}}]

    async def shown():
        return [each.uuid for each in await get_subagent_messages_from_store(second, main["session_id"], "1", "/")]

    async with runnel.Client(servers, timeout=2) as hasty, runnel.Client(servers, timeout=30) as patient:
        first, second = RunnelSessionStore(hasty), RunnelSessionStore(patient)
        await first.append(main, batch("1"))
        await first.append(subagent, batch("a") + batch("use1", "a") + batch("use2", "use1") + batch("result1", "use1"))
        if os.environ.get("OUTAGE") != "0":
            for pid in pids:
                os.kill(int(pid), signal.SIGSTOP)
            await asyncio.sleep(2)
            try:
                await first.append(subagent, batch("result2", "use2") + batch("answer", "result2"))
            except runnel.Error:
                pass
            for pid in pids:
                os.kill(int(pid), signal.SIGCONT)
            await asyncio.sleep(6)
        before = await shown()
        await first.append(main, batch("2", "1"))
        print(before, await shown(), sep="\n")


if len(sys.argv) > 1:
    sys.exit(asyncio.run(run(*sys.argv[1:])))

from cluster import Cluster
from verdict import judge

cluster = Cluster(3, shards=3)
python = os.environ.get("A2A_PYTHON", pathlib.Path(runnel.__file__).parents[2] / "adapter-tests/.venv/bin/python")
pids = [str(cluster.processes[node].pid) for node in cluster.ids]
before, after = subprocess.check_output([python, __file__, cluster.servers, *pids], text=True).splitlines()
judge("answer" in after, f"The subagent's messages were {before}. After the first server's next turn they are {after}.")
