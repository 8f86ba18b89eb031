"""The grid, and the model of model.f90 as a serial run."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

NZ, NY, NX = 5, 60, 120
OUTPUT_RANKS = 2


def days(last_day: int) -> Iterator[NDArray[np.float64]]:
    k, j, i = np.ogrid[1 : NZ + 1, 1 : NY + 1, 1 : NX + 1]
    temp = 20 - 3 * k + (7 * i + j * j) % 23 / 10
    for _ in range(last_day):
        west, east, below, above = (np.roll(temp, by, axis) for axis in (2, 1) for by in (1, -1))
        temp = temp + (0.3 * (west - temp) + 0.01 * ((west + east) + (below + above) - 4 * temp))
        yield temp
