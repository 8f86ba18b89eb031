"""`fetch_parts`, `GlobalArray`, tiles and fill values, against NumPy."""

import asyncio
import copy
import datetime
import operator
import pickle
import random
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import dask.array
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import moorings
import moorings.aio
from moorings import GlobalArray
from support import MB, await_empty, demand, noise
from support.faults import paused
from support.tilings import offset_of, random_boxes, random_field, random_index, random_view

DTYPES = ["u1", "i2", "f4", ">f8", "c16", "M8[s]", "U5", [("salt", "f4"), ("level", "u1")]]


def spread(field, boxes, makers, reader, rng=None, **options):
    """The field as a global array of the reader's, whose tiles the makers put in turn."""
    tiles = []
    for number, box in enumerate(boxes):
        maker = makers[number % len(makers)]
        with maker.put(field[(*box, ...)].copy(rng.choice("CF") if rng else "C")) as handle:
            maker.send(reader, handle)
        tiles.append((offset_of(box), reader.recv(timeout=60).body))
    return GlobalArray(field.shape, tiles, **options)


def assert_same(found, expected):
    assert type(found) is type(expected)
    np.testing.assert_array_equal(found, expected, strict=True)


def test_random_tilings_and_indices_equal_numpys(a, b, c):
    for seed in range(120):
        rng = random.Random(seed)
        shape = [rng.choice([0, 1, 2, 5, 9, 9, 14, 40]) for _ in range(rng.randint(0, 4))]
        field = random_field(rng, shape, rng.choice(DTYPES))
        with spread(field, random_boxes(rng, shape, rng.randint(1, 12)), [a, b, c], a, rng) as g:
            assert (g.shape, g.dtype, g.ndim) == (field.shape, field.dtype, field.ndim)
            for index in (random_index(rng, shape) for _ in range(10)):
                assert_same(g[index], field[index])
                out, base = random_view(rng, np.shape(field[index]), field.dtype)
                assert g.read(index, out=out) is out
                assert np.array_equal(out, field[index]), (seed, index)
                out[...] = np.zeros((), field.dtype)
                assert not base.tobytes().strip(b"\0"), "it wrote beside the view"
    await_empty(a)


@pytest.mark.parametrize("order", "CF")
def test_every_element_is_read_after_a_host_has_died(start, connect, order):
    cluster, rng = start(4, carry_limit=1), random.Random(order)
    reader, *makers = (connect(node) for node in cluster.nodes)
    field = random_field(rng, (30, 200, 300), "f8")
    g = spread(field, random_boxes(rng, field.shape, 60), makers, reader, rng)
    doomed = cluster.nodes[2]
    assert any(handle.hosts[0] == doomed.id for _, handle in g.tiles)
    assert_same(g[...], field)
    doomed.kill()
    assert_same(g.read(out=np.empty(field.shape, order=order), timeout=120), field)
    for index in (random_index(rng, field.shape) for _ in range(30)):
        assert_same(g.read(index, timeout=120), field[index])


@pytest.fixture
def afar(start, connect):
    """A field, its two keepers, and its rows as a global array on a third host."""
    cluster, field = start(2), noise(40 * 50_000).reshape(40, -1)
    maker, keepers = connect(cluster.nodes[0]), [node.pid for node in cluster.nodes]
    tiles = [((row, 0), maker.put(field[row : row + 1])) for row in range(40)]
    reader = connect(cluster.add_node())
    maker.send(reader, GlobalArray(field.shape, tiles))
    return field, keepers, reader.recv(timeout=60).body


def test_parts_come_from_the_other_keeper_while_each_in_turn_is_paused(afar):
    field, keepers, g = afar
    for keeper in keepers:
        with paused(keeper):
            assert_same(g.read(np.s_[:, 5:], timeout=25), field[:, 5:])


def test_a_read_times_out_while_every_keeper_is_paused_and_can_be_repeated(afar):
    field, keepers, g = afar
    with paused(*keepers), pytest.raises(moorings.Timeout):
        g.read(timeout=0.5)
    assert_same(g.read(timeout=60), field)


def test_a_read_may_be_larger_than_the_readers_store(start, connect):
    cluster = start(2, memory="256MiB")
    maker = connect(cluster.nodes[0])
    field = noise(96 * MB).reshape(4, 24, -1)
    tiles = [((n, 0, 0), maker.put(field[n : n + 2])) for n in (0, 2)]
    reader = connect(cluster.add_node(memory="16MiB"))
    maker.send(reader, GlobalArray(field.shape, tiles))
    assert_same(reader.recv(timeout=60).body.read(np.s_[:, :, 1:], timeout=120), field[:, :, 1:])


