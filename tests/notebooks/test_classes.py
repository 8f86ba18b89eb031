"""Classes that a notebook or a script defines keep their meaning as they travel."""

import collections
import dataclasses
import sys

import cloudpickle
import numpy as np
import pytest

import moorings
from notebooks.kernel import cell as cell
from support import await_empty, script

DEFINITIONS = """
    GAIN = 2

    class Basin(enum.Enum):
        PACIFIC = 1

    @dataclasses.dataclass
    class Field:
        basin: Basin
        values: object

        def total(self):
            return GAIN * float(np.sum(self.values))

    def halve(x):
        return x / GAIN
"""


def test_what_a_notebook_defines_reaches_a_program_that_lacks_it(cell, cluster, a):
    cell(DEFINITIONS)
    cell(f"""
        worker = moorings.connect({cluster.nodes[1].address!r}, name="notebook")
        with worker.put(np.ones(5)) as ones:
            worker.send("a", Field(Basin.PACIFIC, ones))
            worker.send("a", (halve, lambda: ones[:2].sum()))
        worker.send("a", worker.put(Field(Basin.PACIFIC, np.ones((9, 9))[::2])))
    """)
    field, (halve, closure), stored = (a.recv(timeout=10).body for _ in range(3))
    assert (field.basin.name, field.total(), halve(8), closure()) == ("PACIFIC", 10, 4, 2)
    assert type(stored.fetch()) is type(field) and stored.fetch().total() == 90
    assert np.shares_memory(stored.fetch().values, stored.fetch().values)

    a.send("notebook", dataclasses.replace(field, values=[1]))
    cell("back = worker.recv(timeout=10).body; GAIN = 7")
    assert cell("type(back) is Field, back.basin is Basin.PACIFIC, back.total()") == (
        "(True, True, 7.0)"
    )
    cell("worker.close()")
    a.close()
    with moorings.connect(cluster.nodes[0].address) as observer:
        await_empty(observer)


def test_a_forked_worker_sees_the_class_that_it_inherited(cell, cluster):
    cell(DEFINITIONS)
    result = cell(f"""
        def serve():
            with moorings.connect(address, name="child") as worker:
                field = worker.recv(timeout=60).body
                worker.send("notebook", field == Field(Basin.PACIFIC, [1]))

        address = {cluster.nodes[0].address!r}
        multiprocessing.get_context("fork").Process(target=serve).start()
        worker = moorings.connect(address, name="notebook")
        worker.send("child", Field(Basin.PACIFIC, [1]))
        worker.recv(timeout=60).body
    """)
    assert result == "True"


def test_receiving_an_instance_leaves_an_imported_class_of_that_name_alone(cell, cluster, tmp_path):
    (tmp_path / "ocean.py").write_text("class Grid:\n    RADIUS_KM = 6371\n")
    cell(f"""
        from ocean import Grid
        worker = moorings.connect({cluster.nodes[0].address!r}, name="model")
    """)
    sender = """
        import sys, moorings

        class Grid:
            RADIUS_KM = 1

        with moorings.connect(sys.argv[1]) as worker:
            worker.send("model", Grid())
    """
    with script(sender, cluster.nodes[1].address) as child:
        assert child.wait(60) == 0
    assert cell("type(worker.recv(timeout=60).body) is Grid") == "True"
    assert cell("Grid.RADIUS_KM, Grid.__module__") == "(6371, 'ocean')"


def test_a_class_is_not_rewound_when_its_instance_comes_home(a):
    class Clock:
        day = 1

    handle = a.put(Clock())
    Clock.day = 2
    assert type(handle.fetch()) is Clock and Clock.day == 2


