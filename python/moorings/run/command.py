"""The job's command: passing signals on to it, and telling how it ended.

A signal reaches each of its processes once. A warning is one that comes from outside the job.
"""

import contextlib
import math
import os
import signal
import time
from collections.abc import Callable
from typing import Literal, Protocol, Self

from . import processes
from .channel import say
from .signals import KEYS, WARNINGS, is_typed, is_warning, take
from .witness import Reach, Witnesses

# A command that dies of one of these was ended from outside. Its own timers can send the others.
FROM_OUTSIDE = {signal.Signals[f"SIG{name}"] for name in ("HUP", "TERM", "USR1", "USR2", "XCPU")}
# A shell's or srun's code for a death by one of these, and also some of Intel Fortran's for errors.
# They end the other ranks of one that has crashed too, but never by these.
CODES_LIKE_WARNINGS = {128 + it for it in (signal.SIGUSR1, signal.SIGUSR2, signal.SIGXCPU)}
# A batch system that signals each process in turn may come to the command first.
SPREAD_SECONDS = 1
POLL_SECONDS = 0.1
# A script that caught a warning may have passed it on. Its orphans are told only after so long.
BENEFIT_SECONDS = 10
# As for `env` and `timeout`, so that these can be told from the command's own failures.
CANNOT_RUN, NOT_FOUND = 126, 127


class Chore(Protocol):
    """What the launcher does while it waits, once a SIGTERM has come or the command has ended."""

    @property
    def pids(self) -> set[int]: ...

    def tend(self) -> None: ...

    def renew(self) -> None:
        """A process has ended, and may have published last."""


