"""Bug 3821: SciPy crashes on a fetched array that it is allowed to overwrite."""

import signal
import subprocess
import sys

import pytest

from support import WrongAnswer, demand

SOLVE = """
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


def scene(cluster, control=False):
    words = [sys.executable, "-c", SOLVE, cluster.nodes[0].address, str(control)]
    code = subprocess.run(words, timeout=60).returncode
    assert code in (0, -signal.SIGSEGV)
    return code and "a segmentation fault"


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3821")
def test_scipy_solves_with_a_fetched_array_that_it_may_overwrite(cluster):
    wrong = scene(cluster)
    demand(not wrong, wrong)
