"""A pickle whose load is interrupted can be loaded again, by any unpickler."""

import asyncio
import contextlib
import ctypes
import functools
import gc
import io
import itertools
import multiprocessing
import os
import pickle
import pickletools
import signal
import sys
import threading
import time
import types

import pytest

import moorings
import moorings.aio
from processes.interrupting import VALUE, Hook, Stop, drop_and_signal, interrupt_at, signal_now
from processes.interrupting import raising_handler as raising_handler
from support import SETTLE_SECONDS, await_empty, await_stats, eventually, script, takes
from support.faults import keepers, pause, paused


def ways(a, b):
    """`b` is the newest worker, so `pickle.loads` uses it."""
    return {
        "open": (a.dumps, b.loads),
        "addressed": (lambda obj: a.dumps(obj, to=b), b.loads),
        "pickle": (pickle.dumps, pickle.loads),
    }


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("kind", ["open", "addressed", "pickle"])
@pytest.mark.parametrize("when", ["waiting", "unpickling"])
def test_an_interrupted_load_can_be_tried_again(cluster, a, b, kind, when):
    dumps, loads = ways(a, b)[kind]
    with a.put(VALUE) as first, a.put(VALUE) as second:
        data = dumps([first, Hook(second)])
    if when == "waiting":
        interrupt_at(cluster.nodes[1], lambda: loads(data))
    else:
        # Each handle of a plain pickle is the program's at once, so a drop is final.
        Hook.actions.append(signal_now if kind == "pickle" else drop_and_signal)
        with pytest.raises(Stop):
            loads(data)
    time.sleep(SETTLE_SECONDS)
    first, hook = loads(data)
    with first, hook.handle as second:
        assert first.fetch() == second.fetch() == VALUE
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_an_interrupted_dumps_or_connect_leaves_no_holder(cluster, a):
    node = cluster.nodes[0]
    with a.put(VALUE) as handle:
        interrupt_at(node, lambda: a.dumps(handle))
    await_empty(a)
    interrupt_at(node, lambda: moorings.connect(node.address, name="rank-0"))

    def is_free():
        with contextlib.suppress(moorings.Refused), moorings.connect(node.address, name="rank-0"):
            return True

    eventually(is_free)


@pytest.mark.usefixtures("raising_handler")
def test_an_interrupted_pickle_whose_earlier_handle_became_carried_expels_nobody(start, connect):
    cluster = start(3)
    maker, loader = connect(cluster.nodes[0]), connect(cluster.nodes[1])
    with maker.put(b"small") as small, maker.put(VALUE) as large:
        data, owner = pickle.dumps([Hook(small), large]), keepers(large, cluster)[0]
    main = threading.main_thread().ident

    def carry_and_pause(handle):
        assert handle.fetch() == b"small" and handle.carried
        pause(owner.pid)
        threading.Timer(0.3, signal.pthread_kill, (main, signal.SIGINT)).start()

    Hook.actions.append(carry_and_pause)
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            pickle.loads(data)
    finally:
        signal.signal(signal.SIGINT, previous)
        os.kill(owner.pid, signal.SIGCONT)
    time.sleep(SETTLE_SECONDS)
    assert loader.alive
    # That handle had been used, so nothing holds its value for a second load.
    with pytest.raises(moorings.HandleExpired):
        pickle.loads(data)
    maker.cancel(data)
    await_stats(maker, values=0)


@pytest.mark.usefixtures("raising_handler")
def test_an_unpickler_that_is_used_again_leaves_only_the_ticket_whose_load_failed(cluster, a, b):
    file = io.BytesIO()
    pickler = pickle.Pickler(file)
    for _ in range(4):
        with a.put(VALUE) as handle:
            pickler.dump(handle)
    unpickler = pickle.Unpickler(io.BytesIO(file.getvalue()))
    unpickler.load().drop()
    await_stats(a, values=3)
    for _ in range(2):
        assert unpickler.load().fetch() == VALUE
    main = threading.main_thread().ident
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with paused(cluster.nodes[1].pid), pytest.raises(KeyboardInterrupt):
            threading.Timer(0.3, signal.pthread_kill, (main, signal.SIGINT)).start()
            unpickler.load()
    finally:
        signal.signal(signal.SIGINT, previous)
    del unpickler
    await_stats(a, values=1, handles=0)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("error", [moorings.Unavailable, moorings.Timeout])
