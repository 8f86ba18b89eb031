"""That fetched arrays can't be written harms no program that does not write to them."""

import contextlib
import signal

import numpy as np

from support import WrongAnswer, demand
from support.open_bugs import SignalsWhenLoaded, raising_once, run_apart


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
