"""Two servers are at a quota of stored bytes, so server A's SDK gives up exchange 2. The quota is lifted, and B answers message 3.

docs/build/adapters.md: the store tries a kept batch again "unless its transcript has gone on without it". Exchange 3 was acknowledged
with no `mirror_error`, so the session must still show it, and the model must be given it.
"""

# CONTROL=1 waits 15 s before message 3. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
import asyncio
import glob
import http.server
import json
import logging
import os
import pathlib
import re
import sys
import tempfile
import threading

from cluster import BIN, HTTP_PORT, Cluster, ip, sh
from verdict import judge, require, say

import runnel

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))
try:
    from claude_agent_sdk import ClaudeAgentOptions, ResultMessage, get_session_messages_from_store, query

    from runnel.adapters.claude import RunnelSessionStore
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")

IS_CONTROL = bool(os.environ.get("CONTROL"))
cluster, home = Cluster(3, shards=1, secure=True), tempfile.mkdtemp(dir=".")
logging.disable(logging.CRITICAL)


class Model(http.server.BaseHTTPRequestHandler):
    """Answers with the numbers of the messages that it has been given."""

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        numbers = sorted(set(re.findall(r"MESSAGE-(\d)", json.dumps(request.get("messages")))))
        message = {
            "id": os.urandom(8).hex(),
            "type": "message",
            "role": "assistant",
            "model": "stand-in",
            "content": [],
            "usage": {"input_tokens": 1, "output_tokens": 1},
        }
        events = [
            {"type": "message_start", "message": message},
            {"type": "content_block_start", "index": 0, "content_block": {"type": "text", "text": ""}},
            {
                "type": "content_block_delta",
                "index": 0,
                "delta": {"type": "text_delta", "text": " ".join(numbers)},
            },
            {"type": "content_block_stop", "index": 0},
            {"type": "message_delta", "delta": {"stop_reason": "end_turn"}, "usage": {"output_tokens": 1}},
            {"type": "message_stop"},
        ]
        self.send_response(200)
        self.send_header("Content-Type", "text/event-stream")
        self.end_headers()
        self.wfile.write(
            "".join(f"event: {event['type']}\ndata: {json.dumps(event)}\n\n" for event in events).encode()
        )

    def log_message(self, *_):
        pass


async def ask(store, number, session):
    """Gives the result."""
    result = None
    async for message in query(
        prompt=f"MESSAGE-{number}",
        options=ClaudeAgentOptions(session_store=store, resume=session, cwd=home, tools=[]),
    ):
        if getattr(message, "subtype", None) == "mirror_error":
            say("The SDK reports a mirror_error.")
        result = message if isinstance(message, ResultMessage) else result
    require(result and not result.is_error, f"Message {number} was not answered: {result}")
    say(f"For message {number}, the model was given the messages {result.result}.")
    return result


async def main():
    model = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Model)
    threading.Thread(target=model.serve_forever, daemon=True).start()
    kept = {name: os.environ[name] for name in ("PATH", "RUNNEL", "SCRATCH")}
    os.environ.clear()
    os.environ.update(
        kept, HOME=os.path.abspath(home), TMPDIR=os.path.abspath(home), ANTHROPIC_API_KEY="stand-in"
    )
    os.environ.update(
        ANTHROPIC_BASE_URL=f"http://127.0.0.1:{model.server_port}",
        CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC="1",
    )
    os.environ.update(cluster.access)
    grants = "--send --consume --topic '*'"
    token = sh(f"cd {cluster.root} && '{BIN}' token create agents {grants}").strip()
    async with (
        runnel.Client(cluster.servers, token=token) as one,
        runnel.Client(cluster.servers, token=token) as other,
    ):
        a, b = RunnelSessionStore(one), RunnelSessionStore(other)

        async def shown():
            messages = await get_session_messages_from_store(
                RunnelSessionStore(other), session, directory=home
            )
            return " ".join(re.findall(r"MESSAGE-(\d)", str(messages)))

        def set_quota(size):
            cluster.cli("topic", "set", "streams", "--quota-stored-bytes", size, check=True)

        def refusals():
            curl = f"curl -s --cacert {os.environ['RUNNEL_TLS_CA']} -H 'Authorization: Bearer {os.environ['RUNNEL_TOKEN']}'"
            return [
                sh(f"{curl} https://{ip(n)}:{HTTP_PORT}/metrics | grep ^runnel_quota_refusals_total")
                for n in (1, 2, 3)
            ]

        session = (await ask(a, 1, None)).session_id
        set_quota(100)
        await asyncio.sleep(3)
        await ask(a, 2, session)
        require(await shown() == "1", "Exchange 2 was not refused.")
        # A's tries are refused 5 s and 2 s apart in turn. The bug needs the 5 s, so wait for a refusal that ends the 2 s.
        last, times = refusals(), []
        while len(times) < 2 or (times[-1] - times[-2] > 3.5 and len(times) < 4):
            began = asyncio.get_running_loop().time()
            while asyncio.get_running_loop().time() < began + 7:
                await asyncio.sleep(0.1)
                if last != (last := await asyncio.to_thread(refusals)):
                    break
            times.append(asyncio.get_running_loop().time())
        set_quota(0)
        if IS_CONTROL:
            await asyncio.sleep(15)
        await ask(b, 3, session)
        require("3" in (before := await shown()), "Exchange 3 was not stored.")
        await asyncio.sleep(10)
        after = await shown()
        given = (await ask(b, 4, session)).result
        judge(
            "3" in after and "3" in given,
            f"The session showed {before}, and later {after}. The model was then given {given}.",
        )


asyncio.run(main())