def test_a_pickle_whose_own_code_waited_in_vain_can_be_loaded_again(a, b, error):
    with a.put(VALUE) as handle:
        data = pickle.dumps(Hook(handle))

    def give_up(_):
        raise error("as a fetch would")

    Hook.actions.append(give_up)
    with pytest.raises(error):
        pickle.loads(data)
    time.sleep(SETTLE_SECONDS)
    with pickle.loads(data).handle as handle:
        assert handle.fetch() == VALUE
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_closing_with_asyncio_does_not_take_back_what_a_kept_unpickler_gave(a, b):
    with a.put(VALUE) as handle:
        unpickler = pickle.Unpickler(io.BytesIO(pickle.dumps(handle)))
    unpickler.load()
    asyncio.run(moorings.aio.Worker(b).close())
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_kept_unpickler_that_is_interrupted_in_another_object_can_be_replaced(a, b):
    with a.put(VALUE) as handle:
        data = pickle.dumps(Hook(handle))
    unpickler = pickle.Unpickler(io.BytesIO(data))
    Hook.actions.append(signal_now)
    with pytest.raises(Stop):
        unpickler.load()
    del unpickler
    time.sleep(SETTLE_SECONDS)
    assert pickle.loads(data).handle.fetch() == VALUE


class Restricted(pickle.Unpickler):
    def find_class(self, module, name):
        return super().find_class(module, name)


class RestrictedInPython(pickle._Unpickler):
    def find_class(self, module, name):
        return super().find_class(module, name)


UNPICKLERS = {
    "loads": lambda data: functools.partial(pickle.loads, data),
    "restricted": lambda data: Restricted(io.BytesIO(data)).load,
    "restricted, in Python": lambda data: RestrictedInPython(io.BytesIO(data)).load,
    "kept": lambda data: pickle.Unpickler(io.BytesIO(data)).load,
    "in Python": lambda data: pickle._Unpickler(io.BytesIO(data)).load,
    "optimized": lambda data: functools.partial(pickle.loads, pickletools.optimize(data)),
}


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("kind", UNPICKLERS)
def test_any_unpickler_can_load_an_interrupted_pickle_again(a, b, kind):
    with a.put(VALUE) as handle:
        data, tracer = pickle.dumps(Hook(handle)), sys.gettrace()
    interrupted, second = UNPICKLERS[kind](data), UNPICKLERS[kind](data)
    Hook.actions.append(signal_now)
    with pytest.raises(Stop):
        interrupted()
    b.stats()
    time.sleep(SETTLE_SECONDS)
    assert second().handle.fetch() == VALUE
    assert sys.gettrace() is tracer
    b.close()
    await_empty(a)


class OwnState:
    def __init__(self, content):
        self.content = content

    def __getstate__(self):
        return pickle.dumps(self.content)

    def __setstate__(self, state):
        self.content = pickle.loads(state)


class Decorated(OwnState):
    __setstate__ = functools.wraps(OwnState.__setstate__)(
        lambda *both: OwnState.__setstate__(*both)
    )


class OwnReduction(OwnState):
    def __reduce__(self):
        return from_pickle, (pickle.dumps(self.content),)


def from_pickle(data):
    return OwnReduction(pickle.loads(data))


class Renamed(OwnState):
    def restore(self, state):
        self.content = pickle.loads(state)

    __setstate__ = restore


