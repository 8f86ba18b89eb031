"""What becomes of an object's class, and of an object that pickles itself badly."""

import asyncio
import bz2
import collections
import contextvars
import copyreg
import gc
import logging
import os
import pickle
import signal
import subprocess
import sys
import time
import weakref
import zlib
from concurrent.futures import ThreadPoolExecutor

import cloudpickle
import pytest

import moorings
from moorings import _pickling, aio
from support import MB, SETTLE_SECONDS, await_empty, run_child, takes
from support.faults import paused


def elsewhere(code, data=b""):
    """Runs `code` in another process. It has `data`, and leaves its answer in `out`."""
    start = """import cloudpickle, enum, pickle, sys
from moorings import _pickling
dump, data = lambda value: bytes(_pickling.dump(value)[0]), sys.stdin.buffer.read()
"""
    script = f"{start}{code}\nsys.stdout.buffer.write(pickle.dumps(out))"
    run = [sys.executable, "-c", script]
    return pickle.loads(subprocess.check_output(run, input=data, timeout=20))


def comes_home(cls):
    code = "buoy = pickle.loads(data); buoy.cache[1] = 1; out = dump(buoy)"
    return (
        isinstance(pickle.loads(elsewhere(code, _pickling.dump(cls())[0])), cls) and not cls.cache
    )


def test_a_class_without_methods_is_known_when_it_comes_home_changed():
    assert comes_home(type("Buoy", (), {"cache": {}}))


def test_a_class_that_cloudpickle_has_dumped_first_is_known_when_it_comes_home():
    cls = type("Buoy", (), {"cache": {}})
    cloudpickle.dumps(cls)
    assert comes_home(cls)


def test_a_class_that_cloudpickle_has_dumped_and_loaded_is_known_when_it_comes_home():
    cls = type("Buoy", (), {"cache": {}})
    assert pickle.loads(cloudpickle.dumps(cls)) is cls
    assert comes_home(cls)


def test_a_set_that_its_members_refer_to_is_pickled_in_time():
    code = """class Station:
    ALL = set()
for number in range(2000):
    station = Station()
    station.number, station.network = number, Station.ALL
    Station.ALL.add(station)
out = dump(station)"""
    assert len(pickle.loads(elsewhere(code)).network) == 2000


def test_a_relayed_class_is_the_same_though_its_set_shows_addresses():
    code = """class Station:
    def __repr__(self):
        return hex(id(self))
Station.ALL = {Station() for _ in range(200)}
for number, station in enumerate(Station.ALL):
    station.number = number
out = dump(station)"""
    straight = elsewhere(code)
    relayed = elsewhere("out = dump(pickle.loads(data))", straight)
    assert type(pickle.loads(straight)) is type(pickle.loads(relayed))


@pytest.mark.parametrize("first", ["dump", "cloudpickle.dumps"])
@pytest.mark.parametrize("second", ["dump", "cloudpickle.dumps"])
def test_an_older_instance_follows_the_latest_load_as_with_plain_cloudpickle(first, second):
    code = f"""class Model:
    def step(self):
        return self.days * dt
Model.days, dt = 1, 60
out = [{first}(Model())]
Model.days, dt = 2, 300
out.append({second}(Model()))"""
    early, late = elsewhere(code)
    older = pickle.loads(early)
    assert older.step() == 60
    assert type(pickle.loads(late)) is type(older) and older.step() == 600
    assert pickle.loads(early).step() == older.step() == 60


def test_a_class_is_not_filled_in_by_another_of_its_name(monkeypatch):
    first, second = (elsewhere(f"class Model: dt = {dt}\nout = dump(Model())") for dt in (60, 600))
    copy = type(pickle.loads(first))
    monkeypatch.setattr(sys.modules["__main__"], "Model", copy, raising=False)
    assert type(pickle.loads(second)) is copy and copy.dt == 60


