"""What lets the future of a put stand for its handle in a message."""

from __future__ import annotations

import contextlib
import threading
from typing import Any

from . import _pickling
from ._native import Handle
from .errors import Error, Refused


class _Thread(threading.local):
    is_sending = False


_thread = _Thread()


class Sendable:
    """A base of the futures that `put_async` gives."""

    _pledge: Handle | None = None
    """Stands for the handle, unless the put has succeeded."""

    def _stand_in(self) -> Handle:
        raise NotImplementedError

    def _let_go_of_contents(self) -> None:
        """For a put that has failed. Its error's traceback may keep this future for long."""
        # A worker that has ended holds nothing. A send on another thread keeps the old pledge.
        with contextlib.suppress(Error):
            if self._pledge is not None:
                self._pledge = self._pledge._bare()

    def __reduce__(self) -> tuple[Any, ...]:
        if not _thread.is_sending:
            raise Refused("only send takes the future of a put; use its result here")
        return _itself, (self._stand_in(),)


def _itself(handle: Handle) -> Handle:
    return handle


def dump_message(body: object) -> tuple[bytes, list[Handle]]:
    was_sending = _thread.is_sending
    try:
        _thread.is_sending = True
        return _pickling.dump(body)
    finally:
        _thread.is_sending = was_sending
