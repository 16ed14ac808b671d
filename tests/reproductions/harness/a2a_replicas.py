"""Replicas of an A2A agent, set up as docs/build/adapters.md shows, each in its own process. Run as a program, this file is one.

The agent answers each message with an artifact and asks for more. It answers `last` slowly, and then completes the task.
To `count N PAUSE [BYTES]` it gives N artifacts, named from 1 and PAUSE seconds apart, and then completes the task.
It needs `a2a-sdk` and `uvicorn`: run `clients/python/test-adapters` first, or name a Python that has them in A2A_PYTHON.
"""
import asyncio, json, logging, os, pathlib, subprocess, sys, urllib.request, uuid
import runnel


async def serve(servers, expires=None):
    import socket, uvicorn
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
            await updater.start_work()
            if text.startswith("count"):
                count, pause, size = (*text.split()[1:], 0)[:3]
                for number in range(1, int(count) + 1):
                    await updater.add_artifact([Part(text=str(number).ljust(int(size)))], str(number))
                    await asyncio.sleep(float(pause))
                return await updater.complete()
            await asyncio.sleep(2 if text == "last" else 0)
            await updater.add_artifact([Part(text=text)], text)
            await (updater.complete() if text == "last" else updater.requires_input())

        async def cancel(self, context, queue):
            await TaskUpdater(queue, context.task_id, context.context_id).cancel()

    logging.disable(logging.CRITICAL)
    client = runnel.Client(servers, timeout=float(os.environ.get("CLIENT_TIMEOUT", "10")))
    store = RunnelTaskStore(client, expires=expires and float(expires))
    listener = socket.create_server(("127.0.0.1", 0))
    card = AgentCard(name="Asker", capabilities=AgentCapabilities(streaming=True))
    handler = RunnelRequestHandler(Agent(), store, card, event_stream=RunnelTaskEventStream(store))
    print(f"http://127.0.0.1:{listener.getsockname()[1]}/", flush=True)
    await uvicorn.Server(uvicorn.Config(Starlette(routes=create_jsonrpc_routes(handler, "/")))).serve([listener])


def start_replicas(cluster, count, expires=None):
    """Gives their URLs."""
    from verdict import require

    tested = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests/.venv/bin/python"
    python = os.environ.get("A2A_PYTHON", tested)
    require(os.path.exists(python), f"There is no {python}. Set A2A_PYTHON.")
    command = [python, __file__, cluster.servers, *([str(expires)] if expires else [])]
    replicas = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(count)]
    urls = [replica.stdout.readline().strip() for replica in replicas]
    require(all(urls), "A replica did not start.")
    return urls


def post(url, method, timeout=20, **params):
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    request = urllib.request.Request(url, body, {"A2A-Version": "1.0", "Content-Type": "application/json"})
    return urllib.request.urlopen(request, timeout=timeout)


def call(url, method, **params):
    return json.load(post(url, method, **params))["result"]


def send(url, text, task=None, wait=True):
    """Gives the task's id."""
    message = {"messageId": str(uuid.uuid4()), "role": "ROLE_USER", "parts": [{"text": text}]} | ({"taskId": task} if task else {})
    return call(url, "SendMessage", message=message, configuration={"returnImmediately": not wait})["task"]["id"]


def events(url, task, timeout=20):
    """Subscribes, and yields each event or error as its kind and its content."""
    for line in post(url, "SubscribeToTask", timeout=timeout, id=task):
        if line.startswith(b"data:"):
            answer = json.loads(line[5:])
            yield from answer.get("result", {"error": answer.get("error")}).items()


if __name__ == "__main__":
    asyncio.run(serve(*sys.argv[1:]))
