"""An A2A task asks for input, and its agent tidies up. The follow-up waits for that in the replica, and the task is deleted meanwhile.

docs/build/adapters.md: "A task that expires or is deleted while it runs stays gone", and "It is running from the moment that a replica accepts the message".
"""

# CONTROL=1 deletes the task before the follow-up is sent. Set A2A_PYTHON as for `a2a_replicas`.
import concurrent.futures
import json
import os
import pathlib
import subprocess
import time

from a2a_replicas import post, send
from cluster import Cluster
from verdict import judge, require

import runnel

REPLICA = """
import asyncio, logging, socket, sys, runnel, uvicorn
from a2a.helpers.proto_helpers import new_task_from_user_message
from a2a.server.routes import create_jsonrpc_routes
from a2a.server.tasks import TaskUpdater
from a2a.types import AgentCapabilities, AgentCard, Part
from runnel.adapters.a2a import RunnelRequestHandler, RunnelTaskEventStream, RunnelTaskStore
from starlette.applications import Starlette

class Agent:
    async def execute(self, context, queue):
        updater, text = TaskUpdater(queue, context.task_id, context.context_id), context.get_user_input()
        if context.current_task is None:
            await queue.enqueue_event(new_task_from_user_message(context.message))
        await updater.add_artifact([Part(text=text)], text)
        await (updater.complete() if text == "last" else updater.requires_input())
        await asyncio.sleep(3)  # It tidies up.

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
id = send(url, "first")


def get():
    return json.load(post(url, "GetTask", id=id)).get("result")


def delete():
    cluster.cli("channel", "purge", "a2a/", "--topic", "streams", check=True)
    require(get() is None, "The task was not deleted.")


if os.environ.get("CONTROL"):
    delete()
following = concurrent.futures.ThreadPoolExecutor().submit(send, url, "last", id)
time.sleep(0.5)
if not os.environ.get("CONTROL"):
    delete()
following.exception()
time.sleep(4)
task = get()
if task is None:
    judge(True, "The deleted task stays gone.")
judge(
    False,
    f"The deleted task is back as {task['status']['state']}, with only the artifacts {[it['artifactId'] for it in task['artifacts']]}.",
)