class Command:
    """The signals that it passes on stay blocked afterwards."""

    code: int
    """Once it has ended, as a shell would give it."""

    def __init__(
        self,
        words: list[str],
        variables: dict[str, str],
        set_suspended: Callable[[bool], None],
        chore: Chore | None = None,
    ) -> None:
        self._words, self._variables = words, variables
        self._set_suspended, self._chore = set_suspended, chore
        self._awaited = {*WARNINGS, signal.SIGURG, signal.SIGCHLD, signal.SIGCONT}
        if signal.getsignal(signal.SIGTSTP) != signal.SIG_IGN:
            self._awaited.add(signal.SIGTSTP)
        self._mask = signal.pthread_sigmask(signal.SIG_BLOCK, self._awaited)
        self._not_its: set[int] = set()
        self._own_children: set[int] = set()
        if chore:  # Only a job that is saved has any reason to wait for what its command leaves.
            processes.adopt_orphans()
            self._not_its, self._own_children = set(processes.descendants()), processes.children()
        self._witnesses = Witnesses()
        # The command, and after it those of its descendants that have outlived their parents.
        self._running: set[int] = set()
        self._met: set[int] = set()
        # Orphans that are to be warned at these times, and those that are to be warned last.
        self._due_at: dict[int, float] = {}
        self._helpless: set[int] = set()
        # The latest is last.
        self._warnings: dict[int, Reach] = {}
        # These came before it had started, so it has not had them, whoever else has.
        self._missed: set[int] = set()
        self._sent_by_itself: set[int] = set()
        # What has killed one of its processes has not been passed on by that one.
        self._fatal: set[int] = set()
        self._urged_at = -math.inf

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._witnesses.close()

    def run(self) -> int:
        self._missed = WARNINGS & signal.sigpending()
        try:
            child = os.posix_spawnp(
                self._words[0],
                self._words,
                os.environ | self._variables,
                setsigmask=self._mask,
                setsigdef=(signal.SIGPIPE, signal.SIGXFSZ),  # Python ignores them.
            )
        except OSError as error:
            say(f"{self._words[0]}: {error.strerror}")
            self.code = NOT_FOUND if isinstance(error, FileNotFoundError) else CANNOT_RUN
            return self.code
        self._running = {child}
        may_have_orphans = False
        while not os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            # Not at the command's own end, which must be timed. On a busy host this is slow.
            if self._chore and may_have_orphans:
                reap(self._orphans() - {child})
            is_busy = self._chore and signal.SIGTERM in self._warnings
            arrived = self._take_signal(POLL_SECONDS if is_busy else None)
            may_have_orphans = arrived is not None and arrived.si_signo == signal.SIGCHLD
            if self._chore and signal.SIGTERM in self._warnings:
                self._chore.tend()
        # Until it is reaped, a signal that it has sent can be traced to it.
        for _ in signal.sigpending() & self._awaited:
            self._take_signal(0)
        # One that is exiting catches nothing any more.
        if time.monotonic() < self._urged_at + SPREAD_SECONDS:
            self._warnings.setdefault(signal.SIGURG, Reach(True, True))
        code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        self._running, self.code = set(), code if code >= 0 else 128 - code
        self._fatal.add(-code)
        if -code in FROM_OUTSIDE - self._sent_by_itself:
            self._warnings.setdefault(-code, Reach())
        return self.code

    def verdict(self) -> Literal["save", "in doubt", "crash"]:
        deadline = time.monotonic() + SPREAD_SECONDS
        while self.code and not self._warnings and (left := deadline - time.monotonic()) > 0:
            if (arrived := self._take_signal(left)) and arrived.si_signo == signal.SIGURG:
                self._warnings.setdefault(signal.SIGURG, Reach(True, True))
        if self.code == 0 or self._warnings:
            return "save"
        is_like_warning = self.code in CODES_LIKE_WARNINGS or self._sent_by_itself
        return "in doubt" if is_like_warning else "crash"

    def warn_survivors(self) -> bool:
        """Says whether any descendant may still be dealing with a warning."""
        if not self._warnings:
            return False
        # An earlier warning has been dealt with, and might only kill them.
        number, reach = list(self._warnings.items())[-1]
        ended = set(codes := reap(orphans := self._orphans()))
        self._fatal |= {-it for it in codes.values()}
        for orphan in orphans - ended - self._met:
            with contextlib.suppress(ProcessLookupError):
                self._meet(orphan, number, reach)
        self._met |= orphans
        self._running -= ended
        self._helpless -= ended
        if ended:  # Their children may be new orphans.
            return self.warn_survivors()
        if not self._running:
            self._running, self._helpless = self._helpless, set()
            # A filter has just had the end of its input, and may have work left.
            now = time.monotonic()
            self._due_at = {
                it: now + BENEFIT_SECONDS if processes.reads_a_pipe(it) else now
                for it in self._running
            }
        for orphan in self._running & set(self._due_at):
            if self._due_at[orphan] <= time.monotonic():
                del self._due_at[orphan]
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    os.kill(orphan, number)
        return bool(self._running)

    def await_survivors(self, seconds: float, is_futile: Callable[[], bool]) -> bool:
        """Says whether they have all ended.

        A command that has succeeded has published its last, so no survivor's end renews the save.
        """
        assert self._chore
        deadline, before = time.monotonic() + seconds, None
        while self.warn_survivors():
            if is_futile():
                return False
            if before is None or (self.code and before - self._running):
                self._chore.renew()
            before = set(self._running)
            arrived = self._take_signal(1)
            is_given_up = arrived and is_typed(arrived) and arrived.si_signo in KEYS
            if is_given_up or time.monotonic() > deadline:
                return False
            self._chore.tend()
        return True

    def _meet(self, orphan: int, number: int, reach: Reach) -> None:
        if reach.includes(orphan):
            return self._running.add(orphan)
        if processes.has(orphan, "SigIgn", number):
            return
        heeds_it = any(processes.has(orphan, it, number) for it in ("SigCgt", "SigBlk"))
        if not heeds_it and orphan not in processes.descendants().values():
            # It can only die, and the model may need it, as it does the `tee` that has its output.
            return self._helpless.add(orphan)
        self._running.add(orphan)
        if not heeds_it or number in self._fatal:
            self._due_at[orphan] = -math.inf
        # That code is from a `wait` that a `trap` has interrupted, in order to pass the signal on.
        elif self.code != 128 + number:
            self._due_at[orphan] = time.monotonic() + BENEFIT_SECONDS

    def _orphans(self) -> set[int]:
        ours = self._own_children | self._witnesses.pids
        found = processes.children() - ours - (self._chore.pids if self._chore else set())
        # What the nodes' processes leave behind is adopted too.
        others = found & self._not_its
        self._not_its -= set(reap(others))
        return found - others

    def _take_signal(self, seconds: float | None) -> signal.struct_siginfo | None:
        if seconds is None:
            arrived: signal.struct_siginfo | None = signal.sigwaitinfo(self._awaited)
        else:
            arrived = take(self._awaited, seconds)
        if arrived and arrived.si_signo not in (signal.SIGCHLD, signal.SIGCONT):
            reach = self._note(arrived)
            for process in self._running:
                with contextlib.suppress(ProcessLookupError):
                    if arrived.si_signo in self._missed:
                        os.kill(process, arrived.si_signo)
                    else:
                        pass_on(arrived, reach, process)
            self._missed.discard(arrived.si_signo)
            if arrived.si_signo == signal.SIGTSTP:
                self._suspend()
        return arrived

    def _note(self, arrived: signal.struct_siginfo) -> Reach:
        number = arrived.si_signo
        if number == signal.SIGURG:
            self._urged_at = time.monotonic()
            is_heeded = any(processes.has(it, "SigCgt", number) for it in self._running)
        else:
            is_heeded = is_warning(arrived)
        # First, since the sender may be about to end.
        senders = set(processes.ancestry(arrived.si_pid))
        # A batch script may have set its own alarm before it became the launcher.
        is_own = os.getpid() in senders and not senders & self._not_its
        is_asked = is_heeded or number in KEYS
        reach = self._witnesses.reach_of(number) if is_asked else Reach()
        if is_heeded and is_own:
            self._sent_by_itself.add(number)
        elif is_heeded:
            self._warnings.pop(number, None)
            self._warnings[number] = reach
            self._due_at.clear()  # They are about to have this one.
        return reach

    def _suspend(self) -> None:
        """Returns once the job goes on."""
        self._set_suspended(True)
        if signal.SIGCONT not in signal.sigpending():
            # Linux would discard SIGTSTP for a job with no shell, whose ranks mpirun stops anyway.
            signal.raise_signal(signal.SIGSTOP)
        self._set_suspended(False)
        for process in self._running:
            (os.killpg if os.getpgid(process) == process else os.kill)(process, signal.SIGCONT)


def pass_on(arrived: signal.struct_siginfo, reach: Reach, process: int) -> None:
    """Twice would cut off what the first has begun, and srun and mpirun take two for "abort"."""
    if is_typed(arrived):
        # The terminal has sent its key to all of our group, as it would have to the command's.
        if os.getpgid(process) == process:
            os.killpg(process, arrived.si_signo)
    elif not reach.includes(process):
        os.kill(process, arrived.si_signo)


def reap(children: set[int]) -> dict[int, int]:
    """Those that have ended, each with its exit code, or minus its signal."""
    found = (os.waitpid(it, os.WNOHANG) for it in children)
    return {child: os.waitstatus_to_exitcode(status) for child, status in found if child}