@pytest.mark.parametrize("is_interactive", [False, True], ids=["script", "typed"])
def test_an_instance_never_becomes_another_class_of_the_same_name(cluster, is_interactive):
    program = f"""
        import collections, sys, moorings

        {"" if is_interactive else "__file__ = 'model.py'"}
        worker = moorings.connect(sys.argv[1])
        Row = collections.namedtuple("Row", "lon lat")
        row = Row(lon=-30, lat=60)

        def by_every_route():
            worker.send(worker, row)
            worker.publish("row", row)
            yield from (worker.put(row).fetch(), worker.recv(timeout=60).body)
            yield from (worker.loads(worker.dumps(row)), worker.lookup("row"))

        for _ in "before", "after":
            print(*(each.lat for each in by_every_route()))
            Row = collections.namedtuple("Row", "lat lon")
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.stdout.read().split() == ["60"] * 8


def test_a_class_that_left_by_another_route_is_not_rewound(a):
    class Clock:
        day = 1

    relay = """
        import pickle, sys, moorings

        with moorings.connect(sys.argv[1]) as worker:
            worker.send("a", pickle.loads(bytes.fromhex(input())))
    """
    with script(relay, a.address) as child:
        child.communicate(cloudpickle.dumps(Clock()).hex() + "\n", 60)
    Clock.day = 2
    assert type(a.recv(timeout=60).body) is Clock and Clock.day == 2


@pytest.mark.parametrize(
    "definition",
    [
        "collections.namedtuple('Row', fields)",
        "dataclasses.make_dataclass('Row', fields, frozen=True, slots=True)",
        "enum.Enum('Row', fields)",
    ],
)
def test_a_value_keeps_its_meaning_when_its_class_is_defined_again(cluster, definition):
    program = f"""
        import collections, dataclasses, enum, sys, moorings

        def define(*fields):
            Row = {definition}
            Row.__module__ = "__main__"
            return Row

        Row = define("lon", "lat")
        row = Row.lat if issubclass(Row, enum.Enum) else Row(lon=-30, lat=60)
        handle = moorings.connect(sys.argv[1]).put(row)
        Row = define("lon", "lat")
        assert type(handle.fetch()) is Row
        Row = define("lat", "lon")
        assert repr(handle.fetch()) == repr(row), handle.fetch()
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.wait(60) == 0


@pytest.mark.parametrize(
    "value", ["object()", "Own()", "Own(names=set('abcdefgh'))", "Own().in_a_ring()", "lambda: 1,"]
)
def test_an_enumeration_is_known_again_though_its_values_print_differently(
    cluster, monkeypatch, value
):
    program = """
        import enum, os, sys, moorings

        class Own:
            def __init__(self, **parts):
                vars(self).update(parts)

            def in_a_ring(self):
                self.next = Own(next=self)
                return self

            def __repr__(self):
                return f"made by {os.getpid()}"

        class Mode(enum.Enum):
            FAST = 1
            FIELDS = frozenset("abcdefgh")
            GRIDS = (2, {"names": [set("abcdefgh")]})
            AUTOMATIC = eval(sys.argv[3])

        with moorings.connect(sys.argv[1]) as worker:
            if sys.argv[2] == "1":
                worker.publish("job", (Mode.FAST, lambda: None))
            else:
                assert worker.lookup("job")[0] is Mode.FAST
    """
    for seed in "12":
        monkeypatch.setenv("PYTHONHASHSEED", seed)
        with script(program, cluster.nodes[0].address, seed, value) as child:
            assert child.wait(60) == 0


@pytest.mark.parametrize("value", ["Own(cells)", "np.where(np.arange(5000) == 2500, cells, 0),"])
def test_an_enumeration_is_not_taken_for_another_whose_values_only_print_alike(cluster, value):
    program = f"""
        import enum, sys, moorings, numpy as np

        class Own:
            def __init__(self, cells):
                self.cells = cells

        def define(cells):
            return enum.Enum("Grid", dict(FINE=({value})))

        Grid = define(10)
        handle = moorings.connect(sys.argv[1]).put((Grid.FINE.name, Grid, lambda: None))
        Grid = define(20)
        name, old, _ = handle.fetch()
        found = old[name].value
        assert (found.cells if isinstance(found, Own) else found[0][2500]) == 10
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.wait(60) == 0


def test_an_enumeration_whose_values_all_refer_to_each_other_is_sent_in_good_time(cluster):
    program = """
        import enum, signal, sys, moorings

        class Port:
            pass

        def define(depth):
            ports = [Port() for _ in range(30)]
            for port in ports:
                port.routes = ports[:]
            ports[-1].depth = depth
            return enum.Enum("Route", dict(HOME=ports[0]))

        signal.alarm(20)
        Route = define(10)
        handle = moorings.connect(sys.argv[1]).put((Route, lambda: None))
        Route = define(10)
        assert handle.fetch()[0] is Route
        Route = define(20)
        assert handle.fetch()[0].HOME.value.routes[-1].depth == 10
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.wait(60) == 0


def test_what_one_end_has_cached_in_a_value_makes_no_second_enumeration(cluster):
    program = """
        import dataclasses, enum, sys, moorings

        @dataclasses.dataclass(frozen=True)
        class Mesh:
            side: int

            def cells(self):
                return vars(self).setdefault("cached", self.side**2)

        class Grid(enum.Enum):
            FINE = DEFAULT = Mesh(100)
            NESTED = Mesh(10), 2

        with moorings.connect(sys.argv[1]) as worker:
            if sys.argv[2] == "sender":
                Grid.NESTED.value[0].cells()
                worker.publish("job", (Grid.FINE, lambda: None))
            else:
                Grid.FINE.value.cells()
                assert worker.lookup("job")[0] is Grid.FINE
    """
    for end in "sender", "receiver":
        with script(program, cluster.nodes[0].address, end) as child:
            assert child.wait(60) == 0


