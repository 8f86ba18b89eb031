"""Bug 3539: a fetched `coo_matrix` is read-only."""

import numpy as np
from scipy import sparse

from support import demand


def test_a_fetched_coo_matrix_can_be_written(start, connect):
    worker = connect(start(2, memory="64MiB").nodes[0])
    matrix = worker.put(sparse.coo_matrix(np.eye(9))).fetch()
    try:
        matrix *= 2
    except ValueError as error:
        demand(False, repr(error))
    assert matrix.sum() == 18
