"""A value that is too large for every host that is left costs only itself."""

import pytest

import moorings
from support import MB, WrongAnswer, eventually
from support.faults import declare_dead
from support.open_bugs import must_not_raise

SMALL = [bytes([number]) * (MB // 4) for number in range(8)]
LARGE = bytes(24 * MB)


@pytest.fixture
def scene(start, connect):
    """Two large hosts have kept one group with all the values, and the second has died."""
    cluster = start(2, memory=256 * MB)
    owner, backup = cluster.nodes
    maker = connect(owner)
    handles = [maker.put(value) for value in [*SMALL, LARGE]]
    small_host = cluster.add_node(memory=16 * MB)
    reader = connect(small_host)
    maker.send(reader, handles)
    *small, large = reader.recv(timeout=30).body
    backup.kill()
    eventually(lambda: all(small_host.id in handle.hosts for handle in small), 60)
    return cluster, reader, small, large


@pytest.mark.slow
def test_small_values_get_a_backup_beside_one_that_fits_on_no_host(scene):
    cluster, reader, small, large = scene
    owner, backup, small_host = cluster.nodes
    owner.kill()
    for node in owner, backup:
        declare_dead(node.id, small_host)
    assert [handle.fetch(timeout=60) for handle in small] == SMALL
    with pytest.raises(moorings.ValueLost):
        large.fetch_slab(slice(0, 8), timeout=60)


@pytest.mark.slow
def test_the_large_one_gets_its_backup_once_a_host_has_room(scene, connect):
    cluster, reader, small, large = scene
    owner, backup, small_host = cluster.nodes
    declare_dead(backup.id, owner)
    assert reader.stats()["under_replicated"] > 0
    with pytest.raises(moorings.StoreFull):
        reader.dumps(large, timeout=30)
    reader.loads(reader.dumps(small, timeout=30))
    added = cluster.add_node(memory=256 * MB)
    eventually(lambda: set(large.hosts) == {owner.id, added.id}, 60)
    owner.kill()
    other = connect(added)
    reader.send(other, large)
    assert other.recv(timeout=60).body.fetch(timeout=60) == LARGE


@pytest.mark.slow
def test_a_host_that_is_too_small_for_a_value_is_not_named_as_its_keeper(scene, connect):
    cluster, reader, _, large = scene
    owner, backup, small_host = cluster.nodes
    declare_dead(backup.id, owner)
    eventually(lambda: backup.id not in large.hosts)
    assert large.hosts == [owner.id]
    reader.send(bystander := connect(cluster.add_node(memory=16 * MB)), large)
    theirs = bystander.recv(timeout=30).body
    owner.kill()
    declare_dead(owner.id, small_host)
    for handle in large, theirs:
        eventually(lambda handle=handle: not handle.hosts)
        with pytest.raises(moorings.ValueLost):
            handle.fetch_slab(slice(0, 8), timeout=60)


@pytest.mark.slow
@pytest.mark.xfail(reason="bug 6265", strict=True, raises=WrongAnswer)
def test_small_values_get_tickets_before_the_dead_keeper_is_declared_dead(scene):
    _, reader, small, _ = scene
    with must_not_raise(moorings.Timeout, moorings.Unavailable):
        reader.dumps(small, timeout=5)
