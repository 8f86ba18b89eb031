"""Both of a value's keepers are dead, and some other host may still have its bytes."""

import pickle

import pytest

import moorings
from support import MB, await_empty, await_stats, eventually
from support.faults import Saved, keepers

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
