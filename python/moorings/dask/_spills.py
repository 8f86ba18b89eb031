"""The results that Dask writes to disk.

Invariant: whatever makes a cancelled ticket in a file loadable is kept for as long as that file.
So a spill does not depend on the plugin having found the result's handles.
"""

from __future__ import annotations

from typing import Any

from distributed.core import Status
from distributed.spill import Slow, SpillBuffer

from ._pickles import file_keepers

_plain_write: Any = Slow.__setitem__
_plain_read: Any = Slow.__getitem__
_plain_delete: Any = Slow.__delitem__


def install() -> None:
    Slow.__setitem__ = write  # type: ignore[method-assign]
    Slow.__getitem__ = read  # type: ignore[method-assign]
    Slow.__delitem__ = delete  # type: ignore[method-assign]


def keepers_by_key(disk: Slow) -> dict[Any, list[object]]:
    keepers: dict[Any, list[object]] = vars(disk).setdefault("moorings_keepers", {})
    return keepers


def write(self: Slow, key: Any, value: object) -> None:
    keepers: list[object] = []
    earlier = file_keepers.set(keepers)
    try:
        _plain_write(self, key, value)
        if keepers:
            keepers_by_key(self)[key] = keepers.copy()
    finally:
        file_keepers.reset(earlier)
        keepers.clear()  # A traceback may keep this frame.


def read(self: Slow, key: Any) -> object:
    earlier = file_keepers.set(keepers_by_key(self).get(key))
    try:
        return _plain_read(self, key)
    finally:
        file_keepers.reset(earlier)


def delete(self: Slow, key: Any) -> None:
    _plain_delete(self, key)
    keepers_by_key(self).pop(key, None)


def forget_if_closing(worker: Any) -> None:
    """Dask does not delete a closing worker's files one by one."""
    if worker.status == Status.closing and isinstance(worker.data, SpillBuffer):
        keepers_by_key(worker.data._slow_uncached).clear()
