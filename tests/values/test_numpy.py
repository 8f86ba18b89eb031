"""NumPy takes a handle for its array, and a put does not mind NumPy being half imported."""

import datetime
import fractions
import json
import operator
import queue

import numpy as np
import pandas as pd
import pytest

import moorings
from support import await_empty, command, script

GRID = np.arange(60.0).reshape(3, 20)


def tickets(cluster):
    return json.loads(command("ls", "--json", node=cluster.nodes[0]).stdout)["tickets"]


@pytest.mark.parametrize(
    "array", [GRID, np.asfortranarray(GRID), np.array(2.5)], ids=["C", "F", "0d"]
)
def test_asarray_is_the_fetched_array_with_no_copy(a, array):
    handle = a.put(array)
    for taken in (np.asarray(handle), np.asarray(handle, float)):
        assert np.array_equal(taken, array) and not taken.flags.writeable
        assert np.shares_memory(taken, handle.fetch())


def test_a_copy_or_another_dtype_is_the_programs_own(a):
    handle = a.put(GRID)
    for own in (np.array(handle), np.asarray(handle, "f4")):
        assert np.array_equal(own, GRID) and own.flags.writeable
        assert not np.shares_memory(own, handle.fetch())


def test_saving_handles_saves_their_data_and_leaves_no_ticket(cluster, a, tmp_path):
    with a.put(GRID) as one, a.put(-GRID) as other:
        np.save(tmp_path / "one.npy", one)
        np.save(tmp_path / "list.npy", [one, other])
        np.savez(tmp_path / "named.npz", one, other=other)
    assert tickets(cluster) == []
    await_empty(a)
    assert np.array_equal(np.load(tmp_path / "one.npy"), GRID)
    assert np.array_equal(np.load(tmp_path / "list.npy"), [GRID, -GRID])
    with np.load(tmp_path / "named.npz") as named:
        assert np.array_equal(named["arr_0"], GRID) and np.array_equal(named["other"], -GRID)


@pytest.mark.parametrize("value, advice", [(b"tide", "frombuffer"), ({"sst": GRID}, "fetch")])
@pytest.mark.parametrize("save", [np.save, np.savez])
def test_saving_a_handle_to_anything_else_is_refused(cluster, a, tmp_path, save, value, advice):
    with a.put(value) as handle:
        for argument in (handle, [handle, handle]):
            with pytest.raises(moorings.Refused, match=f"not an array.*{advice}"):
                save(tmp_path / "file", argument)
    assert tickets(cluster) == []


@pytest.mark.parametrize("save", [np.save, np.savez, np.savez_compressed])
def test_saving_handles_inside_an_object_is_refused(cluster, a, tmp_path, save):
    with a.put(GRID) as handle:
        for argument in {"sst": handle}, np.array([handle, None], dtype=object):
            with pytest.raises(moorings.Refused, match="none of its data.*savez"):
                save(tmp_path / "file", argument)
    assert tickets(cluster) == []


class Coast(np.ma.MaskedArray):
    pass


MASKED = np.ma.masked_equal([10.0, 20.0, 1e20], 1e20)


@pytest.mark.parametrize(
    "array",
    [MASKED, MASKED.view(Coast), MASKED.astype(object), MASKED.astype("f8,f8")],
    ids=["plain", "subclass", "objects", "records"],
)
def test_numpy_never_computes_with_what_lies_under_a_mask(a, array):
    handle = a.put(array)
    for function in np.mean, np.sum, np.argmax, np.sqrt, np.asarray, np.ma.mean, np.ma.array:
        for argument in handle, [handle, handle]:
            with pytest.raises(moorings.Refused, match=r"masked.*fetch\(\)"):
                function(argument)
    # These never ask for the data.
    assert np.array_equal(np.ma.getmaskarray(handle), np.ma.getmaskarray(array))
    if not array.dtype.names:
        assert np.ma.is_masked(handle) and np.ma.count_masked(handle) == array.mask.sum()


@pytest.mark.parametrize("mask", [np.ma.nomask, False], ids=["no mask", "all false"])
def test_numpy_takes_a_masked_array_that_hides_nothing(a, mask):
    handle = a.put(np.ma.array(GRID, mask=mask))
    assert np.mean(handle) == np.ma.mean(handle) == GRID.mean()


