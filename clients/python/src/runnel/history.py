"""Records what clients ask and get back, for `runnel check`. The format is in docs/internals/history.md.

Each call is written as unknown before it is made, and again when it ends, and each line is flushed, so the
file stays true if the process is killed. Bodies must be unique within a channel.
"""

from __future__ import annotations

import json
import os
import time

from ._limits import NEVER
from .wire.cluster_pb2 import Topic

__all__ = ["History", "now"]

FORMAT = 1
# The Unix time at which the monotonic clock read 0.
EPOCH_NS = time.time_ns() - time.monotonic_ns()


def now() -> int:
    """Microseconds since the Unix epoch, from a clock that never goes back."""
    return (EPOCH_NS + time.monotonic_ns()) // 1000


class History:
    """A file of events. Give it to any number of clients as `history=`, and each process its own.

    The arguments are the header's tolerances and patience, in seconds. If one process has all the clients,
    make `clock_tolerance` 0, which is stricter.
    """

    def __init__(
        self,
        path: str | os.PathLike[str],
        *,
        clock_tolerance: float = 0.001,
        cluster_tolerance: float = 0.4,
        patience: float = 10.0,
    ) -> None:
        self._file = open(path, "w", encoding="utf-8", buffering=1)  # noqa: SIM115
        self._pid = os.getpid()
        self.write(
            "header",
            format=FORMAT,
            clock_tolerance_us=round(clock_tolerance * 1e6),
            cluster_tolerance_us=round(cluster_tolerance * 1e6),
            patience_us=round(patience * 1e6),
        )

    def topic(self, topic: Topic) -> None:
        """Records a topic's settings, from `client.admin.topics()`. Each topic that is used needs this."""
        self.write(
            "topic",
            name=topic.name,
            groups=[group.name for group in topic.groups],
            idle_ms=None if topic.idle == NEVER else topic.idle,
            history_ms=None if topic.history == NEVER else topic.history,
            max_attempts=topic.max_attempts,
            backoff_ms=topic.backoff,
            max_backoff_ms=topic.max_backoff,
        )

    def fault(self, kind: str, detail: str = "") -> None:
        """A fault such as `crash` begins now, and lasts until `healed`."""
        self.write("fault", at=now(), kind=kind, detail=detail)

    def healed(self) -> None:
        """Every fault so far is over. Also call it when a run starts on a healthy cluster."""
        self.write("healed", at=now())

    def end(self) -> None:
        """Until now, the clients took what they were given."""
        self.write("end", at=now())

    def write(self, line: str, /, **fields: object) -> None:
        """Writes any line of the format."""
        self._write_line(json.dumps({line: fields}, separators=(",", ":")) + "\n")

    def _write_line(self, line: str) -> None:
        # A forked child writes nothing, since the file is its parent's.
        if os.getpid() == self._pid:
            self._file.write(line)

    def close(self) -> None:
        """Close the clients first."""
        self._file.close()

    def __enter__(self) -> History:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
