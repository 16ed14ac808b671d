"""Notes what a handler asks of `turn.steps` and `turn.replies`, since the answers may make it skip a run."""

from __future__ import annotations

from typing import Any


class NotingDict(dict[str, Any]):
    """`lookups` has each name that has been looked up, and whether it was there the first time."""

    def __init__(self, *entries: Any) -> None:
        super().__init__(*entries)
        self.lookups: dict[str, bool] = {}

    def __contains__(self, name: object) -> bool:
        is_there = super().__contains__(name)
        if isinstance(name, str):
            self.lookups.setdefault(name, is_there)
        return is_there

    def __getitem__(self, name: str) -> Any:
        if name not in self:
            raise KeyError(name)
        return super().__getitem__(name)

    def get(self, name: str, default: Any = None, /) -> Any:
        return super().__getitem__(name) if name in self else default


def lookups_in(entries: dict[str, Any]) -> dict[str, bool]:
    """A turn that a test has made has plain dictionaries."""
    return entries.lookups if isinstance(entries, NotingDict) else {}
