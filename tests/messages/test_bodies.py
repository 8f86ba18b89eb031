"""A body arrives as pickle would have given it, if there is memory for it."""

import abc
import collections
import contextlib
import copyreg
import dataclasses
import datetime
import enum
import pickle
import random
import signal
import struct
import sys
import threading
import types
import typing

import numpy as np
import pytest

import moorings
from moorings import _pickling
from moorings._core import _classes
from support import MB, await_empty, demand, eventually, script
from support.open_bugs import must_not_raise

calls = []  # Of the classes' own code, which must run exactly as often as under pickle.


class Bag:
    def __init__(self, first=None, second=None):
        self.first, self.second = first, second


@dataclasses.dataclass
class Record:
    first: object
    second: object = 2
    derived: list = dataclasses.field(default_factory=list)

    def __post_init__(self):
        calls.append("post_init")


@dataclasses.dataclass(frozen=True)
class Frozen:
    first: object
    second: object


@dataclasses.dataclass(slots=True)
class Slotted:
    first: object
    second: object


@dataclasses.dataclass(frozen=True, slots=True)
class FrozenSlotted:
    first: object
    second: object


class Pair(typing.NamedTuple):
    first: object
    second: object = None


class PairWithDict(Pair):
    def __new__(cls, first, second):
        calls.append("new")
        return super().__new__(cls, first, second)


class Outer:
    class Abstract(Bag, abc.ABC):
        pass


class Generic(Record, typing.Generic[typing.AnyStr]):
    pass


class PrivateSlots:
    __slots__ = ("__first", "never_set", "second")

    def __init__(self, first, second):
        self.__first, self.second = first, second


class SlotsAndDict(PrivateSlots):
    pass


class Restores(Bag):
    def __setstate__(self, state):
        calls.append("setstate")
        self.restored = state


class Guarded(Bag):
    def __setattr__(self, name, value):
        calls.append("setattr")
        super().__setattr__(name, value)


class Saves(Bag):
    def __getstate__(self):
        calls.append("getstate")
        return {"saved": self.first}


class Reduces(Bag):
    def __reduce__(self):
        calls.append("reduce")
        return Bag, ("reduced",), {"second": self.second}


class TakesArguments(Bag):
    def __getnewargs_ex__(self):
        calls.append("getnewargs_ex")
        return (), {}


class Forwards(Bag):
    def __getattr__(self, name):
        calls.append(name)
        raise AttributeError(name)


class Backwards(Pair):
    def __iter__(self):
        return iter((self.second, self.first))


class BareTuple(tuple):
    pass


class Rows(list):
    pass


class Depth(np.float64):
    pass


class Tide(enum.Enum):
    EBB = 1
    FLOOD = (2, "rising")


class Mask(enum.IntFlag):
    LAND = 1
    ICE = 2


class ByName(enum.Enum):
    ONLY = 1

    def __reduce_ex__(self, protocol):
        calls.append("by name")
        return getattr, (ByName, self.name)


class Holiday(datetime.date):
    pass


class Zone(datetime.tzinfo):
    def __getinitargs__(self):
        calls.append("getinitargs")
        return ()

    def __repr__(self):
        return "Zone"


DIRECT = [Bag, Record, Frozen, Slotted, FrozenSlotted, Pair, PairWithDict, Outer.Abstract, Generic]
DIRECT += [PrivateSlots, Restores, Guarded]
PICKLED = [SlotsAndDict, Saves, Reduces, TakesArguments, Forwards, Backwards]
# Early releases of Python 3.11, such as Debian 12's, pickle a member by name. So it needs pickle.
MEMBERS_ARE_DIRECT = Tide.EBB.__reduce_ex__(5)[0] is Tide
NUMBERS = ["i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8", "c8", "c16"]


def odd_leaf(rng):
    return rng.choice(
        [
            *(ByName.ONLY, Depth(1), np.longlong(1), np.datetime64("2000-01"), np.str_("a"), 2**70),
            *(np.arange(3), Holiday(2000, 1, 1), Record, len, 1j, "\ud800", object()),
            *(BareTuple((1, 2)), Rows([1]), ValueError(1), types.SimpleNamespace(a=1)),
            *(datetime.time(1, tzinfo=Zone()), datetime.time(1, tzinfo=datetime.UTC), Tide.FLOOD),
        ]
    )


