"""A part of an array is what NumPy would give, and only that part moves."""

import concurrent.futures
import os
import random
import signal
import subprocess
import sys

import numpy as np
import pytest

import moorings
from moorings._pickling import in_fortran_order
from support import MB, WrongAnswer, await_empty, demand, leave_out, need_memory, noise
from support.faults import pause
from support.network import isolated, tally_but_for_zeros

GRID = np.arange(60.0).reshape(3, 4, 5)
DTYPES = ["u1", "i2", ">f4", "f8", "c16", "S3", "M8[s]", "i1,f8"]
HALOS = [(slice(None),) * axis + (edge,) for axis in range(3) for edge in np.s_[:1, -2:]]


def stored_bytes(worker, node):
    return worker.stats()["hosts"][node.id]["stored_bytes"]


def passed(sender, receiver, handle):
    sender.send(receiver, handle)
    return receiver.recv(timeout=10).body


@pytest.fixture
def near_and_far(cluster, a, b, c):
    """Puts a value, and gives a handle on a host that has it and one on a host that doesn't."""

    def put(value):
        before = stored_bytes(a, cluster.nodes[1])
        near = a.put(value)
        return near, passed(a, b if stored_bytes(a, cluster.nodes[1]) <= before else c, near)

    return put


def random_index(rng, shape):
    def along(length):
        if length and rng.random() < 0.25:
            return rng.choice([int, np.int64])(rng.randrange(-length, length))
        ends = (rng.choice([None, None, rng.randint(-length - 1, length + 1)]) for _ in range(2))
        return slice(*ends, rng.choice([None, None, None, 1, 2, 3, -1, -2, 10**30]))

    parts = [along(length) for length in shape]
    start, stop = sorted(rng.randint(0, len(parts)) for _ in range(2))
    parts = rng.choice([parts, parts[:stop], [*parts[:start], ..., *parts[stop:]]])
    for _ in range(rng.choice([0, 0, 1, 2])):
        parts.insert(rng.randint(0, len(parts)), None)
    return parts[0] if len(parts) == 1 and rng.random() < 0.5 else tuple(parts)


def random_array(rng):
    shape = [rng.choice([0, *[1, 2, 3, 5, 8, 13] * 5]) for _ in range(rng.randint(0, 5))]
    dtype = np.dtype(rng.choice(DTYPES))
    elements = noise(int(np.prod(shape)) * dtype.itemsize, rng.getrandbits(32)).view(dtype)
    return elements.reshape(shape, order=rng.choice("CF"))


def assert_identical(part, expected, index):
    assert (type(part), part.shape) == (type(expected), expected.shape), index
    assert (part.dtype, part.tobytes()) == (expected.dtype, expected.tobytes()), index


def test_random_indices_of_random_arrays_agree_with_numpy(cluster, a, b, c):
    print("seed", seed := random.getrandbits(32))
    rng = random.Random(seed)
    for _ in range(150):
        array = random_array(rng)
        own = a.put(array)
        # Two of the three hosts have it.
        handles = [own, passed(a, b, own), passed(a, c, own)]
        for index in (random_index(rng, array.shape) for _ in range(12)):
            for part in (handle[index] for handle in handles):
                assert_identical(part, array[index], (array.shape, index))
                assert not isinstance(part, np.ndarray) or not part.flags.writeable
    del own, handles, part
    await_empty(a)


def test_bytes_take_an_integer_or_a_slice(near_and_far):
    data = bytes(noise(1000))
    for handle in near_and_far(data):
        for index in np.s_[0, -1, 5:900, ::7, 900:5:-3, 7:7, 2000:, :: 10**30]:
            assert handle[index] == data[index]
        for index in 1000, (1, 2), None:
            with pytest.raises(moorings.BadIndex):
                handle[index]


def test_on_a_host_that_has_the_array_a_part_is_a_view_of_it(a):
    handle = a.put(GRID)
    part = handle[::-1, 1, 1::2]
    assert np.shares_memory(part, handle.fetch())
    handle.drop()
    a.close()
    assert np.array_equal(part, GRID[::-1, 1, 1::2])


