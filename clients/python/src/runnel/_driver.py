"""Runs a client core on an event loop: it batches the commands, and keeps the sockets and the alarm.

`crates/client-bridge` describes the interface. No rule of the protocol is decided here. Everything runs in
callbacks of one loop and never awaits, so cancelling a task can't leave it half way.
"""

from __future__ import annotations

import abc
import asyncio
import contextlib
import logging
import os
import weakref
from collections import deque
from time import monotonic

from . import _records as records
from ._connection import Connection, Dialer
from ._core import Core

log = logging.getLogger("runnel")

# A batch goes to the core once it has this size, so that the core's bounds on memory hold for a task that
# never waits.
FULL_BATCH_BYTES = 64 << 10


class Driver(records.Events):
    def __init__(self, dialer: Dialer) -> None:
        self.loop = asyncio.get_running_loop()
        self.connections: dict[int, Connection] = {}
        self.is_closed = False
        # Whether every command goes to the core at once.
        self.is_unbatched = False
        # Commands for the next exchange. Any thread may append to it, even from the garbage collector.
        self.notices: deque[bytes] = deque()
        self._dialer = dialer
        # None once it has failed.
        self._core: Core | None = Core()
        self._batch = bytearray()
        self._alarm: asyncio.TimerHandle | None = None
        self._is_flush_due = False
        self._pid = os.getpid()
        self._is_forked = False
        _drivers.add(self)

    @abc.abstractmethod
    def on_crash(self, is_new: bool) -> None:
        """The core has failed, and takes no more commands. This is repeated for each later exchange."""

    def queue(self, command: bytes, is_urgent: bool = True) -> None:
        """Whatever else is asked for in this turn of the loop goes in the same batch, and the same frame.

        A command that is not urgent waits for the next exchange, whatever brings that about.
        """
        # A refusal that has been seen by now must not block this command.
        while self.notices:
            self._batch += self.notices.popleft()
        self._batch += command
        if self.is_unbatched or len(self._batch) >= FULL_BATCH_BYTES:
            self.exchange()
        elif is_urgent and not self._is_flush_due:
            self.on_flush_wanted()

    def exchange(self, command: bytes = b"") -> None:
        """Has the core carry out the queued commands and then this one, and handles the events."""
        if self._pid != os.getpid():
            self._batch += command
            return self.abort_if_forked()
        while self.notices:
            self._batch += self.notices.popleft()
        if self._core is None:
            self._batch.clear()
            return self.on_crash(False)
        try:
            batch, self._batch = self._batch, bytearray()
            records.dispatch(self._core.exchange(monotonic(), b"".join((batch, command))), self)
        except BaseException as error:
            # Events have been lost, so going on could skip a message.
            self._core = None
            self.on_crash(True)
            if isinstance(error, KeyboardInterrupt | SystemExit):
                raise
            log.exception("the client has closed because of an unexpected error")

    def is_inherited(self) -> bool:
        """Whether this is the copy of a client in a forked child, where the loop's thread may not exist."""
        return self._is_forked or self._pid != os.getpid()

    def abort_if_forked(self) -> None:
        """Closes the copy of a client that a child process has inherited, whose sockets are the parent's.

        Python calls this in the child after a fork. Calls and exchanges check too, since C can fork unseen.
        """
        if self._pid == os.getpid():
            return
        self._pid, self._is_forked = os.getpid(), True
        for connection in self.connections.values():
            connection.disown()
        # If the parent's event loop has been closed, nothing can be scheduled on it, and nothing needs to be.
        with contextlib.suppress(RuntimeError):
            self.exchange(records.abort(True))

    def on_flush_wanted(self) -> None:
        if not self._is_flush_due and not self._is_forked:
            self._is_flush_due = True
            self.loop.call_soon(self._flush)

    def on_alarm(self, moment: float) -> None:
        if self._alarm is not None:
            self._alarm.cancel()
        self._alarm = self.loop.call_later(moment - monotonic(), self.exchange, _WAKE)

    def on_connect(self, connection: int, address: str) -> None:
        if not self._is_forked:
            self.connections[connection] = Connection(self, connection, self._dialer, address)

    def on_write(self, connection: int, data: bytes) -> None:
        self.connections[connection].write(data)

    def on_disconnect(self, connection: int) -> None:
        if connection in self.connections:
            # In a forked child, the parent's event loop may have been closed.
            with contextlib.suppress(RuntimeError):
                self.connections.pop(connection).close()

    def on_warning(self, text: str) -> None:
        log.warning("%s", text)

    def stop(self) -> None:
        self.is_closed = self.is_unbatched = True
        if self._alarm is not None:
            self._alarm.cancel()
        for connection in list(self.connections):
            self.on_disconnect(connection)

    def _flush(self) -> None:
        self._is_flush_due = False
        self.exchange(_FLUSH)


_FLUSH = records.flush()
_WAKE = records.wake() + _FLUSH
_drivers: weakref.WeakSet[Driver] = weakref.WeakSet()


def _abort_inherited_clients() -> None:
    for driver in list(_drivers):
        driver.abort_if_forked()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_abort_inherited_clients)
