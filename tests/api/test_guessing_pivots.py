"""Bugs 3961, 3962 and 4121: a fetch can guess wrongly whether an array has SciPy's pivots."""

import signal

import numpy as np
import pytest

from support import WrongAnswer, demand
from support.open_bugs import run_apart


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
