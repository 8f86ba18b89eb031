"""A forked child of `multiprocessing` runs no exit hooks, so a finalizer waits for its mail."""

import sys
from typing import Any

from .. import _native

_AFTER_THE_OTHERS = -100
_finalizer: Any = None


def watch(_: object = None) -> None:
    global _finalizer
    util = sys.modules.get("multiprocessing.util")
    if util and hasattr(util, "Finalize") and not (_finalizer and _finalizer.still_active()):
        _finalizer = util.Finalize(None, _secure_mail, exitpriority=_AFTER_THE_OTHERS)
        # A fork server's child may connect as it loads its arguments, and then forgets finalizers.
        util.register_after_fork(watch, watch)


def _secure_mail() -> None:
    if sys.modules["multiprocessing"].parent_process():
        _native.secure_all_mail()
