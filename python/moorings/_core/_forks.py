"""A child that is forked in the middle of another thread's import waits for that module for ever.

Calls import what they need when they first need it. So a fork beside threads imports it all first.
What a value needs, such as PyTorch, can't be foreseen. So it also waits for a call's imports.
"""

import contextlib
import importlib

# Hooks run last to first, and logging's takes a lock that some of these imports need.
import logging  # noqa: F401
import sys
import threading
from types import FrameType

_IMPORTED_BY_CALLS = [
    *("concurrent.futures", "inspect", "json", "pickletools", "numpy", "numpy.ma"),
    *(
        "moorings._core._classes",
        "moorings._definitions",
        "moorings._pools._unloaded",
        "moorings._core._slabs",
    ),
    *("moorings._core._elements", "moorings._core._put_future", "moorings._pools._unread"),
]
_UNPACKERS = "moorings._foreign", "moorings._pickling"


def finish_importing() -> None:
    # The thread that completes futures is not among these while it has none to complete.
    if len(sys._current_frames()) > 1 or "concurrent.futures" in sys.modules:
        for name in _IMPORTED_BY_CALLS:
            importlib.import_module(name)
        awaited: set[str] = set()
        while names := set(map(_imported_for_a_value, _others_frames())) - awaited - {""}:
            awaited |= names
            for name in names:
                # It waits for the module's lock, which sees deadlocks. A failure is the call's.
                with contextlib.suppress(Exception):
                    importlib.import_module(name)


def _others_frames() -> list[FrameType]:
    return [frame for of, frame in sys._current_frames().items() if of != threading.get_ident()]


def _imported_for_a_value(frame: FrameType | None) -> str:
    """The outermost module, if any, that this thread is importing to unpack a value."""
    name = ""
    while frame and frame.f_globals.get("__name__") not in _UNPACKERS:
        if frame.f_code.co_name == "_find_and_load":
            name = frame.f_locals.get("name", "")
        frame = frame.f_back
    return name if frame else ""