@isolated
def test_a_halo_of_400_mb_on_any_axis_moves_at_most_twice_its_bytes(tmp_path):
    need_memory(2000 * MB)
    elements = noise(400_000_000).view("u8")
    bytes_on_loopback = tally_but_for_zeros()
    with moorings.LocalCluster(3, memory=1000 * MB) as cluster:
        workers = [moorings.connect(node.address) for node in cluster.nodes]
        for order in "CF":
            array = elements.reshape((500, 400, 250), order=order)
            with workers[0].put(array) as own:
                far = min(1, 2, key=lambda host: stored_bytes(workers[0], cluster.nodes[host]))
                with passed(workers[0], workers[far], own) as handle:
                    for index in HALOS:
                        before, halo = bytes_on_loopback(), handle[index]
                        moved = bytes_on_loopback() - before
                        print(order, index, halo.nbytes, f"{moved / halo.nbytes:.3f}")
                        assert halo.nbytes <= moved <= 2 * halo.nbytes
                        assert np.array_equal(halo, array[index])
            await_empty(workers[0])


@pytest.mark.parametrize("victim", ["owner", "backup"])
def test_a_part_comes_from_the_other_keeper_when_the_one_that_is_asked_dies(
    cluster, a, b, c, victim
):
    array = noise(32 * MB).reshape(-1, 64)
    own = a.put(array)
    backup, far = (1, c) if stored_bytes(a, cluster.nodes[1]) else (2, b)
    handle = passed(a, far, own)
    dying, other = (cluster.nodes[i] for i in ((0, backup) if victim == "owner" else (backup, 0)))
    pause(dying.pid, other.pid)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        part = pool.submit(handle.fetch_slab, np.s_[::-1, 3:9], timeout=20)
        assert not concurrent.futures.wait([part], 0.6).done
        dying.kill()
        os.kill(other.pid, signal.SIGCONT)
        assert np.array_equal(part.result(), array[::-1, 3:9])


@pytest.mark.parametrize(
    "index, words",
    [
        (3, "index 3 is out of bounds for axis 0 with size 3"),
        (np.s_[..., -6], "index -6 is out of bounds for axis 2 with size 5"),
        ((0, 0, 0, 0), "too many indices"),
        ((..., 0, ...), "one ellipsis"),
        (np.s_[::0], "cannot be zero"),
        (np.s_[0.5:], "integers"),
        *((fancy, "fetch") for fancy in ([0, 1], (0, [1]), np.array([1]), GRID > 9, True)),
        *((other, "only integers") for other in (1.0, "sst", np.True_)),
    ],
)
def test_a_bad_index_is_explained_and_changes_nothing(near_and_far, a, index, words):
    handles = near_and_far(GRID)
    for handle in handles:
        with pytest.raises(moorings.BadIndex, match=words) as raised:
            handle[index]
        assert isinstance(raised.value, IndexError)
        assert np.array_equal(handle[1, :, 2], GRID[1, :, 2])
    assert a.stats()["stored_bytes"] == 2 * GRID.nbytes


def test_only_a_held_array_has_parts_and_a_handle_is_no_sequence(a):
    with pytest.raises(moorings.Refused, match="use fetch"):
        a.put({"sst": GRID})["sst"]
    with a.put(GRID) as handle, pytest.raises(TypeError):
        iter(handle)
    for index in np.s_[0, 1:1]:
        with pytest.raises(moorings.HandleDropped):
            handle[index]
    assert a.put(np.array([{}, "tide"]))[1] == "tide"


def assert_masked_alike(fetched, array):
    assert type(fetched) is type(array)
    if isinstance(array, np.ma.MaskedArray) and array is not np.ma.masked:
        assert_identical(fetched.data, array.data, "data")
        assert_identical(np.ma.getmask(fetched), np.ma.getmask(array), "mask")
        assert_identical(fetched.filled(), array.filled(), "filled")
        assert fetched.hardmask == array.hardmask
    elif array is not np.ma.masked:
        assert fetched == array


MASKED = {
    "C": lambda: np.ma.masked_where(GRID % 7 == 0, GRID),
    "Fortran": lambda: np.ma.array(np.asfortranarray(GRID), mask=GRID > 40, fill_value=-999),
    "strided": lambda: np.ma.array(GRID.astype("i1"), mask=GRID < 9, hard_mask=True)[:, ::2],
    "no mask": lambda: np.ma.array(GRID.astype("f2")),
    "records": lambda: np.ma.array(GRID.astype("i1,f8"), mask=GRID % 2),
}


@pytest.mark.parametrize("kind", MASKED)
def test_a_masked_array_is_fetched_without_a_copy_alone_or_inside_a_value(a, kind):
    array = MASKED[kind]()
    alone, inside = a.put(array), a.put({"sst": array})
    assert (alone.shape, alone.dtype) == (array.shape, array.dtype)
    for fetch in alone.fetch, lambda: inside.fetch()["sst"]:
        first, second = fetch(), fetch()
        assert_masked_alike(first, array)
        assert np.shares_memory(first.data, second.data) and not first.flags.writeable
        assert kind == "no mask" or np.shares_memory(first.mask, second.mask)
        first.fill_value = 5
        assert_masked_alike(fetch(), array)


