"""Published names: what they keep alive, and how long a call waits for one."""

import contextlib
import json
import math
import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
from support import (
    MB,
    MOORINGS,
    ROOT,
    SETTLE_SECONDS,
    await_empty,
    await_stats,
    command,
    demand,
    eventually,
    noise,
    script,
    takes,
)
from support.faults import keepers, paused
from support.network import Attacker, Hosts, isolated, shell
from support.open_bugs import begin, must_not_raise
from support.toolchain import PROGRAMS

EXPEL_AFTER_SECONDS = 6

# Publishes editions as fast as it can, and prints each one's number once that has returned.
PUBLISHER = """
    import itertools, sys
    import numpy as np
    import moorings

    worker = moorings.connect(sys.argv[1], name=sys.argv[2])
    try:
        for number in itertools.count(int(sys.argv[3])):
            halves = [worker.put(np.full(20_000, number)) for _ in range(2)]
            worker.publish("state", (number, halves))
            print(number)
    except moorings.Error as error:
        print(type(error).__name__)
"""


def publish_edition(worker, number, name="state"):
    worker.publish(name, (number, [worker.put(np.full(20_000, number)) for _ in range(2)]))


def read_edition(worker, name="state"):
    number, halves = worker.lookup(name)
    assert all(np.array_equal(half.fetch(), np.full(20_000, number)) for half in halves)
    return number


def listed(node):
    return json.loads(command("ls", "--json", node=node).stdout)


@pytest.mark.both_shapes
def test_a_name_outlives_its_publisher_and_any_number_of_lookups(cluster, a, b, c):
    field = noise(MB)
    a.publish("ocean/day-7", {"day": 7, "sst": a.put(field)})
    a.close()
    time.sleep(SETTLE_SECONDS)
    for worker in (b, c, b):
        found = worker.lookup("ocean/day-7")
        with found["sst"] as sst:
            assert (found["day"], sst.holder) == (7, worker.id)
            assert np.array_equal(sst.fetch(), field)
    assert (c.unpublish("ocean/day-7"), c.unpublish("ocean/day-7")) == (True, False)
    await_empty(b)


def test_publishing_again_frees_the_old_object_but_not_under_its_readers(a, b):
    publish_edition(a, 1)
    _, old = b.lookup("state")
    publish_edition(a, 2)
    await_stats(a, values=5)
    assert read_edition(b) == 2 and old[0].fetch()[0] == 1
    del old
    await_stats(a, values=3)


def test_any_object_can_be_published_with_nests_and_carried_handles(start, connect):
    cluster = start(3)
    a, b = map(connect, cluster.nodes[:2])
    carried = a.put(b"small")
    carried.fetch()
    assert carried.carried
    objects = [None, "text", noise(20 * MB).tobytes(), [carried, carried], {1.5, (2, 3)}]
    for index, value in enumerate(objects):
        a.publish(f"é/{index}", value)
    a.publish("nest", a.put({"deeper": a.put([a.put(b"core")])}))
    a.publish("wide", [a.put(b"%d" % i) for i in range(500)])
    expected = [*objects[:3], [carried.id] * 2, objects[4]]
    cluster.nodes[0].kill()
    found = [b.lookup(name) for name in b.published("é/")]
    assert found[3][1].fetch() == b"small"
    assert [*found[:3], [handle.id for handle in found[3]], found[4]] == expected
    assert b.lookup("nest").fetch()["deeper"].fetch()[0].fetch() == b"core"
    assert b.fetch_many(b.lookup("wide")) == [b"%d" % i for i in range(500)]


def test_an_unknown_name_is_waited_for_and_then_a_key_error(a, b):
    with takes(at_most=2), pytest.raises(KeyError, match='^nothing is published as "x"') as caught:
        b.lookup("x")
    assert isinstance(caught.value, moorings.NotFound) and isinstance(caught.value, moorings.Error)
    with takes(at_least=0.5), pytest.raises(moorings.NotFound):
        b.lookup("x", timeout=0.5)
    with ThreadPoolExecutor() as pool:
        waiting = [pool.submit(b.lookup, "x", timeout=timeout) for timeout in (60, None)]
        time.sleep(0.3)
        a.publish("x", 1)
        assert [future.result(10) for future in waiting] == [1, 1]