def standard_leaf(rng):
    span = datetime.timedelta(minutes=rng.randint(1, 1000))
    zone = rng.choice([None, datetime.timezone(span, "local")])
    moment = datetime.datetime(2000, 1, 1, tzinfo=zone, fold=rng.randrange(2)) + span
    members = rng.sample(range(1000), rng.randrange(20))
    return rng.choice(
        [
            *((Tide.EBB, Mask(rng.randrange(4))) if MEMBERS_ARE_DIRECT else ()),
            *(span, moment, moment.date(), moment.timetz()),
            *(set(members), frozenset([1, *members]), range(1, 9, 2), slice(None, [1])),
            moment.replace(fold=1),
        ]
    )


def leaf(rng):
    if rng.random() < 0.2:
        return standard_leaf(rng)
    if rng.random() < 0.4:
        dtype = np.dtype(rng.choice(NUMBERS))
        return np.frombuffer(rng.randbytes(dtype.itemsize), dtype)[0]
    bits = struct.unpack("d", rng.randbytes(8))[0]
    return rng.choice([None, True, np.True_, np.False_, rng.getrandbits(62), bits, "é", b"b", ()])


def alter(instance, rng):
    """As programs do, so that instances of one class differ in their attributes."""
    attributes = vars(instance)
    match rng.randrange(5):
        case 0:
            attributes["extra"] = 1
        case 1:
            attributes.clear()
        case 2 if attributes:
            first = next(iter(attributes))
            attributes[first] = attributes.pop(first)
        case 3:
            attributes[7] = "not a name"
        case 4 if attributes:
            attributes.popitem()


def random_body(rng, oddness):
    """With no `oddness`, it is a tree that needs no pickle."""
    made = []

    def grow(depth):
        if rng.random() < oddness:
            return rng.choice(made) if made and rng.random() < 0.5 else odd_leaf(rng)
        if depth == 0 or rng.random() < 0.2:
            made.append(leaf(rng))
            return made[-1]
        first, second = grow(depth - 1), grow(depth - 1)
        cls = rng.choice(PICKLED if rng.random() < oddness else DIRECT)
        node = rng.choice([(first, second), [first, second], {"a": first, 2: second}, *[None] * 4])
        node = cls(first, second) if node is None else node
        if type(node) in DIRECT and hasattr(node, "__dict__") and rng.random() < 0.3:
            alter(node, rng)
        made.append(node)
        return node

    body = grow(rng.randint(1, 4))
    for node in made:
        if type(node) in (Bag, Record, Slotted) and rng.random() < oddness:
            node.second = rng.choice([node, body, getattr(node, "__dict__", None)])
    return body


def outline(node, seen):
    """Everything about an object: types, bits, the order of attributes, and what is shared."""
    if type(node) is float:
        return struct.pack("d", node)
    if node is None or type(node) in (bool, int, str, bytes, complex) or callable(node):
        return type(node), node
    if id(node) in seen:
        return "again", seen[id(node)][0]
    seen[id(node)] = len(seen), node
    if isinstance(node, np.generic | np.ndarray):
        return type(node), node.dtype, node.tobytes()
    if isinstance(node, enum.Enum | Exception | Holiday) or type(node) in _classes.CALLED:
        return type(node), repr(node)
    if isinstance(node, dict):
        return [(outline(key, seen), outline(value, seen)) for key, value in node.items()]
    items = [node[i] for i in range(len(node))] if isinstance(node, tuple | list) else []
    slots = copyreg._slotnames(type(node))
    parts = [*items, *(getattr(node, slot, "unset") for slot in slots)]
    attributes = vars(node) if type(node).__dictoffset__ else None
    return type(node), [outline(part, seen) for part in parts], outline(attributes, seen)


def outcome(round_trip, body):
    calls.clear()
    copy = round_trip(body)
    return list(calls), outline(copy, {})


def by_pickle(body):
    return pickle.loads(pickle.dumps(body, 5))


@pytest.fixture
def by_message(a, b):
    def round_trip(body):
        a.send("b", body)
        return b.recv(timeout=10).body

    return round_trip


