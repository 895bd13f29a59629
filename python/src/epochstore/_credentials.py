"""The token and the trusted certificates, which follow their files."""

import contextlib
import os
import re
import ssl
from pathlib import Path


class Token:
    def __init__(self, text: str | None, path: str | None) -> None:
        """Reads `path` if there is no `text`."""
        self._path = os.path.abspath(path) if text is None and path is not None else None
        if self._path is not None:
            text = Path(self._path).read_text("utf-8-sig")
        self.value = None if text is None else _parse_token(text)

    def reload_file(self) -> None:
        """Keeps the token if the file is absent, a pipe, or only partly written."""
        if self._path is not None and os.path.isfile(self._path):
            with contextlib.suppress(OSError, ValueError):
                self.value = _parse_token(Path(self._path).read_text("utf-8-sig"))


class TrustedCertificates:
    """Those of a PEM file, or else the system's."""

    def __init__(self, path: str | None) -> None:
        self.path = None if path is None else os.path.abspath(path)
        self._text = None if self.path is None else _read_certificates(self.path)
        # A faulty file fails here, and not as an outage.
        self._context = None if self._text is None else _create_context(self._text)

    def __getstate__(self) -> dict[str, object]:
        return {**vars(self), "_context": None}

    def load_context(self) -> ssl.SSLContext:
        """For a new connection. Keeps the certificates if the file is absent, a pipe, or only partly written."""
        if self.path is not None and os.path.isfile(self.path):
            with contextlib.suppress(OSError, ValueError):
                if (text := _read_certificates(self.path)) != self._text:
                    self._context, self._text = _create_context(text), text
        if self._context is None:
            self._context = _create_context(self._text)
        return self._context


def _parse_token(text: str) -> str:
    if not re.fullmatch("[!-~]+", text.strip()):
        raise ValueError("the token must be one word of printable ASCII characters")
    return text.strip()


def _read_certificates(path: str) -> str:
    text = Path(path).read_text("ascii", errors="ignore")
    if "-----BEGIN CERTIFICATE-----" not in text:
        raise ValueError(f"ca_file={path!r} has no certificate in the PEM format")
    return text


def _create_context(text: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=text)