@pytest.mark.parametrize("value", ["1", "(1, 2)", "[1]", "{'order': 1}"])
def test_a_functions_enumeration_has_the_members_of_cloudpickles_copy(value):
    code = f"""def make():
    class Scheme(enum.Enum):
        EULER = {value}
        def is_plain(self):
            return self.value == {value}
    return Scheme
scheme = make()
out = dump(scheme.EULER), cloudpickle.dumps(scheme.EULER)"""
    stored, task = elsewhere(code)
    for _ in range(2):
        assert pickle.loads(task) is pickle.loads(stored)


def test_a_copy_is_not_taken_for_the_original_because_it_was_dumped():
    code = """class Model:
    dt = 600
stored = dump(Model())
Model.dt = 60
out = stored, cloudpickle.dumps(Model)"""
    stored, task = elsewhere(code)
    brought = pickle.loads(task)
    cloudpickle.dumps(brought)
    assert type(pickle.loads(stored)) is brought and brought.dt == 600


POINT = """import abc, weakref, numpy as np
class Point:
    def __init__(self, inner=None):
        self.inner = inner
points = [Point(Point(number)) for number in range(40)]
"""
RING = """points = [Point() for _ in range(40)]
for number, point in enumerate(points):
    point.inner = {points[number - 1], points[number - 39]}
"""
KINDS = "kinds = [type('Kind', (), {'number': number}) for number in range(40)]\n"
ALIKE = {
    "deep differences": "Key.ALL = set(points)",
    "a ring": RING + "Key.ALL = frozenset(points)",
    "constants among them": "Key.ALL = {None, 0.5, ('a', 1), *((point, 1) for point in points)}",
    "lambdas": "Key.ALL = {lambda number=number: number for number in range(40)}",
    "namesakes": KINDS + "Key.ALL = set(kinds)",
    "a base's set": "Key.ALL = set(points)\nclass Key(Key): pass",
    "a weak set": "Key.ALL, Key.points = weakref.WeakSet(points), points",
    "a subclass of set": "Key.ALL = type('Points', (set,), {})(points)",
    "registered": KINDS + "class Key(abc.ABC): pass\nKey.kinds = list(map(Key.register, kinds))",
    "a shared dtype": "Key.depths, Key.dt = np.zeros(3), np.float64(60)",
}


@pytest.mark.parametrize("name", ALIKE)
def test_a_class_is_the_same_after_two_relays_whatever_is_in_its_sets(name):
    relayed = straight = elsewhere(f"{POINT}class Key: pass\n{ALIKE[name]}\nout = dump(Key)")
    # The second load makes objects that the class does not take.
    relay = "key = pickle.loads(data); pickle.loads(data); out = dump(key)"
    for _ in range(2):
        relayed = elsewhere(relay, relayed)
    assert pickle.loads(straight) is pickle.loads(relayed)


def test_a_relayed_class_is_the_same_if_what_was_sent_is_its_own_set():
    straight = elsewhere(f"{POINT}Point.ALL = set(points)\nout = dump(Point.ALL)")
    relayed = elsewhere("out = dump(pickle.loads(data))", straight)
    assert len(set(map(type, pickle.loads(straight) | pickle.loads(relayed)))) == 1


def test_a_class_that_a_relay_has_changed_is_the_same_class_with_that_change():
    straight = elsewhere("class Key: LEVELS = {1}\nout = dump(Key)")
    changed = elsewhere("key = pickle.loads(data); key.LEVELS.add(2); out = dump(key)", straight)
    assert pickle.loads(straight) is (key := pickle.loads(changed)) and key.LEVELS == {1, 2}


def test_nothing_keeps_a_copy_alive():
    data = elsewhere(f"{POINT}Point.ALL = set(points)\nout = dump(Point)")
    copy = weakref.ref(pickle.loads(data))
    gc.collect()
    assert copy() is None


def is_the_copy_that_cloudpickle_brought(code):
    stored, task = elsewhere(f"{POINT}{code}\nout = dump(Key), cloudpickle.dumps(Key)")
    return pickle.loads(task) is pickle.loads(stored)


