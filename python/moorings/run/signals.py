"""The signals that end a job, and how the launcher and its command take them.

Batch systems differ in which they send, and to which of a job's processes. So all count alike.
"""

import contextlib
import signal
import sys
from collections.abc import Iterable, Iterator

# Each is some batch system's warning, or its last word before SIGKILL, or can be chosen as one.
NAMED = "HUP", "INT", "QUIT", "TERM", "USR1", "USR2", "ALRM", "XCPU"
WARNINGS: set[int] = {signal.Signals[f"SIG{name}"] for name in NAMED}
WARNINGS |= set(range(signal.SIGRTMIN, signal.SIGRTMAX + 1))
# LSF can warn with SIGURG too. But that ends nothing, so it counts only if the command heeds it.
KEYS = {signal.SIGINT, signal.SIGQUIT}
SENT_BY_KERNEL = 0x80


@contextlib.contextmanager
def masked(how: int, numbers: Iterable[int]) -> Iterator[None]:
    """Whatever is started meanwhile inherits the mask."""
    before = signal.pthread_sigmask(how, numbers)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)


def is_typed(arrived: signal.struct_siginfo) -> bool:
    return arrived.si_signo in {*KEYS, signal.SIGTSTP} and arrived.si_code == SENT_BY_KERNEL


def is_warning(arrived: signal.struct_siginfo) -> bool:
    number = arrived.si_signo
    is_under_nohup = number == signal.SIGHUP and signal.getsignal(number) == signal.SIG_IGN
    return number in WARNINGS and not (is_typed(arrived) or is_under_nohup)


def pause(seconds: float) -> None:
    """Sleeps for up to so long. Ctrl-C ends the launcher, but a batch system's SIGINT does not."""
    if (arrived := signal.sigtimedwait(KEYS, seconds)) and is_typed(arrived):
        sys.exit(128 + arrived.si_signo)
