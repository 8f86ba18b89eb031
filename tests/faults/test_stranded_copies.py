"""A good copy on a live host is neither destroyed nor withheld, and a bad one is not counted on."""

import contextlib
import functools
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

import moorings
from support import MB, MOORINGS, arbiter, command, eventually
from support.faults import Saved, kept_by, leader, pause, paused
from support.network import cut_off, heal, isolated
from support.open_bugs import begin, demand_soon, must_not_raise, publish_on, side_by_side
from support.recoveries import assert_recovery_is_refused, is_frozen, salvage

pytestmark = pytest.mark.slow

DATA = b"tide" * 25_000


def demand_the_checkpoint(reader):
    def read():
        while True:
            with contextlib.suppress(moorings.Unavailable):
                return reader.lookup("checkpoint").fetch()
            time.sleep(0.1)

    reading = begin(read)
    demand_soon(reading.done, 10, "the checkpoint can't be read, though a keeper is running")
    assert reading.result() == DATA


@pytest.mark.filterwarnings("ignore:don't restart another node yet")
def test_paused_keepers_come_back_after_eight_restarts_of_another_host(start, connect):
    cluster = start(5, voters=5, memory="64MiB", expel_after=120)
    here = leader(cluster)
    restarted, drained, *keepers = (node for node in cluster.nodes if node is not here)
    publish_on(*keepers, "checkpoint", DATA)
    reader = connect(here)
    with paused(*(node.pid for node in keepers)):
        for node in keepers:
            command("expel", node.id, node=here)
        eventually(lambda: len(reader.stats()["voters"]) == 3, 60)
        command("drain", node=drained)
        os.kill(drained.pid, signal.SIGTERM)
        eventually(lambda: not drained.running, 90)
        # So each restart is a recovery.
        eventually(lambda: len(reader.stats()["voters"]) == 2, 60)
        for _ in range(8):
            restarted.restart()
    demand_the_checkpoint(reader)


def test_an_expel_dead_that_failed_destroys_no_copy_of_a_host_that_is_back(
    start, connect, tmp_path
):
    def attempt(seconds):
        flags = "--copies=1", "--expel-after=120"
        with contextlib.ExitStack() as stack:
            first = stack.enter_context(arbiter(tmp_path, *flags, how=["--found", "--voters=3"]))
            how = [f"--join={first.listen}"]
            others = [stack.enter_context(arbiter(tmp_path, *flags, how=how)) for _ in range(2)]
            settings = {"join": first.listen, "copies": 1, "expel_after": 120, "memory": "64MiB"}
            here, keeper = stack.enter_context(start(2, **settings)).nodes
            # They have nobody to hand their values over to, and would try for a minute.
            for node in (here, keeper):
                stack.callback(node.kill)
            reader, writer = connect(here), connect(keeper)
            reader.publish("checkpoint", reader.loads(writer.dumps(writer.put(DATA), to=reader)))
            assert reader.stats()["leader"] == first.id
            pause(keeper.pid)
            time.sleep(3)
            words = [MOORINGS, "expel", keeper.id, "--dead", "--node", here.address]
            with subprocess.Popen(words) as expel:
                time.sleep(seconds)
                with paused(*(it.pid for it in others)):
                    assert expel.wait(40) != 0, "the pause came too late"
                    os.kill(keeper.pid, signal.SIGCONT)
                    time.sleep(2)
            time.sleep(4)
            # The voters may have had the verdict in their sockets as they were paused.
            if is_frozen(keeper):
                reader = salvage(keeper, tmp_path / f"salvaged-{seconds}", start, connect)
            assert reader.lookup("checkpoint").fetch(timeout=10) == DATA

    side_by_side(attempt, [3.7, 3.8, 3.9, 4.0])


@isolated
def test_a_paused_node_is_waited_for_and_serves_its_copies_despite_lost_beats(
    start, connect, tmp_path
):
    cluster = start(3, voters=3, memory="64MiB")
    dead = leader(cluster)
    left_out, here = (node for node in cluster.nodes if node is not dead)
    publish_on(dead, left_out, "checkpoint", DATA)
    cut_off([here], [dead, left_out])
    connect(left_out, "a name that one host has missed")
    with paused(left_out.pid):
        dead.kill()
        heal()
        assert_recovery_is_refused(here, without=[dead, left_out])
    demand_the_checkpoint(connect(here))


def damage_spilled_copies(node, folder):
    """The files have no names, so they are reached through the node's descriptors."""
    count = 0
    for link in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(link).startswith(str(folder)) and link.is_file():
                with open(link, "r+b", buffering=0) as file:
                    for place in range(1000, min(link.stat().st_size, 1024 * MB), MB):
                        if byte := os.pread(file.fileno(), 1, place)[0]:
                            count += os.pwrite(file.fileno(), bytes([byte ^ 0x80]), place)
                    os.fsync(file.fileno())
    assert count, "nothing was spilled"


def test_values_survive_a_death_10_s_after_their_spilled_backups_were_damaged(
    start, connect, tmp_path
):
    cluster = start(2, memory="128MiB")
    small = cluster.add_node(memory="16MiB", spill_directory=tmp_path / "spill")
    owner, reader, backup = map(connect, cluster.nodes)
    publish_on(cluster.nodes[0], small, "first", DATA)
    put = functools.partial(Saved.put, owner, 2 * MB, 60, backup.id)
    values = [kept_by([cluster.nodes[0], small], put).hand(owner, reader) for _ in range(20)]
    eventually(lambda: reader.stats()["spilled_bytes"] >= 4 * MB)
    damage_spilled_copies(small, tmp_path / "spill")
    time.sleep(10)
    cluster.nodes[0].restart(repaired=False)
    with must_not_raise(moorings.ValueLost):
        for value in values:
            value.check(timeout=60)