def test_a_gap_gives_the_fill_value_or_says_where_it_is(a):
    tiles = [((0, 0), a.put(np.ones((2, 3)))), ((2, 3), a.put(np.full((2, 3), 2.0)))]
    expected = np.full((4, 6), np.nan)
    expected[:2, :3], expected[2:, 3:] = 1, 2
    assert_same(GlobalArray((4, 6), tiles, fill_value=np.nan)[::-1], expected[::-1])
    assert_same(GlobalArray((4, 6), tiles)[2:, 3:], expected[2:, 3:])
    assert_same(GlobalArray(3, [], fill_value=np.int8(7))[:], np.full(3, 7, "i1"))
    with pytest.raises(moorings.Refused, match=r"gap at \[1, 3\].*fill_value"):
        GlobalArray((4, 6), tiles)[1]


def test_a_wrong_tiling_is_refused_with_its_cause(a):
    square = a.put(np.zeros((2, 2), "i4"))
    for second, options, cause in [
        (((1, 1), square), {}, r"tiles 0 and 1 overlap, at \[0:2, 0:2\] and \[1:3, 1:3\]"),
        (((3, 2), square), {}, r"tile 1 at \[3:5, 2:4\] is out of bounds"),
        (((-2, 2), square), {}, "tile 1's offset is out of bounds"),
        (((2**63 - 1, 2), square), {}, "out of bounds"),
        (((2.0, 2), square), {}, "one integer for each axis"),
        (((2,), square), {}, "2 dimensions"),
        (((2, 2), a.put(np.zeros(2, "i4"))), {}, "2 dimensions"),
        (((2, 2), a.put(np.zeros((2, 2), "f4"))), {}, "dtype float32, and tile 0 has int32"),
        (((2, 2), a.put(b"text")), {}, "not a plain array"),
        (((2, 2), a.put(np.ma.zeros((2, 2), "i4"))), {}, "no mask"),
        (((2, 2), np.zeros((2, 2), "i4")), {}, "give the handle"),
        (((2, 2), square), {"fill_value": np.nan}, "fill_value nan"),
        (((2, 2), square), {"fill_value": 0.5}, "fill_value 0.5"),
        (((2, 2), square), {"fill_value": 2**40}, "fill_value"),
    ]:
        with pytest.raises(moorings.Refused, match=cause):
            GlobalArray((4, 4), [((0, 0), square), second], **options)


def test_a_wrong_index_or_out_is_refused_with_its_cause(a):
    g = GlobalArray((2, 2), [((0, 0), a.put(np.zeros((2, 2))))])
    for index in [2, (0, 0, 0), [0, 1], np.ones(2, bool)]:
        with pytest.raises(moorings.BadIndex):
            g[index]
    for out, cause in [
        (np.zeros((1, 2)), "shape"),
        (np.zeros(2, "i8"), "dtype"),
        (np.broadcast_to(0.0, 2), "read-only"),
        (np.ma.zeros(2), "mask"),
        ([0.0, 0.0], "list"),
    ]:
        with pytest.raises(moorings.Refused, match=cause):
            g.read(0, out=out)
    with pytest.raises(TypeError, match="number"):
        _ = g == -999
    g.drop()
    with pytest.raises(moorings.HandleDropped):
        g[0]


def by_message(g, a, b):
    a.send(b, {"sst": g})
    return b.recv(timeout=60).body["sst"]


def by_name(g, a, b):
    a.publish("state", [g, np.zeros(1)])
    found = b.lookup("state")[0]
    a.unpublish("state")
    return found


def by_container(g, a, b):
    with a.put(g) as handle, by_message(handle, a, b) as received:
        return received.fetch()


@pytest.mark.parametrize(
    "travel",
    [
        by_message,
        by_name,
        by_container,
        pytest.param(lambda g, a, b: b.loads(a.dumps(g, to=b)), id="by_ticket"),
        pytest.param(lambda g, a, b: pickle.loads(pickle.dumps(g)), id="by_pickle"),
        pytest.param(lambda g, a, b: copy.copy(g), id="by_copy"),
        pytest.param(lambda g, a, b: copy.deepcopy(g), id="by_deep_copy"),
    ],
)
def test_an_array_that_has_travelled_holds_its_tiles_until_it_is_dropped(a, b, travel):
    field = np.arange(24.0).reshape(4, 6)
    with spread(field, [np.s_[0:4, 0:2], np.s_[0:4, 2:5]], [a], a, fill_value=-1) as g:
        arrived = travel(g, a, b)
    field[:, 5] = -1
    assert_same(np.asarray(arrived), field)
    assert [offset for offset, _ in arrived.tiles] == [(0, 0), (0, 2)]
    arrived.drop()
    await_empty(a)