@pytest.mark.parametrize("dtype", ["f8", "f2", "i1", "?"])
@pytest.mark.parametrize("mask", ["[0, 1]", "np.ma.nomask"])
def test_cloudpickles_copy_serves_though_it_has_a_masked_array(dtype, mask):
    code = f"import numpy as np\nclass Key: DEPTH = np.ma.array([1, 2], {dtype!r}, mask={mask})"
    assert is_the_copy_that_cloudpickle_brought(code)


def test_cloudpickles_enumeration_serves_though_it_uses_a_masked_array():
    code = """import numpy as np
def make(depths):
    class Coast(enum.Enum):
        EAST = 0
        def depth(self):
            return depths[self.value]
    return Coast
coast = make(np.ma.array([1.0, 2], mask=[0, 1]))
out = dump(coast.EAST), cloudpickle.dumps(coast.EAST)"""
    stored, task = elsewhere(code)
    assert pickle.loads(task) is pickle.loads(stored)


def test_cloudpickles_copy_serves_though_it_has_a_strided_array_in_fortran_order():
    code = "import numpy as np\nclass Key: DEPTH = np.ones((4, 6), order='F')[1:-1, 1:-1]"
    assert is_the_copy_that_cloudpickle_brought(code)


def test_cloudpickles_copy_serves_though_nothing_gives_its_set_an_order():
    assert is_the_copy_that_cloudpickle_brought(f"{RING}class Key: ALL = set(points)")


FIELD = """import numpy as np
DEPTH = np.ma.array([1, 2], mask=[0, 1])
class Cell:
    def depth(self):
        return DEPTH
"""
ARRAYS = {
    "masked": "pass",
    "no mask": "DEPTH = np.ma.array([1.0, 2])",
    "a default that does not fit": "DEPTH = DEPTH.astype('f4'); DEPTH.filled()",
    "hard and swapped": "DEPTH = np.ma.array([1, 2], '>i2', mask=[0, 1], hard_mask=True)",
    "a table": "DEPTH = np.ma.zeros(2, 'f4,i1')",
    "strided": "DEPTH = np.ones((4, 6), order='F')[1:-1, 1:-1]",
    "strided times": "DEPTH = np.ones((4, 6), 'm8[s]', order='F')[1:-1, 1:-1]",
    "strided and masked": "DEPTH = np.ma.masked_less(np.eye(5), 1).T[1:-1, 1:]",
    "objects": "DEPTH = np.ma.array([None, 1], mask=[0, 1], hard_mask=True); DEPTH.filled()",
    "objects in a cycle": "DEPTH = np.ma.array([None, 1]); DEPTH[0] = {'in': DEPTH}",
    "a subclass": "DEPTH = DEPTH.view(type('Depths', (np.ma.MaskedArray,), {}))",
    "a table with objects": "DEPTH = np.ma.array([(None, 1)], 'O,i1')",
    "one mask for two": "Cell.salt = np.ma.array([3, 4], mask=DEPTH.mask)",
}


@pytest.mark.parametrize("name", ARRAYS)
def test_a_class_is_the_same_after_two_relays_whatever_arrays_it_uses(name):
    relayed = straight = elsewhere(f"{FIELD}{ARRAYS[name]}\nout = dump([DEPTH, Cell])")
    for _ in range(2):
        relayed = elsewhere("out = dump(pickle.loads(data))", relayed)
    assert pickle.loads(straight)[1] is pickle.loads(relayed)[1]


def test_a_read_only_masked_array_beside_a_class_arrives_writable_in_a_message():
    code = "DEPTH.flags.writeable = DEPTH._mask.flags.writeable = False; out = dump([DEPTH, Cell])"
    depth, _ = pickle.loads(elsewhere(FIELD + code))
    depth[1] = 5
    assert depth.tolist() == [1, 5]


def test_cloudpickles_copy_serves_though_it_has_a_big_endian_masked_array():
    code = "import numpy as np\nclass Key: DEPTH = np.ma.array([1, 2], '>f4', mask=[0, 1])"
    assert is_the_copy_that_cloudpickle_brought(code)