@pytest.fixture
def pickles(monkeypatch):
    """Grows by one for each body that is given to pickle."""
    made, collector = [], _pickling.Collector
    monkeypatch.setattr(_pickling, "Collector", lambda: made.append(None) or collector())
    return made


@pytest.fixture
def module(monkeypatch):
    """One whose classes can be defined again."""
    module = types.ModuleType("changing")
    module.define = lambda source: exec(source, vars(module))
    module.define("import dataclasses, enum, typing")
    monkeypatch.setitem(sys.modules, "changing", module)
    return module


@pytest.mark.parametrize("oddness", [0, 0.03, 0.2])
def test_random_bodies_arrive_as_pickle_gives_them(by_message, pickles, oddness):
    for seed in range(3000):
        body = random_body(random.Random(seed), oddness)
        assert outcome(by_message, body) == outcome(by_pickle, body), f"seed {seed}"
    assert 0 < len(pickles) < 3000 if oddness else not pickles


@pytest.mark.parametrize("depth", range(12, 20))
def test_deeply_nested_instances_arrive(by_message, depth):
    for cls in (Bag, Slotted, Pair):
        for body in (Bag(), [Bag()], np.int8(1), [[np.int8(1)]]):
            for _ in range(depth * (2 if cls is Pair else 1)):
                body = cls(body, None)
            assert outcome(by_message, body) == outcome(by_pickle, body)


def test_handles_inside_instances_are_each_their_own(a, by_message, pickles):
    with a.put(b"value") as handle:
        body = by_message(Pair(Record(handle, handle), FrozenSlotted(handle, None)))
    body.first.first.drop()
    assert body.first.second.fetch() == body.second.first.fetch() == b"value" and not pickles
    del body
    await_empty(a)


