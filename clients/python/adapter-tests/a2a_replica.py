"""One replica of an A2A agent, which streams the numbers from 1 to the one that it is sent.

It prints its URL, and later a line when its agent has been cancelled.
"""

import asyncio
import socket

import uvicorn
from a2a.helpers.proto_helpers import new_task_from_user_message
from a2a.server.agent_execution import AgentExecutor, RequestContext
from a2a.server.events.event_queue import EventQueue
from a2a.server.routes import create_jsonrpc_routes
from a2a.server.tasks import TaskUpdater
from a2a.types import AgentCapabilities, AgentCard, AgentInterface, Part
from starlette.applications import Starlette

import runnel
from runnel.adapters.a2a import RunnelRequestHandler, RunnelTaskEventStream, RunnelTaskStore


class CountingAgent(AgentExecutor):
    async def execute(self, context: RequestContext, event_queue: EventQueue) -> None:
        updater = TaskUpdater(event_queue, context.task_id, context.context_id)
        if context.current_task is None:
            await event_queue.enqueue_event(new_task_from_user_message(context.message))
        await updater.start_work()
        try:
            for number in range(1, int(context.get_user_input()) + 1):
                await updater.add_artifact([Part(text=str(number))], "answer", append=number > 1)
                await asyncio.sleep(0.02)
        except asyncio.CancelledError:
            print("cancelled", flush=True)
            raise
        await updater.complete()

    async def cancel(self, context: RequestContext, event_queue: EventQueue) -> None:
        await TaskUpdater(event_queue, context.task_id, context.context_id).cancel()


def agent_card(url: str) -> AgentCard:
    interface = AgentInterface(protocol_binding="JSONRPC", protocol_version="1.0", url=url)
    return AgentCard(
        name="Counter", capabilities=AgentCapabilities(streaming=True), supported_interfaces=[interface]
    )


async def main() -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    url = f"http://127.0.0.1:{listener.getsockname()[1]}/"
    async with runnel.Client(timeout=60) as client:
        store = RunnelTaskStore(client)
        handler = RunnelRequestHandler(
            CountingAgent(), store, agent_card(url), event_stream=RunnelTaskEventStream(store)
        )
        app = Starlette(routes=create_jsonrpc_routes(handler, "/"))
        print(url, flush=True)
        await uvicorn.Server(uvicorn.Config(app, log_level="warning")).serve([listener])


if __name__ == "__main__":
    asyncio.run(main())
