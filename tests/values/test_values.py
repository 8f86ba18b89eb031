"""What comes out is what went in."""

import contextlib
import copyreg
import ctypes
import pickle
import random
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr

import moorings
import moorings.xarray
from moorings import _native
from support import MB, WrongAnswer, await_empty, demand, eventually, noise, shared_bytes
from support.every_way import Drawn, check_every_way
from support.open_bugs import run_apart
from values.test_random_arrays import (
    SEEDS,
    SIMPLE,
    Subclass,
    contents,
    filled_at_random,
    random_array,
)

GRID = np.arange(60.0).reshape(3, 4, 5)
STATION = np.dtype([("name", "U4"), ("position", ">f4", (2,)), ("count", "i2")], align=True)
ARRAYS = {
    "C order": GRID,
    "Fortran order": np.asfortranarray(GRID),
    "strided": GRID[::-1, 1:, ::2],
    "permuted": GRID.transpose(1, 0, 2),
    "broadcast": np.broadcast_to(np.arange(3), (4, 3)),
    "no dimensions": np.array(2.5),
    "empty": np.zeros((0, 7), np.int16),
    "empty rows": np.zeros((3, 0)),
    "big-endian": GRID.astype(">i4"),
    "dates": np.array(["2027-01-04", "NaT"], "datetime64[ms]"),
    "durations": np.arange(4).astype("timedelta64[15m]"),
    "structured": np.array([("Bodø", (67.3, 14.4), 5), ("Nuuk", (64.2, -51.7), 9)], STATION),
    "metadata": GRID.astype(np.dtype("f4", metadata={"unit": "K"})),
    "text": np.array(["ebb", "flood"]),
    "byte strings": np.array([b"ebb", b"flood"]),
    "opaque": np.array([b"abc"], "V3"),
    **{name: GRID.astype(name) for name in "? i1 u2 u8 f2 f4 c8 c16 longdouble".split()},
}


def passed(sender, receiver, handle):
    sender.send(receiver.id, handle)
    return receiver.recv(timeout=10).body


def address(array):
    return array.__array_interface__["data"][0]


@pytest.mark.parametrize("name", ARRAYS)
def test_arrays_keep_dtype_shape_and_order(a, b, name):
    array = ARRAYS[name]
    handle = passed(a, b, a.put(array))
    assert (handle.dtype, handle.shape, handle.nbytes) == (array.dtype, array.shape, array.nbytes)

    fetched = handle.fetch()
    assert type(fetched) is np.ndarray and fetched.flags.aligned
    assert (fetched.dtype, fetched.dtype.metadata) == (array.dtype, array.dtype.metadata)
    np.testing.assert_array_equal(fetched, array, strict=True)
    assert fetched.flags.f_contiguous if array.flags.f_contiguous else fetched.flags.c_contiguous
    with pytest.raises(ValueError):
        fetched.flags.writeable = True
    if array.ndim:
        np.testing.assert_array_equal(handle.fetch_rows(1, 3), array[1:3], strict=True)


def test_shape_and_dtype_need_no_fetch_however_the_handle_travels(a, b):
    handle = a.put(GRID)
    for copy in [
        passed(a, b, (handle, 1j))[0],
        passed(a, b, a.put([handle])).fetch()[0],
        b.loads(a.dumps(handle)),
    ]:
        assert (copy.shape, copy.dtype) == (GRID.shape, GRID.dtype)


def test_object_arrays_and_subclasses_are_pickled(a, b):
    objects = np.array([{"k": 1}, None, "x"], dtype=object)
    handle = passed(a, b, a.put(objects))
    assert (handle.shape, handle.dtype) == ((3,), object)
    assert handle.fetch().tolist() == objects.tolist()
    assert not handle.fetch().flags.writeable

    masked = np.ma.masked_greater(GRID, 30)
    handle = passed(a, b, a.put(masked))
    assert (handle.shape, handle.dtype) == (GRID.shape, GRID.dtype)
    assert isinstance(handle.fetch(), np.ma.MaskedArray)
    assert handle.fetch().tolist() == masked.tolist()


