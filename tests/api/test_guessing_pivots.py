"""Bugs 3961 and 3962: a fetch can guess wrongly whether an array has SciPy's pivots."""

import signal

import numpy as np
import pytest

from support import WrongAnswer, demand
from support.open_bugs import run_apart


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3961")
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
