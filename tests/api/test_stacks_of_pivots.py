"""Bug 3723: a batch of pivots crashes scipy."""

import signal
import subprocess
import sys

from support import demand
from support.open_bugs import run_apart

SOLVE = """
import resource, sys, moorings, numpy as np
from scipy.linalg import lu_factor, lu_solve
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
handle = moorings.connect(sys.argv[1]).put(lu_factor(np.stack([2 * np.eye(300)] * 4)))
factors = handle.fetch(writable=sys.argv[2] == "True")
assert np.allclose(lu_solve(factors, np.ones((4, 300, 1))), 0.5)
"""


def scene(cluster, a, b, control=False):
    words = [sys.executable, "-c", SOLVE, cluster.nodes[0].address, str(control)]
    code = subprocess.run(words, timeout=60).returncode
    assert code in (0, -signal.SIGSEGV)
    return code and "a segmentation fault"


def test_scipy_solves_with_a_fetched_stack_of_factors(cluster, a, b):
    wrong = scene(cluster, a, b)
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
