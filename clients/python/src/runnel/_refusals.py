"""Reports bad arguments through a call's future, so that an application looks for refusals in one place."""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from ._errors import Refused

P = ParamSpec("P")
T = TypeVar("T")


def refuses_through_future(method: Callable[P, asyncio.Future[T]]) -> Callable[P, asyncio.Future[T]]:
    """Makes a method return a failed future where it would have raised `Refused`."""

    @functools.wraps(method)
    def call(*args: P.args, **kwargs: P.kwargs) -> asyncio.Future[T]:
        try:
            return method(*args, **kwargs)
        except Refused as error:
            future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
            future.set_exception(error)
            return future

    return call
