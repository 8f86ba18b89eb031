"""A value is called lost only when no good copy is left."""

import contextlib
import functools
import os
import pickle
import signal
import subprocess
import time
from pathlib import Path

import pytest

import moorings
from support import MB, MOORINGS, arbiter, await_empty, await_stats, command, eventually
from support.faults import Saved, declare_dead, keepers, kept_by, leader, pause, paused
from support.network import cut_off, heal, isolated
from support.open_bugs import begin, demand_soon, must_not_raise, publish_on, side_by_side
from support.recoveries import assert_recovery_is_refused, is_frozen, salvage

pytestmark = pytest.mark.slow


class Doomed:
    """Two workers hold a value that neither host keeps. Only `reader` has fetched it."""

    def __init__(self, cluster, connect, nbytes):
        writer = connect(cluster.nodes[0])
        saved = Saved.put(writer, nbytes)
        self.keepers = keepers(saved.handle, cluster)
        self.reader, self.other = (connect(n) for n in cluster.nodes if n not in self.keepers)
        writer.send(self.other.id, saved.handle)
        self.unread = Saved(self.other.recv(timeout=10).body, saved.seed)
        self.read = saved.hand(writer, self.reader)
        self.read.check()
        self.cluster = cluster

    def sound_value(self):
        """One that `other` holds, and that will outlive the keepers."""
        while True:
            saved = Saved.put(self.other, MB, to=self.reader)
            if not set(keepers(saved.handle, self.cluster)) & set(self.keepers):
                return saved

    def lose(self):
        for node in self.keepers:
            node.kill()
        for node in self.keepers:
            node.restart(repaired=False)
        ids = {node.id for node in self.cluster.nodes}
        for worker in (self.reader, self.other):
            eventually(lambda worker=worker: set(worker.stats()["hosts"]) == ids)


@pytest.mark.parametrize("told_by", ["fetch", "fetch_rows", "dumps", "publish"])
def test_a_handle_stays_lost_when_a_carried_one_brings_the_bytes(start, connect, told_by):
    value = Doomed(start(4), connect, 8000)
    value.lose()
    handle, other = value.unread.handle, value.other
    calls = {
        "fetch": handle.fetch,
        "fetch_rows": lambda: handle.fetch_rows(0, 10),
        "fetch_async": lambda: handle.fetch_async().result(),
        "dumps": lambda: other.dumps(handle),
        "publish": lambda: other.publish("state", handle),
    }
    with pytest.raises(moorings.ValueLost):
        calls[told_by]()
    carried = value.read.hand(value.reader, other)
    carried.check()
    for call in calls.values():
        with pytest.raises(moorings.ValueLost):
            call()
    Saved(other.loads(other.dumps(carried.handle)), carried.seed).check()


def test_a_host_that_has_fetched_a_value_is_not_told_that_it_is_lost(start, connect):
    value = Doomed(start(4), connect, MB)
    value.lose()
    ticket = value.reader.dumps(value.read.handle)
    with pytest.raises(moorings.ValueLost):
        value.other.loads(ticket)
    Saved(value.reader.loads(ticket), value.read.seed).check()


def test_publishing_a_lost_value_saves_the_copy_that_this_host_has(start, connect):
    value = Doomed(start(4), connect, MB)
    value.lose()
    sound = Saved.put(value.other, MB).hand(value.other, value.reader)
    value.reader.publish("state", [value.read.handle, sound.handle])
    value.read.check()
    for worker in (value.other, connect(value.keepers[0])):
        for handle, saved in zip(worker.lookup("state"), (value.read, sound), strict=True):
            Saved(handle, saved.seed).check()


def test_a_lost_value_stops_a_publish_even_in_a_container(start, connect):
    value = Doomed(start(4), connect, MB)
    value.lose()
    other, lost, sound = value.other, value.unread.handle, Saved.put(value.other, MB)
    box, carried = other.put([lost, sound.handle]), other.put([lost, sound.handle])
    first, second = carried.fetch()
    assert carried.carried and not box.carried
    other.publish("state", "old")
    for obj in ({"fields": [lost, sound.handle]}, [box, lost], box, carried, other.put([box])):
        with pytest.raises(moorings.ValueLost):
            other.publish("state", obj)
        assert other.lookup("state") == "old"
    Saved(second, sound.seed).check()
    with pytest.raises(moorings.ValueLost):
        first.fetch()


