"""Whom a client takes for a node."""

from __future__ import annotations

import contextlib
import os
import ssl
from typing import Literal

from ._errors import Refused
from .wire.codes import Code

# The file of the authorities to trust, True or "system" for the system's, False for no TLS, or a context.
TlsOption = str | os.PathLike[str] | ssl.SSLContext | bool | None
# OpenSSL's numbers for an issuer that is unknown, and for a root that is.
UNTRUSTED = (19, 20, 21)


class Tls:
    """Follows the authority's file. One that can't be read leaves the last sound one in use."""

    def __init__(
        self, trusted: str | os.PathLike[str] | ssl.SSLContext | Literal[True], name: str | None
    ) -> None:
        self.name = name
        self._file: str | None = None
        self._text: str | None = None
        if isinstance(trusted, ssl.SSLContext):
            self._context = trusted
        elif trusted is True or trusted == "system":
            self._context = ssl.create_default_context()
        else:
            self._file = os.fspath(trusted)
            try:
                self._read(self._file)
            except (OSError, ValueError) as error:
                raise Refused(Code.BAD_REQUEST, f"{self._file} is no authority's file: {error}") from None

    @staticmethod
    def of(tls: TlsOption, name: str | None) -> Tls | None:
        if tls is False:
            return None
        if tls == "":
            # An unset variable must not turn TLS off, for the access token would then travel in the clear.
            raise Refused(
                Code.BAD_REQUEST, "`tls` is empty; name an authority's file, or give False for no TLS"
            )
        name = name or os.environ.get("RUNNEL_TLS_NAME") or None
        trusted = tls or os.environ.get("RUNNEL_TLS_CA")
        return Tls(trusted or True, name) if trusted or name else None

    def context(self) -> ssl.SSLContext:
        if self._file is not None:
            with contextlib.suppress(OSError, ValueError):
                self._read(self._file)
        return self._context

    def _read(self, file: str) -> None:
        with open(file, encoding="ascii", errors="ignore") as opened:
            text = opened.read()
        if text != self._text:
            # Not the default context, which would trust the system if the file were empty.
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            # The file may hold a company's issuing authority without its root, as it may for the nodes.
            context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
            context.load_verify_locations(cadata=text)
            self._context, self._text = context, text


def explain(error: ssl.SSLError) -> str:
    if isinstance(error, ssl.SSLCertVerificationError) and error.verify_code in UNTRUSTED:
        return "the node's certificate is from an authority that is not trusted here; check `tls`"
    if error.reason in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
        return "the node does not speak TLS; start it with --tls, or connect without"
    return f"TLS failed: {error}"
