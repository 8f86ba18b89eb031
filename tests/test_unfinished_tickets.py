"""A ticket is either in its maker's hands or withdrawn, and its bytes are enough to end it."""

import time

import pytest

import moorings
from faults import Saved, keepers, pause, paused
from support import MB, SETTLE_SECONDS, await_empty, await_stats, command, script

pytestmark = pytest.mark.slow

MAKER = """
    import sys, moorings
    worker = moorings.connect(sys.argv[1], name="maker")
    handle = worker.recv().body
    sys.stdin.readline()
    print(flush=True)
    try:
        print(worker.dumps(handle, to=sys.argv[2] or None).hex())
    except moorings.Expelled:
        print()
    sys.stdin.readline()
"""


class Scene:
    """The reader is on the value's backup, so any ticket for it waits for that host."""

    def __init__(self, start, connect):
        cluster = start(4, expel_after=4)
        self.writer = connect(cluster.nodes[0])
        self.saved = Saved.put(self.writer, MB)
        self.owner, self.backup = keepers(self.saved.handle, cluster)
        self.home = next(node for node in cluster.nodes[1:] if node is not self.backup)
        self.reader = connect(self.backup)

    def hand_to(self, maker):
        with self.saved.handle:
            self.writer.send(maker, self.saved.handle)
        time.sleep(SETTLE_SECONDS)


def begin_dumps(maker):
    print(file=maker.stdin, flush=True)
    maker.stdout.readline()
    time.sleep(0.5)


@pytest.mark.parametrize("kind", ["addressed", "open"])
def test_a_ticket_is_withdrawn_if_its_maker_is_killed_in_dumps(start, connect, kind):
    scene = Scene(start, connect)
    with script(MAKER, scene.home.address, scene.reader.id * (kind == "addressed")) as maker:
        scene.hand_to("maker")
        with paused(scene.backup.pid):
            begin_dumps(maker)
            maker.kill()
            maker.wait()
            time.sleep(0.2)
    await_empty(scene.reader)


@pytest.mark.parametrize("kind", ["addressed", "open"])
def test_a_ticket_that_timed_out_is_withdrawn_though_its_host_is_expelled(start, connect, kind):
    """When that host wakes, it finds the answer that it waited for, and then its expulsion."""
    scene = Scene(start, connect)
    maker = connect(scene.home)
    scene.hand_to(maker.id)
    handle, to = maker.recv().body, scene.reader.id if kind == "addressed" else None
    with paused(scene.backup.pid):
        with pytest.raises(moorings.Timeout):
            maker.dumps(handle, to=to, timeout=0.3)
        pause(scene.home.pid)
    with paused(scene.home.pid):
        command("expel", scene.home.id, node=scene.owner)
    await_empty(scene.reader)


@pytest.mark.parametrize("kind", ["addressed", "open"])
def test_a_maker_that_is_expelled_in_dumps_still_gets_a_ticket_that_was_made(start, connect, kind):
    scene = Scene(start, connect)
    with script(MAKER, scene.home.address, scene.reader.id * (kind == "addressed")) as maker:
        scene.hand_to("maker")
        with paused(scene.backup.pid):
            begin_dumps(maker)
            pause(maker.pid)
        with paused(maker.pid):
            await_stats(scene.reader, expelled=1)
        ticket = bytes.fromhex(maker.stdout.readline())
    with scene.reader.loads(ticket) as handle:
        Saved(handle, scene.saved.seed).check()
    await_empty(scene.reader)