def test_the_fields_of_an_enumerations_named_tuples_are_part_of_its_meaning(cluster):
    program = """
        import collections, enum, sys, moorings

        Row = collections.namedtuple("Row", "lon lat")
        Site = enum.Enum("Site", dict(HOME=Row(-30, 60)))
        handle = moorings.connect(sys.argv[1]).put((Site.HOME, lambda: None))
        Row = collections.namedtuple("Row", "lat lon")
        Site = enum.Enum("Site", dict(HOME=Row(-30, 60)))
        assert handle.fetch()[0].value.lat == 60
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.wait(60) == 0


def test_lambdas_and_local_classes_go_by_every_route_with_their_handles(a, b):
    Point = collections.namedtuple("Point", "x")
    handle = a.put(b"tide")
    body = Point(lambda handle=handle: bytes(handle.fetch())), sys
    a.send("b", (body, a.put(body)))
    sent, stored = b.recv(timeout=10).body
    copies = [sent, stored.fetch(), b.loads(a.dumps(body))]
    handle.drop()
    assert [(point.x(), module) for point, module in copies] == [(b"tide", sys)] * 3
    del sent, stored, copies
    await_empty(a)


def test_each_fetch_fills_the_class_in_as_it_was_put(cluster, a):
    program = """
        import sys, moorings

        worker = moorings.connect(sys.argv[1])
        class Model:
            def __call__(self):
                return self.days, dt, bytes(depth.fetch())
        class Child(Model):
            pass

        for Model.days, dt, name in (1, 60, b"a"), (2, 60, b"a"), (2, 600, b"a"), (2, 600, b"b"):
            depth = worker.put(name)
            worker.send("a", worker.put(Child()))
        worker.flush()
    """
    with script(program, cluster.nodes[1].address):
        handles = [a.recv(timeout=60).body for _ in range(4)]
    expected = [(1, 60, b"a"), (2, 60, b"a"), (2, 600, b"a"), (2, 600, b"b")]
    assert [each.fetch()() for each in handles + handles[::-1]] == expected + expected[::-1]
    assert len(set(map(type, a.fetch_many(handles)))) == 1


def test_a_class_is_one_class_by_whatever_way_it_comes(cluster, a):
    notebook = """
        import abc, dataclasses, enum, sys, typing, numpy as np, moorings

        worker = moorings.connect(sys.argv[1])
        depth, grid, basins = worker.put(b"deep"), np.arange(9.0)[::2], {"north", "south", "west"}
        class Tide(enum.Enum):
            EBB = 1
        class Row(typing.NamedTuple):
            lat: float
        @dataclasses.dataclass(frozen=True)
        class Day(abc.ABC):
            tide: Tide
            row: Row = Row(60)
            def size(self):
                return len(depth.fetch()) + np.size(grid) + len(basins)
        @dataclasses.dataclass(slots=True)
        class Cell:
            index: int = 0

        worker.send("a", [Tide, Row, Day, Cell])
        for to in "a", "relay", "a":
            worker.send(to, [Tide.EBB, Row(0), Day(Tide.EBB), Cell()])
        worker.flush()
    """
    relay = """
        import sys, moorings

        worker = moorings.connect(sys.argv[1], name="relay")
        print("ready")
        worker.send("a", worker.recv().body)
        worker.flush()
    """
    with script(relay, cluster.nodes[2].address) as child:
        child.stdout.readline()
        with script(notebook, cluster.nodes[1].address):
            classes, *bodies = (a.recv(timeout=60).body for _ in range(4))
    classes[2].seen = True
    for body in *bodies, a.put(bodies[0]).fetch():
        assert list(map(type, body)) == classes
        assert body[2].size() == 12


RELAYED = {
    "inherited fields": "@dataclass\nclass Key(Base):\n    level: int = 2",
    "shared globals": "class Key(Base):\n    def last(self): return LEVELS[-1]",
    "a set of tuples": "class Key(Base):\n    LAND = {(row, 'west') for row in range(40)}",
    "a set of members": "class Key(Base):\n    DRY = frozenset(Month)",
    "a set of instances": "class Key(Base):\n    LAND = {Base(str(row)) for row in range(40)}",
    "a shared cell": "class Key(Base):\n    def up(self): super()\n    def down(self): super()",
}


@pytest.mark.parametrize("name", RELAYED)
def test_a_relayed_instance_is_equal_to_one_that_came_straight(cluster, a, name):
    notebook = f"""
        import enum, sys, moorings
        from dataclasses import dataclass

        LEVELS, Month = [1, 2], enum.Enum("Month", list("abcdefghijkl"))
        @dataclass(unsafe_hash=True)
        class Base:
            lat: str = "60"
            def first(self):
                return LEVELS[0]
        exec({RELAYED[name]!r})

        worker = moorings.connect(sys.argv[1])
        for to, body in ("relay", Base()), ("relay", Key()), ("a", Key()):
            worker.send(to, body)
        worker.flush()
    """
    relay = """
        import sys, moorings

        worker = moorings.connect(sys.argv[1], name="relay")
        print("ready")
        base, key = worker.recv().body, worker.recv().body
        worker.send("a", key)
        worker.flush()
    """
    with script(relay, cluster.nodes[2].address) as child:
        child.stdout.readline()
        with script(notebook, cluster.nodes[1].address):
            one, other = (a.recv(timeout=60).body for _ in range(2))
    assert one == other


def carried_both_ways(cluster, a):
    """Dask carries a class by plain cloudpickle. Gives such pickles, and handles, by `dt`."""
    program = """
        import dataclasses, sys, cloudpickle, moorings

        worker = moorings.connect(sys.argv[1])
        @dataclasses.dataclass(frozen=True)
        class Model:
            def step(self):
                steps.append(dt)
                return self.days * dt

        steps, pickles, handles = [], {}, {}
        for Model.days, dt in (1, 60), (2, 300):
            pickles[Model.days * dt] = cloudpickle.dumps(Model())
            handles[Model.days * dt] = worker.put(Model())
        worker.send("a", (pickles, handles))
        worker.flush()
    """
    with script(program, cluster.nodes[1].address):
        return a.recv(timeout=60).body


def test_a_fetch_fills_in_the_class_that_cloudpickle_has_brought(cluster, a):
    pickles, handles = carried_both_ways(cluster, a)
    for brought in 60, 600, 60:
        plain = cloudpickle.loads(pickles[brought])
        for _ in range(2):
            assert [handle.fetch().step() for handle in handles.values()] == [60, 600]
            assert handles[brought].fetch() == plain


def test_a_fetch_fills_its_class_in_again_after_cloudpickle_has(cluster, a):
    pickles, handles = carried_both_ways(cluster, a)
    first = handles[60].fetch()
    assert first == cloudpickle.loads(pickles[60]) == handles[60].fetch()
    plain = cloudpickle.loads(pickles[600])
    assert [handle.fetch().step() for handle in handles.values()] == [60, 600]
    assert handles[600].fetch() == plain


def test_an_object_that_was_fetched_follows_cloudpickles_latest_load(cluster, a):
    pickles, handles = carried_both_ways(cluster, a)
    fetched, plain = handles[60].fetch(), cloudpickle.loads(pickles[60])
    cloudpickle.loads(pickles[600])
    assert fetched.step() == plain.step() == 600


def test_a_class_does_not_depend_on_a_worker_that_received_it_before(cluster, connect, a):
    program = """
        import sys, moorings

        worker = moorings.connect(sys.argv[1])
        depth = worker.put(b"deep")
        class Model:
            def depth(self):
                return depth
        worker.publish("model", Model())
    """
    with script(program, cluster.nodes[1].address) as child:
        assert child.wait(60) == 0
    with connect(cluster.nodes[2]) as other:
        older = other.lookup("model"), a.lookup("model")
    assert older[1].depth().fetch() == b"deep"
    older[1].depth().drop()
    assert a.lookup("model").depth().fetch() == b"deep"


def test_a_definition_that_uses_a_worker_is_never_taken_for_a_later_one(cluster):
    program = """
        import pickle, sys, typing, pytest, moorings

        worker = moorings.connect(sys.argv[1])
        class Row(typing.NamedTuple):
            lon: float
            lat: float
            def save(self):
                return worker.put(self)
        handle = Row(lon=-30, lat=60).save()
        assert type(handle.fetch()) is Row and handle.fetch().lat == 60

        class Row(typing.NamedTuple):
            lat: float
            lon: float
        with pytest.raises(pickle.UnpicklingError, match="current_worker"):
            handle.fetch()

        def step():
            return worker.id
        handle = worker.put(step)
        assert handle.fetch()() == worker.id

        def step():
            return worker.name
        with pytest.raises(pickle.UnpicklingError, match="current_worker"):
            handle.fetch()
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.wait(60) == 0


@pytest.mark.heavy
def test_an_enumeration_with_a_long_chain_beside_many_numbers_is_sent_in_good_time(cluster):
    program = """
        import enum, signal, sys, moorings

        chain = None
        for _ in range(150):
            chain = [chain]
        Grid = enum.Enum("Grid", dict(FINE=(chain, list(range(20_000)))))
        signal.alarm(20)
        assert moorings.connect(sys.argv[1]).put(Grid.FINE).fetch() is Grid.FINE
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.wait(60) == 0