def test_a_change_of_byte_order_reaches_the_copy():
    code = """import numpy as np
class Key: DEPTH = np.ma.array([1, 2], ">f4", mask=[0, 1])
first = dump(Key)
Key.DEPTH = Key.DEPTH.astype("<f4")
out = first, dump(Key)"""
    assert [pickle.loads(each).DEPTH.dtype.str for each in elsewhere(code)] == [">f4", "<f4"]


def test_a_cache_that_is_not_pickled_makes_no_second_class():
    code = """class Stencil:
    def __getstate__(self):
        return {"number": self.number}
class Key:
    ALL = {Stencil(), Stencil()}
for number, stencil in enumerate(Key.ALL):
    stencil.cache, stencil.number = 0, number
first = dump(Key)
for stencil in Key.ALL:
    stencil.cache = 1 - stencil.number
out = first, dump(Key)"""
    first, second = elsewhere(code)
    assert pickle.loads(first) is pickle.loads(second)


def is_the_same_after_a_failed_load(code):
    fails = "class Late: __reduce__ = lambda self: (eval, ('__import__(\"sys\").is_ready',))"
    straight, failing = elsewhere(f"{POINT}{fails}\n{code}\nout = dump(key), dump([sent, Late()])")
    relay = """try:
    pickle.loads(data)
except AttributeError:
    sys.is_ready = True
else:
    sys.exit("it did not fail")
sent = pickle.loads(data)[0]
out = dump(sent if isinstance(sent, type) else type(sent.pop()))"""
    return pickle.loads(straight) is pickle.loads(elsewhere(relay, failing))


def test_a_relayed_class_is_the_same_though_its_first_load_failed_later_on():
    assert is_the_same_after_a_failed_load("class Key: ALL = set(points)\nkey = sent = Key")


def test_a_relayed_class_is_the_same_though_a_load_that_began_with_its_set_failed():
    assert is_the_same_after_a_failed_load(f"{RING}key = Point; sent = Point.ALL = set(points)")


@pytest.mark.parametrize("change", ["fill_value = 7", "mask = [1, 0]", "harden_mask()"])
@pytest.mark.parametrize(
    "array",
    ["array([1.0, 2])", "array([None, 1])", "array([1, 2]).view(type('D', (type(DEPTH),), {}))"],
)
def test_each_load_brings_a_masked_array_as_it_was_sent(array, change):
    code = f"""DEPTH = np.ma.{array}
Cell.seen = lambda: (DEPTH.tolist(), DEPTH.hardmask, DEPTH.fill_value)
out = [(dump(Cell), Cell.seen())]
DEPTH.{change}
out.append((dump(Cell), Cell.seen()))"""
    sent, seen = zip(*elsewhere(FIELD + code), strict=True)
    assert [pickle.loads(each).seen() for each in sent] == list(seen)


def test_a_relayed_class_is_the_same_though_numpy_refuses_its_own_fill_value():
    code = "DEPTH = np.ma.array([1, 2], 'm8[6h]', mask=[0, 1]); DEPTH.fill_value\nout = dump(Cell)"
    straight = elsewhere(FIELD + code)
    relayed = elsewhere("out = dump(pickle.loads(data))", straight)
    assert pickle.loads(straight) is pickle.loads(relayed)


def test_a_class_and_its_handles_are_freed_though_an_instance_was_a_message():
    with moorings.LocalCluster(hosts=2, memory="64MiB") as cluster:
        with moorings.connect(cluster.nodes[0].address, name="sender") as worker:
            cls = type("Grid", (), {"depths": worker.put(b"depths")})
            worker.send("sender", cls())
            assert type(worker.recv(timeout=20).body) is cls
            grid = weakref.ref(cls)
            del cls
            gc.collect()
            assert grid() is None


def test_a_relayed_class_is_the_same_though_it_uses_a_masked_subclass_of_times():
    code = "DEPTH = np.ones(2, 'm8[s]').view(type('Lags', (np.ma.MaskedArray,), {}))"
    straight = elsewhere(f"{FIELD}{code}\nout = dump(Cell)")
    relayed = elsewhere("out = dump(pickle.loads(data))", straight)
    assert pickle.loads(straight) is pickle.loads(relayed)


