"""The package as a user gets it, and the Python code in the documents."""

from __future__ import annotations

import ast
import asyncio
import code
import inspect
import json
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from cluster import PROGRAM, ROOT, Cluster, until

import runnel

PAGES = [ROOT / "README.md", *ROOT.glob("docs/**/*.md"), *ROOT.glob("clients/python/*.md")]
PAGES += ROOT.glob("examples/*/*.md")
# The code on this page is a file of tests, which deploy/packaging/test runs.
PAGES.remove(ROOT / "docs/installing.md")
# The code on these pages needs other frameworks, so test-adapters runs it.
PAGES.remove(ROOT / "docs/build/adapters.md")
PAGES.remove(ROOT / "docs/build/turns-frameworks.md")
PAGES.remove(ROOT / "docs/build/turns-langgraph.md")
# The code on this page is the files of one application, which test_tutorial.py runs.
PAGES.remove(ROOT / "docs/tutorial.md")
BLOCKS = [
    pytest.param(page, block, id=f"{page.relative_to(ROOT)}-{number}")
    for page in PAGES
    for number, block in enumerate(re.findall(r"^```python\n(.*?)^```", page.read_text(), re.M | re.S), 1)
]
assert BLOCKS
# This page tells its reader to paste its blocks into `python -m asyncio`, beginning with the first.
PROMPT_PAGE = ROOT / "clients/python/README.md"

SCRIPT = """
import asyncio, pathlib, runnel

async def main():
    async with runnel.Client(timeout=60) as client, client.attach("installed") as hold:
        await client.send("installed", "hello")
        print((await hold.next()).text)

asyncio.run(main())
print(pathlib.Path(runnel.__file__).with_name("py.typed").resolve(strict=True))
"""


def test_it_installs_into_a_fresh_environment(cluster: Cluster, tmp_path: Path) -> None:
    """This gets the newest protobuf, and the other tests run on the oldest that is allowed."""
    subprocess.run([sys.executable, "-m", "venv", tmp_path], check=True)
    environment = cluster.environment()
    install = [str(tmp_path / "bin/pip"), "install", "--quiet", "./clients/python"]
    subprocess.run(install, cwd=ROOT, env=environment, check=True)
    python = [str(tmp_path / "bin/python"), "-W", "error", "-c", SCRIPT]
    text, marker = subprocess.check_output(python, cwd=tmp_path, env=environment, text=True).splitlines()
    assert text == "hello" and Path(marker).is_relative_to(tmp_path.resolve())


def test_the_benchmark_runs(cluster: Cluster) -> None:
    benchmark = [
        sys.executable,
        str(Path(__file__).with_name("benchmark.py")),
        "--servers",
        cluster.servers[0],
    ]
    printed = subprocess.check_output([*benchmark, "--conversations", "100", "--seconds", "1"], text=True)
    assert printed.count("core_percent") == 3


def test_the_benchmark_of_turns_runs() -> None:
    """This checks the answers and the report's shape. The times mean nothing on a busy machine."""
    benchmark = [sys.executable, str(Path(__file__).with_name("benchmark_turns.py")), PROGRAM]
    benchmark += ["--answers=20", "--tokens=20", "--seconds=1", "--processes=3", "--grace=60"]
    report = json.loads(subprocess.check_output(benchmark, text=True).splitlines()[-1])
    assert report["violations"] == 0
    assert report["bare"]["answers"] == report["turns"]["answers"] == 40 and report["stop_ms"]["count"] == 20


def check_that_a_prompt_accepts(block: str) -> None:
    """A prompt is stricter than a file. For example, it needs a blank line after an indented block."""
    console = code.InteractiveConsole()
    console.compile.compiler.flags |= ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
    statement: list[str] = []
    for line in [*block.splitlines(), ""]:
        statement.append(line)
        if console.compile("\n".join(statement), "<prompt>", "single"):
            statement = []
    assert not statement


@pytest.mark.parametrize(("page", "block"), BLOCKS)
async def test_the_code_in_the_documents_runs(
    page: Path,
    block: str,
    cluster: Cluster,
    client: runnel.Client,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
) -> None:
    """A block is a whole program, except on PROMPT_PAGE.

    There, one that takes messages runs for ever, and must commit what awaits it.
    """
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("RUNNEL_SERVERS", ",".join(cluster.servers))
    channel = "user/docs" if page == PROMPT_PAGE and ".join(" in block else "chat-1"
    position = await client.send(channel, "waiting")

    source = block.replace("127.0.0.1:7400", cluster.servers[0])
    names: dict[str, Any] = {}
    flags = 0
    if page == PROMPT_PAGE:
        check_that_a_prompt_accepts(source)
        # The page's first block defines these names.
        names, flags = (
            {"asyncio": asyncio, "runnel": runnel, "client": client},
            ast.PyCF_ALLOW_TOP_LEVEL_AWAIT,
        )
    program = compile(source, "<block>", "exec", flags=flags, dont_inherit=True)
    if not program.co_flags & inspect.CO_COROUTINE:
        await asyncio.to_thread(exec, program, names)
        return
    task = asyncio.create_task(eval(program, names))
    if ".join(" in block or ".attach(" in block:

        async def is_committed() -> bool:
            return task.done() or (await client.inspect(channel)).groups["default"].committed >= position

        await until(is_committed)
        assert task.cancel(), task.result()
        await asyncio.wait([task])
    else:
        await task
    if names["client"] is not client:
        await names["client"].close()
    assert not re.search("not stored|find out", capsys.readouterr().out)
    if ".history" in block:
        subprocess.run([PROGRAM, "check", "run.history"], check=True)
