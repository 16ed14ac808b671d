"""Stores texts of any length in steps, each of which may have about 1 MiB."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from ..turns import Turn

_PIECE_LENGTH = 512 * 1024
# The piece's index, the number of pieces in its text, and its characters.
Piece = list[Any]


def pieces_of(text: str) -> list[Piece]:
    starts = range(0, len(text), _PIECE_LENGTH)
    return [[index, len(starts), text[at : at + _PIECE_LENGTH]] for index, at in enumerate(starts)]


def texts_in(pieces: Iterable[Piece]) -> Iterator[str]:
    """A text whose attempt ended before its last piece is left out."""
    begun: list[str] = []
    for index, count, characters in pieces:
        begun[index:] = [characters]
        if index + 1 == count:
            yield "".join(begun)


class StepLog:
    """A turn's ASCII texts, in the steps that `name_of` names from 1 on."""

    def __init__(self, turn: Turn, name_of: Callable[[int], str]) -> None:
        self._turn, self._name_of = turn, name_of
        self.steps: list[str] = []
        while (name := name_of(len(self.steps) + 1)) in turn.steps:
            self.steps.append(name)

    def texts(self) -> list[str]:
        return list(texts_in(self._turn.steps[it] for it in self.steps))

    async def append(self, text: str) -> None:
        """Calls must not overlap, and none may follow one that has raised."""
        for piece in pieces_of(text):
            await self._turn.step(name := self._name_of(len(self.steps) + 1), piece.copy)
            self.steps.append(name)
