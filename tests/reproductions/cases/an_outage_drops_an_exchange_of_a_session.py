"""A chat runs one `query(resume=...)` of the Claude Agent SDK for each message. The brokers are out for the end of the second.

docs/build/adapters.md: "In a long outage the SDK gives up a batch ... The store keeps that batch in memory, and writes it with the next one
that descends from it, so the session has no hole." The same store, which still has the batch, resumes the session afterwards.
So the model must be given the second exchange, and the session must have it.
"""

# CONTROL=1 leaves the outage out. Run `clients/python/test-adapters` first, or name a site-packages folder with its
# requirements in ADAPTERS_PATH. The SDK and its program are the real ones, and the model is a stand-in.
import asyncio
import glob
import http.server
import json
import logging
import os
import pathlib
import re
import signal
import sys
import tempfile
import threading

from cluster import Cluster
from verdict import judge, require, say

import runnel

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))
try:
    from claude_agent_sdk import ClaudeAgentOptions, ResultMessage, project_key_for_directory, query

    from runnel.adapters.claude import RunnelSessionStore
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")

IS_CONTROL = bool(os.environ.get("CONTROL"))
cluster, home = Cluster(3, shards=1), tempfile.mkdtemp(dir=".")
logging.disable(logging.CRITICAL)


def signal_majority(number):
    for node in (1, 2):
        cluster.processes[node].send_signal(number)


class Model(http.server.BaseHTTPRequestHandler):
    """Answers with the numbers of the messages that it has been given."""

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        numbers = sorted(set(re.findall(r"MESSAGE-(\d)", json.dumps(request.get("messages")))))
        if numbers == ["1", "2"] and not IS_CONTROL:
            signal_majority(signal.SIGSTOP)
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
    """Gives the result. The outage ends once the SDK has given up its batch."""
    result = None
    async for message in query(
        prompt=f"MESSAGE-{number}",
        options=ClaudeAgentOptions(session_store=store, resume=session, cwd=home, tools=[]),
    ):
        if getattr(message, "subtype", None) == "mirror_error":
            say("The SDK reports a mirror_error.")
            signal_majority(signal.SIGCONT)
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
    async with runnel.Client(cluster.servers) as client:
        store = RunnelSessionStore(client)
        session = (await ask(store, 1, None)).session_id
        await ask(store, 2, session)
        signal_majority(signal.SIGCONT)
        require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not come to rest.")
        given = (await ask(store, 3, session)).result
        entries = await RunnelSessionStore(client).load(
            {"project_key": project_key_for_directory(home), "session_id": session}
        )
        stored = " ".join(
            sorted(
                set(
                    re.findall(
                        r"MESSAGE-(\d)", json.dumps([entry for entry in entries if entry["type"] == "user"])
                    )
                )
            )
        )
        copies = [
            path
            for path in glob.glob(f"{home}/**/*.jsonl", recursive=True, include_hidden=True)
            if "MESSAGE-2" in open(path).read()
        ]
        judge(
            given == stored == "1 2 3",
            f"Three messages were answered. The model was last given {given}, the store has {stored}, and {len(copies)} files of the SDK have the second.",
        )


asyncio.run(main())
