"""Passes lines to the core in batches. `crates/turns/src/conversation/transfer` has the rules."""

from __future__ import annotations

from collections import Counter
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable, Mapping
from typing import Any, TypedDict, cast

from .._errors import Refused
from ..wire.codes import Code
from ._link import Link, encode

# A batch ends with the line that takes it past so many characters.
BATCH = 4 << 20

Line = str | bytes | Mapping[str, Any]
Lines = Iterable[Line] | AsyncIterable[Line]


class Imported(TypedDict):
    """What an import has done so far. docs/build/turns-export.md describes the counts."""

    lines: int
    stored: int
    repeated: int
    removed: int
    spared: int


async def _each(lines: Lines) -> AsyncIterator[Line]:
    if isinstance(lines, str | bytes | Mapping):
        raise TypeError("give an iterable of lines, such as a list or an open file")
    if isinstance(lines, AsyncIterable):
        async for line in lines:
            yield line
    else:
        for line in lines:
            yield line


def _text_of(line: Line) -> str:
    if not isinstance(line, str | bytes):
        line = encode(line)
    text = (line.encode() if isinstance(line, str) else line).decode().removesuffix("\n")
    if "\n" in text:
        raise ValueError("it has a line break")
    return text


async def import_lines(
    link: Link, lines: Lines, on_progress: Callable[[Imported], object] | None
) -> Imported:
    counts = Counter(dict.fromkeys(Imported.__annotations__, 0))
    batch: list[str] = []

    async def flush() -> None:
        if batch:
            done = await link.ask("import", lines="\n".join(batch), first_line=counts["lines"] + 1)
            counts.update(done, lines=len(batch))
            batch.clear()
            if on_progress:
                on_progress(cast(Imported, dict(counts)))

    size = 0
    async for line in _each(lines):
        try:
            batch.append(_text_of(line))
        except (TypeError, ValueError, RecursionError) as error:
            await flush()
            raise Refused(Code.BAD_REQUEST, f"line {counts['lines'] + 1}: {error}") from None
        if (size := size + len(batch[-1])) >= BATCH:
            await flush()
            size = 0
    await flush()
    return cast(Imported, dict(counts))