@pytest.mark.both_shapes
def test_names_are_listed_by_prefix_and_are_apart_from_workers_names(a, b):
    names = ["a", "a/b", "a/../b", ".", "b c", "x" * 240]
    for name in names:
        a.publish(name, name)
    assert b.published() == sorted(names) == [b.lookup(name) for name in b.published()]
    assert (b.published("a/"), b.published("y" * 1000)) == (["a/../b", "a/b"], [])


def test_bad_input_is_a_clear_error_and_changes_nothing(a, b):
    a.publish("state", "first")
    calls = [a.lookup, a.unpublish, lambda name: a.publish(name, 1)]
    for call in calls:
        for name, words in [("", "empty"), ("é" * 121, "242 bytes"), ("a\0b", "control")]:
            with pytest.raises(moorings.Refused, match=words):
                call(name)
        for name in (None, 7, b"state"):
            with pytest.raises(TypeError):
                call(name)
    with pytest.raises(TypeError):
        a.published(7)
    with a.put(b"x") as dropped:
        pass
    with pytest.raises(moorings.HandleDropped):
        a.publish("state", dropped)
    with pytest.raises(TypeError, match="pickle"):
        a.publish("state", threading.Lock())
    assert (b.published(), b.lookup("state")) == (["state"], "first")
    await_stats(a, values=1)


@pytest.mark.both_shapes
def test_lookups_that_race_replacements_get_whole_objects_in_order(cluster, a, b, c, connect):
    publish_edition(a, 0)

    def publish(worker, first):
        for number in range(first, 200, 2):
            publish_edition(worker, number)

    with ThreadPoolExecutor() as pool:
        publishers = [pool.submit(publish, a, 2), pool.submit(publish, b, 1)]
        seen = [read_edition(c)]
        while not all(publisher.done() for publisher in publishers):
            seen.append(read_edition(c))
        assert [publisher.result() for publisher in publishers] == [None, None]
    for parity in (0, 1):
        own = [number for number in seen if number % 2 == parity]
        assert own == sorted(own)
    assert read_edition(c) in (198, 199)
    await_stats(a, values=3)


@pytest.mark.slow
@isolated
def test_a_distant_reader_is_not_outrun_for_ever(tmp_path):
    """The name is replaced many times in each of the reader's round trips."""
    hosts = Hosts(tmp_path, Attacker("none", 0, delay_seconds=0.05), ["--copies=1"], count=2)
    (publisher, reader), stopping = hosts.workers, threading.Event()
    publish_edition(publisher, 0)

    def publish():
        while not stopping.is_set():
            publish_edition(publisher, 1)

    with ThreadPoolExecutor() as pool:
        publishing = pool.submit(publish)
        try:
            for _ in range(3):
                assert pool.submit(read_edition, reader).result(30) in (0, 1)
        finally:
            stopping.set()
        publishing.result()
    await_stats(publisher, values=3)


@pytest.mark.slow
@isolated
def test_a_lookup_ends_though_its_object_takes_longer_to_read_than_an_edition_lasts(tmp_path):
    """A replaced edition stays for 4 s at most, and this one takes 8 s to cross the link."""
    (publisher, reader), stopping = (
        Hosts(tmp_path, None, ["--copies=1"], count=2).workers,
        threading.Event(),
    )
    shell("tc qdisc replace dev v1 root tbf rate 4mbit burst 128kb latency 30ms")

    def publish():
        with publisher.put(noise(100_000, 1)) as state:
            publisher.publish("plot", {"picture": bytes(4 * MB), "state": state})

    def keep_publishing():
        while not stopping.wait(0.5):
            publish()

    publish()
    with ThreadPoolExecutor() as pool:
        publishing = pool.submit(keep_publishing)
        try:
            found = pool.submit(reader.lookup, "plot").result(90)
        finally:
            stopping.set()
        publishing.result()
    assert np.array_equal(found["state"].fetch(), noise(100_000, 1))


