"""Seeded random arrays come out as they went in. NumPy and pickle are the judges."""

import os
import random

import numpy as np
import pytest

from support import ROOT, copied_bytes, installed_tool, script

# NumPy's own fill value is too large for half precision.
pytestmark = pytest.mark.filterwarnings("ignore:overflow encountered in cast")

SIMPLE = "? i1 >i2 u4 i8 f2 >f4 f8 c8 S3 U2 M8[s] >M8[D] m8[ns]".split()
# NumPy can't mask a field of these.
STEPPED = ["M8[6h]", "m8[10m]"]
SEEDS = range(4)


def random_dtype(rng, depth=0):
    if depth == 2 or rng.random() < 0.6:
        return np.dtype(rng.choice(SIMPLE if depth else SIMPLE + STEPPED))
    names = rng.sample(["lat", "lon", "salt", "temp"], rng.randint(1, 4))
    fields = [(name, random_dtype(rng, depth + 1), rng.choice([(), (), (2,)])) for name in names]
    return np.dtype(fields, align=rng.random() < 0.5)


def leaves(array):
    """A view of each field that has no fields of its own."""
    names = array.dtype.names
    return [leaf for name in names for leaf in leaves(array[name])] if names else [array]


def filled_at_random(rng, shape, dtype, order, below):
    array = np.zeros(shape, dtype, order)
    for leaf in leaves(array):
        numbers = [rng.randrange(below) for _ in range(leaf.size)]
        leaf[...] = np.array(numbers, int).reshape(leaf.shape).astype(leaf.dtype)
    return array


