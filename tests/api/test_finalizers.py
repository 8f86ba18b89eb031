"""A finalizer may use a worker wherever the collector runs, even in the middle of a load."""

import pytest

from support import await_empty, script


@pytest.mark.parametrize(
    "finalizer",
    [
        "lambda self: functools.partial(worker.send, worker)('done')",
        "lambda self: pickle.loads(spare.pop())",
        "staticmethod(functools.partial(pickle.loads, pickle.dumps(complex(1))))",
    ],
    ids=["sends", "loads", "loads with no frame"],
)
def test_a_finalizer_frees_no_trace_function_that_python_is_about_to_call(
    a, monkeypatch, finalizer
):
    """The collection comes at each allocation in turn, and freed memory is overwritten."""
    program = f"""
        import functools, gc, pickle, sys, moorings

        class Job:
            __del__ = {finalizer}

        def load(data, allocations):
            gc.collect(0)
            job = Job()
            job.me = job
            del job
            # Or Python would reuse tuples, which starts no collection.
            taken = [(each, each, each) for each in range(2100)]
            gc.set_threshold(gc.get_count()[0] + allocations)
            pickle.loads(other)
            loaded = pickle.loads(data)
            return loaded, taken

        def trace(*event):
            return trace

        errors = []
        sys.unraisablehook = errors.append
        gc.set_threshold(0)
        worker = moorings.connect(sys.argv[1])
        handle, other = worker.put(b"tide"), pickle.dumps(complex(1))
        for tracer in None, trace:
            for allocations in range(60):
                data, spare = pickle.dumps(handle), [pickle.dumps(handle)]
                sys.settrace(tracer)
                assert load(data, allocations)[0].fetch() == b"tide"
                gc.collect(1)
                gc.set_threshold(0)
                assert sys.gettrace() is tracer
                sys.settrace(None)
                for unused in spare:
                    worker.cancel(unused)
        assert not errors, errors[0].exc_value
    """
    monkeypatch.setenv("PYTHONMALLOC", "debug")
    with script(program, a.address) as child:
        assert child.wait(60) == 0
    await_empty(a)
