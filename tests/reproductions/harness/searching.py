"""Searches nodes' files for text. A plain search would miss whatever the store has compressed into blocks."""

import contextlib
import os
import re
from collections.abc import Iterator

import zstandard

FRAME = re.compile(re.escape(zstandard.FRAME_HEADER))


def expanded(path: str) -> bytes:
    """A file's bytes, and then the content of each zstd frame in them. A file that has just gone has none."""
    try:
        with open(path, "rb") as file:
            stored = file.read()
    except FileNotFoundError:
        return b""
    parts, decompressor = [stored], zstandard.ZstdDecompressor()
    for match in FRAME.finditer(stored):
        # Other data can begin like a frame.
        with contextlib.suppress(zstandard.ZstdError):
            parts.append(decompressor.stream_reader(memoryview(stored)[match.start() :]).read(1 << 20))
    return b"\0".join(parts)


def contents(*folders: str) -> Iterator[tuple[str, bytes]]:
    """The path and the expanded bytes of each file."""
    for folder in folders:
        for parent, _, names in os.walk(folder):
            for path in filter(os.path.isfile, (os.path.join(parent, name) for name in sorted(names))):
                yield path, expanded(path)


def files_with(text: str, *folders: str) -> list[str]:
    return [path for path, content in contents(*folders) if text.encode() in content]
