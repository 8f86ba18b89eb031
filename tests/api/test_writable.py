"""`fetch(writable=True)`: arrays that can be written, of a value that never changes."""

import asyncio
import os
from pathlib import Path

import numpy as np
import pytest

import moorings.aio
from support import MB, await_stats, copied_bytes, eventually, noise


def read_only(array):
    return np.lib.stride_tricks.as_strided(array, writeable=False)


FORMS = {
    "an array": (np.asarray, np.asarray),
    "bytes": (bytes, np.asarray),
    "masked": (lambda array: np.ma.masked_equal(array, 3), np.ma.getdata),
    "a subclass": (lambda array: array.view(np.recarray), np.asarray),
    "inside": (lambda array: {"at": [read_only(array)]}, lambda value: value["at"][0]),
}


@pytest.mark.parametrize("nbytes", [0, 100, 20_001, 3 * MB + 1])
def test_writes_reach_neither_the_value_nor_another_fetch(start, connect, nbytes):
    worker, source = connect(start(2).nodes[0]), noise(nbytes)
    for wrap, unwrap in FORMS.values():
        handle = worker.put(wrap(source))
        fetched = [handle.fetch(writable=True), handle.fetch_async(writable=True).result(60)]
        fetched += worker.fetch_many([handle, handle], writable=True)
        for number, array in enumerate(map(unwrap, fetched), 1):
            array += number
        for number, array in enumerate(map(unwrap, [handle.fetch(), *fetched])):
            assert np.array_equal(array, source + number)


def test_only_the_pages_that_are_written_are_copied(a):
    array = a.put(np.ones(4 * MB)).fetch(writable=True)
    assert array.all() and copied_bytes(array.ctypes.data) == 0
    array[MB] = 2
    assert 0 < copied_bytes(array.ctypes.data) <= 2 * MB


def test_the_bytes_are_pinned_until_the_last_view_goes(a):
    with a.put(source := noise(4 * MB)) as handle:
        view = handle.fetch(writable=True)[MB:]
    await_stats(a, values=0)
    for _ in range(4):
        a.put(noise(4 * MB)).drop()
    assert np.array_equal(view, source[MB:])
    del view
    await_stats(a, used_bytes=0)


@pytest.mark.filterwarnings("ignore:.*use of fork")
def test_an_array_keeps_its_own_writes_through_a_fork_and_its_nodes_death(cluster, a):
    array = a.put(source := noise(8 * MB)).fetch(writable=True)
    array[:MB] = source[:MB] = 7
    if not (child := os.fork()):
        is_right = np.array_equal(array, source)
        array[:] = 0
        os._exit(not is_right)
    assert os.waitpid(child, 0)[1] == 0
    cluster.nodes[0].kill()
    eventually(lambda: not a.alive, 60)
    assert np.array_equal(array, source)


def test_many_fetches_do_not_use_up_a_processs_mappings(a):
    handle = a.put(np.zeros(2100))
    arrays = a.fetch_many([handle] * 17_000, writable=True)
    assert Path("/proc/self/maps").read_text().count("moorings-arena") < 16_500
    arrays[-1][:] = 1
    assert not arrays[-2].any()
    del arrays
    assert copied_bytes((array := handle.fetch(writable=True)).ctypes.data) == array[0] == 0


def test_asyncio_fetches_writable_arrays(a):
    async def main():
        worker, handle = moorings.aio.Worker(a), a.put(np.zeros(MB))
        (await worker.fetch(handle, writable=True)).fill(1)
        (await worker.fetch_many([handle], writable=True))[0].fill(2)
        plain = await worker.fetch(handle)
        assert not plain.any() and not plain.flags.writeable

    asyncio.run(main())