@pytest.mark.parametrize("value", [b"", b"tide", bytearray(b"tide"), memoryview(b"t-i-d-e")[::2]])
def test_bytes_come_back_as_a_read_only_memoryview(a, b, value):
    handle = passed(a, b, a.put(value))
    view = handle.fetch()
    assert isinstance(view, memoryview) and view.readonly
    assert (view, handle.nbytes) == (value, len(value))
    assert handle.fetch_rows(1, 3) == bytes(value)[1:3]


def test_any_other_buffer_keeps_its_format_and_shape(a):
    records = np.array([(1, 2.5)], [("step", "i4"), ("sst", ">f8")])
    grids = GRID, GRID.T, GRID[::2], GRID[:0], GRID.astype("u1"), np.array(1.5), records
    for view in memoryview((ctypes.c_double * 2)(1.5, 2.5)), *map(memoryview, grids):
        a.send(a, [view])
        inside = a.put([view]).fetch()[0], a.put([view, lambda: 0]).fetch()[0], a.recv().body[0]
        assert all(type(each) is memoryview for each in inside)
        for got in a.put(view).fetch(), a.put(pickle.PickleBuffer(view)).fetch(), *inside:
            np.testing.assert_array_equal(got, np.asarray(view), strict=True)
    assert a.put([memoryview(b"tide")]).fetch() == [b"tide"]
    for value in (pointers := memoryview(bytes(8)).cast("P")), [pointers]:
        with pytest.raises(moorings.Refused, match="format 'P'"):
            a.put(value)


def test_other_objects_come_back_equal(a, b):
    for value in [None, 0, "", 2**100, {"a": {1, 2}}, np.float32(1.5), range(5), np.dtype("f4")]:
        fetched = passed(a, b, a.put(value)).fetch()
        assert (type(fetched), fetched) == (type(value), value)


class Solver:
    def __init__(self, depth, complaint):
        self.depth, self.complaint, self.scratch = depth, complaint, np.ones(1000)

    def __setstate__(self, state):
        vars(self).update(state)
        try:
            self.scratch -= 1
        except ValueError as error:
            self.depth.drop()
            if self.complaint:
                raise self.complaint("no scratch space") from error
            raise


@pytest.mark.parametrize("complaint", [None, LookupError])
def test_an_object_that_writes_as_it_is_unpickled_gets_copies(a, b, complaint):
    with a.put(GRID) as depth, a.put({"day": 7, "model": Solver(depth, complaint)}) as saved:
        with passed(a, b, saved) as handle:
            try:
                b.recv(timeout=0)
            except moorings.Timeout:  # It becomes the context of every error in here.
                states = handle.fetch(), handle.fetch()
    for state in states:
        assert state["day"] == 7 and not state["model"].scratch.any()
        with state["model"].depth as depth:
            np.testing.assert_array_equal(depth.fetch(), GRID)
    await_empty(b)


def scaled_float(scale):
    """NumPy's own example of a dtype that is made with its DType API."""
    return np._core._multiarray_umath._get_sfloat_dtype()(scale)


def test_a_dtype_that_has_no_code_is_kept_or_refused(a, b, monkeypatch):
    dtype = scaled_float(2.0)
    array = GRID.astype(dtype)
    with pytest.raises(pickle.PicklingError):
        a.put(array)

    monkeypatch.setitem(copyreg.dispatch_table, type(dtype), lambda _: (scaled_float, (2.0,)))
    draft = a.create(GRID.shape, dtype)
    draft.array[...] = array
    for handle in passed(a, b, a.put(array)), passed(a, b, draft.seal()):
        assert (handle.dtype, handle.shape) == (dtype, GRID.shape)
        assert handle[1].astype(float).tolist() == GRID[1].tolist()
        assert handle.fetch().astype(float).tolist() == GRID.tolist()


def test_arrays_inside_objects_are_aligned_and_not_copied(a, b):
    state = {"odd": noise(13), "u": GRID, "v": np.asfortranarray(GRID), "none": np.zeros(0)}
    handle = passed(a, b, a.put(state))
    first, second = handle.fetch(), handle.fetch()
    handle.drop()
    for name in ["odd", "u", "v"]:
        np.testing.assert_array_equal(first[name], state[name], strict=True)
        assert address(first[name]) == address(second[name])
        assert address(first[name]) % 64 == 0 and not first[name].flags.writeable
    assert first["v"].flags.f_contiguous and first["none"].size == 0


