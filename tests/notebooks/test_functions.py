"""Functions that a notebook or a script defines, which travel by name or by value."""

import subprocess
import sys
import textwrap

import pytest

from support import script


@pytest.mark.parametrize(
    "definition",
    [
        "@timed\ndef step(): return worker and {dt}",
        "@functools.cache\ndef step(): return worker and {dt}",
        "def helper(): return worker and {dt}\ndef step(): return helper()",
        "dt = {dt}\ndef step(): return worker and dt",
    ],
    ids=["decorated", "cached", "helper", "constant"],
)
def test_a_function_by_name_is_refused_if_something_that_it_uses_has_changed(cluster, definition):
    program = f"""
        import functools, pickle, sys, pytest, moorings

        def timed(function):
            return functools.wraps(function)(lambda: function())

        worker = moorings.connect(sys.argv[1])
        exec({definition.format(dt=60)!r})
        handle = worker.put(step)
        exec({definition.format(dt=60)!r})
        assert handle.fetch()() == handle.fetch()() == 60
        exec({definition.format(dt=600)!r})
        with pytest.raises(pickle.UnpicklingError, match="current_worker"):
            handle.fetch()
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.wait(60) == 0


@pytest.mark.parametrize(
    "definition",
    [
        "def helper(): return {dt}\ndef step(get=helper): return worker and get()",
        "get = functools.partial(lambda: {dt})\ndef step(): return worker and get()",
        "parts = (lambda: {dt}, None)\ndef step(): return worker and parts[0]()",
        "pick = min if {dt} == 60 else max\ndef step(): return worker and pick(60, 600)",
        "def step(): return worker and step.dt\nstep.dt = {dt}",
        "get = functools.singledispatch(lambda _: {dt})\ndef step(): return get(0)",
    ],
    ids=["default", "partial", "tuple", "built-in", "attribute", "dispatched"],
)
def test_a_function_by_name_is_refused_if_it_reaches_a_change_indirectly(cluster, definition):
    program = f"""
        import functools, pickle, sys, pytest, moorings

        worker = moorings.connect(sys.argv[1])
        exec({definition.format(dt=60)!r})
        handle = worker.put(step)
        exec({definition.format(dt=60)!r})
        assert handle.fetch()() == 60
        exec({definition.format(dt=600)!r})
        with pytest.raises(pickle.UnpicklingError, match="no function"):
            handle.fetch()
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.wait(60) == 0


def test_a_cached_function_keeps_its_attributes_and_may_be_cached_twice(cluster, a):
    program = """
        import functools, sys, moorings

        @functools.cache
        def step():
            return step.dt
        step.dt = 60
        @functools.cache
        @functools.cache
        def day():
            return 24

        with moorings.connect(sys.argv[1]) as worker:
            worker.send("a", step)
            worker.send("a", day)
    """
    with script(program, cluster.nodes[1].address):
        assert [a.recv(timeout=20).body() for _ in range(2)] == [60, 24]


def test_what_functools_caches_travels_with_its_definition(cluster, a):
    program = """
        import functools, sys, moorings

        @functools.lru_cache(7)
        def steps(days):
            return days and dt + steps(days - 1)
        class Model:
            @functools.cached_property
            def week(self):
                return steps(7)
            @functools.cache
            def day(self):
                return steps(1)

        with moorings.connect(sys.argv[1]) as worker:
            for dt in 60, 60, 600:
                worker.send("a", (steps, Model()))
                Model().week, Model.__annotations__
    """
    with script(program, cluster.nodes[1].address):
        for dt in 60, 60, 600:
            steps, model = a.recv(timeout=20).body
            assert (steps(2), model.week, model.day()) == (2 * dt, 7 * dt, dt)
            assert steps.cache_info().maxsize == 7 and "week" in vars(model)


