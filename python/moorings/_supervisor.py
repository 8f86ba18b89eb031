"""The parent of a LocalCluster's nodes. It clears up after the launcher, however that ends.

The launcher can't do this itself when it is killed. Nor is a pipe to the nodes enough: the
launcher's forked children would hold it open, and a stopped node would never read it.

Run as a script: `_supervisor.py LAUNCHER_PID DIRECTORY GRACE_SECONDS`, with a socket as its stdin.
Each packet on that socket is a command line, with descriptors for the node's stdout and stderr.
"""

import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import time

POLL_SECONDS = 0.1


def serve(launcher: int, nodes: list[subprocess.Popen[bytes]]) -> None:
    requests = socket.socket(fileno=0)
    # Only this process has the writing end, so if it is killed the nodes stop too.
    lifeline, _held_open = os.pipe()
    while os.getppid() == launcher:
        if not select.select([requests], [], [], POLL_SECONDS)[0]:
            continue
        packet, outputs, _, _ = socket.recv_fds(requests, 1 << 16, 2)
        if not packet:
            return
        stdout, stderr = outputs
        try:
            command = json.loads(packet)
            nodes.append(subprocess.Popen(command, stdin=lifeline, stdout=stdout, stderr=stderr))
        except OSError as error:
            os.write(stderr, f"{error}\n".encode())
        os.close(stdout)
        os.close(stderr)


def stop(nodes: list[subprocess.Popen[bytes]], grace_seconds: float) -> None:
    deadline = time.monotonic() + grace_seconds
    if grace_seconds:
        for node in nodes:
            node.terminate()
    while time.monotonic() < deadline and any(node.poll() is None for node in nodes):
        time.sleep(0.01)
    for node in nodes:
        node.kill()
    for node in nodes:
        node.wait()


def main(launcher: str, directory: str, grace_seconds: str) -> None:
    nodes: list[subprocess.Popen[bytes]] = []
    # A batch system sends these to all of a job, to warn it. The nodes inherit this.
    for warning in (signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(warning, signal.SIG_IGN)
    signal.signal(signal.SIGCHLD, lambda *_: [node.poll() for node in nodes])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        serve(int(launcher), nodes)
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        stop(nodes, float(grace_seconds))
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
