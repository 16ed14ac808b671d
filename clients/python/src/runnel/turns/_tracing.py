"""Carries OpenTelemetry's active trace from `send` to the handler, in an application that has imported it."""

from __future__ import annotations

import contextlib
import importlib
import sys
from collections.abc import Iterator
from typing import Any


def _propagator() -> Any:
    """The application's own propagators may add baggage, which must not be stored with a message."""
    module = importlib.import_module("opentelemetry.trace.propagation.tracecontext")
    return module.TraceContextTextMapPropagator()


def active_headers() -> dict[str, str]:
    """The active span's `traceparent` and `tracestate`."""
    headers: dict[str, str] = {}
    if "opentelemetry.trace" in sys.modules:
        _propagator().inject(headers)
    return headers


@contextlib.contextmanager
def continuing(headers: dict[str, str]) -> Iterator[None]:
    """Makes the sender's span the parent of those that are started in the block."""
    if "opentelemetry.trace" not in sys.modules or "traceparent" not in headers:
        yield
        return
    context = importlib.import_module("opentelemetry.context")
    token = context.attach(_propagator().extract(headers, context.get_current()))
    try:
        yield
    finally:
        context.detach(token)