def test_an_array_travels_with_no_pickle(a):
    ticket = a.dumps({"sst": GlobalArray(2, [(0, a.put(np.zeros(2)))])}, to=a)
    assert b'{"moorings.GlobalArray":1,' in ticket
    assert b"_global_array" not in ticket


def test_parts_of_every_kind_of_value_equal_those_of_an_index(start, connect):
    cluster, rng = start(3), random.Random(5)
    a, b, c = map(connect, cluster.nodes)
    field = random_field(rng, (20, 30, 10), "f8")
    values = [field, field.T, np.ma.masked_less(field, 9000), field.astype(object), field[0, :3]]
    b.send(a, [b.put(value, to=c) for value in [*values, b"high water"]])
    *handles, text = a.recv(timeout=60).body
    handles[-1].fetch()
    assert handles[-1].carried
    chosen = [rng.randrange(len(values)) for _ in range(1500)]
    indices = [random_index(rng, values[number].shape) for number in chosen]
    parts = a.fetch_parts(zip((handles[number] for number in chosen), indices, strict=True))
    for part, number, index in zip(parts, chosen, indices, strict=True):
        expected = values[number][index]
        assert type(part) is type(expected)
        assert np.array_equal(np.ma.filled(part, -1), np.ma.filled(expected, -1))
    assert a.fetch_parts([(text, np.s_[::-2]), (text, 0)]) == [b"rtwhi", ord("h")]
    assert a.fetch_parts([]) == []


def test_parts_fill_interleaved_views_of_one_array(a, b):
    field, out = np.arange(24).reshape(4, 6), np.zeros((4, 4), int)
    handle, views = b.put(field), [out[:, ::2], out[:, 1::2]]
    filled = a.fetch_parts([(handle, np.s_[:, :2]), (handle, np.s_[::-1, 4:])], out=views)
    assert all(one is other for one, other in zip(filled, views, strict=True))
    assert np.array_equal(out[:, ::2], field[:, :2])
    assert np.array_equal(out[:, 1::2], field[::-1, 4:])
    with pytest.raises(moorings.Refused, match="2 arrays, for 1 parts"):
        a.fetch_parts([(handle, 0)], out=views)
    with pytest.raises(moorings.Refused, match="no parts"):
        a.fetch_parts([(a.put({}), 0)])


def test_a_handle_knows_its_dimensions_and_its_hosts(cluster, a, b):
    handle = a.put(np.zeros((2, 3, 4)))
    assert (handle.ndim, a.put(np.array(1)).ndim, a.put(b"ebb").ndim) == (3, 0, None)
    owner, backup = by_message(handle, a, b).hosts
    assert owner == cluster.nodes[0].id
    assert backup in (cluster.nodes[1].id, cluster.nodes[2].id)


def test_asyncio_reads_the_same(a, b):
    field = np.arange(24.0).reshape(4, 6)
    g = spread(field, [np.s_[0:4, 0:2], np.s_[0:4, 2:6]], [a, b], a)

    async def main():
        worker = moorings.aio.Worker(a)
        assert_same(await worker.read(g, np.s_[::-1, 1:4], timeout=60), field[::-1, 1:4])
        parts = await worker.fetch_parts([(handle, 3) for _, handle in g.tiles], timeout=60)
        assert_same(np.concatenate(parts), field[3])

    asyncio.run(main())


def test_a_masked_fill_value_is_refused_and_not_read_as_zero(a):
    with pytest.raises(moorings.Refused, match="can't be masked"):
        moorings.GlobalArray(2, [(0, a.put(np.ones(1)))], fill_value=np.ma.masked)


def of_one_tile(worker, array):
    return GlobalArray(array.shape, [((0,) * array.ndim, worker.put(array))])


