"""What a fetch gives: read-only or writable arrays, at its first try or its second."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import moorings
import moorings.aio
from support import MB, WrongAnswer, await_stats, copied_bytes, demand, eventually, noise
from support.open_bugs import SignalsWhenLoaded, raising_once, run_apart


def read_only(array):
    return np.lib.stride_tricks.as_strided(array, writeable=False)


FORMS = {
    "an array": (np.asarray, np.asarray),
    "bytes": (bytes, np.asarray),
    "masked": (lambda array: np.ma.masked_equal(array, 3), np.ma.getdata),
    "a subclass": (lambda array: array.view(np.recarray), np.asarray),
    "inside": (lambda array: {"at": [read_only(array)]}, lambda value: value["at"][0]),
}


@pytest.mark.parametrize("nbytes", [0, 100, 20_001, 3 * MB + 1])
def test_writes_reach_neither_the_value_nor_another_fetch(start, connect, nbytes):
    worker, source = connect(start(2).nodes[0]), noise(nbytes)
    for wrap, unwrap in FORMS.values():
        handle = worker.put(wrap(source))
        fetched = [handle.fetch(writable=True), handle.fetch_async(writable=True).result(60)]
        fetched += worker.fetch_many([handle, handle], writable=True)
        for number, array in enumerate(map(unwrap, fetched), 1):
            array += number
        for number, array in enumerate(map(unwrap, [handle.fetch(), *fetched])):
            assert np.array_equal(array, source + number)


def test_only_the_pages_that_are_written_are_copied(a):
    array = a.put(np.ones(4 * MB)).fetch(writable=True)
    assert array.all() and copied_bytes(array.ctypes.data) == 0
    array[MB] = 2
    assert 0 < copied_bytes(array.ctypes.data) <= 2 * MB


def test_the_bytes_are_pinned_until_the_last_view_goes(a):
    with a.put(source := noise(4 * MB)) as handle:
        view = handle.fetch(writable=True)[MB:]
    await_stats(a, values=0)
    for _ in range(4):
        a.put(noise(4 * MB)).drop()
    assert np.array_equal(view, source[MB:])
    del view
    await_stats(a, used_bytes=0)


@pytest.mark.filterwarnings("ignore:.*use of fork")
def test_an_array_keeps_its_own_writes_through_a_fork_and_its_nodes_death(cluster, a):
    array = a.put(source := noise(8 * MB)).fetch(writable=True)
    array[:MB] = source[:MB] = 7
    if not (child := os.fork()):
        is_right = np.array_equal(array, source)
        array[:] = 0
        os._exit(not is_right)
    assert os.waitpid(child, 0)[1] == 0
    cluster.nodes[0].kill()
    eventually(lambda: not a.alive, 60)
    assert np.array_equal(array, source)


def test_many_fetches_do_not_use_up_a_processs_mappings(a):
    handle = a.put(np.zeros(2100))
    arrays = a.fetch_many([handle] * 17_000, writable=True)
    assert Path("/proc/self/maps").read_text().count("moorings-arena") < 16_500
    arrays[-1][:] = 1
    assert not arrays[-2].any()
    del arrays
    assert copied_bytes((array := handle.fetch(writable=True)).ctypes.data) == array[0] == 0


def test_asyncio_fetches_writable_arrays(a):
    async def main():
        worker, handle = moorings.aio.Worker(a), a.put(np.zeros(MB))
        (await worker.fetch(handle, writable=True)).fill(1)
        (await worker.fetch_many([handle], writable=True))[0].fill(2)
        plain = await worker.fetch(handle)
        assert not plain.any() and not plain.flags.writeable

    asyncio.run(main())


# That fetched arrays can't be written harms no program that does not write to them.


def test_scipy_solves_with_a_fetched_factorisation(cluster):
    source = """
        import sys, moorings, numpy as np
        from scipy.linalg import lu_factor, lu_solve

        put, made = moorings.connect(sys.argv[1]).put, lu_factor(2 * np.eye(300))
        for factors in put(made).fetch(), [put(it).fetch() for it in made], [*map(put, made)]:
            assert np.allclose(lu_solve(factors, np.ones(300)), 0.5)
            assert not np.asarray(factors[1]).flags.writeable
    """
    code, _ = run_apart(source, cluster.nodes[0].address)
    demand(code != -signal.SIGSEGV, "a segmentation fault")
    assert code == 0


def test_a_handlers_runtime_error_in_a_fetch_is_not_taken_for_a_write(a):
    handle = a.put({"sst": np.zeros(9), "meanwhile": SignalsWhenLoaded()})
    with raising_once(RuntimeError("preempted")), contextlib.suppress(RuntimeError):
        handle.fetch()
        raise WrongAnswer("the program never saw the handler's exception")


# A fetch that unpickles its value twice.

GRIDS = {}


def interned(name, depth):
    return GRIDS.setdefault(name, depth)


class Grid:
    def __init__(self, depth):
        self.depth = depth

    def __reduce__(self):
        return interned, ("atlantic", self.depth)


class Solver:
    def __init__(self):
        self.scratch = np.ones(1000)

    def __setstate__(self, state):
        state["scratch"][:] = 0


def test_a_handle_that_the_first_try_has_interned_holds_its_value():
    with moorings.LocalCluster(2, memory="64MiB") as cluster:
        with moorings.connect(cluster.nodes[0].address) as worker:
            depth, _ = worker.put([Grid(worker.put(np.arange(5.0))), Solver()]).fetch()
            GRIDS.clear()
            assert depth.fetch().sum() == 10


# Bug 3821: SciPy crashes on a fetched array that it is allowed to overwrite.

SOLVE_IN_PLACE = """
import resource, sys, moorings, numpy as np
from scipy.linalg import solve_banded
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
forcing = moorings.connect(sys.argv[1]).put(np.ones(50_000)).fetch()
if sys.argv[2] == "True":
    forcing = forcing.copy()
    forcing.flags.writeable = False
