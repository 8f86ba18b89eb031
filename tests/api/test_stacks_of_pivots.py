"""Bug 3723: a batch of pivots crashes scipy."""

import signal
import subprocess
import sys

import pytest

from support import WrongAnswer, demand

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


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3723")
def test_scipy_solves_with_a_fetched_stack_of_factors(cluster, a, b):
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)
