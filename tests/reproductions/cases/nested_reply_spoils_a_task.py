"""An A2A agent asks for input, and the reply is deeply nested. The task and its owner's list must stay readable.

It needs `a2a-sdk` and `uvicorn`: run `clients/python/test-adapters` first, or name a Python that has them in A2A_PYTHON.
"""
import asyncio, json, logging, os, pathlib, subprocess, sys, urllib.request, uuid
import runnel


async def serve(servers):
    import socket, uvicorn
    from a2a.helpers.proto_helpers import new_task_from_user_message
    from a2a.server.request_handlers import DefaultRequestHandler
    from a2a.server.routes import create_jsonrpc_routes
    from a2a.server.tasks import TaskUpdater
    from a2a.types import AgentCard
    from runnel.adapters.a2a import RunnelTaskEventStream, RunnelTaskStore
    from starlette.applications import Starlette

    class Agent:
        async def execute(self, context, queue):
            updater = TaskUpdater(queue, context.task_id, context.context_id)
            if context.current_task is None:
                await queue.enqueue_event(new_task_from_user_message(context.message))
            await updater.start_work()
            await updater.requires_input()

    logging.disable(logging.CRITICAL)
    store, listener = RunnelTaskStore(runnel.Client(servers), owner_resolver=lambda _: ""), socket.create_server(("127.0.0.1", 0))
    handler = DefaultRequestHandler(Agent(), store, AgentCard(name="Asker"), event_stream=RunnelTaskEventStream(store))
    print(f"http://127.0.0.1:{listener.getsockname()[1]}/", flush=True)
    await uvicorn.Server(uvicorn.Config(Starlette(routes=create_jsonrpc_routes(handler, "/")))).serve([listener])


def call(url, method, **params):
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    request = urllib.request.Request(url, body, {"A2A-Version": "1.0", "Content-Type": "application/json"})
    return json.load(urllib.request.urlopen(request, timeout=20))


def send(url, part, **fields):
    return call(url, "SendMessage", message={"messageId": str(uuid.uuid4()), "role": "ROLE_USER", "parts": [part], **fields})


def main():
    from cluster import Cluster
    from verdict import judge, require, say

    tested = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests/.venv/bin/python"
    python = os.environ.get("A2A_PYTHON", tested)
    require(os.path.exists(python), f"There is no {python}. Set A2A_PYTHON.")
    cluster = Cluster(3, shards=3)
    replicas = [subprocess.Popen([python, __file__, cluster.servers], stdout=subprocess.PIPE, text=True) for _ in range(2)]
    one, other = [replica.stdout.readline().strip() for replica in replicas]
    require(one and other, "A replica did not start.")
    # Protobuf's readers stop at 100 levels. An object takes three of them, and an array two.
    for objects, arrays in [(5, 0), *((objects, arrays) for objects in (31, 32, 33) for arrays in range(3))]:
        task = send(one, {"text": "hello"})["result"]["task"]["id"]
        data = json.loads('{"a":' * objects + "[" * arrays + "1" + "]" * arrays + "}" * objects)
        reply = send(one, {"data": data}, taskId=task)
        answers = {"GetTask": call(other, "GetTask", id=task), "ListTasks": call(other, "ListTasks")}
        failed = {method: answer["error"]["message"] for method, answer in answers.items() if "error" in answer}
        say(f"{objects} objects and {arrays} arrays: the reply was {'refused' if 'error' in reply else 'ok'}.", failed or "")
        if failed:
            require(objects > 5, "A plain reply did it too.")
            say("A cancellation:", call(other, "CancelTask", id=task).get("error", "ok"))
            judge(False, f"After a reply of {objects} objects and {arrays} array, another replica fails {sorted(failed)}.")
    judge(True, "Every task and the list stayed readable.")


asyncio.run(serve(sys.argv[1])) if sys.argv[1:] else main()