def test_publishing_a_container_saves_the_lost_value_that_this_host_has(start, connect, tmp_path):
    value = Doomed(start(4), connect, MB)
    value.lose()
    reader, other, newcomer = value.reader, value.other, connect(value.keepers[0])

    def check(worker):
        (field,) = worker.lookup("state").fetch()["box"].fetch()
        assert field == value.read.handle
        Saved(field, value.read.seed).check()

    with value.read.handle, reader.put({"box": reader.put([value.read.handle])}) as state:
        reader.send(other, state)
        reader.publish("state", state)
    # This worker knows the containers already, with the lost value in them.
    with value.unread.handle, other.recv(timeout=10).body:
        check(other)
    check(newcomer)
    newcomer.save(tmp_path / "saves")
    newcomer.unpublish("state")
    await_empty(newcomer)


def test_a_second_load_of_a_lost_value_says_lost_too(start, connect):
    """The first may have been cancelled, so that nobody saw what it raised."""
    value = Doomed(start(4), connect, MB)
    ticket = value.other.dumps([value.unread.handle])
    value.lose()
    for _ in range(2):
        with pytest.raises(moorings.ValueLost):
            value.other.loads(ticket)
        await_stats(value.other, values=0)


def test_a_lost_value_in_a_plain_pickle_leaves_no_ticket_unspent(start, connect):
    value = Doomed(start(4), connect, MB)
    sound = value.sound_value()
    with sound.handle, value.unread.handle:
        data = pickle.dumps([value.unread.handle, sound.handle])
    value.lose()
    assert moorings.current_worker() is value.other
    lost, handle = pickle.loads(data)
    with lost, handle:
        Saved(handle, sound.seed).check()
        with pytest.raises(moorings.ValueLost):
            lost.fetch()
    value.read.handle.drop()
    await_empty(value.other)


# A good copy on a live host is neither destroyed nor withheld, and a bad one is not counted on.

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


# A host that was declared dead, and is alive with copies.


def test_it_freezes_with_a_last_copy_and_does_not_stop_until_that_is_salvaged(
    start, connect, tmp_path
):
    cluster = start(3, copies=1, memory="64MiB")
    here, keeper, third = cluster.nodes
    reader, writer = connect(here), connect(keeper)
    writer.publish("checkpoint", writer.put(DATA))
    with paused(keeper.pid):
        declare_dead(keeper.id, here)
    await_stats(reader, frozen=[keeper.listen])
    assert f"{keeper.listen} is frozen" in command("status", node=here).stdout
    assert command("status", node=keeper, check=False).stderr.count("is frozen") == 1
    with pytest.raises(moorings.Expelled):
        writer.put(DATA)
    with pytest.raises(moorings.ValueLost):
        reader.lookup("checkpoint").fetch()
    with pytest.warns(match="a node is frozen"):
        third.restart()

    os.kill(keeper.pid, signal.SIGTERM)
    eventually(lambda: "still has what may be the last copies" in keeper.log.read_text())
    assert is_frozen(keeper)
    loader = salvage(keeper, tmp_path / "salvaged", start, connect)
    assert loader.lookup("checkpoint").fetch() == DATA
    eventually(lambda: not keeper.running)
    assert "has stopped with" not in keeper.log.read_text()
    await_stats(reader, frozen=[])


def test_it_joins_again_once_the_other_keeper_answers(start, connect):
    here, owner, backup = start(3, memory="64MiB").nodes
    publish_on(owner, backup, "checkpoint", DATA)
    reader = connect(here)
    with paused(backup.pid):
        with paused(owner.pid):
            declare_dead(owner.id, here)
        await_stats(reader, frozen=[owner.listen])
        time.sleep(4)
        assert is_frozen(owner)
    eventually(lambda: len(reader.stats()["hosts"]) == 3, 20)
    await_stats(reader, frozen=[], under_replicated=0)
    assert connect(owner).lookup("checkpoint").fetch() == DATA
