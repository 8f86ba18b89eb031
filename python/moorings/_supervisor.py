"""The parent of a LocalCluster's nodes. It clears up after the launcher, however that ends.

The launcher can't do this itself when it is killed. Nor is a pipe to the nodes enough: the
launcher's forked children would hold it open, and a stopped node would never read it.

Run as a script: `_supervisor.py LAUNCHER_PID DIRECTORY kill|hand-over`, with a socket as its stdin.
Each packet on that socket is a command line, with descriptors for the node's stdout and stderr.
One with none says that the cluster has ended, so the nodes soon give up on a handover.
It exits with 1 if a node could not hand over its values.
"""

import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys

POLL_SECONDS = 0.1


def serve(launcher: int, nodes: list[subprocess.Popen[bytes]]) -> None:
    requests = socket.socket(fileno=0)
    # Only this process has the writing end, so if it is killed the nodes stop too.
    lifeline, held_open = os.pipe()
    while os.getppid() == launcher:
        if not select.select([requests], [], [], POLL_SECONDS)[0]:
            continue
        packet, outputs, _, _ = socket.recv_fds(requests, 1 << 16, 2)
        if not packet:
            return
        if not outputs:
            return os.close(held_open)
        stdout, stderr = outputs
        try:
            command = json.loads(packet)
            nodes.append(subprocess.Popen(command, stdin=lifeline, stdout=stdout, stderr=stderr))
        except OSError as error:
            os.write(stderr, f"{error}\n".encode())
        os.close(stdout)
        os.close(stderr)


def stop(nodes: list[subprocess.Popen[bytes]], hands_over: bool) -> bool:
    """Says whether a handover failed. Each node gives up by itself on one that stands still."""
    running = [node for node in nodes if node.poll() is None]
    for number in (signal.SIGTERM, signal.SIGCONT) if hands_over else (signal.SIGKILL,):
        for node in running:
            node.send_signal(number)
    # One that SIGTERM itself ends had yet to start.
    return bool({node.wait() for node in running} - {0, -signal.SIGTERM}) and hands_over


def main(launcher: str, directory: str, ending: str) -> None:
    nodes: list[subprocess.Popen[bytes]] = []
    # A batch system sends these to all of a job, to warn it. The nodes inherit this.
    for warning in (signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(warning, signal.SIG_IGN)
    signal.signal(signal.SIGCHLD, lambda *_: [node.poll() for node in nodes])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    if ending == "hand-over":
        # Only these stop such nodes, which would inherit the launcher's mask.
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM, signal.SIGQUIT])
    try:
        serve(int(launcher), nodes)
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        has_failed = stop(nodes, ending == "hand-over")
        shutil.rmtree(directory, ignore_errors=True)
        if has_failed:
            sys.exit(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
