"""A real cluster for an application's tests. It needs the `runnel` program, from the package `runnel-server`.

With pytest, ask for the fixture `runnel_cluster`. Elsewhere, use `with LocalCluster() as cluster`.
"""

from __future__ import annotations

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import sysconfig
import tempfile
import time
from typing import Any

__all__ = ["LocalCluster"]


def _find_program() -> str:
    """Looks beside the interpreter too, because a virtual environment need not have been activated."""
    path = os.pathsep.join([sysconfig.get_path("scripts"), os.environ.get("PATH", "")])
    if program := os.environ.get("RUNNEL") or shutil.which("runnel", path=path):
        return program
    raise RuntimeError("found no `runnel` program; install runnel-server, or give its path in $RUNNEL")


class LocalCluster:
    """Starts nodes on free loopback ports, each as its own process, and waits until they serve.

    `stop`, or leaving a `with`, ends the nodes and removes their data. So does the death of this process.
    Nodes are numbered from 1.

    Args:
        nodes: How many nodes to start. With three, the cluster survives the loss of one.
        program: The `runnel` program. The default is `$RUNNEL`, or else the one that is installed.
        timeout: How many seconds starting, stopping or `wait` may take.
    """

    def __init__(self, nodes: int = 3, *, program: str | None = None, timeout: float = 60.0) -> None:
        self._program, self._timeout = program or _find_program(), timeout
        # The settings that the shell has for some other cluster must not apply to this one.
        self._environment = {
            name: value for name, value in os.environ.items() if not name.startswith("RUNNEL_")
        }
        self._restarted: dict[int, subprocess.Popen[bytes]] = {}
        command = [self._program, "dev", "--supervised", "--port", "0", "--nodes", str(nodes)]
        with tempfile.TemporaryFile() as errors:
            pipe = subprocess.PIPE
            self._dev = subprocess.Popen(
                command, stdin=pipe, stdout=pipe, stderr=errors, env=self._environment
            )
            assert self._dev.stdout is not None
            with self._dev.stdout as output:
                line = output.readline() if select.select([output], [], [], timeout)[0] else b""
            if not line:
                self.stop()
                errors.seek(0)
                raise RuntimeError(f"the cluster did not start:\n{errors.read().decode(errors='replace')}")
        self._nodes: dict[int, dict[str, Any]] = {node["id"]: node for node in json.loads(line)["nodes"]}
        self._pids: dict[int, int] = {number: node["pid"] for number, node in self._nodes.items()}

    @property
    def servers(self) -> str:
        """The nodes' addresses, as `runnel.Client` and `$RUNNEL_SERVERS` take them."""
        return ",".join(node["address"] for node in self._nodes.values())

    @property
    def urls(self) -> list[str]:
        """Where each node serves HTTP and its console."""
        return [node["http"] for node in self._nodes.values()]

    def kill(self, node: int) -> None:
        """Ends a node with SIGKILL, and waits until it is gone. Its data stays for `restart`."""
        pid = self._pids.pop(node)
        os.kill(pid, signal.SIGKILL)
        if child := self._restarted.pop(node, None):
            child.wait()
            return
        deadline = time.monotonic() + self._timeout
        with contextlib.suppress(ProcessLookupError):
            while time.monotonic() < deadline:
                os.kill(pid, 0)
                time.sleep(0.01)
            raise TimeoutError(f"node {node} has not ended")

    def restart(self, node: int) -> None:
        """Starts a node on its data, after killing it if it runs. `wait` waits for it to catch up."""
        if node in self._pids:
            self.kill(node)
        command = [self._program, "serve", "--config", self._nodes[node]["config"]]
        with open(self._nodes[node]["log"], "ab") as log:
            child = subprocess.Popen(command, stdout=log, stderr=log, env=self._environment)
        self._restarted[node], self._pids[node] = child, child.pid

    def pause(self, node: int) -> None:
        """Freezes a node with SIGSTOP. Its connections stay open."""
        os.kill(self._pids[node], signal.SIGSTOP)

    def resume(self, node: int) -> None:
        """Lets a paused node run again."""
        os.kill(self._pids[node], signal.SIGCONT)

    def wait(self) -> None:
        """Waits until every node serves and has caught up."""
        command = [self._program, "cluster", "wait", "--allow-small", "--servers", self.servers]
        command += ["--timeout", f"{round(self._timeout * 1000)}ms"]
        ended = subprocess.run(command, env=self._environment, capture_output=True, text=True)
        if ended.returncode:
            raise TimeoutError(f"the cluster is not whole: {ended.stderr}")

    def stop(self) -> None:
        """Ends every node and removes the data."""
        for node in list(self._restarted):
            self.kill(node)
        assert self._dev.stdin is not None
        self._dev.stdin.close()
        # Closing the pipe is not enough if a forked child has a copy of it.
        self._dev.terminate()
        self._dev.wait(self._timeout)

    def __enter__(self) -> LocalCluster:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()