CHANGES = {
    "reduce": "Thing.__reduce__ = lambda self: (str, ('changed',))",
    "inherited reduce": "Base.__reduce_ex__ = lambda self, protocol: (str, ('changed',))",
    "getstate": "Thing.__getstate__ = lambda self: {'changed': 1}",
    "setstate": "Thing.__setstate__ = lambda self, state: vars(self).update(changed=state)",
    "new": "Thing.__new__ = lambda cls: object.__new__(Base)",
    "bases": "Thing.__bases__ = (type('B', (Base,), {'__getstate__': lambda self: None}),)",
    "reducer": "import copyreg; copyreg.pickle(Thing, lambda thing: (str, ('changed',)))",
    "instance": "thing.__reduce_ex__ = lambda protocol: (str, ('changed',))",
    "class": "thing.__class__ = Base",
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_class_that_changes_between_messages_is_noticed(by_message, module, change):
    module.define("class Base: pass\nclass Thing(Base): pass\nthing = Thing(); thing.depth = 1")
    before = outcome(by_message, module.thing)
    module.define(CHANGES[change])
    assert outcome(by_message, module.thing) == outcome(by_pickle, module.thing) != before
    copyreg.dispatch_table.pop(module.Thing, None)


@pytest.mark.parametrize("change", ["del Thing", "class Thing: pass", "Thing.__qualname__ = 'No'"])
def test_a_class_that_its_name_no_longer_finds_goes_with_its_definition(by_message, module, change):
    module.define("class Thing: pass\nthing = Thing()")
    by_message(module.thing)
    module.define(change)
    assert type(by_message(module.thing)) is type(module.thing)


def test_a_member_that_the_receivers_enumeration_lacks_is_a_bad_message(a, b, by_message, module):
    module.define("class Kind(enum.Enum): OLD = 1; GONE = 2")
    by_message(module.Kind.OLD)
    a.send("b", module.Kind.OLD)
    a.send("b", module.Kind.GONE)
    module.define("class Kind(enum.Enum): OLD = 1")
    assert b.recv(timeout=10).body is module.Kind.OLD
    with pytest.raises(moorings.BadMessage):
        b.recv(timeout=10)


VERSIONS = [
    "@dataclasses.dataclass\nclass Thing: a: int; b: int",
    "@dataclasses.dataclass(frozen=True)\nclass Thing: b: int; c: int; d: int = 4",
    "@dataclasses.dataclass(slots=True)\nclass Thing: a: int; b: int",
    "@dataclasses.dataclass(slots=True, frozen=True)\nclass Thing: a: int; c: int",
    "class Thing(typing.NamedTuple): a: int; b: int",
    "class Thing(typing.NamedTuple): b: int; a: int; c: int = 3",
    "class Thing(typing.NamedTuple): a: int",
    "class Thing:\n def __setstate__(self, state): self.state = state",
    "class Thing:\n a = property(lambda self: 0)",
    "Thing = enum.Enum('Thing', 'a b', module='changing')",
    "def Thing(*arguments): return arguments",
    "del Thing",
]


@pytest.mark.parametrize("senders", VERSIONS[:6])
def test_the_receivers_class_may_differ_or_be_missing(a, b, by_message, module, senders):
    for receivers in VERSIONS:
        module.define(senders)
        by_message(module.Thing(1, 2))
        a.send("b", module.Thing(1, 2))
        pickled = pickle.dumps(module.Thing(1, 2), 5)
        module.define(receivers)
        try:
            expected = pickle.loads(pickled)
        except (AttributeError, TypeError, ValueError, pickle.UnpicklingError):
            with pytest.raises(moorings.BadMessage):
                b.recv(timeout=10)
        else:
            assert outline(b.recv(timeout=10).body, {}) == outline(expected, {}), receivers


def test_a_class_that_fails_to_load_keeps_no_value_alive(a, b, module):
    module.define("class Thing:\n def __setstate__(self, state): raise ValueError")
    thing = module.Thing()
    with a.put(b"value") as thing.handle:
        a.send("b", [thing, thing.handle])
    with pytest.raises(moorings.BadMessage) as failure:
        b.recv(timeout=10)
    await_empty(a)
    assert isinstance(failure.value.__cause__, ValueError)


@pytest.mark.parametrize(
    "receivers",
    [
        "class Thing(Plain):\n def __new__(cls, handle): meddle(handle); return Plain(handle)",
        "class Thing(Plain):\n def __hash__(self): meddle(self.handle); return 0",
        "class Box:\n def __setstate__(self, state):\n"
        "  meddle(state['thing'].handle); vars(self).update(state)",
        "class Box:\n def __del__(self): done == [] and self.thing.handle.drop()\n"
        "class Last:\n def __getattr__(self, name):\n"
        "  raise AttributeError if done else KeyboardInterrupt",
    ],
    ids=["new", "hash", "state", "finalizer"],
)
def test_a_class_that_drops_its_handle_and_is_interrupted_leaves_the_message_whole(
    a, b, module, receivers
):
    module.define(
        "class Plain(typing.NamedTuple): handle: object\n"
        "class Thing(Plain): pass\nclass Box: pass\nclass Last: pass\ndone = []\n"
        "def meddle(handle):\n if not done: handle.drop(); raise KeyboardInterrupt"
    )
    box, last = module.Box(), module.Last()
    last.field = 0
    with a.put(b"value") as handle:
        box.thing = module.Thing(handle)
        is_key = "__hash__" in receivers
        a.send("b", [{box.thing: 0} if is_key else box, last])
    module.define(receivers)
    with pytest.raises(KeyboardInterrupt):
        b.recv(timeout=10)
    module.done.append(True)
    first, _ = b.recv(timeout=10).body
    with (next(iter(first)) if is_key else first.thing).handle as handle:
        assert handle.fetch() == b"value"
    await_empty(a)


def test_more_classes_than_are_remembered_all_arrive(by_message, module):
    for number in range(2500):
        cls = collections.namedtuple(f"Thing{number % 1500}", "number", module="changing")
        setattr(module, cls.__name__, cls)
        assert type(by_message(cls(number))) is cls


def test_a_body_that_another_thread_changes_arrives_whole_or_is_refused(a, b):
    rows, table, done = [], {}, threading.Event()

    def change():
        while not done.is_set():
            rows[:] = [] if rows else [FrozenSlotted(0, 0) for _ in range(50)]
            table.clear() if table else table.update({i: FrozenSlotted(0, 0) for i in range(50)})

    interval, changer = sys.getswitchinterval(), threading.Thread(target=change)
    sys.setswitchinterval(1e-5)
    changer.start()
    try:
        for _ in range(300):
            try:
                a.send("b", (rows, table))
            except (RuntimeError, IndexError):  # As pickle raises.
                continue
            received_rows, received_table = b.recv(timeout=10).body
            assert {*received_rows, *received_table.values()} <= {FrozenSlotted(0, 0)}
    finally:
        done.set()
        changer.join()
        sys.setswitchinterval(interval)


# Bug 3721: a body that fits no memory blocks the mail.


class Grid:
    """It is sent as its shape, and makes its work array on arrival."""

    def __init__(self, side):
        self.side = side

    def __reduce__(self):
        return np.zeros, ((self.side,) * 3,)


def scene(cluster, a, b, control=False):
    for body in "before", Grid(1 if control else 500_000), "after":
        a.send(b, body)
    a.flush()
    got = []
    for _ in range(8):
        with contextlib.suppress(MemoryError, moorings.BadMessage, moorings.Timeout):
            got += [it.body for it in b.recv_many(5, timeout=0.3) if isinstance(it.body, str)]
    return got != ["before", "after"] and f"eight calls gave only {got}"


def test_a_body_that_fits_no_memory_holds_up_no_other(cluster, a, b):
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)


