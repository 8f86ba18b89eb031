"""The handles that objects pickle for themselves, as in `__getstate__`, during an outer pickling.

Such an inner pickle usually goes into the object's state, and then the outer one must hold its
handles for every load. But it may go anywhere, and then it needs a ticket as any plain pickle does.
So each handle has both, and its ticket ends only when it is found in the outer pickle, or loaded.
"""

import binascii
import contextlib
import importlib
import os
import re
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from ._native import Handle

# Text is written in the same way by every protocol.
MARK = re.compile(rb"moorings-inner-[0-9a-f]{32}")
BASE64 = re.compile(rb"[A-Za-z0-9+/=\n]{64}")
PICKLE = b"\x80\x02", b"\x80\x03", b"\x80\x04", b"\x80\x05"
ZLIB, GZIP, BZIP2, XZ = b"x", b"\x1f\x8b", b"BZh", b"\xfd7zXZ"


class InnerHandle(NamedTuple):
    given_id: str
    saved: Handle
    ticket: bytes
    address: str
    mark: str


class InnerHandles:
    """Those of one outer pickle."""

    def __init__(self) -> None:
        self.all: list[InnerHandle] = []
        self._unused: dict[str, list[int]] = {}

    def add(self, handle: Handle) -> int:
        """Gives its place in `all`."""
        if unused := self._unused.get(handle.id):
            return unused.pop()
        value_id, mark = handle.id, f"moorings-inner-{os.urandom(16).hex()}"
        self.all.append(InnerHandle(value_id, *handle._saved_with_ticket(), mark))
        return len(self.all) - 1

    def begin_again(self) -> None:
        """The same object is pickled once more, and nobody would load the first try's tickets."""
        self._unused = {}
        for index, inner in reversed(list(enumerate(self.all))):
            self._unused.setdefault(inner.given_id, []).append(index)

    def withdraw_all(self) -> None:
        for inner in self.all:
            inner.saved._withdraw(inner.ticket)

    def withdraw_those_in(self, parts: Iterable[Any]) -> None:
        sought = {inner.mark.encode(): inner for inner in self.all}
        for mark in (mark for part in parts for mark in marks_in(memoryview(part))):
            if inner := sought.pop(mark, None):
                inner.saved._withdraw(inner.ticket)
            if not sought:
                return


def marks_in(data: bytes | memoryview) -> Iterator[bytes]:
    """It sees through the standard library's compression, and base 64. Nothing is run."""
    yield from MARK.findall(data)
    for content in _contents(data):
        yield from marks_in(content)


def _contents(data: bytes | memoryview) -> Iterable[bytes]:
    start = bytes(data[:8])
    if start.startswith(PICKLE):
        return strings_in(bytes(data))
    if start.startswith((ZLIB, GZIP)):
        with contextlib.suppress(zlib.error):
            return [zlib.decompress(data, 32 + zlib.MAX_WBITS)]
    if start.startswith((BZIP2, XZ)):
        with contextlib.suppress(ImportError):
            codec = importlib.import_module("bz2" if start.startswith(BZIP2) else "lzma")
            with contextlib.suppress(ValueError, getattr(codec, "LZMAError", OSError)):
                return [codec.decompress(data)]
    if BASE64.match(data):
        with contextlib.suppress(binascii.Error):
            return [binascii.a2b_base64(data)]
    return []


def strings_in(data: bytes) -> Iterator[bytes]:
    """The byte strings in a pickle, for as far as it is one. Nothing in it is run."""
    import pickletools

    with contextlib.suppress(ValueError, OverflowError):
        for _, argument, _ in pickletools.genops(data):
            if isinstance(argument, bytes):
                yield argument
            elif isinstance(argument, str):  # as bytes are written before protocol 3
                yield argument.encode("latin-1", "ignore")
