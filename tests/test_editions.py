"""What becomes of a class that travels with its definition."""

import pickle
import subprocess
import sys

import cloudpickle
import pytest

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1241")
def test_so_is_one_that_cloudpickle_has_dumped_first():
    cls = type("Buoy", (), {"cache": {}})
    cloudpickle.dumps(cls)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1026")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1023")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1370")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1371")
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