bands = np.outer([0.0, 2.0, 0.0], np.ones(50_000))
assert np.allclose(solve_banded((1, 1), bands, forcing, overwrite_b=True), 0.5)
"""


def solve_in_place(cluster, control=False):
    words = [sys.executable, "-c", SOLVE_IN_PLACE, cluster.nodes[0].address, str(control)]
    code = subprocess.run(words, timeout=60).returncode
    assert code in (0, -signal.SIGSEGV)
    return code and "a segmentation fault"


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3821")
def test_scipy_solves_with_a_fetched_array_that_it_may_overwrite(cluster):
    wrong = solve_in_place(cluster)
    demand(not wrong, wrong)


# Bugs 3961, 3962 and 4121: a fetch can guess wrongly whether an array has SciPy's pivots.


def test_a_column_of_a_grid_of_indices_never_copies_the_whole_grid(a):
    source = """
        import sys, moorings, numpy as np
        from scipy.linalg import lu_solve

        def private_mib():
            with open("/proc/self/status") as status:
                return int(status.read().partition("RssAnon:")[2].split()[0]) / 1024

        put = moorings.connect(sys.argv[1]).put
        grid = np.indices((400, 5000), dtype="i4")[1]
        rows, columns = put(grid), put(grid.T)
        kept = [rows[3] for _ in range(16_384)]
        before = private_mib()
        kept += [part for _ in range(5) for part in (rows[:, :1], columns[:1], rows[::-99, :70])]
        print(private_mib() - before)

        for index in np.s_[:, :1], np.s_[::-99, :70], np.s_[1::50, None, :70]:
            for part in rows[index], columns[index[::-1]].T:
                assert np.array_equal(part, grid[index]) and not part.flags.writeable
                pivots = part[1].ravel()
                ones = np.ones(len(pivots))
                assert np.allclose(lu_solve((np.diag(2 * ones), pivots), ones), 0.5)
    """
    code, grown_mib = run_apart(source, a.address)
    assert code == 0
    assert float(grown_mib) < 4


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4121")
def test_a_grid_of_indices_takes_no_mapping_of_its_own(a):
    handle = a.put(np.indices((20, 5000), dtype="i4")[1])
    demand(np.shares_memory(handle[3], handle[3]), "each fetch of a row has its own mapping")


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3962")
def test_scipy_solves_with_a_slice_of_a_flattened_stack(a):
    source = """
        import resource, sys, moorings, numpy as np
        from scipy.linalg import lu_factor, lu_solve

        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        lu, pivots = lu_factor(2 * np.eye(70))
        fetched = moorings.connect(sys.argv[1]).put(np.tile(pivots, 1000)).fetch()
        assert np.allclose(lu_solve((lu, fetched[210:280]), np.ones(70)), 0.5)
    """
    code = run_apart(source, a.address)[0]
    assert code in (0, -signal.SIGSEGV)
    demand(not code, "a segmentation fault")


# Bug 3723: a batch of pivots crashes scipy.

SOLVE_A_STACK = """
import resource, sys, moorings, numpy as np
from scipy.linalg import lu_factor, lu_solve
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
handle = moorings.connect(sys.argv[1]).put(lu_factor(np.stack([2 * np.eye(300)] * 4)))
factors = handle.fetch(writable=sys.argv[2] == "True")
assert np.allclose(lu_solve(factors, np.ones((4, 300, 1))), 0.5)
"""


def solve_a_stack(cluster, a, b, control=False):
    words = [sys.executable, "-c", SOLVE_A_STACK, cluster.nodes[0].address, str(control)]
    code = subprocess.run(words, timeout=60).returncode
    assert code in (0, -signal.SIGSEGV)
    return code and "a segmentation fault"


def test_scipy_solves_with_a_fetched_stack_of_factors(cluster, a, b):
    wrong = solve_a_stack(cluster, a, b)
    demand(not wrong, wrong)


def test_and_with_a_row_of_it_however_that_is_fetched(a):
    source = """
        import sys, moorings, numpy as np
        from scipy.linalg import lu_factor, lu_solve

        put = moorings.connect(sys.argv[1]).put
        for count, side in (100, 70), (5000, 1):
            matrices = np.random.default_rng(1).normal(size=(count, side, side))
            lu, pivots = lu_factor(matrices)
            rows, columns = put(pivots), put(pivots.T)
            for row in rows[3], rows.fetch()[3], np.asarray(rows)[3], rows[2:][1], columns[:, 3]:
                assert np.allclose(matrices[3] @ lu_solve((lu[3], row), np.ones(side)), 1)
                assert not row.flags.writeable and np.array_equal(row, pivots[3])
    """
    assert run_apart(source, a.address)[0] == 0