class Direct(OwnState):
    """No Python runs between the two unpicklers."""

    def __reduce__(self):
        return pickle.loads, (pickle.dumps(types.SimpleNamespace(content=self.content)),)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize(
    ("own", "kind"),
    [
        *((own, kind) for own in (OwnState, OwnReduction) for kind in UNPICKLERS),
        *((own, "kept") for own in (Decorated, Renamed, Direct)),
        *((own, "loads") for own in (Decorated, Renamed, Direct)),
    ],
)
def test_an_interrupted_pickle_can_be_loaded_again_with_those_inside_it(a, b, own, kind):
    with a.put(VALUE) as one, a.put(VALUE) as other:
        data, tracer = pickle.dumps([own(one), own(own(other)), Hook()]), sys.gettrace()
    Hook.actions.append(signal_now)
    with pytest.raises(Stop):
        UNPICKLERS[kind](data)()
    gc.collect()
    time.sleep(SETTLE_SECONDS)
    shallow, deep, _ = UNPICKLERS[kind](data)()
    assert shallow.content.fetch() == deep.content.content.fetch() == VALUE
    assert sys.gettrace() is tracer
    b.close()
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_pickle_that_imports_moorings_can_be_loaded_again_with_those_inside_it(a):
    code = """
        import pickle, sys, time

        def from_pickle(data):
            return pickle.loads(data)

        def interrupt():
            if not hasattr(sys, "has_stopped"):
                sys.has_stopped = True
                raise KeyboardInterrupt

        class Call:
            def __init__(self, function, *arguments):
                self.reduced = function, arguments

            def __reduce__(self):
                return self.reduced

        data = pickle.dumps([Call(from_pickle, bytes.fromhex(input())), Call(interrupt)])
        try:
            pickle.loads(data)
        except KeyboardInterrupt:
            time.sleep(float(sys.argv[1]))
        print(len(pickle.loads(data)[0].fetch()))
    """
    with a.put(VALUE) as handle:
        data = pickle.dumps(handle)
    with script(code, str(SETTLE_SECONDS)) as loader:
        assert loader.communicate(data.hex(), timeout=30)[0] == f"{len(VALUE)}\n"


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("asks_its_base", [False, True, "decorated"])
def test_an_unpickler_with_its_own_table_can_be_loaded_again_with_those_inside_it(a, asks_its_base):
    class Own(pickle.Unpickler):
        def find_class(self, module, name):
            return self.ask(module, name) if asks_its_base else getattr(sys.modules[module], name)

        def ask(self, module, name):
            return super().find_class(module, name)

    if asks_its_base == "decorated":
        undecorated = Own.find_class
        Own.find_class = lambda *arguments: undecorated(*arguments)

    with a.put(VALUE) as handle:
        data = pickle.dumps([OwnReduction(handle), Hook()])
    Hook.actions.append(signal_now)
    with pytest.raises(Stop):
        Own(io.BytesIO(data)).load()
    gc.collect()
    time.sleep(SETTLE_SECONDS)
    with Own(io.BytesIO(data)).load()[0].content as handle:
        assert handle.fetch() == VALUE
    await_empty(a)


def logged(function):
    return lambda *arguments: function(*arguments)


@pytest.mark.usefixtures("raising_handler")
def test_an_unpickler_that_hides_its_find_class_can_load_an_interrupted_pickle_again(a):
    class Hidden(pickle.Unpickler):
        def __init__(self, file):
            super().__init__(file)
            self.find_class = logged(self.find_class)

    with a.put(VALUE) as handle:
        data = pickle.dumps([OwnReduction(handle), Hook()])
    Hook.actions.append(signal_now)
    with pytest.raises(Stop):
        Hidden(io.BytesIO(data)).load()
    gc.collect()
    time.sleep(SETTLE_SECONDS)
    with Hidden(io.BytesIO(data)).load()[0].content as handle:
        assert handle.fetch() == VALUE
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_pickle_that_is_loaded_again_long_after_its_interruption_has_expired(a):
    with a.put(VALUE) as handle:
        data = pickle.dumps([handle, Hook()])
    Hook.actions.append(signal_now)
    with pytest.raises(Stop):
        pickle.loads(data)
    with takes(at_least=2.5, at_most=10):
        await_empty(a)
    with pytest.raises(moorings.HandleExpired):
        pickle.loads(data)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("use", ["fetch", "drop", "__copy__", "a send", "an index"])
def test_a_handle_from_a_plain_pickle_lets_go_at_once_after_any_use(a, use):
    uses = {"a send": lambda h: (a.send(a, h), a.recv(timeout=10)), "an index": lambda h: h[0]}
    with a.put(VALUE) as handle:
        data = pickle.dumps(handle)
    uses.get(use, lambda h: getattr(h, use)())(pickle.loads(data))
    a.put(b"so that its node has heard all before it").drop()
    eventually(lambda: a.stats()["handles"] == 0, 2.5)


