"""Keeps an agent's messages apart in an answer, whose neighbouring texts are merged."""

from __future__ import annotations

from collections.abc import Hashable, Iterator

from ..turns import Part
from . import _parts


class Messages:
    """Gives one run's parts in the order for its answer, with a break where one message follows another.

    The deltas of a message that begins before another has ended are held back until then.
    """

    def __init__(self, earlier: Messages | None = None) -> None:
        # The deltas that are held back, by their messages. The first message is the one that is streaming.
        self._open: dict[Hashable, list[Part]] = {}
        self._ended: set[Hashable] = set()
        # The message that has given the latest text of each type.
        self._writers: dict[str, Hashable] = {}
        self._last_text: str = earlier._last_text if earlier else ""
        # The types whose next message needs a break. A call parts two texts, but reasoning does not.
        self._unbroken: set[str] = set(earlier._unbroken if earlier else ())
        self._last: Part | None = None

    def ends_with(self, chunk: object) -> bool:
        part = {"type": "text", "text": chunk} if isinstance(chunk, str) else chunk
        return part is not None and part == self._last

    def add(self, part: Part, message: Hashable = None) -> Iterator[Part]:
        """Takes a delta of a message's text or reasoning, or any other part."""
        if "text" not in part:
            if _parts.kind_of(part):
                # Text that follows a call is a new message, even if the agent has one id for them all.
                self._writers = {it: writer for it, writer in self._writers.items() if writer in self._open}
                self._unbroken.clear()
            yield part
        elif part["text"]:
            self._open.setdefault(message, []).append(part)
            yield from self._release()

    def end(self, message: Hashable) -> Iterator[Part]:
        if message in self._open:
            self._ended.add(message)
            yield from self._release()

    def end_all(self) -> Iterator[Part]:
        self._ended.update(self._open)
        return self._release()

    def _release(self) -> Iterator[Part]:
        while self._open:
            message, held = next(iter(self._open.items()))
            self._open[message] = []
            for part in held:
                yield from self._write(part, message)
            if message not in self._ended:
                return
            self._ended.remove(message)
            del self._open[message]

    def _write(self, part: Part, message: Hashable) -> Iterator[Part]:
        kind, text = part["type"], part["text"]
        if self._writers.get(kind) != message:
            # Of the types, only `text` is joined across other parts, into the turn's own `text`.
            before = self._last_text if kind == "text" else ""
            would_touch = bool(before) and not (before[-1].isspace() or text[0].isspace())
            if kind in self._unbroken or would_touch:
                yield _parts.message_break(kind, "\n\n" if would_touch or kind != "text" else "")
        self._writers[kind], self._last = message, part
        self._unbroken.add(kind)
        if kind == "text":
            self._last_text = text
            self._unbroken.discard("reasoning")
        yield part
