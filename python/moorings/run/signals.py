"""The signals that end a job, and how the launcher and its command take them.

Batch systems differ in which they send, and to which of a job's processes. So all count alike.
"""

import contextlib
import math
import os
import signal
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from .channel import say

# Each is some batch system's warning, or its last word before SIGKILL, or can be chosen as one.
NAMED = "HUP", "INT", "QUIT", "TERM", "USR1", "USR2", "ALRM", "XCPU"
WARNINGS: set[int] = {signal.Signals[f"SIG{name}"] for name in NAMED}
WARNINGS |= set(range(signal.SIGRTMIN, signal.SIGRTMAX + 1))
# LSF can warn with SIGURG too. But that ends nothing, so it counts only if the command heeds it.
KEYS = {signal.SIGINT, signal.SIGQUIT}
# A command that dies of one of these was ended from outside. Its own timers can send the others.
FROM_OUTSIDE = {signal.Signals[f"SIG{name}"] for name in ("HUP", "TERM", "USR1", "USR2", "XCPU")}
# A shell's or srun's code for a death by one of these. They also end the other ranks of one that
# has crashed, but never by these.
CODES_OF_WARNINGS = {128 + it for it in (signal.SIGUSR1, signal.SIGUSR2, signal.SIGXCPU)}
SENT_BY_KERNEL = 0x80
# A batch system that signals each process in turn may come to the command first.
SPREAD_SECONDS = 1
# As for `env` and `timeout`, so that these can be told from the command's own failures.
CANNOT_RUN, NOT_FOUND = 126, 127


class Ending(NamedTuple):
    code: int
    """As a shell would give it."""
    was_warned: bool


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


def catches(process: int, number: int) -> bool:
    with open(f"/proc/{process}/status", "rb") as status:
        caught = next(line.split()[1] for line in status if line.startswith(b"SigCgt:"))
    return bool(int(caught, 16) >> (number - 1) & 1)


def is_warning_on_its_way() -> bool:
    arrived = signal.sigtimedwait({*WARNINGS, signal.SIGURG}, SPREAD_SECONDS)
    return arrived is not None and (is_warning(arrived) or arrived.si_signo == signal.SIGURG)


def pause(seconds: float) -> None:
    """Sleeps for up to so long. Ctrl-C ends the launcher, but a batch system's SIGINT does not."""
    if (arrived := signal.sigtimedwait(KEYS, seconds)) and is_typed(arrived):
        sys.exit(128 + arrived.si_signo)


def pass_on(arrived: signal.struct_siginfo, child: int) -> None:
    # The terminal has sent its Ctrl-C to all of our group, and two often mean "abort".
    if not is_typed(arrived):
        os.kill(child, arrived.si_signo)
    elif os.getpgid(child) == child:
        os.killpg(child, arrived.si_signo)


def suspend(child: int, set_suspended: Callable[[bool], None]) -> None:
    """Returns once the job goes on."""
    set_suspended(True)
    if signal.SIGCONT not in signal.sigpending():
        # Linux would discard a SIGTSTP for a job with no shell, whose ranks mpirun stops anyway.
        signal.raise_signal(signal.SIGSTOP)
    set_suspended(False)
    (os.killpg if os.getpgid(child) == child else os.kill)(child, signal.SIGCONT)


def run_command(
    command: list[str], variables: dict[str, str], set_suspended: Callable[[bool], None]
) -> Ending:
    """Passes signals on until the command ends. They stay blocked afterwards."""
    awaited = {*WARNINGS, signal.SIGURG, signal.SIGCHLD, signal.SIGCONT}
    if signal.getsignal(signal.SIGTSTP) != signal.SIG_IGN:
        awaited.add(signal.SIGTSTP)
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, awaited)
    python_ignores = (signal.SIGPIPE, signal.SIGXFSZ)
    try:
        child = os.posix_spawnp(
            command[0], command, os.environ | variables, setsigmask=mask, setsigdef=python_ignores
        )
    except OSError as error:
        say(f"{command[0]}: {error.strerror}")
        return Ending(NOT_FOUND if isinstance(error, FileNotFoundError) else CANNOT_RUN, False)
    was_warned, urged_at = False, -math.inf
    while not (ended := os.waitpid(child, os.WNOHANG))[0]:
        arrived = signal.sigwaitinfo(awaited)
        was_warned |= is_warning(arrived)
        if arrived.si_signo == signal.SIGURG:
            was_warned, urged_at = was_warned or catches(child, signal.SIGURG), time.monotonic()
        if arrived.si_signo not in (signal.SIGCHLD, signal.SIGCONT):
            pass_on(arrived, child)
        if arrived.si_signo == signal.SIGTSTP:
            suspend(child, set_suspended)
    code = os.waitstatus_to_exitcode(ended[1])
    was_warned |= -code in FROM_OUTSIDE or code in CODES_OF_WARNINGS
    # One that is exiting catches nothing any more.
    was_warned |= time.monotonic() < urged_at + SPREAD_SECONDS
    return Ending(code if code >= 0 else 128 - code, was_warned)