# A message whose body fetches a handle as it is unpickled, on a host that is full.


class Field:
    def __init__(self, handle):
        self.handle = handle

    def __setstate__(self, state):
        self.data = state["handle"].fetch(timeout=2)


def test_a_message_whose_own_code_found_no_room_can_be_received_again(start, connect):
    cluster = start(2, memory="256MiB")
    sender = connect(cluster.nodes[0])
    *ballast, handle = (sender.put(bytes(size * MB)) for size in (21, 21, 1))
    receiver = connect(host := cluster.add_node(memory="32MiB"))
    sender.send(receiver.id, ballast)
    sender.send(receiver.id, Field(handle))
    kept = receiver.fetch_many(receiver.recv(timeout=10).body)
    with pytest.raises(moorings.Error):
        receiver.recv(timeout=10)
    kept.clear()
    eventually(lambda: receiver.stats()["hosts"][host.id]["used_bytes"] < 21 * MB)
    with must_not_raise(moorings.Timeout):
        assert receiver.recv(timeout=2).body.data == bytes(MB)
    del ballast, handle
    await_empty(sender)


def test_a_message_whose_own_code_can_never_find_room_blocks_no_other(start, connect):
    cluster = start(2, memory="256MiB")
    sender = connect(cluster.nodes[0])
    with sender.put(bytes(40 * MB)) as handle:
        receiver = connect(cluster.add_node(memory="32MiB"))
        sender.send(receiver.id, Field(handle))
    sender.send(receiver.id, "next")
    with pytest.raises(moorings.BadMessage):
        receiver.recv(timeout=10)
    assert receiver.recv(timeout=10).body == "next"
    await_empty(sender)


# A receiver that has no memory for a body gets an error, and can try again.

RECEIVER = """
import resource, sys, moorings
worker = moorings.connect(sys.argv[1], name="receiver")
print(flush=True)
sys.stdin.readline()
used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
limits = resource.getrlimit(resource.RLIMIT_AS)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_AS, (used + int(sys.argv[2]), limits[1]))
try:
    message = worker.recv(timeout=10)
except (MemoryError, moorings.Error):
    resource.setrlimit(resource.RLIMIT_AS, limits)
    message = worker.recv(timeout=10)
assert message.body[0].fetch() == bytes(100_000)
"""


@pytest.mark.parametrize("unit", [b"0", "0", bytearray(1)], ids=["bytes", "text", "a pickle"])
def test_a_recv_with_no_memory_for_its_body_does_not_abort(start, connect, monkeypatch, unit):
    # Printing a backtrace needs memory too, and can hang in place of the abort.
    monkeypatch.setenv("RUST_BACKTRACE", "0")
    nodes = start(2, memory="256MiB").nodes
    sender = connect(nodes[0])
    with script(RECEIVER, nodes[1].address, 30 * MB) as receiver:
        receiver.stdout.readline()
        sender.send("receiver", (sender.put(bytes(100_000)), unit * 100 * MB))
        sender.flush()
        receiver.communicate("\n", timeout=60)
        demand(receiver.returncode != -signal.SIGABRT, "the receiver aborted")
        assert receiver.returncode == 0
