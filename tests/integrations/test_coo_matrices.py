"""Bug 3539: a fetched `coo_matrix` is read-only."""

import numpy as np
import pytest
from scipy import sparse

from support import WrongAnswer, demand


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3539")
def test_a_fetched_coo_matrix_can_be_written(start, connect):
    worker = connect(start(2, memory="64MiB").nodes[0])
    matrix = worker.put(sparse.coo_matrix(np.eye(9))).fetch()
    try:
        matrix *= 2
    except ValueError as error:
        demand(False, repr(error))
    assert matrix.sum() == 18