def test_fetch_rows_treats_its_bounds_as_a_slice_does(a, b):
    for array in [GRID, np.asfortranarray(GRID)]:
        handle = passed(a, b, a.put(array))
        for start, stop in [(0, 3), (2, 2), (2, 1), (-2, 3), (0, -1), (1, 99), (50, 60)]:
            rows = handle.fetch_rows(start, stop)
            np.testing.assert_array_equal(rows, array[start:stop], strict=True)
            assert not rows.flags.writeable


def test_fetch_rows_needs_rows(a):
    for value in [{"not": "an array"}, np.array(1.0)]:
        with pytest.raises(moorings.Error, match="fetch"):
            a.put(value).fetch_rows(0, 1)


@pytest.mark.parametrize("order", "CF")
def test_fetch_rows_moves_only_that_part(cluster, a, b, c, order):
    array = np.asarray(noise(64 * MB).reshape(-1, 16), order=order)
    handle = a.put(array)
    node, reader = min(
        zip(cluster.nodes[1:], [b, c], strict=True), key=lambda pair: shared_bytes(pair[0])
    )
    rows = passed(a, reader, handle).fetch_rows(100_001, 200_003)
    assert np.array_equal(rows, array[100_001:200_003])
    assert shared_bytes(node) < 32 * MB


@pytest.mark.parametrize("order", "CF")
def test_a_sealed_draft_is_a_value_that_nothing_can_change(a, b, order):
    draft = a.create(GRID.shape, "f8", order=order)
    array = draft.array
    array[...] = GRID
    handle = draft.seal()
    with pytest.raises(ValueError, match="read-only"):
        array[0] = -1
    with pytest.raises(ValueError):
        array.flags.writeable = True
    with pytest.raises(moorings.Error, match="sealed"):
        draft.seal()
    assert np.array_equal(array, GRID) and np.array_equal(passed(a, b, handle).fetch(), GRID)


def test_a_view_taken_before_sealing_cannot_change_the_value(cluster, b):
    program = """if True:
        import sys, moorings
        worker = moorings.connect(sys.argv[1])
        draft = worker.create(100_000, "u1")
        view = draft.array[10:]
        draft.array[:] = 7
        worker.send("b", draft.seal())
        view[:] = 8
    """
    subprocess.run([sys.executable, "-c", program, cluster.nodes[0].address], timeout=60)
    assert (b.recv(timeout=10).body.fetch() == 7).all()


def test_an_abandoned_draft_gives_its_room_back(start, connect):
    worker = connect(start(2, memory=64 * MB).nodes[0])
    for _ in range(10):
        worker.create((20, MB), np.uint8).array[:] = 1
    await_empty(worker)


def test_a_draft_of_objects_is_refused(a):
    with pytest.raises(moorings.Refused, match="put"):
        a.create(3, object)


class ZeroCopyByteArray(bytearray):
    """From the manual of `pickle`."""

    def __reduce_ex__(self, protocol):
        return type(self)._reconstruct, (pickle.PickleBuffer(self),), None

    @classmethod
    def _reconstruct(cls, buffer):
        with memoryview(buffer) as view:
            return view.obj if type(view.obj) is cls else cls(view.obj)


def test_the_object_behind_a_buffer_that_is_out_of_band_has_only_its_bytes(a):
    parts = [ZeroCopyByteArray(part) for part in (b"abc", b"", b"tide" * 100_000)]
    assert a.put(parts).fetch() == parts


# The extension's shortcut for arrays of plain numbers gives just what Python's own way does.

DTYPES = [*"?bBhHiIlLqQefdgFD", ">f8", "M8[s]", np.dtype("f8", metadata={"unit": "K"})]
SHAPES = [(), (0,), (1,), (5,), (1, 5), (5, 1), (0, 3), (3, 4), (2, 1, 3), (2, 3, 4)]


