"""Bug 3363: a root's NaN is refused as another fill value."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import moorings
from support import demand


def scene(a, b, control=False):
    root, other = (moorings.Team(it, [a.id, b.id]) for it in (a, b))
    nan = np.nan if control else -np.nan  # As inf - inf is, on x86.
    with ThreadPoolExecutor(1) as pool:
        put = pool.submit(other.put_global, [1.0], 0, 2, fill_value=nan, timeout=10)
        try:
            assert np.isnan(root.put_global(None, None, 2, fill_value=np.nan, timeout=10)[1])
        except moorings.Refused as error:
            return f"{error}; the other rank raised {put.exception()}"
    return None


def test_any_two_nans_agree_as_fill_values(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)
