"""A signal's handler may raise anything, and no call may take that for a failure of its own."""

import contextlib
import signal
from typing import Any


def is_from_a_handler(error: BaseException) -> bool:
    """A signal's handler is known by its code, or by being given the frame that it interrupted."""
    handlers = {getattr(signal.getsignal(n), "__code__", None) for n in signal.valid_signals()}
    trace = error.__traceback__
    while trace and (trace := trace.tb_next):
        frame = trace.tb_frame
        held = (it[-1] if type(it) is tuple and it else it for it in frame.f_locals.values())
        if frame.f_code in handlers or any(it is frame.f_back is not None for it in held):
            return True
    return False


class suppress(contextlib.suppress):
    """Like its namesake, but for a handler's exception."""

    def __exit__(self, kind: Any, error: Any, trace: Any) -> bool:
        return super().__exit__(kind, error, trace) and not is_from_a_handler(error)
