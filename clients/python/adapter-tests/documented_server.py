"""Runs the server of docs/build/turns-frameworks.md, and prints its address."""

import re
import socket
from pathlib import Path
from typing import Any

import openai
import uvicorn

PAGE = Path(__file__).resolve().parents[3] / "docs/build/turns-frameworks.md"
SERVER, AG_UI_ROUTE, AG_UI_AGENT = re.findall(r"^```python\n(.*?)^```", PAGE.read_text(), re.M | re.S)

if __name__ == "__main__":
    names: dict[str, Any] = {}
    exec(SERVER + AG_UI_ROUTE, names)
    # On a crowded machine, the imports behind this would block the first turn past its deadline.
    assert openai.AsyncOpenAI().responses
    listener = socket.create_server(("127.0.0.1", 0))
    print(f"http://127.0.0.1:{listener.getsockname()[1]}", flush=True)
    uvicorn.Server(uvicorn.Config(names["app"], log_config=None, timeout_graceful_shutdown=1)).run([listener])