def test_a_global_array_never_passes_for_its_elements(a):
    day = np.datetime64("2020-01-01")
    for elements, other in [(["sea"] * 2, "sea"), ([day] * 2, day.item()), ([1, 2], [1, 2])]:
        g = of_one_tile(a, np.array(elements))
        for compare in operator.eq, operator.ne:
            with pytest.raises(TypeError, match=r"compare g\[...\]"):
                compare(g, other)
        assert g and g in [None, g]
    with pytest.raises(TypeError, match="neither true nor false"):
        bool(of_one_tile(a, np.array([False])))
    assert not of_one_tile(a, np.array(False))
    assert str(of_one_tile(a, np.array("sea"))) == "sea"
    for element, other in [(1.0, 1.0), ("sea", "sea"), (1.0, of_one_tile(a, np.array(1.0)))]:
        with pytest.raises(TypeError):
            np.array_equal([of_one_tile(a, np.array(element))], [other])


def test_a_global_array_that_cannot_be_read_is_not_called_unequal(a):
    with of_one_tile(a, np.arange(9.0)) as g:
        assert np.array_equal(g, np.arange(9.0))
    with pytest.raises(moorings.HandleDropped):
        np.array_equal(g, np.arange(9.0))


# A tile or a fill value is taken as what it means, or it is refused.

CELL = [("flag", "i1"), ("depth", "f4")]
PROFILE = [("levels", "i1", (2,)), ("cell", CELL)]


def gap(worker, dtype, fill_value):
    with GlobalArray(2, [(0, worker.put(np.zeros(1, dtype)))], fill_value=fill_value) as g:
        return g[1:]


def test_a_fill_value_that_does_not_fit_is_refused(a):
    accepted = []
    for dtype, fill_value in [
        ("M8[ns]", np.datetime64("9999-12-31")),
        ("M8[ns]", "9999-12-31"),
        ("M8[D]", datetime.datetime(2020, 1, 1, 12)),
        ("M8[us]", pd.Timestamp(1)),
        ("M8[s]", np.timedelta64(1, "s")),
        ("m8[h]", np.timedelta64(90, "m")),
        ("m8[h]", np.float64(1.5)),
        ("f8", np.complex128(1 + 2j)),
        ("f8", np.timedelta64(1, "ns")),
        ("f4", 2**24 + 1),
        ("f4", 1e39),
        ("c8", np.complex128(1e39j)),
        ("i8", np.uint64(2**63)),
        ("u1", np.int64(-1)),
        ("?", 2),
        ("U2", "sea"),
        ("V2", b"sea"),
        (CELL, np.int64(-999)),
        (CELL, (0.5, 0.5)),
        (CELL, np.array((1, 2), CELL[::-1])[()]),
        (PROFILE, (np.array([1, 300]), (0, 0))),
    ]:
        try:
            accepted.append((dtype, fill_value, gap(a, dtype, fill_value)))
        except moorings.Refused as error:
            assert "fill_value" in str(error)
    assert not accepted


def test_a_fill_value_that_fits_is_what_numpy_makes_of_it(a):
    for dtype, fill_values in [
        ("M8[ns]", ["2020-01", "NaT", np.datetime64("NaT", "D"), datetime.date(2020, 1, 2), 0]),
        (">m8[h]", [np.timedelta64(120, "m"), datetime.timedelta(1), -1, "NaT"]),
        ("f4", [0.1, 1e20, 1e-60, np.nan, -np.inf, -999, True, "nan", Decimal("0.1"), 9.96921e36]),
        ("f2", [65504, 65510.0, 1e-7]),
        (">c8", [0.1j, 2, complex(np.nan, 1)]),
        ("g", [np.longdouble(1) / 3, 2**63 + 1]),
        ("u8", [2**64 - 1, 3.0, np.array(7)]),
        ("?", [0, True]),
        ("U4", ["sea", ""]),
        ("S4", [b"sea"]),
        (CELL, [0, (-1, np.nan), np.array((1, 2), CELL)[()]]),
        (PROFILE, [1, ([1, 2], (3, 0.1)), (1, 2), np.array(([1, 2], (3, 4)), PROFILE)[()]]),
        ([("cells", CELL, (2,))], [([(1, 2), (3, 4)],), ((1, 2),)]),
    ]:
        for fill_value in fill_values:
            expected = np.array(fill_value, dtype).reshape(1)
            assert repr(gap(a, dtype, fill_value)) == repr(expected)