def test_a_publish_that_timed_out_never_lands_on_top_of_the_next(a, b):
    for number in range(0, 200, 2):
        with contextlib.suppress(moorings.Error):
            a.publish("state", number, timeout=random.uniform(0, 0.003))
        a.publish("state", number + 1)
        time.sleep(0.005)
        assert b.lookup("state") == number + 1
    a.unpublish("state")
    await_empty(a)


def test_operators_see_names_and_can_remove_them(cluster, a):
    node = cluster.nodes[2]
    with a.put(noise(MB)) as field:
        a.publish("day 7", field)
    await_stats(a, handles=0)
    (published,), tickets = listed(node)["published"], listed(node)["tickets"]
    assert (published["name"], published["nbytes"] > MB, tickets) == ("day 7", True, [])
    assert "day 7" in command("ls", node=node).stdout.partition("PUBLISHED AS")[2]
    assert "published name" in (why := command("why", field.id, node=node).stdout)
    assert "day 7" in why
    assert "moorings unpublish" in command("cancel", published["id"], node=node, check=False).stderr
    assert command("unpublish", "day 7", node=node).stdout == "unpublished day 7\n"
    assert "nothing is published" in command("unpublish", "day 7", node=node, check=False).stderr
    assert "empty" in command("unpublish", "", node=node, check=False).stderr
    await_empty(a)


@pytest.mark.slow
def test_a_name_outlives_all_the_hosts_that_first_kept_it_one_after_another(start, connect):
    cluster = start(4, expel_after=EXPEL_AFTER_SECONDS)
    publish_edition(connect(cluster.nodes[0]), 1)
    for node in cluster.nodes:
        node.restart(repaired=False)
        with connect(node) as reader:
            assert read_edition(reader) == 1
            await_stats(reader, under_replicated=0, repairs=[])
    assert [ticket["name"] for ticket in listed(cluster.nodes[0])["published"]] == ["state"]


@pytest.mark.slow
def test_a_field_with_one_copy_left_does_not_replace_a_checkpoint(start, connect):
    cluster = start(2, memory=128 * MB, expel_after=EXPEL_AFTER_SECONDS)
    owner, backup = cluster.nodes
    publisher = connect(owner)
    field = publisher.put(np.zeros(32 * MB, np.uint8))
    small = cluster.add_node(memory=16 * MB)
    backup.kill()
    command("expel", "--dead", backup.id, node=owner)
    publish_edition(publisher, 1)
    with pytest.raises(moorings.Timeout):
        publisher.publish("state", (2, [field]), timeout=2)
    assert read_edition(connect(small)) == 1
    roomy = cluster.add_node(memory=128 * MB)
    publisher.publish("state", field, timeout=30)
    assert keepers(field, cluster) == [owner, roomy]


@pytest.mark.slow
def test_a_name_whose_keepers_all_died_is_lost_until_it_is_published_again(start, connect):
    cluster = start(5, expel_after=EXPEL_AFTER_SECONDS)
    connect(cluster.nodes[0]).publish("state", "first")
    (body,) = listed(cluster.nodes[0])["values"]
    doomed = [node for node in cluster.nodes if node.id in (body["owner"], *body["backups"])]
    for node in doomed:
        node.kill()
    for node in doomed:
        node.restart(repaired=False)
    reader = connect(doomed[1])
    with pytest.raises(moorings.ValueLost):
        reader.lookup("state")
    reader.publish("state", "second")
    assert reader.lookup("state") == "second"


