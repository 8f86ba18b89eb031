"""A receiver that has no memory for a body gets an error, and can try again."""

import signal

import pytest

from support import MB, demand, script

RECEIVER = """
import resource, sys, moorings
worker = moorings.connect(sys.argv[1], name="receiver")
print(flush=True)
sys.stdin.readline()
used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
limits = resource.getrlimit(resource.RLIMIT_AS)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_AS, (used + int(sys.argv[2]), limits[1]))
try:
    message = worker.recv(timeout=10)
except (MemoryError, moorings.Error):
    resource.setrlimit(resource.RLIMIT_AS, limits)
    message = worker.recv(timeout=10)
assert message.body[0].fetch() == bytes(100_000)
"""


@pytest.mark.parametrize("unit", [b"0", "0", bytearray(1)], ids=["bytes", "text", "a pickle"])
def test_a_recv_with_no_memory_for_its_body_does_not_abort(start, connect, monkeypatch, unit):
    # Printing a backtrace needs memory too, and can hang in place of the abort.
    monkeypatch.setenv("RUST_BACKTRACE", "0")
    nodes = start(2, memory="256MiB").nodes
    sender = connect(nodes[0])
    with script(RECEIVER, nodes[1].address, 30 * MB) as receiver:
        receiver.stdout.readline()
        sender.send("receiver", (sender.put(bytes(100_000)), unit * 100 * MB))
        sender.flush()
        receiver.communicate("\n", timeout=60)
        demand(receiver.returncode != -signal.SIGABRT, "the receiver aborted")
        assert receiver.returncode == 0
