"""The signals that end a job, and how the launcher and its command take them.

Batch systems differ in which they send, and to which of a job's processes. So all count alike.
"""

import contextlib
import signal
import sys
import time
from collections.abc import Iterable, Iterator

# Each is some batch system's warning, or its last word before SIGKILL, or can be chosen as one.
NAMED = "HUP", "INT", "QUIT", "TERM", "USR1", "USR2", "ALRM", "XCPU"
WARNINGS: set[int] = {signal.Signals[f"SIG{name}"] for name in NAMED}
WARNINGS |= set(range(signal.SIGRTMIN, signal.SIGRTMAX + 1))
# LSF can warn with SIGURG too. But that ends nothing, so it counts only if the command heeds it.
KEYS = {signal.SIGINT, signal.SIGQUIT}
SENT_BY_KERNEL = 0x80
POLL_SECONDS = 0.01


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


def take(numbers: Iterable[int], seconds: float) -> signal.struct_siginfo | None:
    """Given a time, `sigtimedwait` makes a signal up if the process is suspended for longer."""
    deadline = time.monotonic() + seconds
    while not (arrived := signal.sigtimedwait(numbers, 0)) and time.monotonic() < deadline:
        time.sleep(POLL_SECONDS)
    return arrived


def pause(seconds: float) -> None:
    """Sleeps for up to so long. Ctrl-C ends the launcher, but a batch system's SIGINT does not."""
    if (arrived := take(KEYS, seconds)) and is_typed(arrived):
        sys.exit(128 + arrived.si_signo)
