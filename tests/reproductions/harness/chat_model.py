"""A model on loopback for the cases of the Python adapters, and a user who talks to it."""

import json
import threading
import uuid
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, ClassVar

from turn_servers import until
from verdict import require

from runnel.turns import Turns


class Model(BaseHTTPRequestHandler):
    """Chat Completions on loopback. `reply` gives a text, a tool's name and arguments, or a status. A response costs 100 input tokens."""

    requests: ClassVar[list[dict]] = []
    tokens = 0

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        Model.requests.append(request)
        given = self.server.reply(request["messages"])
        self.send_response(given if isinstance(given, int) else 200)
        self.send_header("retry-after-ms", "1")
        self.end_headers()
        if isinstance(given, int):
            return
        Model.tokens += 100
        message, reason = {"role": "assistant", "content": given}, "stop"
        if isinstance(given, tuple):
            function = {"name": given[0], "arguments": json.dumps(given[1])}
            call = {
                "index": 0,
                "id": f"call_{uuid.uuid4().hex[:12]}",
                "type": "function",
                "function": function,
            }
            message, reason = {"role": "assistant", "tool_calls": [call]}, "tool_calls"
        usage = {"prompt_tokens": 100, "completion_tokens": 10, "total_tokens": 110}
        kind, field = (
            ("chat.completion.chunk", "delta") if request.get("stream") else ("chat.completion", "message")
        )
        choice = {"index": 0, field: message, "finish_reason": reason}
        body = json.dumps(
            {"id": "r", "object": kind, "created": 1, "model": "m", "choices": [choice], "usage": usage}
        )
        self.wfile.write((f"data: {body}\n\ndata: [DONE]\n\n" if request.get("stream") else body).encode())

    def log_message(self, *_: object) -> None:
        pass


def start_model(reply: Callable[[list[dict]], str | tuple[str, dict] | int]) -> None:
    server = ThreadingHTTPServer(("127.0.0.1", 8099), Model)
    server.reply = reply
    threading.Thread(target=server.serve_forever, daemon=True).start()


async def talk(turns: Turns, content: Any, approval: Any = True) -> dict:
    """Sends a message, answers each wait, and gives the turn as a reader sees it once it has ended."""
    await turns.send("ada/1", content, id=(id := uuid.uuid4().hex))

    async def ended() -> dict | None:
        turn = (await turns.read("ada/1"))[-1]
        if turn["status"] == "waiting":
            await turns.reply("ada/1", id, approval, name=turn["wait"]["name"])
        return turn["ended_at"] and turn

    require(turn := await until(ended, 60), "The turn did not end.")
    return turn