@pytest.mark.parametrize("kind", [kind for kind in MASKED if kind != "records"])
def test_part_of_a_masked_array_has_its_mask_and_is_all_that_moves(near_and_far, a, kind):
    array, rng = MASKED[kind](), random.Random(kind)
    handles = near_and_far(array)
    for index in (random_index(rng, array.shape) for _ in range(100)):
        for handle in handles:
            assert_masked_alike(handle[index], array[index])
    assert a.stats()["stored_bytes"] == 2 * handles[0].nbytes


@pytest.mark.parametrize("order", "CF")
def test_dlpack_gives_the_fetched_array(a, order):
    handle = a.put(np.asarray(GRID, order=order))
    array = np.from_dlpack(handle)
    np.from_dlpack(handle).fill(0)
    assert array.flags[order] and np.array_equal(handle.fetch(), GRID)
    handle.drop()
    assert np.array_equal(array, GRID)
    for value in b"tide", MASKED["C"]():
        with pytest.raises(moorings.Refused, match="not a plain array") as raised:
            np.from_dlpack(a.put(value))
        assert isinstance(raised.value, BufferError)


# Bug 3729: a part of a reshaped column changes its order.


def fetch_a_reshaped_column(cluster, a, b, control=False):
    column = np.ones((50, 1)) if control else np.ones(50).reshape(50, 1)
    plain, strided = (a.put(it).fetch().strides for it in (column[:2], column[:2, ::2]))
    return plain != strided and f"they were fetched with strides {plain} and {strided}"


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3729")
def test_a_strided_part_of_a_reshaped_column_keeps_c_order(cluster, a, b):
    wrong = fetch_a_reshaped_column(cluster, a, b)
    demand(not wrong, wrong)


# Bug 3730: an empty part of a transposed row changes its order.


def test_an_empty_part_of_a_transposed_row_keeps_its_order():
    column = np.ones((1, 50), order="F").T
    demand(in_fortran_order(column[:0]) == in_fortran_order(column), "its order has changed")


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3902")
def test_an_empty_part_of_a_row_is_in_fortran_order_however_it_was_made():
    parts = np.ones((1, 50), order="F")[:0, :1], np.ones((50, 1)).T[:, :0]
    demand(all(map(in_fortran_order, parts)), "its order has changed")


# Slices wait their turn behind bytes that are on their way.

LINE_OF_SLICES = """
import os, subprocess, sys, moorings, numpy as np
from concurrent.futures import ThreadPoolExecutor

def read(handle):
    with handle:
        assert (handle.fetch() if sys.argv[1] == "whole" else handle[1:]).all()

os.environ["PATH"] += ":/usr/sbin:/sbin"
subprocess.check_call("ip link set lo up".split())
with moorings.LocalCluster(1, memory="256MiB", copies=1, expel_after=3) as cluster:
    maker, small = moorings.connect(cluster.nodes[0].address), cluster.add_node(memory="16MiB")
    readers = [moorings.connect(small.address) for _ in range(25)]
    for reader in readers:
        maker.send(reader.id, maker.put(np.ones(5 << 20, "u1")))
    handles = [reader.recv().body for reader in readers]
    subprocess.check_call("tc qdisc add dev lo root tbf rate 48mbit burst 1m latency 20ms".split())
    with ThreadPoolExecutor(len(handles)) as pool:
        reads = [pool.submit(read, handle) for handle in handles]
    errors = [it.exception() for it in reads if it.exception()]
    assert all("did not arrive in time" in str(it) for it in errors), errors
    print(len(errors))
"""


def fetch_slices_in_a_line(control=False):
    words = ["unshare", "-rn", sys.executable, "-c", LINE_OF_SLICES, "whole" if control else "part"]
    failed = int(subprocess.check_output(words, timeout=90))
    return f"{failed} of 25 raised Unavailable" if failed else None


@pytest.mark.slow
def test_slices_wait_their_turn_behind_bytes_that_are_on_their_way():
    if subprocess.run(["unshare", "-rn", "true"]).returncode:
        leave_out("needs a network namespace")
    wrong = fetch_slices_in_a_line()
    demand(not wrong, wrong)
