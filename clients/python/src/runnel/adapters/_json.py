"""Makes JSON values of what frameworks built on Pydantic give."""

from __future__ import annotations

from typing import Any

from pydantic_core import to_json

from ..turns._states import decode


def as_json(value: object) -> Any:
    return decode(to_json(value, fallback=str, inf_nan_mode="strings", bytes_mode="base64").decode())
