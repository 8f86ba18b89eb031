"""A child that is forked in the middle of another thread's import waits for that module for ever.

Calls import what they need when they first need it. So a fork beside threads imports it all first.
"""

import importlib

# Hooks run last to first, and logging's takes a lock that some of these imports need.
import logging  # noqa: F401
import sys

_IMPORTED_BY_CALLS = [
    *("concurrent.futures", "inspect", "json", "pickletools", "numpy", "numpy.ma"),
    *("moorings._classes", "moorings._definitions", "moorings._pools", "moorings._slabs"),
    *("moorings._elements", "moorings._put_future"),
]


def finish_importing() -> None:
    # The thread that completes futures is not among these while it has none to complete.
    if len(sys._current_frames()) > 1 or "concurrent.futures" in sys.modules:
        for name in _IMPORTED_BY_CALLS:
            importlib.import_module(name)
