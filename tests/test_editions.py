"""What becomes of a class that travels with its definition."""

import gc
import pickle
import subprocess
import sys
import weakref

import cloudpickle
import pytest

import moorings
from moorings import _pickling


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
    return isinstance(pickle.loads(elsewhere(code, _pickling.dump(cls())[0])), cls)


def test_a_class_without_methods_is_known_when_it_comes_home_changed():
    assert comes_home(type("Buoy", (), {"cache": {}}))


def test_so_is_one_that_cloudpickle_has_dumped_first():
    cls = type("Buoy", (), {"cache": {}})
    cloudpickle.dumps(cls)
    assert comes_home(cls)


def test_and_one_that_cloudpickle_has_dumped_and_loaded_again():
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


def test_a_functions_enumeration_keeps_its_edition_beside_cloudpickles():
    code = """def make():
    class Scheme(enum.Enum):
        EULER = 1
    return Scheme
scheme = make()
scheme.dt = 600
stored = dump(scheme.EULER)
scheme.dt = 60
out = stored, cloudpickle.dumps(scheme)"""
    stored, task = elsewhere(code)
    brought = pickle.loads(task)
    assert (pickle.loads(stored).dt, brought.dt) == (600, 60)


@pytest.mark.parametrize("value", ["1", "(1, 2)", "[1]", "{'order': 1}"])
def test_but_cloudpickles_serves_while_it_is_the_same_edition(value):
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


def test_a_copy_is_not_taken_for_the_original_because_it_was_dumped_or_given_a_method():
    code = """class Model:
    dt = 600
stored = dump(Model())
Model.dt = 60
out = stored, cloudpickle.dumps(Model)"""
    stored, task = elsewhere(code)
    brought = pickle.loads(task)
    cloudpickle.dumps(brought)
    brought.step = eval("lambda self: self.dt", vars(sys.modules["__main__"]))
    assert (pickle.loads(stored).dt, brought.dt) == (600, 60)


def test_a_relayed_class_is_the_same_though_its_sets_members_differ_only_in_long_tuples():
    # The hash stands for an address: the set surely lies the other way round in the relay.
    code = """class Stencil:
    def __init__(self, first):
        self.weights = (first,) * 27
    def __hash__(self):
        return self.weights[0] ^ hasattr(sys, "is_relay")
class Scheme:
    STENCILS = {Stencil(0), Stencil(1)}
out = dump(Scheme())"""
    straight = elsewhere(code)
    relayed = elsewhere("sys.is_relay = True; out = dump(pickle.loads(data))", straight)
    assert type(pickle.loads(straight)) is type(pickle.loads(relayed))


def test_a_relayed_class_is_the_same_though_two_methods_have_one_set_literal():
    code = """class Scheme:
    def is_plain(self, how):
        return how in {"upwind", None}
    def passes(self, how):
        return 1 if how in {"upwind", None} else 2
out = dump(Scheme())"""
    straight = elsewhere(code)
    relayed = elsewhere("upwind = 1; out = dump(pickle.loads(data))", straight)
    assert type(pickle.loads(straight)) is type(pickle.loads(relayed))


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


def test_and_so_it_is_if_what_was_sent_is_the_set_itself():
    straight = elsewhere(f"{POINT}Point.ALL = set(points)\nout = dump(Point.ALL)")
    relayed = elsewhere("out = dump(pickle.loads(data))", straight)
    assert len(set(map(type, pickle.loads(straight) | pickle.loads(relayed)))) == 1


@pytest.mark.parametrize(
    "change",
    [
        "next(iter(key.ALL)).inner.inner = -1",
        "key.ALL.pop()",
        "key.__base__.dt = 600",
        "key.DRY = set(key.WET)",
        "key.LEVELS = frozenset({(True, 'a')})",
    ],
)
def test_a_class_that_the_relay_has_changed_is_another(change):
    code = """class Base:
    dt = 60
class Key(Base):
    ALL, LEVELS = set(points), frozenset({(1, "a")})
    WET = DRY = {"north"}
out = dump(Key)"""
    straight = elsewhere(POINT + code)
    same, changed = elsewhere(
        f"key = pickle.loads(data); same = dump(key); {change}; out = same, dump(key)", straight
    )
    assert pickle.loads(straight) is pickle.loads(same) is not pickle.loads(changed)


def test_the_order_of_its_sets_does_not_keep_a_copy_alive():
    data = elsewhere(f"{POINT}Point.ALL = set(points)\nout = dump(Point)")
    copy = weakref.ref(pickle.loads(data))
    gc.collect()
    assert copy() is None


def is_the_copy_that_cloudpickle_brought(code):
    stored, task = elsewhere(f"{POINT}{code}\nout = dump(Key), cloudpickle.dumps(Key)")
    return pickle.loads(task) is pickle.loads(stored)


@pytest.mark.parametrize("weights", ["(n,) * 27", "[n] * 27", "dict.fromkeys(range(27), n)"])
def test_cloudpickles_copy_serves_though_its_sets_members_differ_only_in_long_parts(weights):
    code = f"class Key: ALL = {{Point({weights}) for n in range(40)}}"
    assert is_the_copy_that_cloudpickle_brought(code)


@pytest.mark.parametrize("dtype", ["f8", "f4", "f2", "i1", "u8", "c8", "?"])
def test_cloudpickles_copy_serves_if_a_masked_array_has_a_mask_and_a_fill_value(dtype):
    array = f"np.ma.array([1, 2], {dtype!r}, mask=[0, 1], fill_value=1)"
    assert is_the_copy_that_cloudpickle_brought(f"import numpy as np\nclass Key: DEPTH = {array}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1533")