RANKS = """
    import atexit, functools, sys, moorings

    RANK = int(sys.argv[2])

    def rank():
        return RANK
    @functools.cache
    def cached(depth=1):
        return cached(depth - 1) if depth else RANK
    def with_worker():
        return worker and RANK
    class Model:
        @staticmethod
        def rank():
            return RANK

    def publish():
        worker.publish("first", [lambda: rank() + cached(), rank, cached, Model.rank])
        worker.publish("last", [rank, cached, Model.rank, lambda: rank() + cached()])
        worker.publish("with a worker", [with_worker, lambda: 0])
        worker.publish("plain", [rank])

    worker = moorings.connect(sys.argv[1])
    if RANK == 1:
        if sys.argv[3] == "at once":
            publish()
        elif sys.argv[3] == "at exit":
            atexit.register(publish)
    else:
        for name in "first", "last", "with a worker", "plain":
            print(*(each() for each in worker.lookup(name)))
"""


@pytest.mark.parametrize("when", ["at once", "at exit"])
def test_a_scripts_function_goes_by_name_whatever_goes_with_it(a, tmp_path, when):
    """What a lambda calls is still a copy, and so is what the receiver lacks or has otherwise."""

    def run(source, rank):
        (path := tmp_path / "model.py").write_text(textwrap.dedent(source))
        command = [sys.executable, path, a.address, str(rank), when]
        return subprocess.check_output(command, text=True, timeout=60).splitlines()

    run(RANKS, 1)
    assert run(RANKS, 3) == ["2 3 3 3", "3 3 3 2", "3 0", "3"]
    assert [each() for each in a.lookup("first")] == [2, 1, 1, 1]
    assert run(RANKS.replace("  return RANK", "  return -RANK"), 3)[0] == "2 1 3 1"


def test_a_spawned_childs_function_goes_by_name(a, tmp_path):
    program = """
        import functools, multiprocessing, sys, moorings

        RANK = 0
        def rank():
            return RANK
        @functools.cache
        def cached():
            return RANK
        def child():
            global RANK
            RANK = 1
            moorings.connect(sys.argv[1]).publish("job", [rank, cached, lambda: RANK + cached()])

        if __name__ == "__main__":
            process = multiprocessing.get_context("spawn").Process(target=child)
            process.start(), process.join()
            print(*(each() for each in moorings.connect(sys.argv[1]).lookup("job")))
    """
    (path := tmp_path / "model.py").write_text(textwrap.dedent(program))
    assert subprocess.check_output([sys.executable, path, a.address], timeout=60) == b"0 0 2\n"


def test_a_scripts_class_method_goes_by_name(a, tmp_path):
    program = """
        import sys, moorings

        RANK = int(sys.argv[2])
        class Grid:
            @classmethod
            def rank(cls):
                return RANK
        class Fine(Grid):
            pass
        class Model:
            @classmethod
            def with_worker(cls):
                return worker and RANK

        worker = moorings.connect(sys.argv[1])
        if RANK == 1:
            worker.publish("job", [Grid.rank, Fine.rank, lambda: RANK])
        else:
            print(*(each() for each in worker.lookup("job")))
            worker.publish("with a worker", [Model.with_worker, lambda: 0])
            print(*(each() for each in worker.lookup("with a worker")))
    """
    (path := tmp_path / "model.py").write_text(textwrap.dedent(program))
    run = [sys.executable, path, a.address]
    subprocess.check_call([*run, "1"], timeout=60)
    assert subprocess.check_output([*run, "3"], timeout=60) == b"3 3 1\n3 0\n"
    assert [each() for each in a.lookup("job")] == [1, 1, 1]


def test_a_scripts_private_method_goes_by_name(a, tmp_path):
    program = """
        import sys, moorings

        RANK = int(sys.argv[2])
        class _Grid:
            @classmethod
            def __of_class(cls):
                return RANK
            @staticmethod
            def __static():
                return RANK
            def __of_instance(self):
                return RANK
            def jobs(self):
                return [self.__of_class, self.__static, self.__of_instance, self.__Cell.rank]
            class __Cell:
                @classmethod
                def rank(cls):
                    return RANK

        worker = moorings.connect(sys.argv[1])
        if RANK == 1:
            worker.publish("job", [*_Grid().jobs(), lambda: RANK])
        else:
            print(*(each() for each in worker.lookup("job")))
    """
    (path := tmp_path / "model.py").write_text(textwrap.dedent(program))
    run = [sys.executable, path, a.address]
    subprocess.check_call([*run, "1"], timeout=60)
    assert subprocess.check_output([*run, "3"], timeout=60) == b"3 3 3 3 1\n"
    assert [each() for each in a.lookup("job")] == [1] * 5
