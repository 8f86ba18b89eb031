"""Fetches on a full host that is given no --memory, while a long message waits for room there."""

import contextlib
import subprocess

import pytest

import moorings
from support import MB, MOORINGS
from support.open_bugs import begin, must_not_raise


@pytest.mark.slow
def test_a_message_that_waits_for_room_keeps_no_small_fetch_out(start, connect):
    cluster = start(2, memory="256MiB")
    sender, socket = connect(cluster.nodes[0]), cluster.directory / "job.sock"
    handles = [sender.put(bytes(size)) for size in (33 * MB, 33 * MB, 100)]
    words = [MOORINGS, "node", "--listen=127.0.0.20:0", f"--join={cluster.join}"]
    words += [f"--secret-file={cluster.secret_file}", f"--socket={socket}"]
    with contextlib.ExitStack() as stack:
        node = subprocess.Popen([*words, f"--job-memory={128 * MB}"], stdout=subprocess.PIPE)
        stack.enter_context(node)
        stack.callback(node.kill)
        node.stdout.readline()
        reader, other = (stack.enter_context(moorings.connect(socket)) for _ in range(2))
        sender.send(reader.id, handles)
        *large, small = reader.recv(timeout=10).body
        _kept = reader.fetch_many(large)
        begin(sender.send, other.id, bytes(40 * MB))
        with contextlib.suppress(moorings.Timeout):
            other.recv(timeout=1)
        with must_not_raise(moorings.StoreFull):
            small.fetch(timeout=8)
