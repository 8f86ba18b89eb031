"""A cluster can load whatever one like it has saved, and can save while its job runs."""

import concurrent.futures
import contextlib

import numpy as np
import psutil
import pytest

import moorings
from support import MB, command, eventually
from support.faults import paused
from support.network import isolated, members
from support.open_bugs import must_not_raise, narrow_the_link_to, start_in_turn

pytestmark = pytest.mark.slow

NO_ROOM = moorings.StoreFull, moorings.NotSaved


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "saves"


def test_a_save_of_stores_that_are_84_percent_full_is_loaded(start, connect, folder):
    ranks = list(map(connect, start_in_turn(start, [{}] * 8, memory="32MiB")))
    first, count = ranks[0], 0
    while count < 216:
        rank = ranks[count % len(ranks)]
        try:
            rank.publish(f"member/{count}", rank.put(bytes(MB // 2), timeout=1), timeout=2)
            count += 1
        except moorings.StoreFull:
            ranks.remove(rank)
        except moorings.Timeout:
            pass
    names = first.save(folder)
    for _ in range(5):
        node, *_ = start_in_turn(start, [{}] * 8, memory="32MiB")
        with must_not_raise(*NO_ROOM):
            assert connect(node).load(folder) == names


def test_names_whose_objects_outgrow_one_host_are_loaded(start, connect, folder):
    ranks = list(map(connect, start(8, memory="16MiB").nodes))
    for number, rank in enumerate(ranks * 10):
        rank.publish(f"member/{number}", {"sst": np.ones(MB // 4, "u1")})
    names = ranks[0].save(folder)
    with must_not_raise(*NO_ROOM):
        assert connect(start(8, memory="16MiB").nodes[0]).load(folder) == names


def test_a_load_gives_no_value_to_a_host_that_is_too_small_for_it(start, connect, folder):
    def worker_of_a_new_cluster():
        cluster = start(3, memory="512MiB")
        cluster.add_node(memory="16MiB")
        worker = connect(cluster.nodes[0])
        eventually(lambda: len(members(worker)) == 4)
        return worker

    first = worker_of_a_new_cluster()
    first.publish("ocean", [first.put(bytes(20 * MB)) for _ in range(4)])
    first.save(folder)
    with must_not_raise(*NO_ROOM):
        assert worker_of_a_new_cluster().load(folder) == ["ocean"]


def reading_scribe(node, folder):
    for child in psutil.Process(node.pid).children():
        with contextlib.suppress(psutil.Error):
            if any(file.path.startswith(str(folder)) for file in child.open_files()):
                return child


def test_a_load_survives_the_drain_of_another_host(start, connect, folder):
    writer = connect(start(1, copies=1, memory="128MiB").nodes[0])
    writer.publish("state", [writer.put(bytes(4000)) for _ in range(3000)])
    writer.save(folder)
    # The scribe must be caught before it has done its share, so there are several tries.
    for _ in range(10):
        with start(3, memory="128MiB") as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
            worker, other = connect(cluster.nodes[0]), cluster.nodes[2]
            load = pool.submit(worker.load, folder)
            while not (scribe := reading_scribe(other, folder)) and not load.done():
                pass
            if scribe:
                with contextlib.suppress(ProcessLookupError), paused(scribe.pid):
                    pool.submit(command, "drain", node=other, check=False)
                    await_draining(worker, other)
            with must_not_raise(moorings.NotSaved):
                assert load.result() == ["state"]


def await_draining(worker, node):
    eventually(lambda: worker.stats()["hosts"][node.id]["draining"], 60)


@isolated
def test_a_save_ends_though_the_names_change_faster_than_it_reads_them(
    start, connect, folder, tmp_path
):
    def step():
        for number, rank in enumerate(ranks * 40):
            rank.publish(f"state/{number}", {"sst": np.ones(MB // 2, "u1")})

    here, *others = start(3, memory="512MiB").nodes
    # So that none of the job's own backups share the link, which takes 10 s for all the names.
    command("drain", node=here)
    narrow_the_link_to(here, 32)
    ranks = list(map(connect, others))
    step()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        save = pool.submit(connect(here).save, folder, timeout=20)
        while concurrent.futures.wait([save], 1.5).not_done:
            step()
    with must_not_raise(moorings.Timeout, moorings.Unavailable):
        assert len(save.result()) == 80