@pytest.mark.usefixtures("raising_handler")
def test_an_unused_container_from_a_plain_pickle_lingers_with_its_nest(a):
    with a.put(VALUE) as inner, a.put([inner]) as container:
        data = pickle.dumps(container)
    pickle.loads(data)
    time.sleep(SETTLE_SECONDS)
    assert pickle.loads(data).fetch()[0].fetch() == VALUE
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize(
    "case",
    ["plain", "with a handle", "protocol 2"],
)
def test_an_unpickler_that_has_ended_does_not_delay_the_loads_of_what_it_feeds(a, b, case):
    def work(_):
        with a.put(VALUE) as handle:
            ticket = a.dumps(handle)
        b.loads(ticket).drop()
        await_stats(a, values=len(handles))

    handles = [a.put(VALUE)] if case == "with a handle" else []
    jobs = [pickle.dumps([range(3), handles], 2 if case == "protocol 2" else None) for _ in "12"]
    list(map(work, map(pickle.loads, jobs)))


class Visitor:
    """As it is unpickled, a worker of its own loads a ticket, and leaves."""

    def __init__(self, *arguments):
        self.arguments = arguments

    def __reduce__(self):
        return visit, self.arguments


def visit(address, data):
    with moorings.connect(address) as worker:
        (worker.loads if data.startswith(b"moor") else pickle.loads)(data)


@pytest.mark.usefixtures("raising_handler")
def test_a_ticket_that_a_pickles_code_has_loaded_is_spent_though_its_worker_closes(a):
    with a.put(VALUE) as handle:
        visitors = [Visitor(a.address, dumps(handle)) for dumps in (a.dumps, pickle.dumps)]
    pickle.loads(pickle.dumps(visitors))
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_line_that_has_called_an_unpickler_does_not_delay_the_loads_of_its_next_call(a):
    def load_and_drop(data):
        pickle.loads(data).drop()
        await_empty(a)

    def call(function, data):
        function(data)

    with a.put(VALUE) as handle:
        data = pickle.dumps(handle)
    call(pickle.loads, pickle.dumps(Stop))
    call(load_and_drop, data)


class Signal:
    """As it is unpickled, it sends a signal, and runs nothing that would look for one."""

    def __reduce__(self):
        return os.system, (f"kill -USR1 {os.getpid()}",)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("is_kept", [False, True], ids=["loads", "kept"])
def test_a_signal_after_a_pickles_last_handle_leaves_it_to_be_loaded_again(a, b, is_kept):
    with a.put(VALUE) as handle:
        data = pickle.dumps([handle, Signal()])
    unpickler = pickle.Unpickler(io.BytesIO(data))
    with pytest.raises(Stop):
        unpickler.load() if is_kept else pickle.loads(data)
    del unpickler
    gc.collect()
    time.sleep(SETTLE_SECONDS)
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)
    assert pickle.loads(data)[0].fetch() == VALUE
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_debugger_sees_the_same_of_a_load_with_a_handle_as_of_one_without(a, b):
    def load(data):
        unpickler = pickle.Unpickler(io.BytesIO(data))
        with contextlib.suppress(Stop):
            unpickler.load()
        return sys.gettrace()

    def events_of(data, action):
        def trace(frame, event, _):
            if frame.f_code.co_filename == __file__:
                events.append((event, frame.f_lineno))
            return trace

        events = []
        Hook.actions.append(action)
        sys.settrace(trace)
        try:
            assert load(data) is trace
        finally:
            sys.settrace(None)
        return events

    with a.put(VALUE) as handle:
        data = pickle.dumps(Hook(handle))
    for action in signal_now, id:
        time.sleep(SETTLE_SECONDS)
        assert events_of(data, action) == events_of(pickle.dumps(Hook()), action)
    b.close()
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_pickle_is_loaded_under_a_profiler_that_python_cannot_call(a, b):
    with a.put(VALUE) as handle:
        data, tracer = pickle.dumps(handle), sys.gettrace()
    ignore = ctypes.PYFUNCTYPE(ctypes.c_int, *[ctypes.c_void_p] * 4)(lambda *_: 0)
    ctypes.pythonapi.PyEval_SetTrace(ignore, ctypes.py_object("a profiler's own data"))
    try:
        assert pickle.loads(data).fetch() == VALUE
    finally:
        sys.settrace(tracer)
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_damaged_pickle_under_such_a_profiler_spoils_no_later_call(a):
    with a.put(VALUE) as handle:
        data, tracer = pickle.dumps(handle), sys.gettrace()
    ignore = ctypes.PYFUNCTYPE(ctypes.c_int, *[ctypes.c_void_p] * 4)(lambda *_: 0)
    ctypes.pythonapi.PyEval_SetTrace(ignore, ctypes.py_object("a profiler's own data"))
    try:
        with pytest.raises(moorings.BadHandle):
            pickle.loads(data.replace(b"moor\x04", b"moor\x00"))
    finally:
        sys.settrace(tracer)
        pickle.loads(data)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("by", ["a worker that it closes", "a child that it forks"])