def test_a_dropped_handle_is_no_array(a):
    with a.put(GRID) as handle:
        pass
    with pytest.raises(moorings.HandleDropped):
        np.asarray(handle)


@pytest.mark.parametrize("otypes", [None, [float]])
def test_vectorize_maps_over_the_elements(a, otypes):
    albedo = np.vectorize(lambda kind: 0.3 if kind == 0 else 0.06, otypes)
    handle = a.put(GRID)
    assert albedo(handle).tolist() == albedo(GRID).tolist()
    assert albedo([handle, handle]).tolist() == albedo([GRID, GRID]).tolist()
    with pytest.raises(moorings.Refused, match="masked"):
        albedo(a.put(np.ma.masked_less(GRID, 9)))


def test_vectorize_leaves_other_handles_as_they_are(a):
    grid, table = a.put(GRID), a.put({})
    same = np.vectorize(lambda each: each, [object])
    assert same(np.array([grid, table], dtype=object)).tolist() == [grid, table]
    assert same(table).item() is table
    assert np.vectorize(lambda _: grid, [object])(0).item() is grid


def test_numpys_truth_value_is_no_position(a):
    class Before23(np.ndarray):
        """As `numpy.bool_` was."""

        def __index__(self):
            return int(self.item())

    handle = a.put(GRID)
    for truth in np.False_, np.True_, np.array(True).view(Before23):
        for index in truth, (0, truth):
            with pytest.raises(moorings.BadIndex):
                handle[index]


def test_an_array_of_objects_keeps_handles_as_they_are(a):
    handles = [a.put(GRID), a.put(b"tide"), None]
    objects = np.array(handles, dtype=object)
    assert objects.shape == (3,) and all(x is y for x, y in zip(objects, handles, strict=True))


