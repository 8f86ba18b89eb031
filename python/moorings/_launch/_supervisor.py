"""The parent of a LocalCluster's nodes. It clears up after the launcher, however that ends.

The launcher can't do this itself when it is killed. Nor is a pipe to the nodes enough: the
launcher's forked children would hold it open, and a stopped node would never read it.

It also replaces an arbiter that ends, and suspends the nodes with the launcher. So neither takes a
thread or a signal handler in the user's program.

Run as a script: `_supervisor.py LAUNCHER_PID DIRECTORY kill|hand-over`, with a socket as its stdin.
Each packet on that socket is an order in JSON:

- `{"start": WORDS}` comes with descriptors for the node's stdout and stderr.
- `{"keep": ...}` has the arguments of `KeptArbiter`, for the node that was started last.
- `"run on"` says that the nodes are not to be suspended with the launcher.
- `"ended"` says that the cluster has ended, so the nodes soon give up on a handover.

It exits with 1 if a node could not hand over its values.
"""

import contextlib
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import time
from typing import Any

POLL_SECONDS = 0.1
START_AGAIN_SECONDS = 1
RECOVER_AGAIN_SECONDS = 0.3
# A recovery that nothing holds up is over by then.
EXPLAIN_AFTER_SECONDS = 10

# As crates/cli/src/node.rs has it. After SIGTERM a node waits for an operator, and these have none.
STOP_WITH_LIMIT = 40

Process = subprocess.Popen[bytes]


class KeptArbiter:
    """Starts a successor to an arbiter that has ended, and has it recover the log.

    The successor is at the same address, which proves the last one dead. The recovery is never
    forced, so it waits for every host. `record` gets the successor's pid, and then its output.
    """

    def __init__(
        self,
        nodes: list[Process],
        lifeline: int,
        words: list[str],
        address: str,
        log: str,
        record: str,
    ) -> None:
        self._nodes, self._lifeline, self._process = nodes, lifeline, nodes[-1]
        self._words, self._address, self._log, self._record = words, address, log, record
        # The hosts would refuse a release that is installed over this one.
        self._program = os.open(words[0], os.O_PATH)
        self._recovery: Process | None = None
        self._ended_at: float | None = None
        self._start_at = self._recover_at = 0.0
        self._explained = ""

    def tend(self) -> None:
        try:
            if self._recovery and self._recovery.poll() is not None:
                self._hear(self._recovery)
            if self._process.poll() is not None:
                self._replace()
            elif self._ended_at is not None and not self._recovery:
                self._recover()
        except OSError as error:
            self._explain(f"can't start `moorings`: {error}")

    def _replace(self) -> None:
        if (now := time.monotonic()) < self._start_at:
            return
        self._start_at = now + START_AGAIN_SECONDS
        if self._ended_at is None:
            self._ended_at, self._explained = now, ""
            say("the arbiter has stopped, so another is started to recover the cluster")
        with open(draft := f"{self._record}.new", "ab") as record, open(self._log, "ab") as log:
            successor = self._start(self._words, stdin=self._lifeline, stdout=record, stderr=log)
            self._nodes[self._nodes.index(self._process)] = self._process = successor
            record.write(b'{"pid": %d}\n' % successor.pid)
        os.replace(draft, self._record)
        self._recover_at = now + RECOVER_AGAIN_SECONDS

    def _recover(self) -> None:
        with open(self._record, "rb") as record:
            has_joined = b'"node"' in record.read()
        if has_joined:
            self._ended_at = None
            say("the cluster has an arbiter again")
        elif time.monotonic() >= self._recover_at:
            words = ["moorings", "recover", "--json", f"--node={self._address}"]
            pipe = subprocess.PIPE
            self._recovery = self._start(words, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe)

    def _hear(self, recovery: Process) -> None:
        self._recovery, self._recover_at = None, time.monotonic() + RECOVER_AGAIN_SECONDS
        answer, refusal = recovery.communicate()
        if recovery.returncode != 0:
            self._explain(refusal.decode(errors="replace").strip().removeprefix("moorings: "))
        elif json.loads(answer)["in_doubt"]:
            say(
                "a host has ended together with the arbiter, so the latest changes to published "
                "names may be lost. Calls about those fail until you run "
                f"`moorings recover --accept --node={self._address}`"
            )

    def _explain(self, why: str) -> None:
        is_late = self._ended_at and time.monotonic() > self._ended_at + EXPLAIN_AFTER_SECONDS
        if is_late and why != self._explained:
            self._explained = why
            say(f"`moorings recover --node={self._address}` fails, and is tried again: {why}")

    def _start(self, words: list[str], **files: Any) -> Process:
        program = f"/proc/self/fd/{self._program}"
        return subprocess.Popen(words, executable=program, pass_fds=[self._program], **files)


