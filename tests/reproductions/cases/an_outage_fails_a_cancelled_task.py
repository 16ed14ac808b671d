"""An A2A task is cancelled at its own replica. While its agent takes a second to clean up, the shard loses its majority for 13 s.

docs/build/adapters.md: "A running task waits through an outage, a full disk or an expired token, however long". So it must not end as `FAILED`.
"""

# CONTROL=1 has an outage of 5 s, which is within the client's timeout. Set A2A_PYTHON as for `a2a_replicas`.
import concurrent.futures
import os
import pathlib
import signal
import subprocess
import time

from a2a_replicas import call, send
from cluster import Cluster
from verdict import judge, require

import runnel

REPLICA = """
import asyncio, logging, socket, sys, runnel, uvicorn
from a2a.helpers.proto_helpers import new_task_from_user_message
from a2a.server.routes import create_jsonrpc_routes
from a2a.server.tasks import TaskUpdater
from a2a.types import AgentCapabilities, AgentCard
from runnel.adapters.a2a import RunnelRequestHandler, RunnelTaskEventStream, RunnelTaskStore
from starlette.applications import Starlette

class Agent:
    async def execute(self, context, queue):
        await queue.enqueue_event(new_task_from_user_message(context.message))
        await TaskUpdater(queue, context.task_id, context.context_id).start_work()
        await asyncio.sleep(3600)

    async def cancel(self, context, queue):
        print("cleaning up", flush=True)
        await asyncio.sleep(1)
        await TaskUpdater(queue, context.task_id, context.context_id).cancel()

async def main():
    logging.disable(logging.CRITICAL)
    store, listener = RunnelTaskStore(runnel.Client(sys.argv[1])), socket.create_server(("127.0.0.1", 0))
    card = AgentCard(name="Worker", capabilities=AgentCapabilities(streaming=True))
    handler = RunnelRequestHandler(Agent(), store, card, event_stream=RunnelTaskEventStream(store))
    print(f"http://127.0.0.1:{listener.getsockname()[1]}/", flush=True)
    await uvicorn.Server(uvicorn.Config(Starlette(routes=create_jsonrpc_routes(handler, "/")))).serve([listener])

asyncio.run(main())
"""

cluster = Cluster(3, shards=1)
python = os.environ.get(
    "A2A_PYTHON", pathlib.Path(runnel.__file__).parents[2] / "adapter-tests/.venv/bin/python"
)
replica = subprocess.Popen([python, "-c", REPLICA, cluster.servers], stdout=subprocess.PIPE, text=True)
require(url := replica.stdout.readline().strip(), "The replica did not start.")
id = send(url, "work", wait=False)
time.sleep(1)
cancelling = concurrent.futures.ThreadPoolExecutor().submit(call, url, "CancelTask", timeout=60, id=id)
replica.stdout.readline()
for sig, pause in (signal.SIGSTOP, 5 if os.environ.get("CONTROL") else 13), (signal.SIGCONT, 0):
    for node in 1, 2:
        cluster.processes[node].send_signal(sig)
    time.sleep(pause)
answered, stored = cancelling.result()["status"]["state"], call(url, "GetTask", id=id)["status"]["state"]
judge(stored == "TASK_STATE_CANCELED", f"CancelTask answered {answered}, and the stored task is {stored}.")