# Moorings never looks inside bytes, so an object may not pickle a handle for itself in a call.

VALUE = b"tide" * 25_000


class Compressed:
    def __init__(self, sst):
        self.sst = sst

    def __getstate__(self):
        return zlib.compress(pickle.dumps(self.sst))

    def __setstate__(self, state):
        self.sst = pickle.loads(zlib.decompress(state))


class Reduced(Compressed):
    def __reduce__(self):
        return pickle.loads, (pickle.dumps(self.sst),)


class Cached(Compressed):
    state = None

    def __getstate__(self):
        self.state = self.state or super().__getstate__()
        return self.state


class Hook:
    """Calls a function as it is pickled."""

    def __init__(self, function):
        self.function = function

    def __getstate__(self):
        self.function()


CALLS = {
    "put": lambda worker, value: worker.put(value),
    "send": lambda worker, value: worker.send(worker, value),
    "dumps": lambda worker, value: worker.dumps(value),
    "publish": lambda worker, value: worker.publish("state", value),
}


def refusal():
    return pytest.raises(moorings.Refused, match="return the handle itself")


@pytest.mark.parametrize("call", CALLS)
def test_an_object_that_pickles_its_own_handle_is_refused_and_leaves_nothing(a, call):
    with a.put(VALUE) as handle:
        for kind in Compressed, Reduced, Cached:
            for value in kind(handle), [lambda: "with definitions", kind([handle])]:
                with refusal():
                    CALLS[call](a, value)
    assert a.published() == []
    with pytest.raises(moorings.Timeout):
        a.recv(timeout=0.1)
    gc.collect()
    await_empty(a)


def test_a_send_to_nobody_of_an_object_that_pickles_its_own_handle_leaves_no_ticket(a):
    with a.put(VALUE) as handle, refusal():
        a.send("nobody", Compressed(handle), timeout=0.1)
    await_empty(a)


@pytest.mark.parametrize("call", CALLS)
def test_an_asyncio_call_is_refused_without_waiting_for_its_node_or_reading_its_data(
    cluster, a, call
):
    async def refused(value):
        with refusal():
            await CALLS[call](aio.Worker(a), value)

    terabyte = bz2.compress(bytes(32 * MB)) * 32768
    with a.put(VALUE) as handle, paused(cluster.nodes[0].pid), takes(at_most=0.3):
        asyncio.run(refused([terabyte, Compressed(handle)]))
    await_empty(a)


def test_an_object_that_pickles_a_state_with_no_handle_is_put(a):
    assert a.put(Compressed([1, 2])).fetch().sst == [1, 2]


def test_an_object_that_pickles_its_own_handle_goes_by_a_plain_pickle(a):
    with a.put(VALUE) as handle:
        with refusal():
            a.put(Compressed(handle))
        data = pickle.dumps(Compressed(handle))
    time.sleep(SETTLE_SECONDS)
    assert pickle.loads(data).sst.fetch() == VALUE
    await_empty(a)


def test_a_pickle_that_was_cached_before_the_put_is_an_ordinary_open_ticket(a):
    with a.put(VALUE) as handle:
        cached = Cached(handle)
        cached.__getstate__()
    with a.put(cached) as first, a.put(cached) as second:
        time.sleep(SETTLE_SECONDS)
        with first.fetch().sst as handle:
            assert handle.fetch() == VALUE
        time.sleep(SETTLE_SECONDS)
        with pytest.raises(moorings.HandleExpired):
            second.fetch()
    await_empty(a)


def test_an_object_with_an_expired_pickle_that_it_never_loads_is_put(a):
    with a.put(VALUE) as handle:
        a.cancel(old := pickle.dumps(handle))
    await_empty(a)
    assert a.put(Compressed(old)).fetch().sst == old


def test_a_signals_handler_that_pickles_a_handle_in_the_middle_of_a_put_is_refused(a):
    usual = signal.signal(signal.SIGUSR1, lambda *_: pickle.dumps(handle))
    try:
        with a.put(VALUE) as handle, refusal():
            a.put(Hook(lambda: signal.raise_signal(signal.SIGUSR1)))
    finally:
        signal.signal(signal.SIGUSR1, usual)
    await_empty(a)