def say(text: str) -> None:
    """Nobody may be reading."""
    with contextlib.suppress(OSError):
        if select.select([], [2], [], 0)[1]:
            os.write(2, os.fsencode(f"moorings: {text}\n"))


def status_of(process: int | str) -> list[str]:
    """Its state, and its parent."""
    try:
        with open(f"/proc/{process}/stat", "rb") as stat:
            return stat.read().rpartition(b")")[2].decode().split()[:2]
    except OSError:
        return ["", ""]


def follow_launcher(nodes: list[Process], suspended: list[Process]) -> None:
    """Nodes that ran on would expel the workers that are stopped with it."""
    if status_of(status_of("self")[1])[0] != "T":
        while suspended:
            suspended.pop().send_signal(signal.SIGCONT)
    elif not suspended:
        # One that somebody else has stopped is theirs to wake.
        suspended += [node for node in nodes if status_of(node.pid)[0] != "T"]
        for node in suspended:
            node.send_signal(signal.SIGSTOP)


def serve(launcher: int, nodes: list[Process]) -> None:
    requests = socket.socket(fileno=0)
    # Only this process has the writing end, so if it is killed the nodes stop too.
    lifeline, held_open = os.pipe()
    arbiter, follows = None, True
    suspended: list[Process] = []
    # A handler that did the reaping would enter itself when many nodes end at once.
    ends, tells_of_ends = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(tells_of_ends, warn_on_full_buffer=False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    while os.getppid() == launcher:
        ready = select.select([requests.fileno(), ends], [], [], POLL_SECONDS)[0]
        if ends in ready:
            os.read(ends, 1 << 16)
            for node in nodes:
                node.poll()
        if requests.fileno() not in ready:
            if follows:
                follow_launcher(nodes, suspended)
            if arbiter and not suspended:
                arbiter.tend()
            continue
        packet, outputs, _, _ = socket.recv_fds(requests, 1 << 16, 2)
        match json.loads(packet or "null"):
            case {"start": words}:
                start(nodes, words, lifeline, *outputs)
            case {"keep": arguments}:
                arbiter = KeptArbiter(nodes, lifeline, **arguments)
            case "run on":
                follows = False
            case "ended":
                return os.close(held_open)
            case _:
                return


def start(nodes: list[Process], words: list[str], stdin: int, stdout: int, stderr: int) -> None:
    try:
        nodes.append(subprocess.Popen(words, stdin=stdin, stdout=stdout, stderr=stderr))
    except OSError as error:
        os.write(stderr, f"{error}\n".encode())
    os.close(stdout)
    os.close(stderr)


def stop(nodes: list[Process], hands_over: bool) -> bool:
    """Says whether a handover failed. Each node gives up by itself on one that stands still."""
    running = [node for node in nodes if node.poll() is None]
    for number in (STOP_WITH_LIMIT, signal.SIGCONT) if hands_over else (signal.SIGKILL,):
        for node in running:
            node.send_signal(number)
    # One that the signal itself ends had yet to start.
    return (
        bool({node.wait() for node in running} - {0, -signal.SIGTERM, -STOP_WITH_LIMIT})
        and hands_over
    )


def main(launcher: str, directory: str, ending: str) -> None:
    nodes: list[Process] = []
    # A batch system sends these to all of a job, to warn it. The nodes inherit this.
    for warning in (signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(warning, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    if ending == "hand-over":
        # Only these stop such nodes, which would inherit the launcher's mask.
        signal.pthread_sigmask(
            signal.SIG_UNBLOCK, [signal.SIGTERM, signal.SIGQUIT, STOP_WITH_LIMIT]
        )
    try:
        serve(int(launcher), nodes)
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        has_failed = stop(nodes, ending == "hand-over")
        shutil.rmtree(directory, ignore_errors=True)
        if has_failed:
            sys.exit(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