def test_a_fill_values_padding_is_zero_since_ranks_compare_its_bytes(a):
    dtype = np.dtype([("flag", "i1"), ("depth", "f8")], align=True)
    tile = a.put(np.zeros(1, dtype))
    np.sum([np.full(2, np.pi) for _ in range(16)])  # NumPy uses their memory again.
    assert GlobalArray(2, [(0, tile)], fill_value=(0, 0.0)).fill_value.tobytes() == bytes(16)


def test_an_array_with_no_tiles_is_refused_a_dtype_that_it_would_lose():
    with pytest.raises(moorings.Refused, match="only a tile"):
        GlobalArray(3, [], fill_value=np.zeros((), CELL)[()])


def test_a_root_with_no_tile_must_agree_on_the_fill_value(a, b):
    root, other = (moorings.Team(it, [a.id, b.id]) for it in (a, b))
    with ThreadPoolExecutor(1) as pool:
        for fill_value in -1.0, 0:
            pool.submit(other.put_global, np.ones(2), 0, 3, fill_value=fill_value, timeout=60)
        with root.put_global(None, None, 3, fill_value=-1, timeout=60) as g:
            assert g[2] == -1
        with pytest.raises(moorings.Refused, match="fill value"):
            root.put_global(None, None, 3, fill_value=-1, timeout=60)
    await_empty(a)


class OnDisk:
    """As a variable of netCDF is."""

    def __init__(self, array):
        self.array = array

    def __array__(self, dtype=None, copy=None):
        return self.array


WRAPPERS = {
    "dask": lambda array: dask.array.from_array(array, chunks=1),
    # If xarray could see that the chunks are masked, it would fill them with NaN.
    "xarray": lambda array: xr.DataArray(dask.array.from_array(array, meta=np.ndarray)),
    "netcdf": OnDisk,
    "rows": list,
    "elements": lambda array: [list(row) for row in array],
}


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_a_tile_is_refused_if_a_mask_inside_it_hides_something(a, wrapper):
    def put_global(tile):
        return moorings.Team(a, [a.id]).put_global(tile, (0, 0), (2, 2))[...]

    def run(tile):
        return moorings.Team(a, [a.id]).plan((0, 0), (2, 2), np.s_[:, :]).run(tile)

    sst = [[10.0, 12.0], [14.0, 1e20]]
    for call in put_global, run:
        assert call(WRAPPERS[wrapper](np.ma.masked_less(sst, 0))).tolist() == sst
        with pytest.raises(moorings.Refused, match="no mask"):
            call(WRAPPERS[wrapper](np.ma.masked_greater(sst, 1e19)))


# Bug 3363: a root's NaN is refused as another fill value.


def fill_with_nans(a, b, control=False):
    root, other = (moorings.Team(it, [a.id, b.id]) for it in (a, b))
    nan = np.nan if control else -np.nan  # As inf - inf is, on x86.
    with ThreadPoolExecutor(1) as pool:
        put = pool.submit(other.put_global, [1.0], 0, 2, fill_value=nan, timeout=10)
        try:
            assert np.isnan(root.put_global(None, None, 2, fill_value=np.nan, timeout=10)[1])
        except moorings.Refused as error:
            return f"{error}; the other rank raised {put.exception()}"
    return None


def test_any_two_nans_agree_as_fill_values(a, b):
    wrong = fill_with_nans(a, b)
    demand(not wrong, wrong)


# Bug 3364: a record's fill value is refused for text that fits.


def fill_with_text(a, control=False):
    stations = a.put(np.zeros(1, [("sst", "f4"), ("code", "S3")]))
    fill = np.nan, b"n/a" if control else "n/a"
    try:
        assert moorings.GlobalArray((2,), [((0,), stations)], fill_value=fill)[1]["code"] == b"n/a"
    except moorings.Refused as error:
        return str(error)
    return None


def test_a_records_fill_value_may_give_text_for_a_field_of_bytes(a):
    wrong = fill_with_text(a)
    demand(not wrong, wrong)


# Bug 3366: a tile that is a deque of masked rows loses its mask.


def tile_masked_rows(a, control=False):
    days = deque([np.ma.masked_equal([15.0, 1e20], 1e20)] * 2, maxlen=2)
    try:
        array = moorings.Team(a, [a.id]).put_global(list(days) if control else days, (0, 0), (2, 2))
    except moorings.Refused:
        return None
    return f"the land reads as {array[:, 1]}"


def test_a_deque_of_masked_rows_is_refused_as_a_tile(a):
    wrong = tile_masked_rows(a)
    demand(not wrong, wrong)