def random_index(rng, shape):
    def along(length):
        if length and rng.random() < 0.15:
            return rng.randrange(length)
        start = rng.randint(0, length // 2)
        stop, step = rng.randint(min(start + 1, length), length), rng.choice([1, 1, 2, 3])
        return rng.choice([slice(start, stop, step), slice(None, None, rng.choice([1, -1, -2]))])

    return (*map(along, shape), ...)


def random_array(rng):
    shape = tuple(rng.choice([0, 1, 1, 2, 3, 3, 4, 5, 5]) for _ in range(rng.randint(0, 3)))
    array = filled_at_random(rng, shape, random_dtype(rng), rng.choice("CF"), 100)
    is_masked = rng.random() < 0.5
    if is_masked:
        mask = filled_at_random(rng, shape, np.ma.make_mask_descr(array.dtype), rng.choice("CF"), 2)
        array = np.ma.array(array, mask=mask, hard_mask=rng.random() < 0.3)
    if (names := array.dtype.names) and rng.random() < 0.6:
        array = array[rng.sample(names, rng.randint(1, len(names)))]
    if rng.random() < 0.5:
        array = array[random_index(rng, shape)]
    if rng.random() < 0.3:
        array = array.transpose(rng.sample(range(array.ndim), array.ndim))
    return array


def contents(array):
    data, mask = np.ma.getdata(array), np.ma.getmaskarray(array)
    elements = [[leaf.tolist() for leaf in leaves(np.asarray(each))] for each in (data, mask)]
    return type(array), array.shape, array.dtype, elements


@pytest.fixture
def near_and_far(start, connect):
    """Puts a value, and gives a handle on its host and one on a host that lacks it."""
    near, far = (connect(node) for node in start(2, copies=1, carry_limit=1).nodes)

    def put(value):
        handle = near.put(value)
        near.send(far, handle)
        return handle, far.recv(timeout=60).body

    return put


@pytest.mark.parametrize("seed", SEEDS)
def test_an_array_and_its_parts_come_out_as_they_went_in(near_and_far, seed):
    rng = random.Random(seed)
    for _ in range(150):
        array = random_array(rng)
        index = random_index(rng, array.shape)
        for handle in near_and_far(array):
            assert (handle.shape, handle.dtype) == (array.shape, array.dtype)
            assert contents(handle[index]) == contents(array[index])
            assert contents(handle.fetch()) == contents(array)


@pytest.mark.parametrize("seed", SEEDS)
def test_an_array_inside_a_value_or_a_message_comes_out_as_it_went_in(a, b, seed):
    rng = random.Random(seed)
    for _ in range(150):
        array = random_array(rng)
        assert contents(a.put({"field": array}).fetch()["field"]) == contents(array)
        a.send("b", array)
        assert contents(b.recv(timeout=60).body) == contents(array)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("order", "CF")
def test_a_part_is_stored_in_its_arrays_order_on_every_host(near_and_far, a, seed, order):
    rng = random.Random(seed)
    for _ in range(100):
        shape = [rng.randint(1, 6) for _ in range(rng.randint(2, 4))]
        array = filled_at_random(rng, shape, "f8", order, 1000)
        index = random_index(rng, shape)
        expected = np.array(array[index], order=order)
        for part in (handle[index] for handle in near_and_far(array)):
            stored, inside = a.put(part).fetch(), a.put([part]).fetch()[0]
            assert stored.strides == np.empty(expected.shape, order=order).strides, (shape, index)
            assert inside.flags[order] and np.array_equal(stored, expected)


@pytest.mark.parametrize("depth", ["i4", object])
def test_some_fields_of_a_masked_table_keep_their_mask(a, depth):
    rows, mask = [(5, 18.5, 35.1), (50, 0, 35.2)], [(0, 0, 0), (0, 1, 0)]
    table = np.ma.array(rows, dtype=[("depth", depth), ("temp", "f8"), ("salt", "f8")], mask=mask)
    for names in ["temp", "salt"], ["temp", "salt", "depth"]:
        a.send(a, table[names])
        for arrived in a.put(table[names]).fetch(), a.recv(timeout=60).body:
            assert arrived.tolist() == table[names].tolist()


@pytest.mark.parametrize("dtype", SIMPLE + STEPPED)
def test_a_masked_array_that_has_been_shown_can_be_fetched(a, dtype):
    array = np.ma.array(np.arange(3).astype(dtype), mask=[False, True, False])
    repr(array)  # This gives it a fill value, which may not fit its dtype.
    a.publish("array", array)
    a.send(a, array)
    bodies = a.lookup("array"), a.recv(timeout=60).body, a.loads(a.dumps(array))
    for fetched in a.put(array).fetch(), a.put([array]).fetch()[0], *bodies:
        assert fetched.tolist() == array.tolist() and fetched[1:].tolist() == array.tolist()[1:]


@pytest.mark.parametrize("wrap", [np.asarray, np.ma.array])
def test_renaming_the_fields_of_one_array_renames_no_others(a, wrap):
    def current():
        return wrap(np.zeros(3, [("u", "f8"), ("v", "f8"), ("at", [("x", "f8"), ("y", "f8")])]))

    handle = a.put(current())
    for dtype in handle.fetch().copy().dtype, handle[1:].dtype, handle.dtype:
        dtype["at"].names = "y", "x"
        dtype.names = "v", "u", "at"
    assert handle.fetch().dtype == a.put(current()).fetch().dtype == current().dtype


class Subclass(np.ndarray):
    pass


@pytest.mark.parametrize("seed", SEEDS)
def test_any_array_inside_a_value_is_read_in_place(a, seed):
    rng = random.Random(seed)
    for _ in range(100):
        if not np.ma.isMaskedArray(array := random_array(rng)):
            array = array.view(rng.choice([np.ndarray, np.recarray, np.memmap, Subclass]))
        fetched = a.put({"deep": [(array,)]}).fetch()["deep"][0][0]
        assert contents(fetched) == contents(array)
        assert not array.size or copied_bytes(fetched.ctypes.data) == 0


def test_the_oldest_numpy_reads_what_this_one_has_stored(a):
    rng = random.Random(0)
    arrays = [random_array(rng) for _ in range(300)]
    arrays += [np.array([None, 1]), np.rec.array([(1, 2.5)]), np.char.array(["ebb"])]
    for number, array in enumerate(arrays):
        a.publish(f"array/{number}", (contents(array)[3], a.put(array), a.put([array]), array))
    a.publish("scalars", a.put([np.float32(1.5), np.datetime64("2027")]))
    a.publish("strings", a.put(np.array(["ebb"], "T")))
    source = """
        import sys, numpy, pytest, moorings
        from values.test_random_arrays import contents
        assert numpy.__version__ == "1.26.0"
        worker = moorings.connect(sys.argv[1])
        for name in worker.published("array/"):
            elements, bare, inside, body = worker.lookup(name)
            assert contents(bare.fetch()) == contents(inside.fetch()[0]) == contents(body)
            assert contents(body)[3] == elements
        assert worker.lookup("scalars").fetch() == [1.5, numpy.datetime64("2027")]
        with pytest.raises(moorings.Refused, match="needs NumPy 2"):
            worker.lookup("strings").fetch()
    """
    folders = f"{installed_tool('oldest-numpy')}:{ROOT}/tests"
    with script(source, a.address, env=os.environ | {"PYTHONPATH": folders}) as reader:
        assert reader.wait(120) == 0