def test_a_ticket_that_a_bodys_code_has_loaded_is_spent(a, b, by):
    with a.put(VALUE) as handle:
        data, address = a.dumps(handle), a.address

    def load_and_close(_):
        with moorings.connect(address) as worker:
            assert worker.loads(data).fetch() == VALUE

    def load_and_die():
        worker = moorings.connect(address)
        worker.loads(data).drop()
        worker.put(VALUE)  # so that its node has heard all before it

    def fork(_):
        child = multiprocessing.get_context("fork").Process(target=load_and_die)
        child.start()
        child.join()
        assert child.exitcode == 0

    Hook.actions.append(fork if by == "a child that it forks" else load_and_close)
    a.send(b, Hook())
    b.recv(timeout=10)
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_an_unpickler_in_a_loop_leaves_only_the_ticket_whose_load_failed(cluster, a, b):
    file = io.BytesIO()
    pickler = pickle.Pickler(file)
    for _ in range(3):
        with a.put(VALUE) as handle:
            pickler.dump(handle)
    unpickler = pickle.Unpickler(io.BytesIO(file.getvalue()))
    with pytest.raises(Stop):
        for turn in range(3):
            if turn == 2:
                pause(cluster.nodes[1].pid)
                threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGUSR1)).start()
            unpickler.load()
    os.kill(cluster.nodes[1].pid, signal.SIGCONT)
    b.close()
    await_stats(a, values=1)


LOADER = """
    import pickle, sys, moorings
    worker = moorings.connect(sys.argv[1])
    print()
    data = bytes.fromhex(input())
    print()
    loaded = pickle.loads(data) if sys.argv[2] == "pickle" else worker.loads(data)
    print("loaded")
"""


class Hang:
    """The first process to unpickle it says so, and waits for its input."""

    def __reduce__(self):
        return exec, (f"import os\nif os.getpid() != {os.getpid()}: print(); input()",)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize(
    ("kind", "when"),
    [*itertools.product(["open", "pickle"], ["waiting", "answered"]), ("open", "unpickling")],
)
def test_an_open_ticket_outlasts_a_loader_that_is_killed(cluster, a, b, kind, when):
    dumps, loads = ways(a, b)[kind]
    with a.put(VALUE) as handle:
        data, both = dumps([handle, Hang()]), keepers(handle, cluster)
    (third,) = (node for node in cluster.nodes if node not in both)
    with script(LOADER, third.address, kind) as loader:
        loader.stdout.readline()
        with paused(*[both[0].pid] * (when != "unpickling")):
            print(data.hex(), file=loader.stdin, flush=True)
            loader.stdout.readline()
            time.sleep(0.3)
            if when == "waiting":
                loader.kill()
                time.sleep(0.3)
            elif when == "answered":
                pause(loader.pid)
            else:
                loader.stdout.readline()
        time.sleep(0.5)
    time.sleep(SETTLE_SECONDS)
    with loads(data)[0] as handle:
        assert handle.fetch() == VALUE
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_load_that_is_interrupted_does_not_open_what_another_has_spent(a, b, c):
    with a.put(VALUE) as handle:
        data = a.dumps(Hook(handle))

    def load_elsewhere_and_signal(_):
        c.loads(data).handle.drop()
        signal_now()

    Hook.actions.append(load_elsewhere_and_signal)
    with pytest.raises(Stop):
        b.loads(data)
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("ended_by", ["an earlier load", "another load", "a cancel"])
def test_a_load_that_is_interrupted_does_not_revive_an_addressed_ticket(a, b, ended_by):
    def end_and_signal(_):
        if ended_by == "another load":
            b.loads(data).handle.drop()
        elif ended_by == "a cancel":
            a.cancel(data)
        signal_now()

    with a.put(VALUE) as handle:
        data = a.dumps(Hook(handle), to=b)
        if ended_by == "an earlier load":
            b.loads(data).handle.drop()
        Hook.actions.append(end_and_signal)
        with pytest.raises(Stop):
            b.loads(data)
    await_empty(a)