@pytest.mark.parametrize("order", "CF")
def test_an_array_comes_back_as_one_does_that_takes_no_shortcut(a, order):
    assert _native.pack_numeric(np.ones((3, 4), order=order))
    for dtype in DTYPES:
        for shape in SHAPES:
            array = np.arange(np.prod(shape, dtype=int)).reshape(shape).astype(dtype, order=order)
            for given in array, array.T, array[..., None][::-1]:
                assert _native.pack_numeric(given.view(np.memmap)) is None
                quick, slow = (a.put(each).fetch() for each in (given, given.view(np.memmap)))
                assert np.array_equal(quick, given)
                assert (quick.dtype, quick.dtype.metadata) == (given.dtype, given.dtype.metadata)
                assert (quick.strides, quick.flags.writeable) == (slow.strides, False)


# Seeded arrays go by every way in and out. Those of PyTorch and JAX are drawn in tensors.py.


def drawn_from_numpy(rng):
    if np.ma.isMaskedArray(array := random_array(rng)):
        return Drawn(array, array, contents)
    cls = rng.choice([np.ndarray, np.ndarray, np.recarray, Subclass])
    return Drawn(array.view(cls), array, contents)


def drawn_from_xarray(rng):
    shape = [rng.randint(1, 4) for _ in range(rng.randint(1, 3))]
    array = filled_at_random(rng, shape, rng.choice(SIMPLE), rng.choice("CF"), 100)
    labelled = xr.DataArray(array, attrs={"unit": "K"})[:: rng.choice([1, -1, 2])]
    given = labelled.chunk(2) if rng.random() < 0.3 else labelled
    return Drawn(given, given.values, lambda it: (it.attrs, contents(it.values)), has_parts=False)


@pytest.mark.filterwarnings("ignore:overflow encountered in cast", "ignore:Upon accessing")
@pytest.mark.parametrize("seed", SEEDS)
def test_every_way_in_and_out_gives_what_numpy_or_xarray_says(a, b, tmp_path, seed):
    rng = random.Random(seed)
    draws = [drawn_from_numpy] * 30 + [drawn_from_xarray] * 10
    check_every_way(rng, [draw(rng) for draw in draws], a, b, tmp_path / "saves")


# What NumPy or cloudpickle makes of a value is that value, or an error.


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 1023")
def test_a_fetched_object_keeps_its_class_when_a_later_version_is_fetched(a):
    source = """
        import sys, moorings
        worker = moorings.connect(sys.argv[1])

        def make_class():
            class Model:
                pass
            return Model

        Model = make_class()
        for Model.dt in 600, 60:
            worker.publish(f"dt {Model.dt}", worker.put(Model()))
    """
    assert run_apart(source, a.address)[0] == 0
    older = a.lookup("dt 600").fetch()
    assert older.dt == 600 and a.lookup("dt 60").fetch().dt == 60
    demand(older.dt == 600, f"it was put with a step of 600, and now has {older.dt}")


def test_a_lazy_variable_that_cannot_be_read_is_not_called_unequal(cluster, a):
    sst = np.arange(100_000.0)
    lazy = a.put(moorings.xarray.store(a, xr.DataArray(sst))).fetch()
    cluster.nodes[0].kill()
    eventually(lambda: not a.alive)
    for index in ..., 5, np.s_[2::3], [1, 7]:
        with contextlib.suppress(moorings.Error):
            demand(np.array_equal(lazy[index], sst[index]), f"{index} is unequal to its elements")
    with contextlib.suppress(moorings.Error):
        demand(np.array_equal(lazy, sst), "it is unequal to its own elements")
    pytest.raises(moorings.Error, lazy.load)


def test_an_array_of_text_does_not_take_a_handles_printed_form_for_its_value(a):
    names = np.zeros(1, "U99")
    with contextlib.suppress(TypeError, moorings.Refused):
        names[0] = a.put(np.str_("sea"))
        demand(names[0] == "sea", names[0])


def test_a_handle_to_nan_does_not_pass_for_a_number(a):
    handle = a.put(np.array(np.nan))
    with contextlib.suppress(TypeError):
        demand(handle != handle, "`x != x` says that it is no NaN")
