"""Reads an error of a model's client, however a framework has wrapped it."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import Any

# LangChain's and Pydantic AI's own classes, by name, since neither need be installed.
_STATUSES_OF_CLASSES = {"ModelRateLimitError": 429, "ModelInvalidRequestError": 400}


def causes_of(error: BaseException) -> Iterator[BaseException]:
    """The error, what it was raised from, and the members of a group."""
    due, seen = [error], set()
    while due:
        if id(it := due.pop(0)) not in seen:
            seen.add(id(it))
            yield it
            members = getattr(it, "exceptions", None)
            related = [it.__cause__, *(members if isinstance(members, tuple) else ())]
            due += (each for each in related if isinstance(each, BaseException))


def status_of(error: BaseException) -> int | None:
    """The HTTP status of the error itself."""
    for status in (getattr(it, "status_code", None) for it in (error, getattr(error, "response", None))):
        if isinstance(status, int):
            return status
    named = (_STATUSES_OF_CLASSES.get(it.__name__) for it in type(error).__mro__)
    return next(filter(None, named), None) or _botocore_metadata(error).get("HTTPStatusCode")


def headers_of(error: BaseException) -> Mapping[str, str]:
    found = (getattr(it, "headers", None) for it in (getattr(error, "response", None), error))
    return next(filter(None, found), None) or _botocore_metadata(error).get("HTTPHeaders") or {}


def _botocore_metadata(error: BaseException) -> Any:
    response = getattr(error, "response", None)
    return response.get("ResponseMetadata", {}) if isinstance(response, dict) else {}