@pytest.mark.slow
def test_a_lost_value_fails_only_its_own_fetch_and_cannot_be_published(start, connect):
    cluster = start(5, expel_after=EXPEL_AFTER_SECONDS, carry_limit=1)
    maker = connect(cluster.nodes[0])
    handle = maker.put(b"doomed")
    doomed = keepers(handle, cluster)
    publisher = connect(next(node for node in cluster.nodes if node not in doomed))
    maker.send(publisher, handle)
    handle = publisher.recv(timeout=10).body
    publisher.publish("state", [handle, publisher.put(b"sound")])
    for node in doomed:
        node.kill()
    for node in doomed:
        node.restart(repaired=False)
    lost, sound = connect(doomed[1]).lookup("state")
    assert sound.fetch() == b"sound"
    with pytest.raises(moorings.ValueLost):
        lost.fetch()
    with pytest.raises(moorings.ValueLost):
        publisher.publish("state", handle)
    assert len(publisher.lookup("state")) == 2


@pytest.mark.slow
def test_a_lookup_that_waits_for_silent_keepers_moves_on_with_the_name(start, connect):
    cluster = start(5)
    connect(cluster.nodes[0]).publish("state", "first")
    (body,) = listed(cluster.nodes[0])["values"]
    silent = [node for node in cluster.nodes if node.id in (body["owner"], *body["backups"])]
    reader, publisher = [connect(node) for node in cluster.nodes if node not in silent][:2]
    with ThreadPoolExecutor() as pool, paused(*(node.pid for node in silent)):
        waiting = pool.submit(reader.lookup, "state")
        time.sleep(1.5)
        assert not waiting.done()
        publisher.publish("state", "second")
        assert waiting.result(10) == "second"
    await_stats(reader, values=1)


def last_number(publisher, first):
    """The last edition that a publisher which has ended was told of. It may still be its first."""
    numbers = [int(word) for word in publisher.stdout.read().split() if word.isdigit()]
    return max(numbers, default=first)


@pytest.mark.slow
@pytest.mark.parametrize("victim", ["worker", "node"])
def test_a_crash_in_a_replacement_leaves_the_old_or_the_new_and_leaks_nothing(
    start, connect, victim
):
    cluster = start(4, expel_after=EXPEL_AFTER_SECONDS)
    reader, node = connect(cluster.nodes[0]), cluster.nodes[1]
    for turn in range(8):
        with script(PUBLISHER, node.address, f"publisher-{turn}", turn * 10_000) as publisher:
            first = int(publisher.stdout.readline())
            time.sleep(random.uniform(0.1, 0.2))
            publisher.kill() if victim == "worker" else node.restart(repaired=False)
            told = last_number(publisher, first)
        assert read_edition(reader) in (told, told + 1)
        await_stats(reader, values=3, under_replicated=0, repairs=[])
    reader.unpublish("state")
    await_empty(reader)


@pytest.mark.slow
def test_a_publisher_whose_host_was_paused_until_expelled_installs_no_dead_ticket(start, connect):
    cluster = start(4, expel_after=3)
    reader, node = connect(cluster.nodes[0]), cluster.nodes[1]
    for turn in range(3):
        with script(PUBLISHER, node.address, f"publisher-{turn}", turn * 10_000) as publisher:
            first = int(publisher.stdout.readline())
            time.sleep(random.uniform(0.1, 0.2))
            with paused(node.pid):
                eventually(lambda: len(reader.stats()["hosts"]) == 3, 30)
                await_stats(reader, values=3, under_replicated=0)
                before = read_edition(reader)
            assert before - last_number(publisher, first) in (0, 1)
        eventually(lambda: len(reader.stats()["hosts"]) == 4)
        assert read_edition(reader) == before
        await_stats(reader, values=3)


def test_a_worker_that_was_replaced_can_read_names_but_not_change_them(cluster, a):
    publish_edition(a, 1)
    with moorings.connect(cluster.nodes[1].address, name="a", replace=True) as successor:
        publish_edition(successor, 2)
    for call in (a.unpublish, lambda name: a.publish(name, None)):
        for name in ("state", "other"):
            with pytest.raises(moorings.Refused, match="taken this one's name"):
                call(name)
    assert (a.published(), read_edition(a)) == (["state"], 2)
    await_stats(a, values=3)