@pytest.mark.parametrize("dtype", ["f8", "f4", "f2", "i1", "u8", "c8", "?"])
@pytest.mark.parametrize("mask", ["[0, 1]", "np.ma.nomask"])
def test_cloudpickles_copy_serves_though_it_has_a_masked_array(dtype, mask):
    code = f"import numpy as np\nclass Key: DEPTH = np.ma.array([1, 2], {dtype!r}, mask={mask})"
    assert is_the_copy_that_cloudpickle_brought(code)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1534")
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


@pytest.mark.parametrize("change", ["[0] = np.ma.masked", ".fill_value = 7", ".harden_mask()"])
def test_but_a_change_to_that_array_makes_another_edition(change):
    code = f"""import numpy as np
class Key: DEPTH = np.ma.array([1.0, 2], mask=[0, 1])
first = dump(Key)
Key.DEPTH{change}
out = first, dump(Key)"""
    first, second = map(pickle.loads, elsewhere(code))
    assert first is not second


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1533")
def test_cloudpickles_copy_serves_though_it_has_a_strided_array_in_fortran_order():
    code = "import numpy as np\nclass Key: DEPTH = np.ones((4, 6), order='F')[1:-1, 1:-1]"
    assert is_the_copy_that_cloudpickle_brought(code)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1026")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1604")
def test_cloudpickles_copy_serves_though_it_has_a_big_endian_masked_array():
    code = "import numpy as np\nclass Key: DEPTH = np.ma.array([1, 2], '>f4', mask=[0, 1])"
    assert is_the_copy_that_cloudpickle_brought(code)


def test_another_byte_order_makes_another_edition():
    code = """import numpy as np
class Key: DEPTH = np.ma.array([1, 2], ">f4", mask=[0, 1])
first = dump(Key)
Key.DEPTH = Key.DEPTH.astype("<f4")
out = first, dump(Key)"""
    assert [pickle.loads(each).DEPTH.dtype.str for each in elsewhere(code)] == [">f4", "<f4"]


def test_a_fill_value_that_numpy_has_settled_makes_another_edition():
    code = """Cell.halves = lambda: (DEPTH / 2).filled().tolist()
out = []
for _ in range(2):
    out.append((dump(Cell), Cell.halves()))
    DEPTH.fill_value"""
    sent, halves = zip(*elsewhere(FIELD + code), strict=True)
    assert [cell.halves() for cell in list(map(pickle.loads, sent))] == list(halves)


def is_the_same_once_caches_have_grown(methods):
    code = f"""class Stencil:
    def __init__(self, first):
        self.cache, self.weights = {{}}, (first,) * 27
    {methods}
class Key:
    ALL = {{Stencil(n) for n in range(20)}}
first = dump(Key)
for stencil in Key.ALL:
    stencil.cache.update((n, n * stencil.weights[0]) for n in range(20))
out = first, dump(Key)"""
    first, second = elsewhere(code)
    return pickle.loads(first) is pickle.loads(second)


@pytest.mark.parametrize(
    "method",
    [
        "__getstate__ = lambda self: {'weights': self.weights}",
        "__getstate__ = lambda self: {**vars(self), 'cache': {}}",
        "__reduce__ = lambda self: (object.__new__, (Stencil,), {'weights': self.weights})",
    ],
)
def test_a_cache_that_is_not_pickled_makes_no_edition(method):
    assert is_the_same_once_caches_have_grown(method)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1532")
def test_nor_does_a_small_one_in_members_without_a_repr():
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1531")
def test_and_so_it_is_if_that_load_began_with_the_set_itself():
    assert is_the_same_after_a_failed_load(f"{RING}key = Point; sent = Point.ALL = set(points)")


def test_a_relayed_class_is_the_same_though_it_uses_a_masked_array_of_objects():
    straight = elsewhere(f"{FIELD}DEPTH = np.ma.array([None, 1])\nout = dump(Cell)")
    relayed = elsewhere("out = dump(pickle.loads(data))", straight)
    assert pickle.loads(straight) is pickle.loads(relayed)


@pytest.mark.parametrize("change", ["fill_value", "mask = False", "harden_mask()"])
@pytest.mark.parametrize(
    "array",
    ["array([1.0, 2])", "array([None, 1])", "array([1, 2]).view(type('D', (type(DEPTH),), {}))"],
)
def test_each_edition_has_its_masked_array_as_it_was_sent(array, change):
    code = f"""DEPTH = np.ma.{array}
Cell.seen = lambda: (DEPTH.mask.shape, DEPTH.hardmask, DEPTH._fill_value is None)
out = [(dump(Cell), Cell.seen())]
DEPTH.{change}
out.append((dump(Cell), Cell.seen()))"""
    sent, seen = zip(*elsewhere(FIELD + code), strict=True)
    assert [cell.seen() for cell in list(map(pickle.loads, sent))] == list(seen)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1533")
def test_a_relayed_class_is_the_same_though_it_uses_a_masked_subclass_of_times():
    code = "DEPTH = np.ones(2, 'm8[s]').view(type('Lags', (np.ma.MaskedArray,), {}))"
    straight = elsewhere(f"{FIELD}{code}\nout = dump(Cell)")
    relayed = elsewhere("out = dump(pickle.loads(data))", straight)
    assert pickle.loads(straight) is pickle.loads(relayed)
