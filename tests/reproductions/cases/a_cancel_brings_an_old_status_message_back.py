"""An A2A agent reports its progress in status messages, and another replica cancels its task.

Each message must be in the stored task once, in order. CONTROL=1 has an agent that is silent by then.
It needs `a2a-sdk`: run `clients/python/test-adapters` first, or name a Python that has it in A2A_PYTHON.
"""

import asyncio
import logging
import os
import sys
from importlib.util import find_spec
from pathlib import Path
from typing import Any

from cluster import Cluster
from verdict import judge, require, say

import runnel

if not find_spec("a2a"):
    python = os.environ.get(
        "A2A_PYTHON", f"{Path(runnel.__file__).parents[2]}/adapter-tests/.venv/bin/python"
    )
    require(os.path.exists(python) and python != sys.executable, "Set A2A_PYTHON.")
    os.execv(python, [python, __file__])

from a2a import types
from a2a.helpers.proto_helpers import new_task_from_user_message
from a2a.server.context import ServerCallContext
from a2a.server.tasks import TaskUpdater

from runnel.adapters.a2a import RunnelRequestHandler, RunnelTaskEventStream, RunnelTaskStore


class Agent:
    async def execute(self, context: Any, queue: Any) -> None:
        updater = TaskUpdater(queue, context.task_id, context.context_id)
        await queue.enqueue_event(new_task_from_user_message(context.message))
        for number in range(1, 3 if os.environ.get("CONTROL") else 1000):
            await updater.start_work(updater.new_agent_message([types.Part(text=str(number))]))
            await asyncio.sleep(0.01)
        await asyncio.sleep(60)


async def main() -> None:
    logging.disable(logging.CRITICAL)
    cluster, wrong = Cluster(3, shards=3), 0
    stores = [RunnelTaskStore(await runnel.Client(cluster.servers)) for _ in range(2)]
    card = types.AgentCard(name="Reporter")
    one, other = (
        RunnelRequestHandler(Agent(), it, card, event_stream=RunnelTaskEventStream(it)) for it in stores
    )
    for number in range(30):
        message = types.Message(message_id=str(number), role="ROLE_USER", parts=[types.Part(text="0")])
        request = types.SendMessageRequest(message=message, configuration={"return_immediately": True})
        task = await one.on_message_send(request, ServerCallContext())
        await asyncio.sleep(0.3)
        await other.on_cancel_task(types.CancelTaskRequest(id=task.id), ServerCallContext())
        task = await other.on_get_task(types.GetTaskRequest(id=task.id), ServerCallContext())
        numbers = [int(each.parts[0].text) for each in (*task.history, task.status.message) if each.parts]
        if numbers != list(range(len(numbers))):
            wrong += 1
            say(f"The history ends with {numbers[-4:-1]}, and the status has {numbers[-1]}.")
    judge(wrong == 0, f"{wrong} of 30 cancelled tasks have an earlier message a second time, as their last.")


asyncio.run(main())