def pickle_a_handle(address):
    with moorings.connect(address) as worker, worker.put(VALUE) as handle:
        assert pickle.loads(pickle.dumps(handle)).fetch() == VALUE
    os._exit(0)


def test_other_threads_children_and_later_callbacks_pickle_handles_beside_a_put(a):
    pickles, contexts = [], []

    def meanwhile():
        with ThreadPoolExecutor(1) as pool:
            pickles.append(pool.submit(pickle.dumps, handle).result())
        contexts.append(contextvars.copy_context())
        run_child(pickle_a_handle, a.address, method="fork")

    with a.put(VALUE) as handle:
        a.put(Hook(meanwhile)).drop()
        pickles.append(contexts[0].run(pickle.dumps, handle))
    for data in pickles:
        time.sleep(SETTLE_SECONDS)
        assert pickle.loads(data).fetch() == VALUE
    await_empty(a)


# An object whose pickle calls its class with the wrong arguments is refused, and not confirmed.


class Diverged(str):
    def __new__(cls, step, speed):
        return super().__new__(cls, f"{speed} m/s at step {step}")


class Blowup(Exception):
    def __init__(self, step, speed):
        super().__init__(f"{speed} m/s at step {step}")


class Cell(collections.namedtuple("Cell", "i j")):
    def __new__(cls, index):
        return super().__new__(cls, *divmod(index, 10))


class Grid:
    def __new__(cls, *, size):
        return super().__new__(cls)


class Misnamed(Grid):
    def __getnewargs_ex__(self):
        return (), {"length": 1}


class Named(Grid):
    def __getnewargs_ex__(self):
        return (), {"size": 1}


class Lenient(Exception):
    def __init__(self, step, *rest, speed=None):
        super().__init__(step, *rest)


@pytest.fixture
def exceptions_as_without_dask(monkeypatch):
    """Its import changes how every exception that exists by then is pickled."""
    for cls in Blowup, Lenient:
        monkeypatch.delitem(copyreg.dispatch_table, cls, raising=False)


@pytest.mark.usefixtures("exceptions_as_without_dask")
@pytest.mark.parametrize("call", CALLS)
def test_what_no_reader_could_load_is_refused_and_changes_nothing(a, call):
    a.publish("state", "earlier")
    for value in Diverged(7, 99), Blowup(7, 99), Cell(12), Grid(size=1), Misnamed(size=1):
        with pytest.raises(TypeError):
            pickle.loads(pickle.dumps(value))
        for body in value, [a.put(b"tide"), value], [lambda: "with definitions", value]:
            with pytest.raises(moorings.Refused, match=f"unpickle this {type(value).__name__}"):
                CALLS[call](a, body)
    del body
    assert a.lookup("state") == "earlier"
    with pytest.raises(moorings.Timeout):
        a.recv(timeout=0.1)
    a.unpublish("state")
    await_empty(a)


@pytest.mark.usefixtures("exceptions_as_without_dask")
def test_what_fits_its_class_is_stored(a, monkeypatch):
    monkeypatch.setitem(copyreg.dispatch_table, Blowup, lambda _: (Blowup, (7, 99)))
    values = [Named(size=1), Lenient(1), Lenient(1, 2, 3), Blowup(7, 99), weakref.WeakSet()]
    for body in values, [*values, logging.Logger("only cloudpickle takes this")]:
        a.send(a, body)
        for got in a.put(body).fetch(), a.recv().body:
            assert list(map(type, got)) == list(map(type, body))


@pytest.mark.usefixtures("exceptions_as_without_dask")
def test_the_check_runs_none_of_the_programs_code_twice(a):
    class Counted:
        def __init__(self):
            calls.append("init")

        def __reduce__(self):
            calls.append("reduce")
            return list, ()

    calls = []
    assert a.put(Counted()).fetch() == [] and calls == ["init", "reduce"]