def test_an_object_can_be_put_while_another_thread_is_importing_numpy(cluster):
    program = """
        import fractions, sys, threading, moorings

        begun = threading.Event()

        def hold_numpy(event, arguments):
            if event == "import" and arguments[0].startswith("numpy."):
                begun.set()
                threading.Event().wait()

        worker = moorings.connect(sys.argv[1])
        sys.addaudithook(hold_numpy)
        threading.Thread(target=__import__, args=["numpy"], daemon=True).start()
        begun.wait()
        assert not hasattr(sys.modules["numpy"], "ndarray")
        print(worker.put([fractions.Fraction(1, 3)]).fetch()[0])
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.stdout.readline() == "1/3\n"


@pytest.mark.parametrize(
    "array",
    [
        np.arange(4, dtype=">f4").view(np.recarray),
        np.arange(8).astype(">M8[s]").view(np.recarray)[::2],
        np.ma.array([1, 2, 3], object, mask=[0, 1, 0], hard_mask=True),
        np.ma.array(np.arange(3, dtype=">f8").view(np.recarray), mask=[0, 1, 0], hard_mask=True),
        np.ma.array(np.zeros(2, ">f4,O"), mask=[(0, 1), (1, 0)], hard_mask=True),
    ],
    ids=["subclass", "strided times", "objects", "masked subclass", "fields"],
)
def test_a_pickled_array_keeps_its_byte_order_and_its_hard_mask(a, array):
    for got in a.put(array).fetch(), a.put([array]).fetch()[0]:
        assert (type(got), got.dtype, got.tolist()) == (type(array), array.dtype, array.tolist())
        if np.ma.isMaskedArray(array):
            assert got.hardmask and got.fill_value == array.fill_value


@pytest.mark.parametrize("element", [False, True, "årctic", b"sea", 3j])
def test_a_list_of_handles_to_single_elements_is_their_data(a, element):
    arrays = [np.array(element)] * 2
    handles = list(map(a.put, arrays))
    got = np.array(handles)
    assert (got.dtype, got.tolist()) == (arrays[0].dtype, np.array(arrays).tolist())
    assert np.all(handles) == np.all(arrays)
    assert np.array([handles, arrays], bool).tolist() == [[bool(element)] * 2] * 2
    assert repr(handles[0]).startswith("<Handle")
    with pytest.raises(TypeError):
        float(handles[0])


@pytest.mark.parametrize("element", [np.longdouble(1) / 3, b"\xff", np.zeros((), "?,?")], ids=repr)
def test_a_single_element_that_numpy_would_misread_in_a_list_is_refused(a, element):
    handle = a.put(np.array(element))
    assert np.asarray(handle) == element
    is_real = handle.dtype.kind == "f"  # For that NumPy calls `float`, which no handle answers.
    error, words = (TypeError, "Handle") if is_real else (moorings.Refused, "fetch")
    with pytest.raises(error, match=words):
        np.array([handle])


@pytest.mark.parametrize(
    "element",
    [
        *(2.5, np.float32(0.1), -7, np.uint64(2**64 - 1), np.datetime64(5, "D")),
        *(np.longdouble(1) / 3, b"\xff", np.zeros((), "?,?")),
    ],
    ids=repr,
)
def test_a_list_of_handles_to_single_numbers_or_times_is_an_error(a, element):
    handle = a.put(np.array(element))
    with pytest.raises((TypeError, ValueError)):
        np.array([handle])
    assert np.array([handle.fetch()])[0] == element


def test_a_handle_that_is_assigned_to_one_element_is_its_data(a):
    flags = np.ones(1, bool)
    flags[0] = a.put(np.array(False))
    assert not flags[0]


@pytest.mark.parametrize("dtype", [bool, "U40", "S40"])
@pytest.mark.parametrize(
    "element",
    [False, 0, -7, np.float32(0.1), np.longdouble(0), 0j, "", "sea", b"sea", np.datetime64(5, "D")],
    ids=repr,
)
def test_every_way_to_set_one_element_takes_a_handle_for_its_data(a, element, dtype):
    array = np.array(element)
    got = np.ones(3, dtype)
    got[0] = a.put(array)
    got.flat[1] = a.put(array)
    got[2:].fill(a.put(array))
    assert got.tolist() == [array.astype(dtype).item()] * 3


SINGLES = [
    *(np.True_, np.False_, np.float32(0), np.str_(""), False, 0, 1.5, fractions.Fraction(0)),
    *(np.ones((1, 1)), np.zeros(1, bool), np.ma.zeros(1), np.array([None])),
]


@pytest.mark.parametrize("value", SINGLES, ids=repr)
def test_a_handle_to_any_other_single_element_is_neither_true_nor_false(a, b, value):
    a.send(b, handle := a.put(value))
    flags = np.zeros(1, bool)
    for each in handle, b.recv(timeout=10).body:
        for use in bool, flags.fill, lambda each: operator.setitem(flags, 0, each):
            with pytest.raises((TypeError, ValueError)) as raised:
                use(each)
            # NumPy puts an error of its own around what looks like a sequence's.
            assert "handle.fetch()" in str(raised.value.__cause__ or raised.value)
        assert type(each.fetch()) is type(value) and each.fetch() == value
        assert str(each) == (repr(each) if isinstance(value, np.ndarray) else str(value))
    assert not flags[0]


@pytest.mark.parametrize("dtype", ["U40", "S40"])
def test_an_array_of_text_takes_a_handle_to_a_scalar_or_a_text_for_its_value(a, dtype):
    numpys = np.str_("sea"), np.bytes_(b"sea"), np.float32(0.1), np.datetime64(5, "D")
    for value in "sea", "", -7, 1.5, True, *numpys:
        names = np.zeros(2, dtype)
        names[0], names[1] = value, (handle := a.put(value))
        assert names[0] == names[1] and repr(handle).startswith("<Handle")
    with pytest.raises(moorings.Refused, match="fetch"):
        str(a.put(np.bytes_(b"\xff")))


def test_a_handle_to_one_nan_is_not_compared_with_itself(a):
    numpys = np.float32("nan"), np.datetime64("NaT"), np.array(np.nan), np.full((1, 1), np.nan)
    for value in float("nan"), complex(0, np.nan), np.array([np.nan], object), *numpys:
        handle, _, _, late = with_its_stand_ins(a, value)
        for compare in operator.eq, operator.ne:
            with pytest.raises(TypeError, match="not a number"):
                compare(handle, handle)
        assert handle == late and handle in [handle] and {handle: 1}[handle]


def test_any_other_single_value_is_equal_to_itself(a):
    for value in 1.5, 7, np.array(1.5), np.ones(1, int), np.ma.masked_all(1), "nan", b"", [np.nan]:
        handle = a.put(value)
        assert (handle == handle) is True and (handle != handle) is False


def test_an_array_that_is_compared_with_itself_gives_a_truth_but_no_mask(a):
    sst = np.array([10.0, np.nan, 20.0])
    for stored in *with_its_stand_ins(a, sst), moorings.GlobalArray((3,), [((0,), a.put(sst))]):
        same, differs = stored == stored, stored != stored
        assert same and not differs and (same, differs) == (True, False)
        assert sum(each == stored for each in (stored, None, stored)) == 2
        for mask in same, differs:
            for use in np.any, sst.__getitem__, sst.__mul__, lambda it: np.where(it, 0, sst):
                with pytest.raises(TypeError, match="compared with itself"):
                    use(mask)


def test_a_column_of_comparisons_with_a_handle_selects_no_wrong_rows(a):
    handles = pd.Series([a.put(np.zeros(2)) for _ in range(3)], dtype=object)
    days, mask = pd.Series([10, 11, 12]), handles.map(lambda each: each == handles[2])
    for select in days.__getitem__, days.loc.__getitem__, days.get:
        with pytest.raises(TypeError, match="compared with itself"):
            select(mask)
    assert list(days[mask.astype(bool)]) == list(days[handles == handles[2]]) == [12]


def test_a_dropped_handle_can_be_filtered_out_of_a_list(a, b):
    handles = [a.put(5), a.put(np.array(1.5)), a.put(np.nan), b.put(2.5)]
    b.close()
    for done in handles[:3]:
        done.drop()
    for done in handles:
        assert len([each for each in handles if each != done]) == 3


def test_masking_land_by_comparing_a_handle_is_refused(a):
    handle = a.put(np.array([10.0, -999.0, 20.0]))
    with pytest.raises(TypeError, match=r"compare handle\.fetch\(\)"):
        np.nanmean(np.where(handle == -999, np.nan, handle))
    for land in handle.fetch() == -999, handle == np.float64(-999), ~(handle != np.array(-999)):
        assert np.nanmean(np.where(land, np.nan, handle)) == 15


def with_its_stand_ins(worker, value):
    """A handle, and what pools and Dask give in its place during a fault."""
    from moorings._pools._unloaded import UnloadedHandle, UnsentHandle
    from moorings.dask._pickles import LateHandle

    handle, fault = worker.put(value), moorings.Unavailable("away")
    ticket = worker.dumps(handle, reusable=True)
    yield handle
    yield UnloadedHandle((ticket, handle.id.partition("-")[0], worker.address))
    yield UnsentHandle(handle.id, hash(handle), handle._meta, fault)
    yield LateHandle(fault, ticket, None)


@pytest.mark.parametrize(
    "value, others",
    [
        (GRID, [-999, 0.5, True, 3j, fractions.Fraction(1, 2), [0, 1], ((0.5,),), range(20)]),
        (5, [5]),
        (b"tide", [0]),
        (np.array(["sea", "land"]), ["sea", np.str_("sea"), ["sea", "land"]]),
        (np.array([b"sea"]), [b"sea"]),
        (np.array(["sea", None]), ["sea"]),
        (np.ma.array(["sea", "land"]), ["sea"]),
        (np.zeros(2, "M8[D]"), [datetime.date(1970, 1, 1)]),
    ],
    ids=["reals", "number", "bytes", "text", "ASCII", "objects", "masked text", "dates"],
)
def test_a_handle_is_not_compared_with_what_could_be_its_elements(a, value, others):
    for handle in with_its_stand_ins(a, value):
        for other in others:
            for compare in operator.eq, operator.ne:
                for operands in (handle, other), (other, handle):
                    with pytest.raises(TypeError, match="fetch"):
                        compare(*operands)


@pytest.mark.parametrize("value", [GRID, 5, b"STOP", {}], ids=lambda value: type(value).__name__)
def test_a_handle_is_unequal_to_a_sentinel(a, value):
    for handle in with_its_stand_ins(a, value):
        for sentinel in None, "STOP", b"", (), ("stop", 1), object():
            assert (handle == sentinel, handle != sentinel) == (False, True)
        (items := queue.SimpleQueue()).put(handle)
        items.put("STOP")
        assert list(iter(items.get, "STOP")) == [handle]


def test_handles_are_equal_only_if_they_are_to_the_same_stored_value(a):
    handle, *stand_ins = with_its_stand_ins(a, GRID)
    alike = a.put(GRID)
    for each in handle, *stand_ins:
        assert (each == handle, handle == each, each != handle) == (True, True, False)
        assert (each == alike, alike == each, alike != each) == (False, False, True)


def test_a_masked_element_is_refused(a):
    with pytest.raises(moorings.Refused, match="masked"):
        np.ones(1, bool)[0] = a.put(np.ma.array(True, mask=True))


def test_what_a_handle_answers_does_not_depend_on_who_has_asked_for_its_array(a):
    handle = a.put(np.array(0.0))
    before = bool(handle), str(handle)
    _, *after = [use(handle) for use in (np.asarray, bool, str)]
    assert before == tuple(after) == (bool(handle), str(handle)) == (False, "0.0")


@pytest.mark.parametrize(
    "value", [np.zeros(2), np.zeros(0), np.ma.zeros(2), b"", [], None], ids=repr
)
def test_any_other_handle_is_true_and_prints_as_a_handle_without_a_fetch(a, value):
    (handle := a.put(value)).drop()
    assert handle and str(handle) == repr(handle)


def test_a_handle_to_an_empty_text_is_true_without_a_fetch(a):
    (handle := a.put("")).drop()
    assert handle and handle.shape is None


def test_pandas_takes_a_handle_for_its_array(a):
    handle = a.put(np.array([1.0, np.nan, 3.0]))
    assert np.array_equal(pd.isna(handle), [False, True, False])
    assert pd.Series([1.0, 2, 3]).clip(lower=handle).tolist() == [1, 2, 3]


def test_fields_that_are_laid_over_a_number_are_kept(a):
    array = np.arange(3, dtype=np.dtype(("i4", {"low": ("i2", 0), "high": ("i2", 2)})))
    for got in a.put(array).fetch(), a.put(array)[:], a.put([array]).fetch()[0]:
        assert (got.dtype.fields, got.tolist()) == (array.dtype.fields, [0, 1, 2])


@pytest.mark.parametrize("kind", "gG")
def test_swapped_long_doubles_in_an_object_stay_swapped(a, kind):
    array = GRID.astype(np.dtype(kind).newbyteorder())
    for each in array, array.T, array[:, ::2]:
        [got] = a.put([each]).fetch()
        assert got.dtype == each.dtype and np.array_equal(got, each)


@pytest.mark.parametrize("kind", "gGd")
def test_swapped_numbers_in_a_message_or_a_ticket_stay_swapped(a, kind):
    array = GRID.astype(np.dtype(kind).newbyteorder())
    for each in array, array.T, array[:, ::2]:
        a.send(a, each)
        for got in a.recv().body, a.loads(a.dumps(each)), a.loads(a.dumps((each, lambda: 0)))[0]:
            assert got.dtype == each.dtype and np.array_equal(got, each)


def test_a_masked_array_that_hides_nothing_can_be_given_another_shape(a):
    x, y = np.ma.array([1.0, 2, 3, 5], mask=False), np.ma.array([2.0, 4, 7, 7], mask=False)
    assert np.ma.cov(a.put(x), a.put(y)).tolist() == np.ma.cov(x, y).tolist()
    assert np.ma.getmaskarray(np.ma.array(a.put(x), ndmin=2)).shape == (1, 4)


@pytest.mark.parametrize("compare", [np.array_equal, np.array_equiv])
def test_a_comparison_does_not_call_a_value_different_that_it_could_not_read(a, compare):
    with a.put(GRID) as dropped:
        assert compare(dropped, GRID) and not compare(dropped, GRID + 1)
    for operands in (dropped, GRID), (GRID.tolist(), dropped), ([dropped], [GRID]):
        with pytest.raises(moorings.HandleDropped):
            compare(*operands)
    masked, listed = a.put(MASKED), a.put([1, 2])
    for operands in (masked, masked), (listed, [1, 2]), ([1, 2], listed), (listed, listed):
        with pytest.raises(moorings.Refused):
            compare(*operands)
    with pytest.raises(moorings.Refused):
        compare([listed, listed], [[1, 2], [1, 2]])


def test_a_comparison_of_a_list_of_handles_to_numbers_is_refused(a):
    with pytest.raises(TypeError, match="fetch"):
        np.array_equal([a.put(np.float64(2.5))], [2.5])


@pytest.mark.parametrize("compare", [np.array_equal, np.array_equiv])
@pytest.mark.parametrize(
    "element", [np.array(2.5), np.array(3), np.array("2027-01-08", "M8[D]"), np.float64(2.5)]
)
def test_a_list_of_handles_to_single_elements_is_never_called_unequal(a, compare, element):
    handle = a.put(element)
    for other in [element], np.array([element]), [a.put(element)]:
        for operands in ([handle], other), (other, [handle]):
            with pytest.raises(TypeError, match="fetch"):
                compare(*operands)
    assert compare([handle], [handle]) and handle != a.put(element)


def test_a_handle_is_not_compared_with_a_list_of_numpys_arrays_or_truths(a):
    rows = np.array([[True, False], [False, True]])
    for handle, other in (a.put(rows), list(rows)), (a.put(rows[0]), list(rows[0])):
        with pytest.raises(TypeError, match="fetch"):
            _ = handle == other


def test_numpy_calls_anything_unequal_that_it_cannot_make_an_array_of():
    class Lazy:
        def __array__(self, dtype=None, copy=None):
            return np.array(2.5)

    class Unreadable:
        def __array__(self, dtype=None, copy=None):
            raise OSError("the file is gone")

    for unread in [Lazy()], [Unreadable()]:
        assert not np.array_equal(unread, [2.5])


class Stations(np.ma.MaskedArray):
    def __getstate__(self):
        return super().__getstate__(), getattr(self, "units", None)

    def __setstate__(self, state):
        super().__setstate__(state[0])
        self.units = state[1]


class Field(np.ndarray):
    __slots__ = ("units",)

    def __reduce__(self):
        make, arguments, state = super().__reduce__()
        return make, arguments, (state, self.units)

    def __setstate__(self, state):
        super().__setstate__(state[0])
        self.units = state[1]


@pytest.mark.parametrize(("kind", "dtype"), [(Stations, "i4,f8"), (Field, ">f8")])
def test_a_subclass_keeps_the_attributes_that_its_pickle_does(a, kind, dtype):
    array = np.ones(3, dtype).view(kind)
    array.units = "degC"
    a.send(a, array)
    for got in a.put(array).fetch(), a.recv().body:
        assert (got.units, got.dtype, got.tolist()) == ("degC", array.dtype, array.tolist())


class Padded(np.ndarray):
    def __array_finalize__(self, _):
        self.interior = self.view(np.ndarray)[1:-1] if self.ndim else None

    def __setstate__(self, state):
        super().__setstate__(state)
        self.__array_finalize__(None)


def test_a_subclass_keeps_its_views_of_itself(a):
    a.send(a, np.zeros(4, ">f8").view(Padded))
    got = a.recv().body
    got.interior += 1
    assert got.tolist() == [0, 1, 1, 0]


class Halo(np.ndarray):
    def __array_finalize__(self, _):
        self.interior = None

    def __setstate__(self, state):
        super().__setstate__(state)
        self.interior = self.view(np.ndarray)[1:-1]


def test_one_that_only_unpickling_makes_has_its_numbers(a):
    assert a.put(np.arange(4, dtype=">f8").view(Halo)).fetch().interior.tolist() == [1, 2]


def test_filtering_out_a_lists_empty_places_never_throws_a_handle_away(a):
    with pytest.raises(TypeError, match="is not None"):
        list(filter(None, [a.put(np.float64(0)), None]))
    handles = [a.put(np.zeros(2)), None, a.put([])]
    handles[:] = filter(None, handles)
    assert len(handles) == 2


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("order", "CF")
def test_a_draft_is_sealed_as_its_array_is_by_then(a, order):
    reshaped, retyped, renamed = (
        a.create((2, 3), dtype, order=order) for dtype in ("f8", "f8", "f8,f8")
    )
    reshaped.array.resize(3, 2)
    retyped.array.dtype = "i8"
    renamed.array.dtype.names = "lat", "lon"
    for draft in reshaped, retyped, renamed:
        draft.array.flat = np.arange(6).astype(draft.array.dtype)
        expected = draft.array.copy()
        got = draft.seal().fetch()
        assert (got.dtype, got.tolist()) == (expected.dtype, expected.tolist())
