"""A quota keeps a new session's first exchange out, and its user deletes it through another server. Later they continue their latest session.

The deleted session must not be listed, resumed or stored again. Nobody names it after its deletion.
"""

# CONTROL=1 deletes it through the first server. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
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

from cluster import BIN, Cluster, sh
from verdict import judge, require, say

import runnel

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))
try:
    from claude_agent_sdk import (
        ClaudeAgentOptions,
        ResultMessage,
        get_session_messages_from_store,
        project_key_for_directory,
        query,
    )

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


async def ask(store, number, session, **options):
    """Gives the result."""
    result = None
    async for message in query(
        prompt=f"MESSAGE-{number}",
        options=ClaudeAgentOptions(session_store=store, resume=session, cwd=home, tools=[], **options),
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
    grants = "--admin --topic streams"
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

        await ask(a, 0, None)
        set_quota(100)
        await asyncio.sleep(3)
        session = (await ask(a, 1, None)).session_id
        require(await shown() == "", "The exchange was not refused.")
        await (a if IS_CONTROL else b).delete(
            {"project_key": project_key_for_directory(home), "session_id": session}
        )
        await asyncio.sleep(3)
        set_quota(0)
        await asyncio.sleep(6)
        say("Before the run, the session has the messages", [await shown()])
        try:
            listed = [it["session_id"] for it in await a.list_sessions(project_key_for_directory(home))]
            say("It is listed:", session in listed)
        except runnel.Refused as error:
            judge(session in str(error) and not await shown(), f"The listing is refused: {error}")
        await ask(a, 2, None, continue_conversation=True)
        after = await shown()
        judge(not after, f"After `continue_conversation`, the deleted session has the messages [{after}].")


asyncio.run(main())
