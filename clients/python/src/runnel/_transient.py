"""Which failures pass by themselves. A test keeps this list equal to that of `crates/proto/src/error.rs`."""

from __future__ import annotations

from ._errors import Refused, Unknown
from .wire.codes import Code

_TRANSIENT = (
    Code.OVERLOADED,
    Code.DISK_FULL,
    Code.UNAVAILABLE,
    Code.DEADLINE,
    Code.SESSION_FORGOTTEN,
    Code.UNAUTHENTICATED,
    Code.TOKEN_EXPIRED,
    Code.QUOTA_EXCEEDED,
)
_TRANSIENT_WITH_DELAY = (Code.LIMIT_REACHED,)


def is_transient(error: Refused | Unknown) -> bool:
    """Whether the same call can succeed later. After `Unknown`, only a conditional one is safe to repeat."""
    has_delay = isinstance(error, Refused) and error.retry_after is not None
    return error.code in _TRANSIENT or (has_delay and error.code in _TRANSIENT_WITH_DELAY)