@pytest.mark.slow
@pytest.mark.both_shapes
def test_a_publisher_that_is_replaced_while_its_host_is_paused_changes_nothing_more(start, connect):
    """The table alone is read during the pause, since a lookup would wait for a new owner."""
    cluster = start(3)
    reader, node = connect(cluster.nodes[0]), cluster.nodes[1]
    for turn in range(40):
        flipper = connect(node, f"flipper-{turn}")

        def flip(worker=flipper):
            while True:
                worker.publish("flag", None)
                worker.unpublish("flag")

        with ThreadPoolExecutor() as pool:
            flipping = pool.submit(flip)
            time.sleep(random.uniform(0.02, 0.04))
            with paused(node.pid):
                moorings.connect(reader.address, name=flipper.name, replace=True).close()
                seen = reader.published()
            assert isinstance(flipping.exception(30), moorings.Refused)
        assert reader.published() == seen
    reader.unpublish("flag")
    await_empty(reader)


@pytest.mark.slow
def test_an_ensemble_that_loses_a_member_a_host_and_its_coordinator_matches_an_undisturbed_one(
    python,
):
    words = [python, ROOT / "examples" / "restarts" / "run.py"]
    output = subprocess.run(words, stdout=subprocess.PIPE, text=True, check=True).stdout
    for name, cycle in [("member-2", 2), ("member-0", 4), ("member-4", ""), ("coordinator", 6)]:
        assert f"{name} is gone; restarting it from cycle {cycle}" in output
    assert "matches the undisturbed one bit for bit" in output


# No number of published names loses a value or a checkpoint.

PUBLISH = [sys.executable, PROGRAMS / "publish_names.py"]


@pytest.mark.slow
def test_the_next_job_has_every_name_that_was_confirmed(tmp_path, monkeypatch):
    def job(count):
        run = [MOORINGS, "run", "--hosts=1", "--memory=256MiB", f"--checkpoint={tmp_path}/saves"]
        done = subprocess.run([*run, "--", *PUBLISH, str(count)], stdout=subprocess.PIPE)
        return map(int, done.stdout.split())

    monkeypatch.setenv("MOORINGS_SAVE_PATIENCE", "0")
    _, confirmed = job(50_001)
    found, _ = job(0)
    demand(found == confirmed, f"{found} of {confirmed} names are left")


@pytest.mark.slow
def test_listing_over_64_mib_of_names_does_not_expel_the_caller(start, connect):
    (node,) = start(1, copies=1, memory="1500MiB").nodes
    subprocess.run(
        [*PUBLISH, "285000"], env=os.environ | {"MOORINGS_NODE": node.address}, check=True
    )
    worker = connect(node)
    handle = worker.put(b"tide")
    assert len(worker.published()) == 285_000
    assert handle.fetch() == b"tide"


# An infinite timeout is no shorter than a finite one.
def test_a_send_with_an_infinite_timeout_waits_for_its_name(start, connect):
    here, there = start(2, expel_after=4).nodes
    sender = connect(here)
    sending = begin(lambda: sender.send("late", 1, timeout=math.inf))
    time.sleep(8)
    late = connect(there, "late")
    with must_not_raise(moorings.PeerGone):
        sending.result(timeout=10)
    assert late.recv(timeout=10).body == 1


# A timeout that is longer than `expel_after` is still waited out.
def test_watch_waits_for_a_name_for_as_long_as_its_timeout(start, connect):
    nodes = start(2, expel_after=5).nodes
    with ThreadPoolExecutor(1) as pool:
        watching = pool.submit(connect(nodes[0]).watch, "member", timeout=60)
        time.sleep(8)
        member = connect(nodes[1], "member")
        death = watching.result()
    member.close()
    assert death.result(10) == member.id
