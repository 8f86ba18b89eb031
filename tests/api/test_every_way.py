"""Seeded arrays go by every way in and out. Those of PyTorch and JAX are drawn in tensors.py."""

import random

import numpy as np
import pytest
import xarray as xr

from support.every_way import Drawn, check_every_way

from .test_random_arrays import SEEDS, SIMPLE, Subclass, contents, filled_at_random, random_array

# NumPy warns of its own fill values.
pytestmark = pytest.mark.filterwarnings(
    "ignore:overflow encountered in cast", "ignore:Upon accessing"
)


def drawn_from_numpy(rng):
    if np.ma.isMaskedArray(array := random_array(rng)):
        return Drawn(array, array, contents)
    cls = rng.choice([np.ndarray, np.ndarray, np.recarray, Subclass])
    return Drawn(array.view(cls), array, contents)


def drawn_from_xarray(rng):
    shape = [rng.randint(1, 4) for _ in range(rng.randint(1, 3))]
    array = filled_at_random(rng, shape, rng.choice(SIMPLE), rng.choice("CF"), 100)
    labelled = xr.DataArray(array, attrs={"unit": "K"})[:: rng.choice([1, -1, 2])]
    given = labelled.chunk(2) if rng.random() < 0.3 else labelled
    return Drawn(given, given.values, lambda it: (it.attrs, contents(it.values)), has_parts=False)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_way_in_and_out_gives_what_numpy_or_xarray_says(a, b, tmp_path, seed):
    rng = random.Random(seed)
    draws = [drawn_from_numpy] * 30 + [drawn_from_xarray] * 10
    check_every_way(rng, [draw(rng) for draw in draws], a, b, tmp_path / "saves")
