"""An object whose pickle calls its class with the wrong arguments is refused, and not confirmed."""

import collections
import copyreg
import logging
import pickle
import weakref

import pytest

import moorings
from api.test_inner_pickles import CALLS
from support import await_empty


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


@pytest.fixture(autouse=True)
def exceptions_as_without_dask(monkeypatch):
    """Its import changes how every exception that exists by then is pickled."""
    for cls in Blowup, Lenient:
        monkeypatch.delitem(copyreg.dispatch_table, cls, raising=False)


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


def test_what_fits_its_class_is_stored(a, monkeypatch):
    monkeypatch.setitem(copyreg.dispatch_table, Blowup, lambda _: (Blowup, (7, 99)))
    values = [Named(size=1), Lenient(1), Lenient(1, 2, 3), Blowup(7, 99), weakref.WeakSet()]
    for body in values, [*values, logging.Logger("only cloudpickle takes this")]:
        a.send(a, body)
        for got in a.put(body).fetch(), a.recv().body:
            assert list(map(type, got)) == list(map(type, body))


def test_the_check_runs_none_of_the_programs_code_twice(a):
    class Counted:
        def __init__(self):
            calls.append("init")

        def __reduce__(self):
            calls.append("reduce")
            return list, ()

    calls = []
    assert a.put(Counted()).fetch() == [] and calls == ["init", "reduce"]
